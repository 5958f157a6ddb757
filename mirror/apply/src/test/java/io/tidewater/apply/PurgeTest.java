package io.tidewater.apply;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every value is random bytes, which no encoding hides, so searching all objects for them shows what the bucket holds. */
class PurgeTest {
    private static final Limits SMALL_FILES =
            new Limits(1, 8 << 20, 1_000_000, 12_000, 10_000, 3, 64 << 20, 100, 16, 512);
    private static final Duration WITHIN = Duration.ofMinutes(30);
    private static final int VALUE_BYTES = 16;
    private static final int KEY = 1;
    private static final int NAME = 2;
    private static final int SECRET = 3;

    private final TestMirror mirror = new TestMirror(SMALL_FILES, Duration.ofMinutes(5));
    private final TableSchema large = table(1, 1, KEY, NAME, SECRET);
    private final TableSchema small = table(2, 1, KEY, NAME, SECRET);
    private final TableSchema neighbour = table(3, 1, KEY, NAME, SECRET);
    private final int[] all = IntStream.range(0, 12_000).toArray();

    PurgeTest() {
        mirror.options = mirror.options.withPurgeWithin(WITHIN);
        mirror.restart();
        mirror.batches.define(List.of(large, small, neighbour));
        IndexRequests.send(mirror.clock, mirror.objects, IndexRequest.create(1, NAME, List.of(SECRET)));
        mirror.batches.publish(
                List.of(),
                List.of(
                        mirror.batches.changes(small, rows(small, 0), operations(Operation.INSERT, 1)),
                        mirror.batches.changes(neighbour, rows(neighbour, 0), operations(Operation.INSERT, 1))));
        for (int from = 0; from < all.length; from += 1000) {
            change(large, Operation.INSERT, Arrays.copyOfRange(all, from, from + 1000));
        }
        pass(WITHIN);
        assertThat(state().keyRuns()).isNotEmpty();
        assertThat(index().liveRows(state())).isGreaterThan(all.length * 9L / 10);
    }

    @Test
    void deletedRowsLeaveFilesIndexesKeyRunsAndFeeds() {
        int[] deleted = IntStream.range(0, 12).map(i -> i * 997).toArray();
        Set<String> values = values(large, deleted, KEY, NAME, SECRET);
        assertThat(inBucket(values).keySet()).isEqualTo(values);

        change(large, Operation.DELETE, deleted);
        pass(WITHIN);

        assertThat(inBucket(values).values()).isEmpty();
        assertThat(mirror.read(large).stream().mapToInt(RowBlock::size).sum()).isEqualTo(all.length - deleted.length);
        assertThat(index().liveRows(state())).isGreaterThan(all.length * 9L / 10);
    }

    @Test
    void aDroppedColumnLeaves() {
        Set<String> secrets = values(large, all, SECRET);
        Set<String> names = values(large, all, NAME);

        mirror.batches.define(List.of(table(1, 2, KEY, NAME)));
        pass(WITHIN);

        assertThat(inBucket(secrets).values()).isEmpty();
        assertThat(inBucket(names).keySet()).hasSameSizeAs(names);
    }

    @Test
    void aRowLeavesThePackThatAnotherTableStillUses() {
        assertThat(mirror.state()
                        .table(2)
                        .files()
                        .firstEntry()
                        .getValue()
                        .file()
                        .object())
                .isEqualTo(mirror.state()
                        .table(3)
                        .files()
                        .firstEntry()
                        .getValue()
                        .file()
                        .object());

        change(small, Operation.DELETE, 0);
        pass(WITHIN);

        assertThat(inBucket(values(small, new int[] {0}, KEY, NAME, SECRET)).values())
                .isEmpty();
        assertThat(inBucket(values(neighbour, new int[] {0}, NAME)).keySet()).hasSize(1);
    }

