package io.tidewater.capture;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.SortedChanges;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.row.RowReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
        RowRecords.Located located = RowRecords.locate(table, pages, rows);
        pages.clear();
        // The sort is stable, which leaves the changes of one key in the order of position and sequence.
        int[] order = KeyOrder.sort(located.keys());
        SortedChanges sorted = new SortedChanges(
                located.keys().take(order), located.operations().take(order));
        Commit[] commitOf = new Commit[commits.isEmpty() ? 0 : rows];
        commits.forEach(span -> Arrays.fill(commitOf, span.firstRow(), span.endRow(), span.commit()));
        List<Encoded> segments = new ArrayList<>();
        for (Segment.Kind kind : List.of(Segment.Kind.REWRITES, Segment.Kind.INSERTS)) {
            int[] picked = sorted.rowsOf(kind);
            if (picked.length > 0) {
                Arrays.setAll(picked, i -> order[picked[i]]);
                segments.add(new Encoded(
                        kind,
                        write(located, commitOf, picked),
                        kind == Segment.Kind.INSERTS ? 0 : sorted.deadRows().count()));
            }
        }
        return segments;
    }

    private EncodedFile write(RowRecords.Located located, Commit[] commitOf, int[] picked) {
        List<Column> columns = new ArrayList<>(table.columns());
        if (!commits.isEmpty()) {
            columns.addAll(List.of(ChangeColumns.POSITION, ChangeColumns.COMMIT_TIME));
        }
        columns.addAll(List.of(ChangeColumns.SEQUENCE, ChangeColumns.OPERATION));
        ParquetWriter writer = new ParquetWriter(columns, table.keyColumnIds());
        boolean[] isLong = RowRecords.longColumns(table);
        BytesVector operations = located.operations();
        RowReader reader = new RowReader();
        for (int row : picked) {
            byte[] page = located.pages()[located.pageOf()[row]];
            RowRecords.copy(reader.begin(page, located.offsets()[row], isLong.length), page, isLong, writer);
            int column = isLong.length;
            if (commitOf.length > 0) {
                writer.add(column++, commitOf[row].position());
                writer.add(column++, commitOf[row].timeMicros());
            }
            writer.add(column++, located.sequences()[row]);
            writer.add(column, operations.data(), operations.start(row), operations.length(row));
            writer.endRow();
        }
        return writer.finish();
    }
}
