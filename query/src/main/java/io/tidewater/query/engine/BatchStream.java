package io.tidewater.query.engine;

import io.tidewater.query.duckdb.DuckChunk;
import io.tidewater.query.duckdb.DuckResult;
import io.tidewater.query.duckdb.DuckVector;
import io.tidewater.query.scan.Batch;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies a result to the heap, in batches of about a megabyte at most unless one row is larger. */
final class BatchStream {
    private static final long BATCH_BYTES = 1 << 20;

    private final DuckResult result;
    private @Nullable DuckChunk chunk;
    private int consumed;

    BatchStream(DuckResult result) {
        this.result = result;
    }

    @Nullable
    Batch next() {
        while (chunk == null || consumed == chunk.rows()) {
            consumed = 0;
            chunk = result.next();
            if (chunk == null) {
                return null;
            }
        }
        int end = batchEnd(chunk);
        List<ColumnVector> columns = new ArrayList<>();
        for (int i = 0; i < chunk.columnCount(); i++) {
            columns.add(Vectors.read(chunk.column(i), consumed, end));
        }
        var batch = new Batch(end - consumed, columns);
        consumed = end;
        return batch;
    }

    private int batchEnd(DuckChunk rows) {
        int end = consumed;
        for (long bytes = 0; end < rows.rows() && bytes < BATCH_BYTES; end++) {
            for (int i = 0; i < rows.columnCount(); i++) {
                DuckVector column = rows.column(i);
                bytes += Vectors.isString(column.type()) && !column.isNull(end) ? column.length(end) : Long.BYTES;
            }
        }
        return end;
    }
}
