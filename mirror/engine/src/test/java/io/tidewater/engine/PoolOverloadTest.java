package io.tidewater.engine;

import static io.tidewater.engine.PoolOverload.MAX_WAITING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.engine.RunningQuery.Stage;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Cancellation;
import io.tidewater.testkit.Eventually;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Large runs wait for one place, which is taken, under a clock that the test moves. */
@Timeout(120)
class PoolOverloadTest {
    private static final String POOL = "pool";
    private static final String OTHER = "other";
    private static final String SERVED = "served";
    private static final long LARGE = 100_000_000;
    private static final long HUGE = 10 * LARGE;

    private final Gate lookups = new Gate(1000);
    private final Gate gate = new Gate(1);
    private final PoolOverload overload = new PoolOverload();
    private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
    private final BlockingQueue<RunningQuery> admitted = new LinkedBlockingQueue<>();
    private Duration longestWait = Duration.ofMillis(500);
    private int waiting;

    @BeforeEach
    void takeThePlaceAndTheGuestPlace() throws InterruptedException {
        for (String user : new String[] {POOL, OTHER}) {
            start(user, false, LARGE);
            assertThat(outcomes.take()).isEqualTo(SERVED);
        }
    }

    @AfterEach
    void allThatAreLeftAreServed() throws InterruptedException {
        serve(waiting);
    }

    @Test
    void aQueueThatStandsLosesItsCostliestExcess() throws InterruptedException {
        queue(2, POOL, true, HUGE);
        queue(MAX_WAITING - 1, POOL, true, LARGE);
        pass(2500);
        queue(1, POOL, true, LARGE);
        pass(100);
        expectRefusals(2, HUGE);
        assertThat(overload.refused()).isEqualTo(2);
    }

    @Test
    void inAnOverloadTheExcessIsRefusedWithoutAWait() throws InterruptedException {
        becomeOverloaded();
        queue(3, POOL, true, HUGE);
        overload.refuseExcess();
        expectRefusals(3, HUGE);
    }

    @Test
    void anotherUsersFewQueriesAreSpared() throws InterruptedException {
        becomeOverloaded();
        queue(3, OTHER, true, HUGE);
        pass(100);
    }

    @Test
    void twoQuietSecondsEndAnOverload() throws InterruptedException {
        becomeOverloaded();
        pass(2000);
        queue(3, POOL, true, HUGE);
        pass(2000);
    }

    @Test
    void aBurstThatDrainsIsNotRefusedThoughOthersArrive() throws InterruptedException {
        queue(3 * MAX_WAITING, POOL, true, LARGE);
        for (int second = 0; second < 6; second++) {
            pass(900);
            queue(1, POOL, true, LARGE);
            pass(100);
            serve(10);
        }
    }

    @Test
    void aFewClientsAreNeverRefused() {
        keepGrowing(MAX_WAITING - 5, true);
    }

    @Test
    void connectionsThatCarryOnlyCostlyQueriesMayWait() {
        keepGrowing(2 * MAX_WAITING, false);
    }

    @Test
    void aLongerLimitLetsAPoolWait() {
        longestWait = Duration.ofHours(1);
        keepGrowing(2 * MAX_WAITING, true);
    }

    @Test
    void aConnectionIsJudgedByItsLastQueries() {
        var recent = new RecentQueries();
        var small = new RunningQuery(POOL, Cancellation.NONE);
        small.noteAnswer();
        for (int count = 1; count <= 40; count++) {
            recent.add(small);
            assertThat(recent.areMostlySmall()).isEqualTo(count > 16);
        }
        for (int count = 1; count <= 40; count++) {
            recent.add(new RunningQuery(POOL, Cancellation.NONE));
            assertThat(recent.areMostlySmall()).isEqualTo(count < 16);
        }
    }

    private void keepGrowing(int first, boolean amongSmallOnes) {
        queue(first, POOL, amongSmallOnes, LARGE);
        for (int i = 0; i < 5; i++) {
            queue(1, POOL, amongSmallOnes, HUGE);
            pass(10_000);
        }
    }

    private void becomeOverloaded() throws InterruptedException {
        queue(MAX_WAITING + 1, POOL, true, LARGE);
        pass(2500);
        queue(1, POOL, true, LARGE);
        pass(100);
        expectRefusals(2, LARGE);
    }

    private void pass(int millis) {
        for (int i = 0; i < millis / 100; i++) {
            overload.advance(Duration.ofMillis(100).toNanos(), longestWait);
            overload.refuseExcess();
        }
    }

    private void expectRefusals(int count, long rows) throws InterruptedException {
        for (int i = 0; i < count; i++, waiting--) {
            assertThat(outcomes.take()).isEqualTo(rows + " rows: 53000");
        }
    }

    private void serve(int count) throws InterruptedException {
        for (int i = 0; i < count; i++, waiting--) {
            while (gate.queueLength() >= waiting) {
                admitted.take().leave();
            }
            assertThat(outcomes.take()).isEqualTo(SERVED);
        }
    }

    private void queue(int count, String user, boolean amongSmallOnes, long rows) {
        for (int i = 0; i < count; i++, waiting++) {
            start(user, amongSmallOnes, rows);
        }
        Eventually.until("all wait", () -> gate.queueLength() == waiting);
    }

    private void start(String user, boolean amongSmallOnes, long rows) {
        Thread.ofPlatform().daemon().start(() -> {
            var query = new RunningQuery(Tenant.of(user), amongSmallOnes, Cancellation.NONE);
            try {
                query.enter(lookups, Stage.LOOKUP, lookups, overload);
                query.beginTurns(new Turns(gate, Duration.ofHours(1)));
                query.expectRows(rows);
                admitted.add(query);
                outcomes.add(SERVED);
            } catch (PgException e) {
                query.leave();
                outcomes.add(rows + " rows: " + e.state().code());
            }
        });
    }
}
