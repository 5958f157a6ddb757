package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Position;
import io.tidewater.follow.agree.Member;
import io.tidewater.follow.agree.Membership;
import io.tidewater.follow.agree.MembershipKeeper;
import io.tidewater.follow.agree.MembershipLog;
import io.tidewater.follow.agree.Note;
import io.tidewater.follow.agree.Peers;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.ReadException.Reason;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.FaultyStore.Fault;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedReadsTest {
    private static final Duration RETENTION = Duration.ofMinutes(15);
    private static final int TABLE = 1;
    private static final int KEY = 1;
    private static final ScanRequest ALL = ScanRequest.of(TABLE, List.of(KEY), Filter.TRUE);
    private static final String FIRST_CHANGES = "files/1";

    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final FaultyStore store = new FaultyStore(written.store);
    private final Map<String, MirrorFollower> reachable = new HashMap<>();
    private boolean hasPeers;
    private Runnable whileAReplyTravels = () -> {};

    @Test
    void aWrongGuessMovesOnByThePeersEntriesWithoutTheStore() {
        MirrorFollower ahead = start("a", true);
        MirrorFollower client = start("b", false);
        publish();
        ahead.step();
        assertThat(position(ahead)).isEqualTo(1);
        refuseAll();

        Read guess = client.beginEarly(Database.LIVE, ReadOptions.DEFAULT);

        assertThat(guess.confirm()).isFalse();
        Read right = guess.successor().orElseThrow();
        assertThat(right.snapshot().position().value()).isEqualTo(1);
        assertThat(right.confirm()).isTrue();
    }

    @Test
    void aNodeThatNobodyReadsAsksTheStoreSeldomAndItsNextReadMissesNothing() {
        publish();
        MirrorFollower node = start("a", true);
        var requests = new AtomicInteger();
        store.follow((_, _) -> {
            requests.incrementAndGet();
            return Fault.NONE;
        });
        poll(node, Doze.AFTER.plusSeconds(1));
        assertThat(requests.getAndSet(0)).isGreaterThan(300);

        poll(node, Duration.ofSeconds(10));
        assertThat(requests.get()).isBetween(20, 35);
        publish();

        assertThat(position(node)).isEqualTo(2);
        requests.set(0);
        assertThat(position(node)).isEqualTo(2);
        assertThat(requests.get()).as("only the first read looks").isZero();
        poll(node, Doze.AFTER.minusSeconds(1));
        assertThat(node.isDozing()).isFalse();
    }

    @Test
    void aChangedRowWakesANodeAndACommitWithoutRowsDoesNot() {
        var key = new Column(KEY, "id", ColumnType.of(Kind.BIGINT), false);
        written.define(new TableSchema(TABLE, 1, "public", "t", List.of(key), List.of(KEY)));
        publish();
        MirrorFollower node = start("a", true);
        poll(node, Doze.AFTER.plusSeconds(1));

        publish();
        poll(node, Doze.PERIOD.multipliedBy(2));
        assertThat(node.latest(Database.LIVE).orElseThrow().position().value()).isEqualTo(written.position());
        assertThat(node.isDozing()).isTrue();

        written.begin();
        written.change(TABLE, "insert", Map.of(KEY, new Value.OfLong(1)));
        written.publish(0);
        poll(node, Doze.PERIOD.multipliedBy(2));
        assertThat(node.isDozing()).isFalse();
    }

    private void poll(MirrorFollower node, Duration time) {
        for (long start = environment.nanoTime(); environment.nanoTime() - start < time.toNanos(); ) {
            node.pollMetalog();
            environment.sleep(Duration.ofMillis(40));
        }
    }

    @Test
    void aNodeThatLostTheStoreFirstFollowsItsPeersAndIsUnfitOnlyWhileTheyMoveOn() {
        MirrorFollower ahead = start("a", true);
        MirrorFollower cutOff = start("b", false);
        environment.sleep(Duration.ofSeconds(10));
        publish();
        ahead.step();
        refuseAll();

        assertThat(position(cutOff)).isEqualTo(1);
        assertThat(cutOff.report().serving()).isFalse();

        environment.sleep(Duration.ofSeconds(10));
        assertThat(position(cutOff)).isEqualTo(1);
        assertThat(cutOff.report().serving()).isTrue();
    }

    @Test
    void anEntryIsDatedWhenAPeerTellsOfItHoweverLateItIsFollowed() {
        MirrorFollower ahead = start("a", true);
        MirrorFollower cutOff = start("b", false);
        environment.sleep(Duration.ofSeconds(10));
        publish();
        ahead.step();
        refuseAll();
        for (int i = 0; i < 10; i++) {
            cutOff.pulse();
        }

        environment.sleep(Duration.ofSeconds(7));

        assertThat(position(cutOff)).isEqualTo(1);
        assertThat(cutOff.sinceNewEntry()).isBetween(Duration.ofSeconds(7), Duration.ofSeconds(8));
    }

    @Test
    void liveIsNeverBehindWhatAppliedHasShownOnAnyNode() {
        MirrorFollower member = start("a", true);
        MirrorFollower client = start("b", false);
        publishAndApply();

        assertThat(Scans.read(client, Database.APPLIED).position().value()).isEqualTo(1);

        assertThat(position(member)).isEqualTo(1);
        assertThat(position(client)).isEqualTo(1);
    }

    @Test
    void liveIsNeverBehindWhatTheCatalogHasShown() {
        publishAndApply();
        MirrorFollower member = start("a", true);
        MirrorFollower client = start("b", false);
        whileAReplyTravels = () -> {
            publishAndApply();
            environment.sleep(Duration.ofSeconds(3));
            client.step();
        };

        long shown = client.readApplied().applied().position().value();

        assertThat(position(member)).isGreaterThanOrEqualTo(shown);
    }

    @Test
    void aCutOffReadIsNotAheadOfAMemberThatWasFoundedUnnoticed() {
        hasPeers = true;
        var log = new MembershipLog(written.store, environment);
        publish();
        MirrorFollower member = start("a", true);
        MirrorFollower client = start("b", false);
        reachable.clear();
        for (int i = 0; i < 10; i++) {
            settle(client);
        }
        assertThat(log.newest(Membership.NONE).isVacant()).isTrue();
        environment.sleep(Duration.ofSeconds(3));
        settle(member);
        assertThat(log.newest(Membership.NONE).isVacant()).isFalse();
        publish();
        client.step();

        refuseAll();
        long shown = cutOffPosition(client);
        store.follow((_, _) -> Fault.NONE);

        assertThat(position(member)).isGreaterThanOrEqualTo(shown);
    }

    @Test
    void withNoMembersACutOffReadHasWhatTheNodeHeldAtItsLastLook() {
        publish();
        MirrorFollower node = start("a", false);
        publish();
        environment.sleep(Duration.ofSeconds(3));
        settle(node);
        refuseAll();

        assertThat(cutOffPosition(node)).isEqualTo(2);
    }

    @Test
    void bothDatabasesAnswerThroughALongOutageUnlessTheSessionAsksForMore() {
        publish();
        MirrorFollower node = start("a", true);
        refuseAll();
        environment.sleep(RETENTION.multipliedBy(2));

        assertThat(position(node)).isEqualTo(1);
        assertThat(Scans.read(node, Database.APPLIED).position()).isEqualTo(Position.ZERO);
        assertFails(Reason.UNAVAILABLE, node, new ReadOptions(new Position(2), null, false, Cancellation.NONE));
        assertFails(
                Reason.UNAVAILABLE,
                node,
                new ReadOptions(Position.ZERO, Duration.ofSeconds(30), false, Cancellation.NONE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShortReadAfterALongCutIsNotTooOldThoughItsFilesAreGone(boolean nodeCatchesUpMeanwhile) {
        MirrorFollower node = start("a", true);
        insertWithoutWarming(node);
        refuseAll();
        written.compact();
        environment.sleep(RETENTION.multipliedBy(2));
        written.store.delete(FIRST_CHANGES);
        Snapshot snapshot = Scans.read(node, Database.LIVE);
        environment.sleep(Duration.ofSeconds(1));

        store.follow((_, _) -> Fault.NONE);
        if (nodeCatchesUpMeanwhile) {
            node.step();
        }

        assertScanFails("57P03", snapshot);
        assertThat(Scans.rows(Scans.read(node, Database.LIVE), ALL)).hasSize(1);
    }

    @Test
    void aLongReadIsTooOldThoughItsNodeWasCutOff() {
        MirrorFollower node = start("a", true);
        insertWithoutWarming(node);
        Snapshot snapshot = Scans.read(node, Database.LIVE);
        written.compact();
        environment.sleep(RETENTION.multipliedBy(2));
        written.store.delete(FIRST_CHANGES);

        assertScanFails("72000", snapshot);
    }

    @Test
    void aCutThatEndedARetentionAgoExplainsNoMissingFile() {
        MirrorFollower node = start("a", true);
        environment.sleep(RETENTION.multipliedBy(2));
        for (int minute = 0; minute <= RETENTION.toMinutes(); minute++) {
            node.step();
            environment.sleep(Duration.ofMinutes(1));
        }
        insertWithoutWarming(node);
        Snapshot snapshot = Scans.read(node, Database.LIVE);
        written.compact();
        written.store.delete(FIRST_CHANGES);

        assertScanFails("72000", snapshot);
    }

    @Test
    void aNodeThatReachesNoMemberAnswersOnlyIfAskedTo() {
        start("a", true);
        MirrorFollower client = start("b", false);
        reachable.remove("a");

        assertFails(Reason.UNAVAILABLE, client, ReadOptions.DEFAULT);
        assertThat(client.begin(Database.LIVE, new ReadOptions(Position.ZERO, null, true, Cancellation.NONE))
                        .confirm())
                .isTrue();
    }

    @Test
    void aNodeThatHasLostItsMembersSoonRefusesWithoutWaiting() {
        publish();
        MirrorFollower member = start("a", true);
        MirrorFollower other = start("c", true);
        MirrorFollower client = start("b", false);
        assertThat(client.waitForPeers()).isZero();
        reachable.remove("a");
        reachable.remove("c");
        for (int i = 0; i < 70; i++) {
            client.pulse();
            environment.sleep(MembershipKeeper.PULSE);
        }
        long before = environment.nanoTime();

        assertFails(Reason.UNAVAILABLE, client, ReadOptions.DEFAULT);

        assertThat(environment.nanoTime()).isEqualTo(before);
        assertThat(client.waitForPeers()).isGreaterThan(Duration.ofSeconds(1));
        reachable.putAll(Map.of("a", member, "c", other));
        client.pulse();
        assertThat(position(client)).isEqualTo(1);
    }

    @Test
    void withNoMembersReadsGoByTheHead() {
        MirrorFollower node = start("a", false);
        publish();

        assertThat(position(node)).isEqualTo(1);
    }

    private MirrorFollower start(String name, boolean wantsSeat) {
        Peers peers = (to, request) -> {
            MirrorFollower callee = reachable.get(to.host());
            if (callee == null) {
                return CompletableFuture.failedFuture(new IOException("Cut off"));
            }
            Note reply = callee.answer(request);
            whileAReplyTravels.run();
            return CompletableFuture.completedFuture(reply);
        };
        var self = new Member(name, environment.newId(), name, 0, List.of());
        var node = new MirrorFollower(
                environment,
                store,
                written.id,
                FollowerOptions.inMemory(1 << 20, RETENTION),
                Optional.of(new MirrorFollower.Peering(self, peers, wantsSeat, hasPeers)));
        reachable.put(name, node);
        settle(node);
        return node;
    }

    private static void settle(MirrorFollower node) {
        node.step();
        for (int i = 0; i < 10; i++) {
            node.pulse();
            node.keepMembership();
        }
    }

    private void publish() {
        written.begin();
        written.publish(0);
    }

    private void insertWithoutWarming(Mirror node) {
        var key = new Column(KEY, "id", ColumnType.of(Kind.BIGINT), false);
        written.define(new TableSchema(TABLE, 1, "public", "t", List.of(key), List.of(KEY)));
        written.begin();
        written.change(TABLE, "insert", Map.of(KEY, new Value.OfLong(1)));
        written.publish(0);
        var options = new ReadOptions(new Position(written.position()), null, false, Cancellation.NONE);
        assertThat(node.begin(Database.LIVE, options).confirm()).isTrue();
    }

    private void publishAndApply() {
        publish();
        written.compact();
        written.apply();
    }

    private void refuseAll() {
        store.follow((_, _) -> Fault.REFUSED);
    }

    private static long position(Mirror node) {
        return Scans.read(node, Database.LIVE).position().value();
    }

    private static long cutOffPosition(Mirror node) {
        Read read = node.begin(Database.LIVE, new ReadOptions(Position.ZERO, null, true, Cancellation.NONE));
        assertThat(read.confirm()).isTrue();
        return read.snapshot().position().value();
    }

    private static void assertScanFails(String sqlState, Snapshot snapshot) {
        assertThatThrownBy(() -> Scans.rows(snapshot, ALL))
                .isInstanceOfSatisfying(
                        ReadException.class,
                        e -> assertThat(e.reason().sqlState()).isEqualTo(sqlState));
    }

    private static void assertFails(Reason reason, Mirror node, ReadOptions options) {
        assertThatThrownBy(() -> node.begin(Database.LIVE, options).confirm())
                .isInstanceOfSatisfying(
                        ReadException.class, e -> assertThat(e.reason()).isEqualTo(reason));
    }
}
