package io.tidewater.scan.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.pcollections.TreePMap;

/** Files of many row groups, in both layouts, read through caches of every size. */
class ColdScanTest {
    private static final int FILE_ROWS = 400_000;
    private static final int FILES = 3;
    private static final int ROWS_PER_ORDER = 100;
    private static final List<Column> COLUMNS = IntStream.rangeClosed(1, 6)
            .mapToObj(id -> new Column(id, "c" + id, ColumnType.of(ColumnType.Kind.BIGINT), id > 2))
            .toList();
    private static final TableAt TABLE =
            new TableAt(new TableSchema(1, 1, "public", "t", COLUMNS, List.of(1, 2)), false, 1, true, 1, List.of());
    private static final MemoryStore STORE = new MemoryStore();
    private static final List<Part> BY_COLUMN = files(true);
    private static final List<Part> BY_GROUP = files(false);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void totalsAgreeWithTheRows(long seed) {
        var random = new Random(seed * 7919);
        Environment environment = seed % 3 == 0 ? new SeededEnvironment(seed) : Environment.SYSTEM;
        TableCaches caches = caches(environment, 1L << random.nextInt(16, 28), 1L << random.nextInt(16, 28));
        List<Part> parts = IntStream.range(0, FILES)
                .mapToObj(file -> (random.nextInt(3) == 0 ? BY_GROUP : BY_COLUMN).get(file))
                .toList();
        for (int query = 0; query < 5; query++) {
            int tested = random.nextInt(1, 7);
            int summed = random.nextInt(1, 7);
            long low = valueOr0(tested, random.nextInt(FILES * FILE_ROWS));
            long high = random.nextInt(3) == 0 ? low : valueOr0(tested, random.nextInt(FILES * FILE_ROWS));
            Split split = split(parts, between(tested, low, high), summed);
            Totals totals = drain(caches, split, 3);

            assertTotals(
                    totals,
                    summed,
                    row -> value(tested, row) != null && valueOr0(tested, row) >= low && valueOr0(tested, row) <= high);
        }
    }

    @Test
    void aSweepFetchesItsColumnsInFewRequestsAndLeavesTheCachesAlone() {
        TableCaches caches = caches(new SeededEnvironment(1), 1 << 22, 1 << 22);
        Storage storage = caches.storage();

        drain(caches, split(BY_COLUMN, between(3, 1000, 1 << 19), 4));

        assertThat(storage.bytesFetched()).isLessThan(bytesOf(3, 4) * 11 / 10);
        assertThat(storage.fetches())
                .as("far fewer than one for each of the 150 chunks")
                .isLessThan(50);
        assertThat(storage.memory().usedBytes() + storage.disk().usedBytes()).isZero();
    }

    @Test
    void aLookupFetchesOneChunkOfEachColumn() {
        TableCaches caches = caches(new SeededEnvironment(1), 1 << 24, 1 << 24);
        Storage storage = caches.storage();

        assertThat(drain(caches, split(BY_COLUMN, between(1, 5000, 5000), 4)).rows())
                .isPositive();

        assertThat(storage.fetches()).as("the index, the key and the value").isEqualTo(3);
        assertThat(storage.bytesFetched()).isLessThan(100_000);
    }

    @Test
    void scatteredKeysFillTheDiskCacheInFewRequestsAndDecodeNothingForGood() {
        TableCaches caches = withHistory();
        var random = new Random(1);

        for (int round = 0; round < 5; round++) {
            long[] orders = random.longs(40 << round, 0, FILES * FILE_ROWS / ROWS_PER_ORDER)
                    .distinct()
                    .toArray();
            List<Long> found = new ArrayList<>();
            new TableRows(whole(), caches, Cancellation.NONE)
                    .among(
                            1,
                            LongVector.of(orders),
                            block -> found.addAll(Longs.asList(((LongVector) block.column(1)).values())));

            assertThat(found.stream().sorted().toList())
                    .isEqualTo(LongStream.of(orders)
                            .flatMap(order -> LongStream.range(order * ROWS_PER_ORDER, (order + 1) * ROWS_PER_ORDER))
                            .filter(row -> !isDeleted((int) row))
                            .mapToObj(row -> valueOr0(4, (int) row))
                            .sorted()
                            .toList());
        }

        assertThat(caches.storage().fetches())
                .as("not one for each of the 150 chunks")
                .isLessThan(20);
        assertThat(caches.storage().memory().usedBytes()).isLessThan(1 << 18);
    }

