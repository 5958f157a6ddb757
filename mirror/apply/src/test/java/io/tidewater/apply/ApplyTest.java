package io.tidewater.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Limits;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.StoreException;
import io.tidewater.table.RowDigest;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.state.AppliedReader;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.KeyRun;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.state.VersionReader;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables of many row groups and many rounds. The simulation covers faults, DDL and every type. */
@Slow
class ApplyTest {
    private static final Limits SMALL_FILES =
            new Limits(1, 8 << 20, 1_000_000, 12_000, 10_000, 3, 64 << 20, 100, 16, 512);
    private static final Limits SHORT_ROUNDS = new Limits(1, 8 << 20, 1000, 12_000, 10_000, 3, 64 << 20, 100, 16, 512);
    private static final Limits DEFAULTS = Limits.forHeap(1 << 30, 1);
    private static final Duration WEEK = Duration.ofDays(7);

    private static TestMirror mirrorOf(Limits limits, Duration changesRetention, List<Orders> tables) {
        TestMirror mirror = new TestMirror(limits, changesRetention);
        mirror.batches.define(tables.stream().map(orders -> orders.table).toList());
        return mirror;
    }

    @ParameterizedTest
    @EnumSource
    void tablesStayRightThroughCompactionKeyRunsAndRestarts(Orders.Keying keying) {
        Orders orders = new Orders(1, keying, 12, 1);
        TestMirror mirror = mirrorOf(SMALL_FILES, WEEK, List.of(orders));
        for (int round = 1; round <= 60; round++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 2000, 600, 6000, 1000)));
            mirror.round();
            if (round % 20 == 0) {
                assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
                mirror.restart();
            }
        }
        assertThat(mirror.state().table(1).keyRuns()).isNotEmpty();
        assertThat(mirror.state().table(1).files().values())
                .anyMatch(file -> file.deletes().stored().isPresent());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void aDamagedKeyRunIsGivenUpByASearchOrAMerge(int updates) {
        Orders orders = new Orders(1, Orders.Keying.UUID, 12, 1);
        TestMirror mirror = mirrorOf(SMALL_FILES, WEEK, List.of(orders));
        while (mirror.state().tables().values().stream()
                .allMatch(table -> table.keyRuns().isEmpty())) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 2000, 600, 6000, 1000)));
            mirror.round();
        }
        KeyRun run = mirror.state().table(1).keyRuns().firstEntry().getValue();
        run.objects().distinct().forEach(object -> {
            mirror.objects.delete(object);
            mirror.objects.create(object, new byte[10]);
        });
        mirror.restart();

        for (int round = 0; round < 100 && mirror.state().table(1).keyRuns().containsKey(run.id()); round++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 2000, updates, 6000, updates)));
            mirror.round();
        }

        assertThat(mirror.state().table(1).keyRuns()).doesNotContainKey(run.id());
        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
    }

    @ParameterizedTest
    @EnumSource
    void keysOnDiskSpareTheStoreAndChangeNothing(Orders.Keying keying, @TempDir Path folder) throws IOException {
        Orders orders = new Orders(1, keying, 12, 3);
        TestMirror mirror = mirrorOf(SMALL_FILES, WEEK, List.of(orders));
        mirror.keyDisk = KeyDisk.in(folder, OptionalLong.empty());
        mirror.restart();
        for (int round = 1; round <= 50; round++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 2000, 600, 6000, 1000)));
            mirror.round();
            stockKeys(mirror);
        }
        assertThat(mirror.state().table(1).keyRuns()).isNotEmpty();
        mirror.duties.removeIf(
                duty -> duty == Duty.COMPACT_TABLES || duty.name().contains("INDEX"));
        mirror.clock.sleep(Duration.ofMinutes(3));
        long firstYoungFile = mirror.state().nextFileId();
        amendFromCold(mirror, orders);
        stockKeys(mirror);

        // Each of these small files is one row group.
        assertThat(amendFromCold(mirror, orders))
                .isLessThanOrEqualTo(mirror.state().nextFileId() - firstYoungFile);
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.write(file, new byte[(int) Files.size(file)]);
            }
        }
        assertThat(amendFromCold(mirror, orders)).isGreaterThan(20);
    }

    private static void stockKeys(TestMirror mirror) {
        while (mirror.worker.stockKeys().isZero()) {
            // More is missing.
        }
    }

    /** Returns how many row groups' keys a node with nothing in memory read from the store. */
    private static long amendFromCold(TestMirror mirror, Orders orders) {
        mirror.restart();
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 0, 0, 6000, 500)));
        mirror.round();
        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
        return mirror.gauge("apply_key_groups_read_total");
    }

    @ParameterizedTest
    @EnumSource
    void aKeyWhoseChangesStraddleRowGroupsAndFilesKeepsItsLast(Orders.Keying keying) {
        Orders orders = new Orders(1, keying, 2, 2);
        TestMirror mirror = mirrorOf(SMALL_FILES, WEEK, List.of(orders));
        for (int batch = 0; batch < 4; batch++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 20_000, 60_000, 2, 5000)));
        }
        mirror.worker.step(Duty.COMPACT_CHANGES);
        mirror.restart();
        mirror.round();

        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyABacklogIsCompactedBeforeTheIntervalEnds(boolean arrivesAtOnce) {
        Orders orders = new Orders(1, Orders.Keying.ASCENDING, 12, 9);
        TestMirror mirror = mirrorOf(SMALL_FILES, WEEK, List.of(orders));
        mirror.round();
        for (int second = 1; second <= 8; second++) {
            mirror.clock.sleep(Duration.ofSeconds(1));
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 2000, 600, 6000, 0)));
            if (!arrivesAtOnce || second == 8) {
                mirror.worker.step(Duty.COMPACT_CHANGES);
            }
        }

        assertThat(mirror.state().compacted().position().value()).isEqualTo(arrivesAtOnce ? 9 : 1);
        mirror.round();
        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
    }

    @Test
    void insertsReadNoTargetDataAndAreAdoptedAsTheyAre() {
        Orders orders = new Orders(1, Orders.Keying.UUID, 12, 3);
        TestMirror mirror = mirrorOf(DEFAULTS, WEEK, List.of(orders));
        for (int round = 0; round < 3; round++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 5000, 0, 1, 0)));
            mirror.restart();
            mirror.round();
            assertThat(mirror.gauge("apply_key_groups_read_total")).isZero();
        }
        TableState table = mirror.state().table(1);
        assertThat(table.files().values().stream().map(TargetFile::file))
                .containsExactlyElementsOf(table.feed()
                        .unpagedSteps()
                        .map(step -> ((Segment) step).file())
                        .toList());
    }

    /** Each is too large to be fetched whole. Release 0.2.0 laid all files out so. */
    @Test
    void filesLaidOutByRowGroupMoveToTheLayoutByColumnUnderTraffic() {
        Orders orders = new Orders(1, Orders.Keying.UUID, 1, 6);
        TestMirror mirror = mirrorOf(
                new Limits(1, 64 << 20, 1_000_000, 16 << 20, 10_000, 2, 64 << 20, 100, 16, 512), WEEK, List.of(orders));
        mirror.round();
        List<Change> history = new ArrayList<>();
        for (int id = 1; id <= 3; id++) {
            Segment old =
                    orders.next(mirror.batches, 300_000, 0, 1, 0).segments().getFirst();
            assertThat(old.file().length()).isGreaterThan(4 << 20);
            assertThat(old.file().isInterleaved()).isTrue();
            history.add(new Change.FileAdded(
                    1,
                    new TargetFile(id, old.file(), Deletes.NONE, Lineage.of(old).inRun(id))));
        }
        mirror.takeOver().commit(_ -> history);
        mirror.restart();

        for (int round = 0; round < 8; round++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 100, 0, 1, 100)));
            mirror.round();
        }

        assertThat(mirror.state().table(1).files().values())
                .noneMatch(file -> file.file().isInterleaved())
                .anyMatch(file -> file.file().byColumn());
        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
    }

    @Test
    void aColdNodeReadsOnlyTheRowGroupsThatHoldItsKeys() {
        Orders orders = new Orders(1, Orders.Keying.ASCENDING, 12, 4);
        TestMirror mirror = mirrorOf(DEFAULTS, WEEK, List.of(orders));
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 150_000, 0, 1, 0)));
        mirror.round();
        mirror.restart();

        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 0, 0, 1, 3)));
        mirror.round();

        assertThat(mirror.gauge("apply_key_groups_read_total")).isBetween(1L, 4L);
        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
    }

    @Test
    void aTrickleIntoManyTablesLeavesFewObjectsAndFiles() {
        List<Orders> tables = IntStream.rangeClosed(1, 20)
                .mapToObj(id -> new Orders(id, Orders.Keying.ASCENDING, 3, id))
                .toList();
        TestMirror mirror = mirrorOf(DEFAULTS, WEEK, tables);
        for (int round = 0; round < 300; round++) {
            mirror.batches.publish(
                    List.of(),
                    tables.stream()
                            .map(orders -> orders.next(mirror.batches, 2, 1, 10, 0))
                            .toList());
            mirror.round();
        }

        assertThat(mirror.objects.keys().stream().filter(key -> key.startsWith("tables/")))
                .hasSizeLessThan(80);
        assertThat(mirror.objects.keys().stream()
                        .filter(key -> key.startsWith("metalog/") || key.startsWith("versions/")))
                .hasSizeLessThan(150);
        for (Orders orders : tables) {
            assertThat(mirror.state().table(orders.table.id()).files()).hasSizeLessThan(20);
            assertThat(mirror.state().table(orders.table.id()).feed().items()).hasSizeLessThan(40);
            assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
        }
    }

    @Test
    void objectsAndCachedKeysFollowTheDataAndNotTheUptime() {
        Orders orders = new Orders(1, Orders.Keying.UUID, 3, 8);
        TestMirror mirror = mirrorOf(DEFAULTS, Duration.ofMinutes(1), List.of(orders));
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 2000, 0, 1, 0)));
        long[] cached = new long[2];
        long[] objects = new long[2];
        for (int round = 0; round < 600; round++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 0, 0, 1, 300)));
            mirror.round();
            int age = round < 100 ? 0 : 1;
            cached[age] = Math.max(cached[age], mirror.gauge("apply_key_cache_bytes"));
            objects[age] = Math.max(
                    objects[age],
                    mirror.objects.keys().stream()
                            .filter(key -> !key.startsWith("floors/"))
                            .count());
        }
        assertThat(cached[1]).isLessThan(cached[0] * 3 / 2);
        assertThat(objects[1]).isLessThan(objects[0] * 3 / 2);
        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
    }

    @Test
    void theFeedExpiresAndTheTableKeepsTheFilesThatItShares() {
        Orders orders = new Orders(1, Orders.Keying.ASCENDING, 3, 5);
        TestMirror mirror = mirrorOf(DEFAULTS, Duration.ofSeconds(35), List.of(orders));
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 100, 0, 1, 0)));
        IntStream.range(0, 4).forEach(_ -> mirror.round());
        assertThat(mirror.state().table(1).feed().items()).hasSize(1);

        IntStream.range(0, 20).forEach(_ -> mirror.round());

        assertThat(mirror.state().table(1).feed().items()).isEmpty();
        assertThat(mirror.state().table(1).feed().oldestPosition().value()).isEqualTo(3);
        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
    }

    @Test
    void mergesOfATrickleDoNotKeepItsOldestRows() {
        Orders orders = new Orders(1, Orders.Keying.ASCENDING, 3, 5);
        Duration retention = Duration.ofMinutes(8);
        TestMirror mirror = mirrorOf(pagesOf(512), retention, List.of(orders));
        long end = mirror.clock.nanoTime() + retention.toNanos() * 4 / 3;
        while (mirror.clock.nanoTime() < end) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 1, 0, 1, 0)));
            mirror.round();
        }

        assertThat(mirror.state().table(1).feed().oldestPosition().value()).isGreaterThan(2);
    }

    /** Small objects hold the files of both tables, and the target tables adopt the feeds' files. */
    @Test
    void aLongFeedMovesIntoPagesUnderTrafficAndLeavesNothingBehind() {
        List<Orders> tables =
                List.of(new Orders(1, Orders.Keying.ASCENDING, 3, 5), new Orders(2, Orders.Keying.ASCENDING, 3, 6));
        TestMirror mirror = mirrorOf(pagesOf(512), Duration.ofMinutes(20), tables);
        Runnable traffic = () -> {
            mirror.batches.publish(
                    List.of(),
                    tables.stream()
                            .map(orders -> orders.next(mirror.batches, 100, 30, 100, 0))
                            .toList());
            mirror.round();
        };
        IntStream.range(0, 30).forEach(_ -> traffic.run());
        assertThat(mirror.state().table(1).feed().items()).hasSizeGreaterThan(25);

        mirror.restart(pagesOf(6));
        IntStream.range(0, 30).forEach(_ -> traffic.run());

        MirrorState state = mirror.state();
        assertThat(state.table(1).feed().items()).hasSizeLessThan(12);
        assertThat(mirror.objects.keys()).containsAll(state.objects().toList());
        assertThat(state.tables().values().stream()
                        .flatMap(table -> table.feed().steps(page -> page.read(mirror.clock, mirror.objects)))
                        .mapToLong(step -> ((Segment) step).file().rows())
                        .sum())
                .isEqualTo(state.applied().totalRows());
        assertThat(new VersionReader(mirror.clock, mirror.objects, Batches.MIRROR).poll())
                .isEqualTo(state);

        IntStream.range(0, 150).forEach(_ -> mirror.round());

        assertThat(mirror.state().table(1).feed().size()).isZero();
        assertThat(mirror.objects.keys().stream().filter(key -> key.startsWith("tables/")))
                .containsExactlyInAnyOrderElementsOf(mirror.state().uses().keySet());
        tables.forEach(orders -> assertThat(orders.actual(mirror)).isEqualTo(orders.expected()));
    }

    private static Limits pagesOf(int steps) {
        return new Limits(1, 8 << 20, 1_000_000, 12_000, 10_000, 3, 64 << 20, 100, 16, steps);
    }

    @Test
    void aNewReaderLoadsTheSameStateAsTheCommitterHas() {
        Orders orders = new Orders(1, Orders.Keying.UUID, 12, 6);
        TestMirror mirror = mirrorOf(SMALL_FILES, WEEK, List.of(orders));
        for (int round = 0; round < 30; round++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 2000, 200, 2000, 200)));
            mirror.round();

            assertThat(new VersionReader(mirror.clock, mirror.objects, Batches.MIRROR).poll())
                    .isEqualTo(mirror.state());
            assertThat(new AppliedReader(mirror.clock, mirror.objects, Batches.MIRROR).poll())
                    .isEqualTo(mirror.state().applied());
        }
        assertThat(mirror.state().checkpoint().version().value()).isPositive();
        assertThat(new VersionReader(mirror.clock, mirror.objects, Batches.MIRROR).load(new LogSlot(1)))
                .isEmpty();
    }

    @Test
    void aWeekOfEntriesLeavesAStartNoMoreToRead() {
        TestMirror mirror = mirrorOf(DEFAULTS, WEEK, List.of());
        long[] mostRequests = new long[2];
        AtomicInteger requests = new AtomicInteger();
        FaultyStore counted = new FaultyStore(mirror.objects, (_, _) -> {
            requests.incrementAndGet();
            return FaultyStore.Fault.NONE;
        });
        for (long round = 0; round < WEEK.dividedBy(mirror.options.interval()); round++) {
            mirror.batches.publish(List.of(), List.of());
            mirror.round();
            int age = round < 500 ? 0 : 1;
            if (age == 0 || round % 101 == 0) {
                requests.set(0);
                new VersionReader(mirror.clock, counted, Batches.MIRROR).poll();
                Metalog.chain(counted, mirror.clock, Batches.MIRROR).head();
                mostRequests[age] = Math.max(mostRequests[age], requests.get());
            }
        }

        assertThat(mostRequests[1]).isLessThan(mostRequests[0] * 3 / 2);
    }

    @Test
    void aDamagedSegmentStopsApplyAndIsNamed() {
        Orders orders = new Orders(1, Orders.Keying.ASCENDING, 3, 7);
        TestMirror mirror = mirrorOf(DEFAULTS, WEEK, List.of(orders));
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 100, 0, 1, 0)));
        mirror.objects.damage(Metalog.objectKey(new Epoch(1), 1), 40);

        assertThatThrownBy(mirror::round).isInstanceOf(CorruptDataException.class);

        assertThat(mirror.worker.report().problems())
                .singleElement()
                .asString()
                .startsWith("Cannot compact the change logs")
                .contains("checksum");
        assertThat(mirror.state().compacted().position().value()).isZero();
    }

    @Test
    void theRoundsBeforeOneThatKeepsFailingAreStillApplied() {
        Orders orders = new Orders(1, Orders.Keying.ASCENDING, 3, 7);
        TestMirror mirror = mirrorOf(SHORT_ROUNDS, WEEK, List.of(orders));
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 1000, 0, 1, 0)));
        RowDigest beforeDamage = orders.expected();
        mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 1000, 0, 1, 0)));
        mirror.objects.damage(Metalog.objectKey(new Epoch(1), 2), 40);

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(mirror::round).isInstanceOf(CorruptDataException.class);
        }
        mirror.worker.step(Duty.APPLY);

        assertThat(mirror.state().applied().position().value()).isEqualTo(2);
        assertThat(orders.actual(mirror)).isEqualTo(beforeDamage);
    }

    /** Rounds of several row groups start side by side, fail at any request, and are merged again in smaller passes. */
    @ParameterizedTest
    @EnumSource
    void aBacklogWhoseRoundsFailIsAppliedOnce(Orders.Keying keying) {
        Orders orders = new Orders(1, keying, 12, 10);
        Limits limits = new Limits(3, 8 << 20, 150_000, 300_000, 10_000, 3, 200_000, 100, 16, 512);
        TestMirror mirror = mirrorOf(limits, WEEK, List.of(orders));
        for (int batch = 0; batch < 20; batch++) {
            mirror.batches.publish(List.of(), List.of(orders.next(mirror.batches, 3000, 3000, 4000, 500)));
        }
        SplittableRandom random = new SplittableRandom(1);
        AtomicInteger outage = new AtomicInteger();
        mirror.store.follow((_, key) -> {
            boolean isData = key.startsWith("changes/") || key.startsWith("tables/");
            if (isData && outage.get() == 0 && random.nextInt(40) == 0) {
                outage.set(6);
            }
            return isData && outage.getAndUpdate(left -> Math.max(0, left - 1)) > 0
                    ? FaultyStore.Fault.REPLY_LOST
                    : FaultyStore.Fault.NONE;
        });
        int failures = 0;
        for (int round = 0; round < 30; round++) {
            failures += catchThrowableOfType(StoreException.class, mirror::round) == null ? 0 : 1;
        }
        mirror.store.follow((_, _) -> FaultyStore.Fault.NONE);
        var _ = catchThrowableOfType(StoreException.class, mirror::round);
        IntStream.range(0, 20).forEach(_ -> mirror.round());

        assertThat(failures).isGreaterThan(2);
        assertThat(orders.actual(mirror)).isEqualTo(orders.expected());
        assertThat(mirror.state()
                        .table(1)
                        .feed()
                        .steps(page -> page.read(mirror.clock, mirror.objects))
                        .mapToLong(step -> ((Segment) step).file().rows())
                        .sum())
                .isEqualTo(mirror.batches.last().totalRows());
        assertThat(mirror.objects.keys()).containsAll(mirror.state().objects().toList());
    }

    @Test
    void aDamagedCheckpointIsNeverReadAsState() {
        TestMirror mirror = mirrorOf(SMALL_FILES, WEEK, List.of());
        IntStream.range(0, 20).forEach(_ -> mirror.round());
        mirror.objects.damage(mirror.state().checkpoint().objects().getFirst(), 5);

        assertThatThrownBy(mirror::restart)
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("checkpoint");
    }
}
