package io.tidewater.query.owner;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Metrics;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeer.Health;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.engine.admission.Delays;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.scan.index.BucketRanks;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Labels;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Who is asked for a tenant's run, among eight nodes, on a clock that only waiting moves. */
class OwnersTest {
    private static final List<TenantHash> TENANTS = LongStream.range(0, 40_000)
            .mapToObj(id -> TenantHash.of(new Value.OfLong(id)))
            .toList();

    private record Due(long nanos, CompletableFuture<byte[]> call, OwnerReply reply) {}

    private final SeededEnvironment clock = new SeededEnvironment(1);
    private final List<ScriptedPeer> nodes =
            IntStream.rangeClosed(1, 8).mapToObj(ScriptedPeer::new).toList();
    private final List<ScriptedPeer> others = nodes.subList(1, 8);
    private final ScriptedPeer last = nodes.getLast();
    private final Owners owners = ownersAmong(others);
    private final OwnerCalls calls = new OwnerCalls(owners, Duration.ofMillis(250), clock, new Metrics(clock));
    private final List<TenantHash> ofLast = ownedBy(last);
    private final List<Due> due = new ArrayList<>();

    @Test
    void nodesHaveEvenSharesAndTheLossOfOneMovesOnlyItsOwnToTheirSecondOwners() {
        List<QueryPeer> before = TENANTS.stream().map(owners::first).toList();
        List<QueryPeer> heirs =
                TENANTS.stream().map(tenant -> owners.second(tenant, last)).toList();
        assertThat(before.stream()
                        .collect(groupingBy(QueryPeer::name, counting()))
                        .values())
                .hasSize(8)
                .allMatch(count -> Math.abs(count - 5000) < 250);

        last.standing = Standing.ABSENT;

        for (int i = 0; i < TENANTS.size(); i++) {
            assertThat(owners.first(TENANTS.get(i)))
                    .isNotEqualTo(last)
                    .isEqualTo((before.get(i).equals(last) ? heirs : before).get(i));
        }
        assertThat(ofLast.stream()
                        .collect(groupingBy(owners::first, counting()))
                        .values())
                .hasSize(7)
                .allMatch(count -> count > 600);
    }

    @Test
    void aMinuteAfterNodesHaveGoneTheOthersOwnWhatTheyDidBeforeThoseCame() {
        List<ScriptedPeer> present = new ArrayList<>(nodes.subList(1, 4));
        var changing = ownersAmong(present);
        List<QueryPeer> before = TENANTS.stream().map(changing::first).toList();
        present.addAll(nodes.subList(4, 8));
        assertThat(TENANTS.stream().map(changing::first).distinct()).hasSize(8);

        present.removeAll(nodes.subList(4, 8));
        for (int second = 0; second < 60; second++) {
            clock.sleep(Duration.ofSeconds(1));
            assertThat(changing.claims().nodes()).hasSize(second < 55 ? 8 : 4);
        }
        assertThat(TENANTS.stream().map(changing::first).toList()).isEqualTo(before);
    }

    @Test
    void aNodeGetsItsTenantsInStepWithItsShare() {
        last.standing = new Standing(true, Standing.WHOLE_SHARE / 4, 0);
        List<TenantHash> quarter = ownedBy(last);
        assertThat(quarter)
                .hasSizeBetween(1100, 1400)
                .isEqualTo(ofLast.stream().filter(tenant -> tenant.step() < 256).toList());
    }

    @Test
    void aNodeKeepsThePagesOfTheBucketsThatItIsAskedForFirstAndSecond() {
        List<String> names = nodes.stream().map(QueryPeer::name).toList();
        assertThat(owners.claims().ranksOf(last.name(), names)).isEqualTo(new BucketRanks(bucket -> {
            var tenant = new TenantHash(Labels.firstIn(bucket));
            QueryPeer first = owners.first(tenant);
            return first.equals(last)
                    ? 0
                    : ownerWithout((ScriptedPeer) first, tenant).equals(last) ? 1 : 2;
        }));
    }

    private QueryPeer ownerWithout(ScriptedPeer lost, TenantHash tenant) {
        lost.standing = Standing.ABSENT;
        QueryPeer heir = owners.first(tenant);
        lost.standing = Standing.WHOLE;
        return heir;
    }

    @Test
    void whileNoNodeHasTakenATenantOverItsOwnerToBeGetsIt() {
        nodes.forEach(node -> node.standing = new Standing(true, 0, 0));
        assertThat(ownedBy(last)).isEqualTo(ofLast);
    }

    @Test
    void aNodeThatJoinsTakesItsShareAndFewOtherTenantsMove() {
        var seven = ownersAmong(nodes.subList(1, 7));
        assertThat(TENANTS.stream()
                        .filter(tenant -> !owners.first(tenant).equals(last))
                        .filter(tenant -> !owners.first(tenant).equals(seven.first(tenant))))
                .hasSizeLessThan(TENANTS.size() / 16);
    }

