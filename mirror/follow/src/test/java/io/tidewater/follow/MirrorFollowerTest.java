package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Position;
import io.tidewater.log.Entry;
import io.tidewater.log.Epoch;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.ReadException.Reason;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.snapshot.Stamp;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.MissedChanges;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.SuspectObjects;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.FaultyStore.Fault;
import io.tidewater.testkit.FaultyStore.Verb;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Measured;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorFollowerTest {
    private static final Duration RETENTION = Duration.ofMinutes(15);
    private static final int TABLE = 1;
    private static final int KEY = 1;
    private static final int AMOUNT = 2;
    private static final ScanRequest ALL = ScanRequest.of(TABLE, List.of(KEY, AMOUNT), Filter.TRUE);

    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final WrittenMirror written = new WrittenMirror(environment);
    private final FaultyStore store = new FaultyStore(written.store);
    private final MirrorFollower node =
            new MirrorFollower(environment, store, written.id, FollowerOptions.inMemory(1 << 26, RETENTION));

    @BeforeEach
    void createTable() {
        ColumnType bigint = ColumnType.of(Kind.BIGINT);
        List<Column> columns =
                List.of(new Column(KEY, "id", bigint, false), new Column(AMOUNT, "amount", bigint, true));
        written.define(new TableSchema(TABLE, 1, "public", "t", columns, List.of(KEY)));
        publish("insert", 0, 1, 10);
        node.step();
    }

    @Test
    void aReadServesExactlyServeThroughOfAHeadThatTheNodeHadNotSeen() {
        for (int key = 1; key <= 100; key++) {
            commit("insert", key, key + 1, 10);
            written.publish(2);
        }

        Snapshot snapshot = Scans.read(node, Database.LIVE);

        assertThat(snapshot.position().value()).isEqualTo(written.position() - 2);
        assertThat(Scans.rows(snapshot, ALL)).hasSize(99);
    }

    @Test
    void aPeersSnapshotIsFoundWhetherThisNodeIsBehindOrALittleAhead() {
        var peer = new MirrorFollower(environment, store, written.id, FollowerOptions.inMemory(1 << 26, RETENTION));
        peer.step();
        publish("update", 0, 1, 20);
        Snapshot theirs = Scans.read(peer, Database.LIVE);
        Stamp stamp = theirs.stamp();
        for (int ahead = 0; ahead < 40; ahead++) {
            assertThat(node.at(Database.LIVE, stamp, Cancellation.NONE).map(found -> Scans.rows(found, ALL)))
                    .isEqualTo(ahead < 32 ? Optional.of(Scans.rows(theirs, ALL)) : Optional.empty());
            var restored = new Stamp(stamp.batch(), stamp.position(), stamp.commitTimeMicros() + 1);
            assertThat(node.at(Database.LIVE, restored, Cancellation.NONE)).isEmpty();
            publish("update", 0, 1, 30 + ahead);
            var _ = Scans.read(node, Database.LIVE);
        }
    }

    @Test
    void aTablesContentsOutliveAPositionButNoChange() {
        Object before = Scans.read(node, Database.LIVE).contents(TABLE);
        written.begin();
        written.publish(0);
        assertThat(Scans.read(node, Database.LIVE).contents(TABLE)).isEqualTo(before);

        List<Object> seen = new ArrayList<>(List.of(before));
        for (String operation : List.of("update", "delete", "insert")) {
            publish(operation, 0, 1, 20);
            Object pending = Scans.read(node, Database.LIVE).contents(TABLE);
            written.compact();
            written.apply();
            node.step();
            Object applied = Scans.read(node, Database.LIVE).contents(TABLE);
            assertThat(seen).doesNotContain(pending, applied);
            seen.addAll(List.of(pending, applied));
        }
    }

    @Test
    void aGapInAFeedCountsBeforeItIsApplied() {
        written.compact();
        written.apply();
        node.step();
        Snapshot before = Scans.read(node, Database.LIVE);
        TableSchema table = before.tables().getFirst();
        Attributes mark = MissedChanges.WHILE_CLOSED.markedIn(table.attributes());
        written.define(new TableSchema(TABLE, 1, "public", "t", table.columns(), List.of(KEY), mark));
        written.define(table);
        publish("insert", 0, 2, 20);
        node.step();

        Filter later = Filter.above(
                ChangeColumns.POSITION.id(), number(before.position().value()), false);
        assertThatThrownBy(() -> plan(new ScanRequest(TABLE, true, List.of(KEY), later, null, List.of())))
                .hasMessageContaining("no longer has all entries");
    }

    @Test
    void aFilterDoesNotReviveAReplacedRow() {
        written.compact();
        written.apply();
        publish("update", 0, 1, 20);
        node.step();

        Scan scan = plan(ScanRequest.of(TABLE, List.of(KEY), Filter.equal(AMOUNT, number(10))))
                .getFirst();

        assertThat(Scans.rows(scan)).isEmpty();
        assertThat(scan.counts()).isEqualTo(new ScanCounts(2, 1, 1, 2, 1, 1, 0));
    }

    @Test
    void anAbsentSlotIsNotTakenForTheHeadOnceCleanupHasDeletedIt() {
        overtakeByCleanup();

        assertThat(node.begin(Database.LIVE, ReadOptions.DEFAULT).confirm()).isFalse();

        assertThat(node.report().serving()).isFalse();
        node.step();
        assertThat(Scans.read(node, Database.LIVE).position().value()).isEqualTo(written.position());
    }

    @Test
    void aSlotThatAStaleWriterCreatedAgainIsNeverShown() {
        long genuine = written.position();
        Entry before = written.lastBatch();
        overtakeByCleanup();
        var end = new Watermark(new Position(genuine + 100), 0, 0);
        var forgery =
                new MetalogEntry(new Position(genuine), end, end, Optional.empty(), 0, List.of(), List.of(), List.of());
        assertThat(written.metalogChain.takeOver(Optional.of(before), new Epoch(2), forgery.encode()))
                .isEmpty();

        Read read = node.begin(Database.LIVE, ReadOptions.DEFAULT);

        assertThat(read.snapshot().position().value()).isGreaterThan(genuine);
        assertThat(read.confirm()).isFalse();
        assertThat(node.begin(Database.LIVE, whenCutOff()).snapshot().position().value())
                .isEqualTo(genuine);
    }

    @Test
    void aDeletedSlotIsNotTakenForTheHeadThoughNoTimeHasPassed() {
        overtakeByCleanup();

        assertThat(node.begin(Database.LIVE, ReadOptions.DEFAULT).confirm()).isFalse();
        node.step();
        assertThat(Scans.read(node, Database.LIVE).position().value()).isEqualTo(written.position());
    }

    @Test
    void aNodeThatOnlyPollsNoticesWithinASecondThatCleanupHasOvertakenIt() {
        overtakeByCleanup();
        environment.sleep(Duration.ofSeconds(1));

        node.step();
        node.step();

        assertThat(node.latest(Database.LIVE).orElseThrow().position().value()).isEqualTo(written.position());
    }

    @Test
    void aNodeLeavesNothingInTheStoreThatCouldHoldUpCleanup() {
        publish("insert", 10, 11, 10);
        List<String> keys =
                written.store.list("", "", 1000).stream().map(ObjectInfo::key).toList();

        assertThat(Scans.read(started(), Database.LIVE).position().value()).isEqualTo(written.position());

        assertThat(written.store.list("", "", 1000)).extracting(ObjectInfo::key).isEqualTo(keys);
    }

    @Test
    void aNodeThatMayNotWriteServesAllTheSame() {
        store.follow((verb, _) -> verb == Verb.CREATE ? Fault.REFUSED : Fault.NONE);
        MirrorFollower reader = started();
        publish("insert", 10, 11, 10);

        assertThat(reader.report().problems()).isEmpty();
        assertThat(Scans.read(reader, Database.LIVE).position().value()).isEqualTo(written.position());
    }

    @Test
    void aNodeThatIsCutOffAnswersOnlyIfAskedTo() {
        store.follow((_, _) -> Fault.REFUSED);
        long known = written.position();
        publish("insert", 1, 2, 10);

        assertFails(Reason.UNAVAILABLE, () -> node.begin(Database.LIVE, ReadOptions.DEFAULT));
        assertThat(node.begin(Database.LIVE, whenCutOff()).snapshot().position().value())
                .isEqualTo(known);
        node.step();
        assertThat(node.report().problems()).singleElement().asString().contains("the store does not answer");

        store.follow((_, _) -> Fault.NONE);
        node.step();
        assertThat(node.begin(Database.LIVE, whenCutOff()).snapshot().position().value())
                .isEqualTo(written.position());
        assertThat(node.report().problems()).isEmpty();
    }

    @Test
    void aReadWaitsForItsMinimumPositionUntilItIsCancelled() {
        long wanted = written.position() + 1;
        long start = environment.nanoTime();
        Cancellation timeout = () -> {
            if (environment.nanoTime() - start > Duration.ofSeconds(60).toNanos()) {
                throw new CancellationException();
            }
        };
        assertThatThrownBy(() -> node.begin(Database.LIVE, new ReadOptions(new Position(wanted), null, false, timeout)))
                .isInstanceOf(CancellationException.class);

        store.once(
                Verb.GET,
                "metalog/",
                () -> store.once(Verb.GET, "metalog/", () -> publish("insert", 1, 2, 10), Fault.NONE),
                Fault.NONE);
        Read read = node.begin(Database.LIVE, new ReadOptions(new Position(wanted), null, false, Cancellation.NONE));
        assertThat(read.snapshot().position().value()).isEqualTo(wanted);
    }

    @Test
    void aHeartbeatMakesAnIdleMirrorFreshAgain() {
        written.compact();
        written.apply();
        var options = new ReadOptions(Position.ZERO, Duration.ofSeconds(30), false, Cancellation.NONE);
        environment.sleep(Duration.ofSeconds(31));
        assertFails(Reason.TOO_STALE, () -> node.begin(Database.LIVE, options));

        written.publish(0);
        written.publish(0);
        node.step();

        assertThat(node.begin(Database.LIVE, options).confirm()).isTrue();
        assertThat(node.begin(Database.APPLIED, options).confirm()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {-300, 300})
    void maxStalenessHoldsWhateverTheSourcesClockSays(int minutesWrong) {
        written.sourceClockError = Duration.ofMinutes(minutesWrong);
        var options = new ReadOptions(Position.ZERO, Duration.ofSeconds(30), false, Cancellation.NONE);
        node.step();
        written.publish(0);
        written.publish(0);
        node.step();
        assertThat(node.begin(Database.LIVE, options).confirm()).isTrue();

        environment.sleep(Duration.ofSeconds(31));

        assertFails(Reason.TOO_STALE, () -> node.begin(Database.LIVE, options));
    }

    @Test
    void aNodeStopsFollowingWhenUncompactedBatchesFillItsMemoryAndGoesOnAfterCompaction() {
        var small = new MirrorFollower(
                environment,
                store,
                written.id,
                new FollowerOptions(1 << 20, 1 << 20, 50_000, null, RETENTION, Duration.ofMillis(10)));
        small.step();
        for (int key = 1; key <= 300; key++) {
            publish("insert", key, key + 1, 10);
            small.step();
        }

        assertFails(Reason.UNAVAILABLE, () -> small.begin(Database.LIVE, ReadOptions.DEFAULT));
        assertThat(small.report().problems()).singleElement().asString().contains("Start an apply node");
        assertThat((long) Measured.gauge(small::register, Gauges.CAPTURED_POSITION)
                        .orElseThrow())
                .isLessThan(100);
        assertThat(small.begin(Database.APPLIED, ReadOptions.DEFAULT).confirm()).isTrue();

        written.compact();
        small.step();
        small.step();
        assertThat(Scans.rows(Scans.read(small, Database.LIVE), ALL)).hasSize(301);
    }

    @Test
    @KnownBug(value = "Only apply shortens the list of batches that a query node holds", failsWith = "without apply")
    void liveStaysFreshHoweverLongApplyIsDown() {
        var small = new MirrorFollower(
                environment,
                store,
                written.id,
                new FollowerOptions(1 << 20, 1 << 20, 50_000, null, RETENTION, Duration.ofMillis(10)));
        for (int key = 1; key <= 300; key++) {
            publish("insert", key, key + 1, 10);
            small.step();
        }

        assertThat(small.report().problems()).as("without apply").isEmpty();
        assertThat(Scans.rows(Scans.read(small, Database.LIVE), ALL)).hasSize(301);
    }

    @Test
    void aQueryStopsWhileTheStoreIsSilentAndItsFetchServesTheNext() throws Exception {
        var asked = new CountDownLatch(1);
        var answer = new CountDownLatch(1);
        var threaded =
                new MirrorFollower(Environment.SYSTEM, store, written.id, FollowerOptions.inMemory(1 << 26, RETENTION));
        threaded.step();
        Snapshot snapshot = Scans.read(threaded, Database.LIVE);
        store.follow((_, key) -> {
            if (key.startsWith("files/")) {
                asked.countDown();
                Uninterruptibles.awaitUninterruptibly(answer);
            }
            return Fault.NONE;
        });
        Cancellation onceAsked = () -> {
            if (asked.getCount() == 0) {
                throw new IllegalStateException("cancelled");
            }
        };

        assertThatThrownBy(
                        () -> Scans.rows(snapshot.scan(List.of(ALL), onceAsked).getFirst()))
                .hasMessage("cancelled");

        answer.countDown();
        assertThat(Scans.rows(snapshot, ALL)).hasSize(1);
    }

    @Test
    void aReadExpiresWithTheRetention() {
        Snapshot snapshot = Scans.read(node, Database.LIVE);
        environment.sleep(RETENTION.plusSeconds(1));

        assertFails(Reason.EXPIRED, () -> Scans.rows(snapshot, ALL));
        assertThat(Scans.rows(Scans.read(node, Database.LIVE), ALL)).hasSize(1);
    }

    @Test
    void aMissingFileFailsTheReadEvenIfOnlyItsKeysAreNeeded() {
        publish("update", 0, 1, 20);
        written.store.delete("files/2");

        assertFails(
                Reason.DAMAGED,
                () -> Scans.rows(plan(ScanRequest.of(TABLE, List.of(), Filter.equal(AMOUNT, number(10))))
                        .getFirst()));
    }

    @Test
    void aMissingFileThatTheMirrorNoLongerNamesMeansThatTheReadIsTooOld() {
        publish("update", 0, 1, 20);
        Snapshot later = Scans.read(node, Database.LIVE);
        written.compact();
        written.store.delete("files/2");

        assertFails(Reason.EXPIRED, () -> Scans.rows(later, ALL));
    }

    @Test
    void theCacheGivesUpWhatTheBatchesTake() {
        var options = FollowerOptions.inMemory(100_000, RETENTION);
        var small = new MirrorFollower(environment, store, written.id, options);
        for (int key = 1; key <= 200; key++) {
            publish("insert", key, key + 1, 10);
        }
        small.step();
        small.step();

        assertThat(Scans.rows(Scans.read(small, Database.LIVE), ALL)).hasSize(201);

        assertThat(Measured.gauge(small::register, "heap_cache_bytes").orElseThrow())
                .isLessThanOrEqualTo(100_000 / 8.0);
    }

    @Test
    @KnownBug(value = "Pending keys that the caches cannot hold are fetched for each row group", failsWith = "fetches")
    void aScanFetchesEachFileAFewTimesHoweverSmallTheCaches() {
        int batches = 16;
        for (int batch = 0; batch < batches; batch++) {
            publish(batch == 0 ? "insert" : "update", 1, 100, batch);
        }
        var small = new MirrorFollower(environment, store, written.id, FollowerOptions.inMemory(4000, RETENTION));
        small.step();

        assertThat(Scans.rows(Scans.read(small, Database.LIVE), ALL)).hasSize(100);

        assertThat(Measured.gauge(small::register, "fetches_total").orElseThrow())
                .as("fetches")
                .isLessThan(10.0 * batches);
    }

    @Test
    void aDamagedObjectFailsTheReadUntilItIsRepaired() {
        written.store.damage("files/1", 10);
        assertFails(Reason.DAMAGED, () -> Scans.rows(Scans.read(node, Database.LIVE), ALL));
        assertThat(new SuspectObjects(environment, written.store).all()).containsExactly("files/1");

        written.store.damage("files/1", 10);
        assertThat(Scans.rows(Scans.read(node, Database.LIVE), ALL)).hasSize(1);
    }

    @Test
    void aDamagedOrDeletedCacheFileIsFetchedAgain(@TempDir Path directory) throws IOException {
        written.begin();
        var random = new Random(1);
        for (int key = 1; key < 150_000; key++) {
            written.change(TABLE, "insert", Map.of(KEY, number(key), AMOUNT, number(random.nextLong())));
        }
        written.publish(0);
        var options =
                new FollowerOptions(100_000, 1 << 26, Long.MAX_VALUE, directory, RETENTION, Duration.ofMillis(10));
        var onDisk = new MirrorFollower(environment, store, written.id, options);
        onDisk.step();
        List<List<Value>> rows = Scans.rows(Scans.read(onDisk, Database.LIVE), ALL);

        try (Stream<Path> files = Files.list(directory)) {
            List<Path> blocks = files.sorted().toList();
            assertThat(blocks).hasSizeGreaterThanOrEqualTo(2);
            for (Path block : blocks) {
                Files.write(block, new byte[(int) Files.size(block)]);
            }
            Files.delete(blocks.getLast());
        }

        assertThat(Scans.rows(Scans.read(onDisk, Database.LIVE), ALL)).isEqualTo(rows);
        assertThat(Measured.gauge(onDisk::register, "memory_cache_bytes").orElseThrow())
                .isLessThanOrEqualTo(100_000);
    }

    @Test
    void recentFilesFromBeforeTheNodesStartAreFetchedOnceTheirTableIsUsed() {
        written.begin();
        var random = new Random(1);
        for (int key = 1; key < 200_000; key++) {
            written.change(TABLE, "insert", Map.of(KEY, number(key), AMOUNT, number(random.nextLong())));
        }
        written.publish(0);
        written.compact();
        written.apply();
        var cold = new MirrorFollower(environment, store, written.id, FollowerOptions.inMemory(1 << 26, RETENTION));
        cold.step();
        Scans.rows(
                Scans.read(cold, Database.LIVE), ScanRequest.of(TABLE, List.of(AMOUNT), Filter.equal(KEY, number(5))));
        environment.sleep(Duration.ofSeconds(4));
        cold.step();
        double fetches = Measured.gauge(cold::register, "fetches_total").orElseThrow();

        assertThat(Scans.rows(Scans.read(cold, Database.LIVE), ALL)).hasSizeGreaterThan(199_000);

        assertThat(Measured.gauge(cold::register, "fetches_total").orElseThrow())
                .isEqualTo(fetches);
    }

    @Test
    void theFeedHoldsNothingOlderThanItsOldestPosition() {
        written.compact();
        written.apply();
        written.commit(List.of(new Change.FeedExpired(TABLE, 0)));
        publish("update", 0, 1, 20);
        node.step();

        Snapshot snapshot = Scans.read(node, Database.LIVE);

        assertThat(Scans.rows(snapshot, new ScanRequest(TABLE, true, List.of(AMOUNT), Filter.TRUE, null, List.of())))
                .containsExactly(List.of(number(20)));
        assertThat(snapshot.summary(TABLE).feedAfter().value()).isEqualTo(written.position() - 1);
    }

    @Test
    void anEntryFromBeforeAChangeOfTypeThatFormat3DidNotRecordFails() {
        ColumnType bigint = ColumnType.of(Kind.BIGINT);
        var retyped = new Column(AMOUNT + Column.ID_STEP, "amount", bigint, true);
        written.define(new TableSchema(
                TABLE, 2, "public", "t", List.of(new Column(KEY, "id", bigint, false), retyped), List.of(KEY)));
        written.publish(0);
        Function<Integer, List<List<Value>>> read = column -> Scans.rows(
                Scans.read(node, Database.LIVE),
                new ScanRequest(TABLE, true, List.of(column), Filter.TRUE, null, List.of()));

        assertThat(read.apply(KEY)).containsExactly(List.of(number(0)));
        assertFails(Reason.INEXACT, () -> read.apply(retyped.id()));
    }

    @Test
    void aReadOfTheFeedFailsOnlyIfItBeginsBeforeAnExpiredEntry() {
        long expired = written.position();
        written.compact();
        written.apply();
        written.commit(List.of(new Change.FeedExpired(TABLE, 0)));
        publish("update", 0, 1, 20);
        node.step();
        int position = ChangeColumns.POSITION.id();
        Function<Filter, List<List<Value>>> read = filter -> Scans.rows(
                Scans.read(node, Database.LIVE),
                new ScanRequest(TABLE, true, List.of(AMOUNT), filter, null, List.of()));

        for (Filter late : List.of(
                Filter.above(position, number(expired - 1), false),
                Filter.above(position, number(expired), true),
                Filter.equal(position, number(expired)),
                Filter.or(Filter.above(position, number(expired), false), Filter.equal(position, number(0))),
                Filter.above(ChangeColumns.COMMIT_TIME.id(), number(-1), false))) {
            assertFails(Reason.MISSED, () -> read.apply(late));
        }
        for (Filter current : List.of(
                Filter.above(position, number(expired), false),
                Filter.below(position, number(Long.MAX_VALUE), false),
                Filter.TRUE)) {
            assertThat(read.apply(current)).containsExactly(List.of(number(20)));
        }
    }

    @Test
    void topNAndSemiJoinsSkipFiles() {
        for (int batch = 1; batch <= 20; batch++) {
            publish("insert", batch * 100, batch * 100 + 100, batch);
        }

        List<Scan> scans = plan(
                new ScanRequest(TABLE, false, List.of(KEY), Filter.TRUE, new TopN(KEY, true, true, 5), List.of()),
                new ScanRequest(TABLE, false, List.of(KEY), Filter.TRUE, null, List.of(new SemiJoin(KEY, 0, KEY))));

        for (Scan scan : scans) {
            assertThat(Scans.rows(scan)).hasSize(5);
            assertThat(scan.counts().filesSkipped()).isEqualTo(20);
        }
    }

    @Test
    void aTopNScanStreamsMoreTiesThanItWouldHold() {
        publish("insert", 1, 250_001, 20);
        publish("insert", 250_001, 250_003, 30);

        Scan scan = plan(new ScanRequest(
                        TABLE, false, List.of(AMOUNT), Filter.TRUE, new TopN(AMOUNT, true, true, 5), List.of()))
                .getFirst();

        assertThat(Scans.tally(Scans.rows(scan)))
                .isEqualTo(Map.of(List.of(number(20)), 250_000L, List.of(number(30)), 2L));
    }

    @Test
    void pruningFindsTheRightFilesAmongMany() {
        for (int batch = 1; batch <= 100; batch++) {
            written.begin();
            written.change(
                    TABLE,
                    "insert",
                    batch % 40 == 0 ? Map.of(KEY, number(batch)) : Map.of(KEY, number(batch), AMOUNT, number(-batch)));
            written.publish(0);
            written.compact();
            written.apply();
        }
        node.step();
        Snapshot snapshot = Scans.read(node, Database.LIVE);

        Filter filter = Filter.or(
                new Filter.IsNull(AMOUNT), Filter.equal(AMOUNT, number(-7)), Filter.above(KEY, number(99), false));
        assertThat(Scans.rows(snapshot, ScanRequest.of(TABLE, List.of(KEY), filter)))
                .containsExactlyInAnyOrder(
                        List.of(number(7)), List.of(number(40)), List.of(number(80)), List.of(number(100)));
    }

    @Test
    void aHabitualScanFindsNewBatchesAndVersionsReady() {
        ScanRequest habit = ScanRequest.of(TABLE, List.of(KEY), Filter.above(AMOUNT, number(0), true));
        for (int batch = 1; batch <= 10; batch++) {
            publish("insert", batch * 100, batch * 100 + 100, batch);
            Scans.rows(Scans.read(node, Database.LIVE), habit);
        }
        written.compact();
        written.apply();
        written.storeDeletes(written.state().table(TABLE));
        publish("update", 150, 250, 1);
        node.step();
        double loads =
                Measured.gauge(node::register, "memory_cache_loads_total").orElseThrow();
        store.follow((_, key) -> key.startsWith("files/") ? Fault.REFUSED : Fault.NONE);

        assertThat(Scans.rows(Scans.read(node, Database.LIVE), habit)).hasSize(1001);
        assertThat(Measured.gauge(node::register, "memory_cache_loads_total")).hasValue(loads);
    }

    @Test
    void readsOnSeveralNodesNeverMoveBackward() {
        store.follow(new FaultyStore.Script() {
            @Override
            public Fault before(Verb verb, String key) {
                dawdle();
                return Fault.NONE;
            }

            @Override
            public void after(Verb verb, String key) {
                dawdle();
            }
        });
        var options = new FollowerOptions(1 << 24, 1 << 24, Long.MAX_VALUE, null, RETENTION, Duration.ofMillis(1));
        long last = written.position() + 150;
        var finished = new AtomicLong();
        try (var first = new MirrorFollower(Environment.SYSTEM, store, written.id, options).startThreads();
                var second = new MirrorFollower(Environment.SYSTEM, store, written.id, options).startThreads()) {
            List<CompletableFuture<Void>> readers = new ArrayList<>();
            for (Mirror mirror : List.of(first, first, first, second, second, second)) {
                readers.add(CompletableFuture.runAsync(
                        () -> {
                            for (long before = 0; before < last; before = finished.get()) {
                                Snapshot snapshot = Scans.read(mirror, Database.LIVE);
                                assertThat(snapshot.position().value()).isGreaterThanOrEqualTo(before);
                                assertThat(Scans.rows(snapshot, ALL)).hasSize(1);
                                finished.accumulateAndGet(snapshot.position().value(), Math::max);
                            }
                        },
                        Environment.SYSTEM.io()));
            }
            while (written.position() < last) {
                publish("update", 0, 1, written.position());
                if (written.position() % 10 == 0) {
                    written.compact();
                    written.apply();
                }
                dawdle();
                dawdle();
            }
            readers.forEach(CompletableFuture::join);
        }
    }

    private static void dawdle() {
        LockSupport.parkNanos(Environment.SYSTEM.random().nextLong(3_000_000));
    }

    private MirrorFollower started() {
        var follower = new MirrorFollower(environment, store, written.id, FollowerOptions.inMemory(1 << 26, RETENTION));
        follower.step();
        return follower;
    }

    /** Deletes the slot that the node will ask for next. */
    private void overtakeByCleanup() {
        for (int key = 1; key <= 3; key++) {
            publish("insert", key, key + 1, 10);
        }
        written.compact();
        written.metalogChain.raiseFloor(written.lastBatch().slot());
        written.metalogChain.deleteBelowFloor();
    }

    private List<Scan> plan(ScanRequest... requests) {
        return Scans.read(node, Database.LIVE).scan(List.of(requests), Cancellation.NONE);
    }

    private void publish(String operation, int fromKey, int toKey, long amount) {
        commit(operation, fromKey, toKey, amount);
        written.publish(0);
    }

    private void commit(String operation, int fromKey, int toKey, long amount) {
        written.begin();
        for (int key = fromKey; key < toKey; key++) {
            written.change(TABLE, operation, Map.of(KEY, number(key), AMOUNT, number(amount)));
        }
    }

    private static Value number(long value) {
        return new Value.OfLong(value);
    }

    private static ReadOptions whenCutOff() {
        return new ReadOptions(Position.ZERO, null, true, Cancellation.NONE);
    }

    private static void assertFails(Reason reason, ThrowingCallable read) {
        assertThatExceptionOfType(ReadException.class)
                .isThrownBy(read)
                .extracting(ReadException::reason)
                .isEqualTo(reason);
    }
}
