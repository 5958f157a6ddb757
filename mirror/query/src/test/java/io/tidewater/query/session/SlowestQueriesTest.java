package io.tidewater.query.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.base.Delay;
import io.tidewater.base.Metrics;
import io.tidewater.engine.Tenant;
import io.tidewater.engine.admission.Delays;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.admission.Traffic;
import io.tidewater.scan.Cancellation;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowestQueriesTest {
    private final SeededEnvironment clock = new SeededEnvironment(1);
    private final Metrics metrics = new Metrics(clock);
    private final SlowestQueries slowest = new SlowestQueries(clock, metrics);

    @Test
    void onlyTheSlowestCountAndTheirTimeIsCountedOnce() {
        for (int query = 0; query < 1000; query++) {
            if (query % 50 == 0) {
                run(Duration.ofMillis(30), Duration.ofMillis(10));
            } else {
                run(Duration.ZERO, Duration.ofMillis(1));
            }
        }
        double position = seconds(Delay.POSITION);
        assertThat(position).isPositive();
        assertThat(seconds(Delay.COMPUTING)).isCloseTo(position / 3, within(1e-6));
        assertThat(seconds(Delay.OWNER) + seconds(Delay.CORE) + seconds(Delay.DISK_OR_LOCK) + seconds(Delay.PAUSE))
                .isZero();
    }

    @Test
    void theWorkOfThisNodesHelperThreadsCountsForNoMoreThanTheTimeThatItTook() {
        var query = new RunningQuery(Tenant.of("viewer"), Traffic.POOLED, Cancellation.NONE);
        query.noteDelay(Delay.POSITION, 30);

        Delays delays = new Delays.Watch().end(query, 40, 4 * 10);

        assertThat(delays.nanos(Delay.COMPUTING)).isEqualTo(10);
        assertThat(delays.totalNanos()).isEqualTo(40);
    }

    private void run(Duration forPosition, Duration computing) {
        var query = new RunningQuery(Tenant.of("viewer"), Traffic.POOLED, Cancellation.NONE);
        SlowestQueries.Watch watch = slowest.begin(query);
        clock.sleep(forPosition);
        var _ = watch.positioned(() -> {
            clock.sleep(computing);
            return true;
        });
        // The owner's helper threads make the work longer than the time that it took.
        query.noteDelay(Delay.OWNER, computing.toNanos());
        query.noteDelaysOfOwner(Delays.of(cause -> cause == Delay.COMPUTING ? 4 * computing.toNanos() : 0));
        watch.end();
    }

    private double seconds(Delay delay) {
        return metrics.gauges().get(delay.gauge()).doubleValue();
    }
}
