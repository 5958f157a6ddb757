package io.tidewater.engine.lane;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.function.TextForms;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.engine.duckdb.DuckChunk;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.duckdb.DuckType.Kind;
import io.tidewater.engine.duckdb.RowSource;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Feeds DuckDB from a scan. DuckDB wants at least one column, so a scan of none yields a constant. */
public record ScanSource(Scan scan, Cancellation query) implements RowSource {
    /** Batches are joined up to this size, because DuckDB pays for each chunk as well as for each row. */
    private static final int WORTHWHILE_ROWS = DuckChunk.CAPACITY / 2;

    /** Or up to this size, because DuckDB's memory limit does not count a chunk's strings. */
    private static final long WORTHWHILE_BYTES = 4 << 20;

    public static List<DuckQuery.Column> columns(ScanPlan plan) {
        if (plan.outputs().isEmpty()) {
            return List.of(new DuckQuery.Column("present", DuckType.of(Kind.BOOLEAN)));
        }
        return plan.outputs().stream()
                .map(output -> new DuckQuery.Column(
                        output.name(),
                        deliveredAs(TextForms.scanned(output.column().type()))))
                .toList();
    }

    private static DuckType deliveredAs(SqlType type) {
        if (type.isFixed()) {
            return DuckType.decimal(type.precision(), type.scale());
        }
        return DuckType.of(type.travelsAsText() ? Kind.VARCHAR : Kind.valueOf(type.engineName()));
    }

    @Override
    public long estimatedRows() {
        return scan.estimatedRows();
    }

    @Override
    public Pass open(int[] columns) {
        Scan.Pass pass = scan.open();
        return new Pass() {
            @Override
            public int parallelism() {
                return pass.parallelism();
            }

            @Override
            public long heldBytes() {
                return pass.heldBytes();
            }

            @Override
            public Reader newReader() {
                return new BatchReader(pass.transientCursor(DuckChunk.CAPACITY), columns);
            }
        };
    }

    private final class BatchReader implements Reader {
        private final Scan.Cursor cursor;
        private final int[] columns;
        private @Nullable Batch batch;
        private int consumed;
        private boolean ended;

        BatchReader(Scan.Cursor cursor, int[] columns) {
            this.cursor = cursor;
            this.columns = columns;
        }

        @Override
        public int fill(DuckChunk chunk) {
            query.giveWay();
            int filled = 0;
            long bytes = 0;
            while (!ended && filled < WORTHWHILE_ROWS && bytes < WORTHWHILE_BYTES) {
                if (batch == null || consumed == batch.size()) {
                    batch = cursor.next();
                    consumed = 0;
                    if (batch != null) {
                        StringCap.check(batch);
                    }
                }
                if (batch == null) {
                    ended = true;
                    break;
                }
                int count = Math.min(batch.size() - consumed, DuckChunk.CAPACITY - filled);
                copy(batch, count, chunk, filled);
                consumed += count;
                filled += count;
                if (filled < WORTHWHILE_ROWS) {
                    bytes += stringBytes(batch, consumed - count, consumed);
                }
            }
            return filled;
        }

        private static long stringBytes(Batch of, int from, int to) {
            long bytes = 0;
            for (ColumnVector column : of.columns()) {
                if (column instanceof BytesVector strings) {
                    bytes += strings.valueBytes(from, to);
                }
            }
            return bytes;
        }

        private void copy(Batch from, int count, DuckChunk chunk, int at) {
            if (from.columns().isEmpty()) {
                for (int i = 0; i < count; i++) {
                    chunk.column(0).setLong(at + i, 1);
                }
                return;
            }
            for (int i = 0; i < columns.length; i++) {
                ColumnVector column = from.columns().get(columns[i]);
                if (at == 0 && count >= WORTHWHILE_ROWS) {
                    Vectors.writeWhole(column, consumed, count, chunk.column(i));
                } else {
                    Vectors.write(column, consumed, count, chunk.column(i), at);
                }
            }
        }
    }
}
