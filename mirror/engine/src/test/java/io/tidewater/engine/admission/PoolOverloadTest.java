package io.tidewater.engine.admission;

import static io.tidewater.engine.admission.PoolOverload.MAX_WAITING;
import static io.tidewater.engine.admission.Traffic.COSTLY;
import static io.tidewater.engine.admission.Traffic.POOLED;
import static io.tidewater.engine.admission.Traffic.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.engine.Tenant;
import io.tidewater.engine.admission.RunningQuery.Stage;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Cancellation;
import io.tidewater.testkit.Eventually;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Large runs wait for one place, which is taken, and small ones for none, under a clock that the test moves. */
@Timeout(120)
class PoolOverloadTest {
    private static final String POOL = "pool";
    private static final String OTHER = "other";
    private static final String SERVED = "served";
    private static final long LARGE = 100_000_000;
    private static final long HUGE = 10 * LARGE;

    private final Gate lookups = new Gate(1000);
    private final Gate gate = new Gate(1);
    private final Gate closed = new Gate(0);
    private final Map<Thread, AtomicBoolean> lookupsStarted = new HashMap<>();
    private final PoolOverload overload = new PoolOverload();
    private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
    private final BlockingQueue<RunningQuery> admitted = new LinkedBlockingQueue<>();
    private Duration longestWait = Duration.ofMillis(500);
    private int waiting;

    @BeforeEach
    void takeThePlaceAndTheGuestPlace() throws InterruptedException {
        for (String user : new String[] {POOL, OTHER}) {
            start(user, COSTLY, LARGE);
            assertThat(outcomes.take()).isEqualTo(SERVED);
        }
    }

    @AfterEach
    void allThatAreLeftAreServed() throws InterruptedException {
        serve(waiting);
    }

    @Test
    void aQueueThatStandsLosesItsCostliestExcess() throws InterruptedException {
        queue(2, POOL, SMALL, HUGE);
        queue(MAX_WAITING - 1, POOL, SMALL, LARGE);
        pass(2500);
        queue(1, POOL, SMALL, LARGE);
        pass(100);
        expectRefusals(2, HUGE);
        assertThat(overload.refused()).isEqualTo(2);
    }

    @Test
    void inAnOverloadTheExcessIsRefusedWithoutAWait() throws InterruptedException {
        becomeOverloaded();
        queue(3, POOL, SMALL, HUGE);
        overload.refuseExcess();
        expectRefusals(3, HUGE);
    }

    @Test
    void anotherUsersFewQueriesAreSpared() throws InterruptedException {
        becomeOverloaded();
        queue(3, OTHER, SMALL, HUGE);
        pass(100);
    }

    @Test
    void twoQuietSecondsEndAnOverload() throws InterruptedException {
        becomeOverloaded();
        pass(2000);
        queue(3, POOL, SMALL, HUGE);
        pass(2000);
    }

    @Test
    void aBurstThatDrainsIsNotRefusedThoughOthersArrive() throws InterruptedException {
        queue(3 * MAX_WAITING, POOL, SMALL, LARGE);
        for (int second = 0; second < 6; second++) {
            pass(900);
            queue(1, POOL, SMALL, LARGE);
            pass(100);
            serve(10);
        }
    }

    @Test
    void aFewClientsAreNeverRefused() {
        keepGrowing(MAX_WAITING - 5, SMALL);
    }

    @Test
    void connectionsThatCarryOnlyCostlyQueriesMayWait() {
        keepGrowing(2 * MAX_WAITING, COSTLY);
    }

    @Test
    void aLongerLimitLetsAPoolWait() {
        longestWait = Duration.ofHours(1);
        keepGrowing(2 * MAX_WAITING, SMALL);
    }

    @Test
    void aConnectionIsJudgedByItsLastQueries() {
        var recent = new RecentQueries(0);
        var small = new RunningQuery(POOL, Cancellation.NONE);
        small.noteAnswer();
        for (int count = 1; count <= 40; count++) {
            recent.add(small);
            assertThat(recent.traffic()).isEqualTo(count > 16 ? SMALL : COSTLY);
        }
        for (int count = 1; count <= 40; count++) {
            recent.add(new RunningQuery(POOL, Cancellation.NONE));
            assertThat(recent.traffic()).isEqualTo(count < 16 ? SMALL : COSTLY);
        }
    }

