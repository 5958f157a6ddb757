package io.tidewater.engine.admission;

import static io.tidewater.engine.admission.Overload.LARGE_KEPT;
import static io.tidewater.engine.admission.Overload.MOST_WAITING;
import static io.tidewater.engine.admission.Traffic.COSTLY;
import static io.tidewater.engine.admission.Traffic.POOLED;
import static io.tidewater.engine.admission.Traffic.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.engine.Tenant;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One core, on a clock that the test moves. Work is in milliseconds, where zero stands for a small query. */
class OverloadTest {
    private static final Tenant POOL = Tenant.of("pool");
    private static final long MILLI = 1_000_000;

    private final Overload overload = new Overload(1);
    private final List<Overload.Waiter> waiting = new ArrayList<>();
    private Duration longestWait = Duration.ofMillis(500);

    @BeforeEach
    void start() {
        pass(20);
    }

    @Test
    void aBurstThatDrainsIsNotRefusedHoweverLongItTakes() {
        queue(10, POOL, COSTLY, 10);
        for (int second = 0; second < 10; second++) {
            pass(1000);
            serve(1);
        }
        assertThat(overload.refused()).isZero();
    }

    @Test
    void aPoolsBurstThatDrainsIsNotRefusedThoughOthersArrive() {
        queue(3 * MOST_WAITING, POOL, POOLED, 10);
        for (int second = 0; second < 6; second++) {
            pass(1000);
            queue(1, POOL, POOLED, 10);
            serve(10);
        }
        assertThat(overload.refused()).isZero();
    }

    @Test
    void anOverloadRefusesThoseWhoAreLateAndStillServesTheRest() {
        becomeLate();
        List<Overload.Waiter> costly = queue(1, POOL, COSTLY, 100);
        for (int i = 0; i < 7; i++) {
            List<Overload.Waiter> cheap = queue(1, POOL, COSTLY, 1);
            pass(100);
            assertThat(refusedOf(cheap)).isZero();
            cheap.getFirst().close();
            assertThat(refusedOf(costly)).isEqualTo(i < 5 ? 0 : 1);
        }
    }

    @Test
    void anOverloadSparesARunThatIsHalfDoneAndTheHeavyLanesQueue() {
        becomeLate();
        var halfDone = new Effort();
        halfDone.add(50 * MILLI);
        var spared = List.of(
                overload.begin(POOL, COSTLY, halfDone, false), overload.begin(POOL, COSTLY, new Effort(), true));
        pass(1400);
        assertThat(refusedOf(spared)).isZero();
    }

    @Test
    void refusalsOfLateQueriesTakeOnlyASmallShareOfTheTime() {
        becomeLate();
        List<Overload.Waiter> crowd = queue(100, POOL, COSTLY, 0);
        pass(700);
        int before = refusedOf(crowd);
        pass(60);
        assertThat(refusedOf(crowd) - before).isEqualTo(3 * 7);
    }

    @Test
    void twoQuietSecondsEndAnOverload() {
        becomeLate();
        pass(2000);
        queue(1, POOL, COSTLY, 100);
        pass(2000);
        assertThat(overload.refused()).isOne();
    }

    @Test
    void aPoolsQueueThatStandsLosesItsCostliestAndOtherUsersAreSpared() {
        standFull(SMALL, 50);
        List<Overload.Waiter> costliest = queue(3, POOL, SMALL, 1000);
        List<Overload.Waiter> others = queue(3, Tenant.of("other"), SMALL, 1000);
        assertThat(refusedOf(costliest)).isEqualTo(3);
        assertThat(refusedOf(others)).isZero();

        List<Overload.Waiter> small = queue(MOST_WAITING, POOL, SMALL, 0);
        assertThat(refusedOf(small)).isZero();
        assertThat(waiting.size() - refusedOf(waiting)).isEqualTo(MOST_WAITING + LARGE_KEPT + others.size());
    }

    @Test
    void aTenantsLargeQueriesThatCouldNotEndInTimeAreRefusedAtOnce() {
        assertThat(refusedOf(queue(2 * MOST_WAITING, tenant(1), POOLED, 100))).isEqualTo(MOST_WAITING);
        assertThat(refusedOf(queue(MOST_WAITING, tenant(2), POOLED, 0))).isZero();
    }

    @Test
    void aFewClientsAndConnectionsThatCarryOnlyCostlyQueriesMayWaitForTheHeavyLane() {
        for (int i = 0; i < MOST_WAITING; i++) {
            for (Traffic traffic : List.of(SMALL, COSTLY, COSTLY)) {
                var _ = overload.begin(tenant(1), traffic, effortOf(1000), true);
            }
            pass(10_000);
        }
        assertThat(overload.refused()).isZero();
    }

    @Test
    void aLongerLimitLetsAPoolWait() {
        longestWait = Duration.ofHours(1);
        pass(20);
        for (int i = 0; i < 5; i++) {
            queue(MOST_WAITING, tenant(1), POOLED, 100);
            pass(10_000);
        }
        assertThat(overload.refused()).isZero();
    }

    @Test
    void smallQueriesThatFillAPoolAreTurnedAwayUntilItsQueueClears() {
        standFull(POOLED, 0);
        assertThat(refusedOf(queue(3, POOL, POOLED, 0))).isEqualTo(3);
        assertThat(refusedOf(queue(3, POOL, SMALL, 0))).isZero();

        serve(waiting.size());
        pass(20);
        assertThat(refusedOf(queue(4 * MOST_WAITING, POOL, POOLED, 0))).isZero();
    }