    @Test
    void aSlowOwnerIsPassedOverUnlessMostAreSlow() {
        last.health = Health.SLOW;
        assertThat(ownedBy(last)).isEmpty();
        others.forEach(node -> node.health = Health.SLOW);
        assertThat(ownedBy(last)).isEqualTo(ofLast);
        others.forEach(node -> node.health = Health.SILENT);
        assertThat(ownedBy(nodes.getFirst())).isEqualTo(TENANTS);
    }

    @Test
    void anOwnerWithAQueueLosesOnlyItsBusySmallTenantsAndNoneIfThisNodeHasOneToo() {
        IntStream.range(0, 10)
                .forEach(_ ->
                        owners.noteWork(ofLast.getFirst(), Duration.ofMillis(10).toNanos()));
        owners.noteWork(ofLast.getLast(), Duration.ofSeconds(1).toNanos());
        last.standing = new Standing(true, Standing.WHOLE_SHARE, 200);
        assertThat(ownedBy(last)).isEqualTo(ofLast.subList(1, ofLast.size()));
        crowd(List.of(nodes.getFirst()));
        assertThat(ownedBy(last)).isEqualTo(ofLast);
    }

    @Test
    void aStrainedClusterSendsNoRunTwiceAndWaitsOutAPause() {
        learnThatRunsAreQuick();
        crowd(others);
        answersAfter(last, 400, 1);
        int before = callsMade();
        ofLast.subList(0, 20).forEach(this::millisToRun);
        last.health = Health.SILENT;
        assertThat(millisToRun(ofLast.getFirst())).isGreaterThanOrEqualTo(400);
        assertThat(callsMade()).isEqualTo(before + 21);
        assertThat(last.calls.reversed().subList(0, 21)).noneMatch(CompletableFuture::isCancelled);

        clock.sleep(Duration.ofMillis(100));
        assertThat(ownedBy(last)).isEmpty();
    }

    @Test
    void anOwnerIsStalledWhileManyTenantsWaitLongForIt() {
        crowd(others);
        List<Boolean> stalled = new ArrayList<>();
        waitInTurn(Collections.nCopies(40, ofLast.getFirst()), () -> stalled.add(owners.isStalled(last)));
        waitInTurn(ofLast.subList(0, 31), () -> stalled.add(owners.isStalled(last)));
        waitInTurn(ofLast.subList(0, 32), () -> {
            stalled.add(owners.isStalled(last));
            assertThat(ownedBy(last)).isEqualTo(ofLast);
            others.forEach(node -> node.standing = Standing.WHOLE);
            clock.sleep(Duration.ofSeconds(1));
            assertThat(ownedBy(last)).isEmpty();
        });
        stalled.add(owners.isStalled(last));

        assertThat(stalled).containsExactly(false, false, true, false);
    }