    @Test
    void aKeyIsFoundThoughItsFileBecomesRecentDuringTheSearch() {
        List<Column> columns = COLUMNS.subList(0, 2);
        var table =
                new TableAt(new TableSchema(1, 1, "public", "t", columns, List.of(1)), false, 1, true, 1, List.of());
        List<Split.Slice> slices = new ArrayList<>();
        for (int key : List.of(0, FILES)) {
            var writer = new ParquetWriter(columns, List.of(1));
            writer.add(0, key);
            writer.add(1, key);
            writer.endRow();
            EncodedFile encoded = writer.finishByColumn();
            STORE.create("single-" + key, encoded.bytes());
            slices.add(Split.Slice.whole(new Part.Target(encoded.storedAs("single-" + key), Deletes.NONE, key)));
        }
        TableCaches caches = withHistory();
        var older = new Lineage(0, Segment.Kind.INSERTS, Position.ZERO, Position.ZERO, 0, 0);
        List<Long> found = new ArrayList<>();

        new TableRows(new Split(table, new Predicate.All(List.of()), columns, slices), caches, Cancellation.NONE)
                .among(1, LongVector.of(0, FILES), block -> {
                    found.addAll(Longs.asList(((LongVector) block.column(0)).values()));
                    // Another read lists an older version of the table.
                    caches.of(1)
                            .targetParts(TreePMap.singleton(
                                    1L, new TargetFile(1, BY_GROUP.getFirst().file(), Deletes.NONE, older)));
                });

        assertThat(found).containsExactlyInAnyOrder(0L, (long) FILES);
    }

    @Test
    void keysAreFoundInFilesOfScatteredUpdates() {
        List<Column> columns = COLUMNS.subList(0, 2);
        var table =
                new TableAt(new TableSchema(1, 1, "public", "t", columns, List.of(1)), false, 1, true, 1, List.of());
        List<Split.Slice> slices = new ArrayList<>();
        for (int file = 0; file < FILES; file++) {
            var writer = new ParquetWriter(columns, List.of(1));
            for (long key = file; key < 4_000_000; key += 100) {
                writer.add(0, key);
                writer.add(1, -key);
                writer.endRow();
            }
            EncodedFile encoded = writer.finishByColumn();
            STORE.create("scattered-" + file, encoded.bytes());
            slices.add(Split.Slice.whole(new Part.Target(encoded.storedAs("scattered-" + file), Deletes.NONE, file)));
        }
        var rows = new TableRows(
                new Split(table, new Predicate.All(List.of()), columns, slices), withHistory(), Cancellation.NONE);
        var random = new Random(1);

        for (int round = 0; round < 20; round++) {
            long[] keys = random.longs(10 * round + 1, 0, 4_000_000).distinct().toArray();
            List<Long> found = new ArrayList<>();
            rows.among(
                    1,
                    LongVector.of(keys),
                    block -> found.addAll(Longs.asList(((LongVector) block.column(1)).values())));

            assertThat(found)
                    .containsExactlyInAnyOrderElementsOf(LongStream.of(keys)
                            .filter(key -> key % 100 < FILES)
                            .mapToObj(key -> -key)
                            .toList());
        }
    }

    @Test
    void oldColumnsAreFetchedAheadOnlyIfTheyFit() {
        TableCaches caches = withHistory();
        var rows = new TableRows(whole(), caches, Cancellation.NONE);

        rows.fetchOld(0.01);
        assertThat(caches.storage().bytesFetched()).isLessThan(bytesOf(1, 4) / 10);

        rows.fetchOld(0.5);
        long fetches = caches.storage().fetches();
        var count = new AtomicLong();
        rows.read(Filter.TRUE, block -> count.addAndGet(block.size()));
        assertThat(count)
                .hasValue(IntStream.range(0, FILES * FILE_ROWS)
                        .filter(row -> !isDeleted(row))
                        .count());
        assertThat(caches.storage().fetches()).isEqualTo(fetches);
    }

    @Test
    void theRowsOfAKeysFirstColumnAreEstimatedFromItsBounds() {
        List<Value> orders =
                LongStream.range(0, 10).<Value>mapToObj(Value.OfLong::new).toList();
        Scan scan = open(caches(Environment.SYSTEM, 1, 1), split(BY_COLUMN, new Filter.In(1, orders), 4));

        assertThat(scan.estimatedRows()).isEqualTo(10 * ROWS_PER_ORDER);
    }

    /** A newer file makes the others count as history. */
    private static TableCaches withHistory() {
        TableCaches caches = caches(Environment.SYSTEM, 1 << 22, 1 << 26);
        var newer = new Lineage(0, Segment.Kind.INSERTS, Position.ZERO, new Position(FILES), 0, 0);
        caches.of(1)
                .targetParts(TreePMap.singleton(
                        1L, new TargetFile(1, BY_GROUP.getFirst().file(), Deletes.NONE, newer)));
        return caches;
    }

    private static Split whole() {
        return new Split(
                TABLE,
                new Predicate.All(List.of()),
                List.of(TABLE.column(1), TABLE.column(4)),
                Lists.transform(BY_COLUMN, Split.Slice::whole));
    }

    private static void assertTotals(Totals totals, int columnId, IntPredicate passes) {
        int[] rows = IntStream.range(0, FILES * FILE_ROWS)
                .filter(row -> !isDeleted(row) && passes.test(row))
                .toArray();
        long[] values = IntStream.of(rows)
                .filter(row -> value(columnId, row) != null)
                .mapToLong(row -> valueOr0(columnId, row))
                .toArray();

        assertThat(totals.rows()).isEqualTo(rows.length);
        assertThat(totals.values())
                .hasToString(LongStream.of(values).summaryStatistics().toString());
    }