    @Test
    void largeFilesWithNothingToLoseAreLeftAlone() {
        List<Long> settled = state().files().values().stream()
                .filter(file -> file.file().length() >= SMALL_FILES.packedBytes())
                .map(file -> file.id())
                .toList();

        pass(WITHIN);

        assertThat(settled).isNotEmpty();
        assertThat(state().files().keySet()).containsAll(settled);
    }

    @Test
    void deletedValuesLeaveTheEntriesThatALostQueryNodePinned() {
        assertThat(inBucket(deleteUnderAPin()).values()).isEmpty();
    }

    private Set<String> deleteUnderAPin() {
        // As releases up to 0.4.0 left it.
        long next = mirror.batches.lastSlot().next().value();
        mirror.objects.create("pins/metalog/lost/lock/%020d-%020d".formatted(next, next + 3), new byte[0]);
        change(small, Operation.INSERT, 1);
        change(small, Operation.DELETE, 1);
        pass(WITHIN);
        return values(small, new int[] {1}, KEY, NAME, SECRET);
    }

    /** The committer changes often, so that a schedule in its memory would never come due. */
    private void pass(Duration time) {
        for (long round = 1; round <= time.dividedBy(mirror.options.interval()); round++) {
            mirror.round();
            if (round % 25 == 0) {
                mirror.restart();
                // The metalog's last entry has its keys' bounds, and stays until capture writes another, as it does
                // when idle.
                mirror.batches.publish(List.of(), List.of());
            }
        }
    }

    private TableState state() {
        return mirror.state().table(1);
    }

    private TableIndex index() {
        return state().indexes().firstEntry().getValue();
    }

    /** The objects that hold each of the values. */
    private SetMultimap<String, String> inBucket(Set<String> values) {
        SetMultimap<String, String> found = HashMultimap.create();
        for (String key : mirror.objects.keys()) {
            String bytes = new String(mirror.objects.get(key).orElseThrow(), ISO_8859_1);
            IntStream.rangeClosed(0, bytes.length() - VALUE_BYTES)
                    .mapToObj(at -> bytes.substring(at, at + VALUE_BYTES))
                    .filter(values::contains)
                    .forEach(value -> found.put(value, key));
        }
        return found;
    }

    private void change(TableSchema table, Operation operation, int... rows) {
        mirror.batches.publish(
                List.of(),
                List.of(mirror.batches.changes(table, rows(table, rows), operations(operation, rows.length))));
        mirror.round();
    }

    private static int[] operations(Operation operation, int count) {
        return IntStream.range(0, count).map(_ -> operation.ordinal()).toArray();
    }

    private static RowBlock rows(TableSchema table, int... rows) {
        List<ColumnVector> columns = new ArrayList<>();
        for (Column column : table.columns()) {
            var vector = new BytesVector.Builder(rows.length);
            Arrays.stream(rows).forEach(row -> vector.add(value(table, row, column.id())));
            columns.add(vector.build());
        }
        return new RowBlock(columns);
    }

    private static Set<String> values(TableSchema table, int[] rows, int... columns) {
        return Arrays.stream(rows)
                .boxed()
                .flatMap(row -> Arrays.stream(columns).mapToObj(column -> value(table, row, column)))
                .map(bytes -> new String(bytes, ISO_8859_1))
                .collect(Collectors.toSet());
    }

    private static byte[] value(TableSchema table, int row, int column) {
        byte[] bytes = new byte[VALUE_BYTES];
        new SplittableRandom((long) table.id() << 40 | (long) row << 8 | column).nextBytes(bytes);
        return bytes;
    }

    private static TableSchema table(int id, int version, int... columnIds) {
        List<Column> columns = Arrays.stream(columnIds)
                .mapToObj(
                        column -> new Column(column, "c" + column, ColumnType.of(ColumnType.Kind.UUID), column != KEY))
                .toList();
        return new TableSchema(id, version, "public", "t" + id, columns, List.of(KEY));
    }
}
