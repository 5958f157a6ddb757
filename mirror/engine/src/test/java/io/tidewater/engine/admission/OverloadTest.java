package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.engine.Tenant;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Cancellation;
import io.tidewater.testkit.Eventually;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A gate of one place, which is taken, under a clock that the test moves. */
@Timeout(120)
class OverloadTest {
    private static final Tenant TENANT = new Tenant("pool", Map.of("app.tenant", "1"));

    private final Gate gate = new Gate(1);
    private final Overload overload = new Overload(gate, Duration.ofMillis(500), 1);
    private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();

    @BeforeEach
    void takeThePlace() {
        gate.overdraw(TENANT);
    }

    @AfterEach
    void endTheWaits() {
        var _ = gate.refuseAfter(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    @Test
    void cheapQueriesPassCostlyOnesAndEqualOnesKeepTheirOrder() throws InterruptedException {
        queue("costly", 5, 0);
        queue("cheap 1", 1, 0);
        queue("middling", 3, 0);
        queue("cheap 2", 1, 0);
        assertThat(serve(4)).containsExactly("cheap 1", "cheap 2", "middling", "costly");
    }

    @Test
    void aRunThatGivesWayLetsOnlyCheaperOnesPass() throws InterruptedException {
        queue("equal", 3, 0);
        queue("cheap", 1, 0);
        start("running", () -> gate.giveWay(TENANT, 3, 0, Cancellation.NONE));
        assertThat(outcomes.take()).isEqualTo("cheap");
        assertThat(serve(2)).containsExactly("running", "equal");
    }

    @Test
    void aBurstThatDrainsIsNotRefusedHoweverLongItTakes() throws InterruptedException {
        IntStream.range(0, 10).forEach(_ -> queue("burst", 0, 0));
        for (int second = 0; second < 10; second++) {
            assertThat(refusedWithin(1000)).isZero();
            assertThat(serve(1)).containsExactly("burst");
        }
    }

    @Test
    void anOverloadRefusesTheCostlyAndStillServesTheCheap() throws InterruptedException {
        becomeOverloaded();
        queue("costly", 5, 0);
        for (int i = 0; i < 5; i++) {
            queue("cheap", 1, 0);
            assertThat(refusedWithin(100)).isZero();
            assertThat(serve(1)).containsExactly("cheap");
        }
        assertThat(refusedWithin(100)).isOne();
        assertThat(outcomes.take()).isEqualTo("costly 53000");
        assertThat(gate.queueLength()).isZero();
    }

    @Test
    void anOverloadSparesARunThatIsHalfDone() throws InterruptedException {
        becomeOverloaded();
        queue("half done", 5, Duration.ofSeconds(1).toNanos());
        assertThat(refusedWithin(1400)).isZero();
        assertThat(serve(1)).containsExactly("half done");
    }

    @Test
    void refusalsTakeOnlyASmallShareOfTheTime() throws InterruptedException {
        becomeOverloaded();
        IntStream.range(0, 50).forEach(_ -> queue("crowd", 0, 0));
        assertThat(refusedWithin(600)).isEqualTo(34);
        assertThat(refusedWithin(100)).isEqualTo(16);
    }

    @Test
    void twoQuietSecondsEndAnOverload() throws InterruptedException {
        becomeOverloaded();
        assertThat(refusedWithin(2000)).isZero();
        queue("later", 5, 0);
        assertThat(refusedWithin(2000)).isZero();
        assertThat(serve(1)).containsExactly("later");
    }

    private void becomeOverloaded() throws InterruptedException {
        queue("stuck", 5, 0);
        assertThat(refusedWithin(2400)).isZero();
        assertThat(refusedWithin(100)).isOne();
        assertThat(outcomes.take()).isEqualTo("stuck 53000");
    }

    private int refusedWithin(int millis) {
        return IntStream.range(0, millis / 100)
                .map(_ -> overload.advance(Duration.ofMillis(100).toNanos()))
                .sum();
    }

    private List<String> serve(int count) throws InterruptedException {
        List<String> served = new ArrayList<>();
        while (served.size() < count) {
            gate.leave(TENANT);
            served.add(outcomes.take());
        }
        return served;
    }

    private void queue(String name, int rank, long graceNanos) {
        int before = gate.queueLength();
        start(name, () -> gate.enter(TENANT, rank, graceNanos, Cancellation.NONE));
        Eventually.until(name + " waits", () -> gate.queueLength() > before);
    }

    private void start(String name, Runnable wait) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                wait.run();
                outcomes.add(name);
            } catch (PgException e) {
                outcomes.add(name + " " + e.state().code());
            }
        });
    }
}
