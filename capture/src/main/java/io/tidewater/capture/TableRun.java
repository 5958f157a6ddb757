package io.tidewater.capture;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.key.Keys;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.SortedChanges;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Changes to one table in commit order, under one schema and with no truncation between: at most two segments. */
final class TableRun implements ChangeBuffer.Part {
    /** Small enough for the collector to treat as ordinary objects. */
    private static final int MAX_PAGE_BYTES = 256 << 10;

    record Encoded(Segment.Kind kind, EncodedFile file, int deadRows) {}

    private record CommitRows(Commit commit, int firstRow, int endRow) {}

    private final TableSchema table;
    private final List<ByteOutput> pages = new ArrayList<>();
    private final List<CommitRows> commits = new ArrayList<>();
    private int rows;

    TableRun(TableSchema table) {
        this.table = table;
    }

    boolean accepts(TableSchema schema) {
        return schema.version() == table.version();
    }

    /** Takes whole {@link RowRecords}. The commit is absent for all rows of a chunk. */
    void add(byte[] records, int start, int length, int count, @Nullable Commit commit) {
        if (pages.isEmpty() || pages.getLast().array().length - pages.getLast().size() < length) {
            int grown = pages.isEmpty()
                    ? 0
                    : Math.min(MAX_PAGE_BYTES / 2, pages.getLast().size()) * 2;
            pages.add(new ByteOutput(Math.max(length, grown)));
        }
        pages.getLast().write(records, start, length);
        if (commit != null) {
            commits.add(new CommitRows(commit, rows, rows + count));
        }
        rows += count;
    }

    /** Uses the run up. Rewrites come first, so that nobody looks for their keys among the inserts. */
    List<Encoded> encode() {
        RowRecords.Decoded decoded = RowRecords.decode(table, pages, rows);
        pages.clear();
        List<Column> columns = new ArrayList<>(table.columns());
        List<ColumnVector> vectors = new ArrayList<>(decoded.columns());
        if (!commits.isEmpty()) {
            columns.addAll(List.of(ChangeColumns.POSITION, ChangeColumns.COMMIT_TIME));
            vectors.addAll(List.of(perCommit(Commit::position), perCommit(Commit::timeMicros)));
        }
        columns.addAll(List.of(ChangeColumns.SEQUENCE, ChangeColumns.OPERATION));
        vectors.addAll(List.of(decoded.sequences(), decoded.operations()));
        RowBlock block = new RowBlock(vectors);

        // The sort is stable, which leaves the changes of one key in the order of position and sequence.
        Keys keys = KeyEncoding.of(table).keys(block);
        int[] order = KeyOrder.sort(keys);
        SortedChanges sorted =
                new SortedChanges(keys.take(order), decoded.operations().take(order));
        List<Encoded> segments = new ArrayList<>();
        for (Segment.Kind kind : List.of(Segment.Kind.REWRITES, Segment.Kind.INSERTS)) {
            int[] picked = sorted.rowsOf(kind);
            if (picked.length > 0) {
                Arrays.setAll(picked, i -> order[picked[i]]);
                segments.add(new Encoded(
                        kind,
                        write(columns, block, picked),
                        kind == Segment.Kind.INSERTS ? 0 : sorted.deadRows().count()));
            }
        }
        return segments;
    }

    /** Gathers a row group at a time, which stays in the processor's cache while it is encoded. */
    private EncodedFile write(List<Column> columns, RowBlock block, int[] picked) {
        ParquetWriter writer = new ParquetWriter(columns, table.keyColumnIds());
        for (int from = 0; from < picked.length; from += ParquetWriter.ROW_GROUP_ROWS) {
            writer.append(block.take(
                    Arrays.copyOfRange(picked, from, Math.min(picked.length, from + ParquetWriter.ROW_GROUP_ROWS))));
        }
        return writer.finish();
    }

    private LongVector perCommit(ToLongFunction<Commit> field) {
        long[] values = new long[rows];
        for (CommitRows span : commits) {
            Arrays.fill(values, span.firstRow(), span.endRow(), field.applyAsLong(span.commit()));
        }
        return LongVector.of(values);
    }
}