    /** Of the first column. */
    private record Totals(long rows, LongSummaryStatistics values) {}

    private static Totals drain(TableCaches caches, Split split) {
        return drain(caches, split, 1);
    }

    private static Totals drain(TableCaches caches, Split split, int threads) {
        Scan.Pass pass = open(caches, split).open();
        var rows = new AtomicLong();
        var values = new LongSummaryStatistics();
        caches.storage()
                .environment()
                .inParallel(Collections.nCopies(Math.min(pass.parallelism(), threads), pass), shared -> {
                    var own = new LongSummaryStatistics();
                    TableScan.until(shared.cursor()).forEachRemaining(batch -> {
                        var column = (LongVector) batch.columns().getFirst();
                        rows.addAndGet(batch.size());
                        IntStream.range(0, batch.size())
                                .filter(row -> !column.isNull(row))
                                .mapToLong(column::get)
                                .forEach(own);
                    });
                    return own;
                })
                .forEach(values::combine);
        return new Totals(rows.get(), values);
    }

    private static Scan open(TableCaches caches, Split split) {
        return PageScan.scanOf(split, caches, new Reading(caches.storage(), Cancellation.NONE));
    }

    private static TableCaches caches(Environment environment, long memoryBytes, long diskBytes) {
        return new TableCaches(
                new Storage(STORE, environment, memoryBytes, diskBytes, null),
                new DeleteVectors(environment, STORE, memoryBytes / 16));
    }

    private static Filter between(int columnId, long low, long high) {
        return low == high
                ? Filter.equal(columnId, new Value.OfLong(low))
                : new Filter.Range(
                        columnId,
                        new Filter.Bound(new Value.OfLong(low), true),
                        new Filter.Bound(new Value.OfLong(high), true));
    }

    private static Split split(List<Part> parts, Filter filter, int columnId) {
        return new Split(
                        TABLE,
                        new Predicate.All(List.of()),
                        List.of(TABLE.column(columnId)),
                        parts.stream().map(Split.Slice::whole).toList())
                .narrowed(Predicate.of(filter, TABLE::column));
    }

    private static long bytesOf(int... columnIds) {
        return BY_COLUMN.stream()
                .map(Part::file)
                .flatMap(file ->
                        FileIndex.read(file, ByteSource.of(Environment.SYSTEM, STORE, file)).rowGroups().stream())
                .flatMap(group -> group
                        .chunks(IntStream.of(columnIds).mapToObj(TABLE::column).toList())
                        .stream())
                .mapToLong(chunk -> chunk.length())
                .sum();
    }

    /** After the key come two small numbers, one that is often null, and one that takes any value. */
    private static @Nullable Long value(int columnId, int row) {
        long mixed = Words.mix(8L * row + columnId);
        return switch (columnId) {
            case 1 -> Long.valueOf(row / ROWS_PER_ORDER);
            case 2 -> Long.valueOf(row % ROWS_PER_ORDER);
            case 3, 4 -> Long.valueOf(mixed >>> 44);
            case 5 -> mixed % 3 == 0 ? null : Long.valueOf(mixed >> 54);
            default -> Long.valueOf(mixed);
        };
    }

    private static long valueOr0(int columnId, int row) {
        return Objects.requireNonNullElse(value(columnId, row), 0L);
    }

    private static boolean isDeleted(int row) {
        return Words.mix(row / 30) % 5 == 0;
    }

    private static List<Part> files(boolean byColumn) {
        List<Part> parts = new ArrayList<>();
        for (int file = 0; file < FILES; file++) {
            int first = file * FILE_ROWS;
            var writer = new ParquetWriter(COLUMNS, TABLE.schema().keyColumnIds());
            for (int row = first; row < first + FILE_ROWS; row++) {
                for (int column = 0; column < COLUMNS.size(); column++) {
                    Long it = value(column + 1, row);
                    if (it != null) {
                        writer.add(column, it);
                    } else {
                        writer.addNull(column);
                    }
                }
                writer.endRow();
            }
            EncodedFile encoded = byColumn ? writer.finishByColumn() : writer.finish();
            String name = "file-" + byColumn + file;
            STORE.create(name, encoded.bytes());
            Mask deleted = Mask.of(IntStream.range(0, FILE_ROWS)
                    .filter(row -> isDeleted(first + row))
                    .toArray());
            byte[] vector = Deletes.Stored.encode(deleted);
            STORE.create(name + "-deletes", vector);
            var stored = new Deletes.Stored(new Extent(name + "-deletes", 0, vector.length), deleted.count());
            parts.add(new Part.Target(encoded.storedAs(name), new Deletes(Optional.of(stored), Mask.NONE), file));
        }
        return parts;
    }
}