    /** Each call begins once the one before has waited for 300 ms, and all are then given up. */
    private void waitInTurn(List<TenantHash> tenants, Runnable whileAllWait) {
        if (tenants.isEmpty()) {
            whileAllWait.run();
            return;
        }
        long start = clock.nanoTime();
        assertThatThrownBy(() -> calls.ask(last, tenants.getFirst(), (_, _) -> new byte[0], () -> {
                    if (clock.nanoTime() - start > 300_000_000) {
                        waitInTurn(tenants.subList(1, tenants.size()), whileAllWait);
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);
    }

    private Owners ownersAmong(List<ScriptedPeer> known) {
        QueryPeers peers = ScriptedPeer.asPeers(known);
        return new Owners(nodes.getFirst(), peers, new Relief(peers, clock::nanoTime), clock);
    }

    @Test
    void anOwnerThatAloneKeepsAQueueGivesUpMoreAndMoreSmallTenantsAndGetsThemBackSlowly() {
        TenantHash large =
                ofLast.stream().filter(tenant -> tenant.step() < 16).findFirst().orElseThrow();
        owners.noteWork(large, Duration.ofSeconds(1).toNanos());
        crowd(others);
        assertThat(keptByLastAfter(10)).isEqualTo(ofLast);
        others.forEach(node -> node.standing = Standing.WHOLE);
        crowd(List.of(last));
        assertThat(keptByLastAfter(2)).as("a burst").isEqualTo(ofLast);
        List<TenantHash> kept = keptByLastAfter(5);
        assertThat(kept).hasSizeBetween(2000, 3000).contains(large);

        last.standing = Standing.WHOLE;
        List<TenantHash> later = keptByLastAfter(10);
        assertThat(later).hasSizeBetween(kept.size() + 1, 4000);
        assertThat(Set.copyOf(later).containsAll(kept)).isTrue();
        assertThat(keptByLastAfter(30)).isEqualTo(ofLast);
    }

    private List<TenantHash> keptByLastAfter(int seconds) {
        for (int i = 0; i < 10 * seconds; i++) {
            clock.sleep(Duration.ofMillis(100));
            var _ = owners.first(ofLast.getFirst());
        }
        return ownedBy(last);
    }

    private void crowd(List<ScriptedPeer> crowded) {
        crowded.forEach(node -> node.standing = new Standing(true, Standing.WHOLE_SHARE, 20));
        clock.sleep(Duration.ofMillis(100));
    }

    @Test
    void aLateRunIsHedgedAndAnOwnerThatStaysLateIsAvoidedForAWhile() {
        learnThatRunsAreQuick();
        answersAfter(last, 400, 1);
        for (TenantHash tenant : ofLast.subList(0, 5)) {
            assertThat(owners.first(tenant)).isEqualTo(last);
            assertThat(millisToRun(tenant)).isLessThan(100);
            assertThat(last.calls.getLast()).isCancelled();
        }
        assertThat(ownedBy(last)).isEmpty();
        clock.sleep(Duration.ofSeconds(1));
        assertThat(ownedBy(last)).isEqualTo(ofLast);
    }

    @Test
    void whenEveryOwnerBecomesLateFewRunsAreHedged() {
        learnThatRunsAreQuick();
        nodes.forEach(node -> answersAfter(node, 400, 1));
        int before = callsMade();
        TENANTS.subList(0, 1000).forEach(this::millisToRun);
        assertThat(callsMade() - before).isBetween(1001, 1064);
    }

    @Test
    void aLargeTenantIsNotLoadedTwiceUnlessItsOwnerFallsSilent() {
        learnThatRunsAreQuick();
        TenantHash large = ofLast.getFirst();
        answersAfter(last, 0, 200);
        var _ = millisToRun(large);
        answersAfter(last, 5000, 5000);
        int before = callsMade();
        assertThat(millisToRun(large)).isGreaterThanOrEqualTo(5000);
        assertThat(callsMade()).isEqualTo(before + 1);

        last.onCall = _ -> last.health = Health.SILENT;
        assertThat(millisToRun(large)).isLessThan(50);
    }

    @Test
    void aSmallTenantLeavesASilentOwnerAtOnce() {
        learnThatRunsAreQuick();
        last.onCall = _ -> last.health = Health.SILENT;
        assertThat(millisToRun(ofLast.getFirst())).isLessThan(30);
        assertThat(ownedBy(last)).isEmpty();
    }

    @Test
    void anOwnerWhoseQueueMakesItLateLosesAllItsSmallTenants() {
        learnThatRunsAreQuick();
        crowd(List.of(last));
        answersAfter(last, 400, 1);
        assertThat(ofLast.subList(0, 5)).allMatch(tenant -> millisToRun(tenant) < 100);
        assertThat(ownedBy(last)).isEmpty();
    }

    @Test
    void aSecondOwnerThatHasMuchToDoIsStoppedWhileTheFirstWorks() {
        learnThatRunsAreQuick();
        nodes.forEach(node -> answersAfter(node, 1000, 1000));
        answersAfter(last, 5000, 5000);
        int before = callsMade();
        assertThat(millisToRun(ofLast.getFirst())).isGreaterThanOrEqualTo(5000);
        assertThat(callsMade()).isEqualTo(before + 2);
    }

    private void learnThatRunsAreQuick() {
        nodes.forEach(node -> answersAfter(node, 0, 0));
        TENANTS.subList(0, 5000).forEach(this::millisToRun);
        clock.sleep(Duration.ofSeconds(1));
    }

    private void answersAfter(ScriptedPeer node, long millis, long workMillis) {
        var reply =
                new OwnerReply.Rows(new HeldRows(List.of(), List.of(), 0), workMillis * 1_000_000, true, Delays.NONE);
        node.onCall = call -> {
            due.add(new Due(clock.nanoTime() + millis * 1_000_000, call, reply));
            deliver();
        };
    }

    private void deliver() {
        due.stream().filter(it -> it.nanos <= clock.nanoTime()).forEach(it -> it.call.complete(it.reply.encode()));
        due.removeIf(it -> it.call.isDone());
    }

    private long millisToRun(TenantHash tenant) {
        long start = clock.nanoTime();
        assertThat(calls.ask(owners.first(tenant), tenant, (_, _) -> new byte[0], this::deliver))
                .isInstanceOf(OwnerReply.Rows.class);
        return (clock.nanoTime() - start) / 1_000_000;
    }

    private int callsMade() {
        return nodes.stream().mapToInt(node -> node.calls.size()).sum();
    }

    private List<TenantHash> ownedBy(QueryPeer node) {
        return TENANTS.stream()
                .filter(tenant -> owners.first(tenant).equals(node))
                .toList();
    }
}
