package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ContentionTest {
    private final AtomicLong nanos = new AtomicLong();
    private final Contention contention = new Contention(8, nanos::get);

    @Test
    void threadsAreFreeOnlyWhileNoTwoQueriesHaveMetLately() {
        assertThat(contention.freeThreads(1)).isEqualTo(8);
        assertThat(contention.freeThreads(2)).isZero();

        contention.noteMeeting(RunningQuery.Stage.LOOKUP);
        nanos.addAndGet(Duration.ofMillis(100).toNanos());
        assertThat(contention.freeThreads(1)).isZero();

        nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        assertThat(contention.freeThreads(1)).isEqualTo(8);
    }

    @Test
    void heavyQueriesThatMeetAreNoDashboards() {
        contention.noteMeeting(RunningQuery.Stage.HEAVY);
        contention.noteMeeting(RunningQuery.Stage.QUICK);

        assertThat(contention.briefTurns()).isEqualTo(1);
    }
}
