package io.tidewater.follow;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads scans into plain rows. */
final class Scans {
    private Scans() {}

    static Snapshot read(Mirror mirror, Database database) {
        Read read = mirror.begin(database, ReadOptions.DEFAULT);
        assertThat(read.confirm()).isTrue();
        return read.snapshot();
    }

    static List<List<Value>> rows(Snapshot snapshot, ScanRequest request) {
        return rows(snapshot.scan(List.of(request), Cancellation.NONE).getFirst());
    }

    /** Two cursors take turns, as two threads might. */
    static List<List<Value>> rows(Scan scan) {
        Scan.Pass pass = scan.open();
        List<Scan.Cursor> cursors = new ArrayList<>(List.of(pass.cursor(), pass.cursor()));
        List<List<Value>> rows = new ArrayList<>();
        while (!cursors.isEmpty()) {
            Scan.Cursor cursor = cursors.removeFirst();
            Batch batch = cursor.next();
            if (batch != null) {
                cursors.add(cursor);
                assertThat(batch.size()).isBetween(1, Scan.BATCH_ROWS);
                addRows(batch, rows);
            }
        }
        return rows;
    }

    static List<List<Value>> transientRows(Scan scan, int maxRows) {
        Scan.Cursor cursor = scan.open().transientCursor(maxRows);
        List<List<Value>> rows = new ArrayList<>();
        for (Batch batch; (batch = cursor.next()) != null; ) {
            assertThat(batch.size()).isBetween(1, maxRows);
            addRows(batch, rows);
        }
        return rows;
    }

    private static void addRows(Batch batch, List<List<Value>> rows) {
        for (int i = 0; i < batch.size(); i++) {
            int row = i;
            rows.add(batch.columns().stream().map(column -> value(column, row)).toList());
        }
    }

    static List<Integer> ids(List<Column> columns) {
        return columns.stream().map(Column::id).toList();
    }

    static Map<List<Value>, Long> tally(List<List<Value>> rows) {
        return rows.stream().collect(groupingBy(row -> row, counting()));
    }

    private static Value value(ColumnVector column, int row) {
        if (column.isNull(row)) {
            return null;
        }
        return switch (column) {
            case LongVector longs -> new Value.OfLong(longs.get(row));
            case BytesVector bytes -> new Value.OfBytes(bytes.get(row));
        };
    }
}