    @Test
    void clientsThatEachWaitForTheirSmallAnswersAreNotRefusedNorIsAPoolBesideThem() {
        standFull(SMALL, 0);
        assertThat(refusedOf(queue(4 * MOST_WAITING, POOL, SMALL, 0))).isZero();
        assertThat(refusedOf(queue(4 * MOST_WAITING, POOL, POOLED, 0))).isZero();
    }

    @Test
    void aPoolThatNeverHadTimeToSpareIsCutOnceItsQueriesAreLate() {
        queue(4 * MOST_WAITING, POOL, SMALL, 0);
        pass(2400);
        assertThat(refusedOf(queue(3, POOL, SMALL, 0))).isZero();
        pass(160);
        assertThat(refusedOf(queue(3, POOL, SMALL, 0))).isEqualTo(3);
    }

    @Test
    void aBurstOfCheapQueriesIsNotRefusedForTheCostlyOnesThatStand() {
        standFull(POOLED, 100);
        assertThat(refusedOf(queue(1, POOL, POOLED, 1000))).isOne();
        pass(200);

        assertThat(refusedOf(queue(2 * MOST_WAITING, POOL, POOLED, 5))).isZero();
        assertThat(refusedOf(queue(2 * MOST_WAITING, POOL, POOLED, 0))).isZero();
    }

    @Test
    void aTenantWhoFloodsAPoolIsTurnedAwayAlone() {
        standFull(POOLED, 0);
        assertThat(refusedOf(queue(9, tenant(2), POOLED, 0))).isZero();
        assertThat(refusedOf(queue(9, POOL, POOLED, 0))).isEqualTo(9);
    }

    @Test
    void clientsThatTryAgainAtOnceGetFourRefusalsForEachAnswerAndThenNone() {
        standFull(POOLED, 0);
        List<Long> refusals = new ArrayList<>();
        for (int step = 0; step < 600; step++) {
            long before = overload.refused();
            for (int answer = 0; answer < 3; answer++) {
                while (refusedOf(queue(1, POOL, POOLED, 0)) > 0) {
                    waiting.removeLast();
                }
                serve(1);
            }
            refusals.add(overload.refused() - before);
            pass(20);
        }
        assertThat(refusals.subList(1, 490)).containsOnly(3L * Overload.MOST_REFUSALS);
        assertThat(refusals.subList(510, 600)).containsOnly(0L);
    }

    @Test
    void aConnectionIsJudgedByItsLastQueries() {
        var recent = new RecentQueries(0);
        for (int count = 1; count <= 40; count++) {
            recent.add(smallQuery());
            assertThat(recent.traffic()).isEqualTo(count >= 4 ? SMALL : COSTLY);
        }
        for (int count = 1; count <= 40; count++) {
            recent.add(new RunningQuery("pool", Cancellation.NONE));
            assertThat(recent.traffic()).isEqualTo(count <= 28 ? SMALL : COSTLY);
        }
    }

    @Test
    void onlyAConnectionThatHasHadTimeToSpareIsAPools() {
        assertThat(trafficAfterAMinuteOf(1, 10)).isEqualTo(SMALL);
        assertThat(trafficAfterAMinuteOf(10, 10)).isEqualTo(SMALL);
        assertThat(trafficAfterAMinuteOf(30, 2)).isEqualTo(POOLED);
    }

    private static Traffic trafficAfterAMinuteOf(int idleMillis, int busyMillis) {
        var recent = new RecentQueries(0);
        for (long start = idleMillis; start < 60_000; start += idleMillis + busyMillis) {
            recent.add(smallQuery());
            recent.noteBusy(start * MILLI, (start + busyMillis) * MILLI);
        }
        return recent.traffic();
    }

    private static RunningQuery smallQuery() {
        var small = new RunningQuery("pool", Cancellation.NONE);
        var _ = small.noteAnswer();
        return small;
    }

    private void becomeLate() {
        queue(1, POOL, COSTLY, 100);
        pass(2400);
        assertThat(overload.refused()).isZero();
        pass(200);
        assertThat(overload.refused()).isOne();
    }

    /** Each waits too briefly to be late. */
    private void standFull(Traffic traffic, long millis) {
        queue(MOST_WAITING + 1, POOL, traffic, millis);
        for (int step = 0; step < 25; step++) {
            serve(waiting.size());
            queue(MOST_WAITING + 1, POOL, traffic, millis);
            pass(100);
        }
        assertThat(overload.refused()).isZero();
    }

    private static Tenant tenant(int number) {
        return new Tenant("pool", Map.of("app.tenant", Integer.toString(number)));
    }

    private static Effort effortOf(long millis) {
        var effort = new Effort();
        effort.expect(millis * MILLI, false);
        return effort;
    }

    private List<Overload.Waiter> queue(int count, Tenant tenant, Traffic traffic, long millis) {
        List<Overload.Waiter> added = IntStream.range(0, count)
                .mapToObj(_ -> overload.begin(tenant, traffic, effortOf(millis), false))
                .toList();
        waiting.addAll(added);
        return added;
    }

    private void serve(int count) {
        for (int i = 0; i < count; i++) {
            waiting.removeFirst().close();
            overload.noteAdmitted();
        }
    }

    private void pass(int millis) {
        for (int i = 0; i < millis / 20; i++) {
            overload.advance(20 * MILLI, longestWait);
        }
    }

    private static int refusedOf(List<Overload.Waiter> waiters) {
        int refused = 0;
        for (Overload.Waiter waiter : waiters) {
            try {
                waiter.check();
            } catch (PgException e) {
                assertThat(e.state().code()).isEqualTo("53000");
                refused++;
            }
        }
        return refused;
    }
}
