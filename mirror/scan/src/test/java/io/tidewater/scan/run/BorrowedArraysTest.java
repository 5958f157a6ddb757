package io.tidewater.scan.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidewater.base.Environment;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.codec.Words;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.vector.LongVector;
import io.tidewater.testkit.MemoryStore;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of full row groups in every encoding, whose arrays go from one group to the next. */
class BorrowedArraysTest {
    private static final int ROWS = 12 * ParquetWriter.ROW_GROUP_ROWS + 77;
    private static final List<ColumnType.Kind> KINDS = List.of(
            ColumnType.Kind.BIGINT,
            ColumnType.Kind.BIGINT,
            ColumnType.Kind.BIGINT,
            ColumnType.Kind.TEXT,
            ColumnType.Kind.TEXT,
            ColumnType.Kind.UUID,
            ColumnType.Kind.UUID);
    private static final List<Column> COLUMNS = IntStream.range(0, KINDS.size())
            .mapToObj(i -> new Column(i + 1, "c" + i, ColumnType.of(KINDS.get(i)), i > 0))
            .toList();
    private static final TableAt TABLE =
            new TableAt(new TableSchema(1, 1, "public", "t", COLUMNS, List.of(1)), false, 1, true, 1, List.of());
    private static final MemoryStore STORE = new MemoryStore();
    private static final Split WHOLE =
            new Split(TABLE, new Predicate.All(List.of()), COLUMNS, List.of(Split.Slice.whole(file())));
    private static final long TINY_CACHE = 1 << 16;

    @ParameterizedTest
    @ValueSource(longs = {TINY_CACHE, 1 << 28})
    void batchesStayRightAfterTheirScanHasMovedOn(long cacheBytes) {
        assertAllRows(scan(cacheBytes));
    }

    @Test
    void rowsThatASweepHasFoundOutliveTheirGroups() {
        Scan found = ((SplitScan) scan(TINY_CACHE)).findAtMost(ROWS);

        assertThat(found.isExact()).isTrue();
        assertAllRows(found);
    }

    @Test
    void transientBatchesAreRightWhileAnotherSweepRuns() {
        List<Scan.Cursor> cursors = List.of(
                scan(TINY_CACHE).open().transientCursor(Scan.BATCH_ROWS),
                scan(TINY_CACHE).open().transientCursor(Scan.BATCH_ROWS));
        int rows = 0;
        for (Batch batch; (batch = cursors.getFirst().next()) != null; rows += batch.size()) {
            for (int i = 0; i < 3; i++) {
                var _ = cursors.getLast().next();
            }
            assertRight(batch);
        }
        assertThat(rows).isEqualTo(ROWS);
    }

    @Test
    void aSweepAllocatesLessThanItDecodes() {
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long least = Long.MAX_VALUE;
        for (int round = 0; round < 2; round++) {
            Scan.Cursor cursor = scan(TINY_CACHE).open().transientCursor(Scan.BATCH_ROWS);
            long before = threads.getCurrentThreadAllocatedBytes();
            long values = 0;
            for (Batch batch; (batch = cursor.next()) != null; ) {
                values += (long) batch.size() * COLUMNS.size();
            }
            least = Math.min(least, (threads.getCurrentThreadAllocatedBytes() - before) / values);
        }
        assertThat(least).as("bytes for each value").isLessThan(2);
    }

    private static void assertAllRows(Scan scan) {
        List<Batch> batches = new ArrayList<>();
        Scan.Cursor cursor = scan.open().cursor();
        for (Batch batch; (batch = cursor.next()) != null; ) {
            batches.add(batch);
        }
        batches.forEach(BorrowedArraysTest::assertRight);
        assertThat(batches.stream()
                        .flatMapToLong(batch -> LongStream.of(keys(batch).values()))
                        .toArray())
                .isEqualTo(LongStream.range(0, ROWS).toArray());
    }

    private static void assertRight(Batch batch) {
        for (int column = 1; column < COLUMNS.size(); column++) {
            int index = column;
            assertThat(IntStream.range(0, batch.size())
                            .filter(row -> !Objects.equals(
                                    batch.columns().get(index).value(row),
                                    value(index, keys(batch).get(row)))))
                    .as("wrong rows of column %d", column)
                    .isEmpty();
        }
    }

    private static LongVector keys(Batch batch) {
        return (LongVector) batch.columns().getFirst();
    }

    private static Scan scan(long cacheBytes) {
        var caches = new TableCaches(
                new Storage(STORE, Environment.SYSTEM, cacheBytes, cacheBytes, null),
                new DeleteVectors(Environment.SYSTEM, STORE, 0));
        return PageScan.scanOf(WHOLE, caches, new Reading(caches.storage(), Cancellation.NONE));
    }

    /** After the key, each type has a column with a dictionary that differs by group, and one without. */
    private static @Nullable Value value(int column, long row) {
        long mixed = Words.mix(8 * row + column);
        if (column > 0 && mixed % 7 == 0) {
            return null;
        }
        long number = column == 0
                ? row
                : column % 2 == 0 ? mixed : Words.mix(row / ParquetWriter.ROW_GROUP_ROWS * 1000 + (mixed >>> 55));
        return switch (KINDS.get(column)) {
            case TEXT -> new Value.OfBytes(Long.toString(number, 36).getBytes(StandardCharsets.UTF_8));
            case UUID ->
                new Value.OfBytes(
                        ByteBuffer.allocate(16).putLong(number).putLong(~number).array());
            default -> new Value.OfLong(number);
        };
    }

    private static Part file() {
        var writer = new ParquetWriter(COLUMNS, List.of(1));
        for (int row = 0; row < ROWS; row++) {
            for (int column = 0; column < COLUMNS.size(); column++) {
                switch (value(column, row)) {
                    case null -> writer.addNull(column);
                    case Value.OfLong(long number) -> writer.add(column, number);
                    case Value.OfBytes(byte[] bytes) -> writer.add(column, bytes, 0, bytes.length);
                }
            }
            writer.endRow();
        }
        EncodedFile encoded = writer.finishByColumn();
        STORE.create("file", encoded.bytes());
        return new Part.Target(encoded.storedAs("file"), Deletes.NONE, 0);
    }
}