    @Test
    void onlyAConnectionThatHasHadTimeToSpareIsAPools() {
        assertThat(trafficAfterAMinuteOf(1, 10)).isEqualTo(SMALL);
        assertThat(trafficAfterAMinuteOf(10, 10)).isEqualTo(SMALL);
        assertThat(trafficAfterAMinuteOf(30, 2)).isEqualTo(POOLED);
    }

    @Test
    void smallQueriesThatFillAPoolAreTurnedAwayUntilTheOverloadEnds() throws InterruptedException {
        standAmongLookups(POOLED);
        queueAmongLookups(MAX_WAITING, POOL, POOLED);
        for (int i = 0; i < 3; i++) {
            startLookup(POOL, POOLED);
            assertThat(outcomes.take()).isEqualTo("53000");
        }
        assertThat(overload.refused()).isEqualTo(3);
        queueAmongLookups(1, OTHER, POOLED);
        queueAmongLookups(1, POOL, SMALL);

        drainLookups();
        pass(100 * 2 * Door.TICKS_PER_ROUND);
        queueAmongLookups(4 * MAX_WAITING, POOL, POOLED);
        drainLookups();
    }

    @Test
    void clientsThatEachWaitForTheirSmallAnswersAreNotRefused() throws InterruptedException {
        standAmongLookups(SMALL);
        queueAmongLookups(4 * MAX_WAITING, POOL, SMALL);
        queueAmongLookups(4 * MAX_WAITING, POOL, POOLED);
        drainLookups();
    }

    private static Traffic trafficAfterAMinuteOf(int idleMillis, int busyMillis) {
        var recent = new RecentQueries(0);
        var small = new RunningQuery(POOL, Cancellation.NONE);
        small.noteAnswer();
        for (long start = idleMillis; start < 60_000; start += idleMillis + busyMillis) {
            recent.add(small);
            recent.noteBusy(start * 1_000_000, (start + busyMillis) * 1_000_000);
        }
        return recent.traffic();
    }

    private void standAmongLookups(Traffic traffic) {
        queueAmongLookups(3 * MAX_WAITING - 1, POOL, traffic);
        pass(2500);
        queueAmongLookups(1, POOL, traffic);
        pass(100);
    }

    private void queueAmongLookups(int count, String user, Traffic traffic) {
        int length = closed.queueLength() + count;
        for (int i = 0; i < count; i++) {
            startLookup(user, traffic);
        }
        Eventually.until("all wait", () -> closed.queueLength() == length);
    }

    private void startLookup(String user, Traffic traffic) {
        var cancelled = new AtomicBoolean();
        Thread thread = Thread.ofPlatform().daemon().start(() -> {
            Cancellation client = () -> {
                if (cancelled.get()) {
                    throw new CancellationException();
                }
            };
            try {
                new RunningQuery(Tenant.of(user), traffic, client).enter(closed, Stage.LOOKUP, closed, overload);
            } catch (PgException e) {
                outcomes.add(e.state().code());
            } catch (CancellationException _) {
                // It was still waiting.
            }
        });
        lookupsStarted.put(thread, cancelled);
    }

    private void drainLookups() throws InterruptedException {
        lookupsStarted.values().forEach(cancelled -> cancelled.set(true));
        for (Thread thread : lookupsStarted.keySet()) {
            thread.join();
        }
        assertThat(outcomes).isEmpty();
    }

    private void keepGrowing(int first, Traffic traffic) {
        queue(first, POOL, traffic, LARGE);
        for (int i = 0; i < 5; i++) {
            queue(1, POOL, traffic, HUGE);
            pass(10_000);
        }
    }

    private void becomeOverloaded() throws InterruptedException {
        queue(MAX_WAITING + 1, POOL, SMALL, LARGE);
        pass(2500);
        queue(1, POOL, SMALL, LARGE);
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

    private void queue(int count, String user, Traffic traffic, long rows) {
        for (int i = 0; i < count; i++, waiting++) {
            start(user, traffic, rows);
        }
        Eventually.until("all wait", () -> gate.queueLength() == waiting);
    }

    private void start(String user, Traffic traffic, long rows) {
        Thread.ofPlatform().daemon().start(() -> {
            var query = new RunningQuery(Tenant.of(user), traffic, Cancellation.NONE);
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
