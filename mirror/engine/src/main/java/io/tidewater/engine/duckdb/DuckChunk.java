package io.tidewater.engine.duckdb;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Up to {@link #CAPACITY} rows in DuckDB's memory. */
public final class DuckChunk {
    public static final int CAPACITY = 2048;

    private final DuckVector[] columns;
    private final int rows;

    DuckChunk(long handle, List<DuckType> types) {
        this(handle, types, null);
    }

    DuckChunk(long handle, List<DuckType> types, @Nullable StringMemory strings) {
        rows = (int) Api.DATA_CHUNK_GET_SIZE.call(handle);
        columns = new DuckVector[types.size()];
        for (int i = 0; i < columns.length; i++) {
            columns[i] = new DuckVector(Api.DATA_CHUNK_GET_VECTOR.call(handle, i), types.get(i), strings);
        }
    }

    /** One to be filled. */
    DuckChunk(DuckVector[] columns) {
        this.columns = columns;
        rows = 0;
    }

    static List<DuckType> typesOf(long handle) {
        return LongStream.range(0, Api.DATA_CHUNK_GET_COLUMN_COUNT.call(handle))
                .mapToObj(i ->
                        DuckType.consume(Api.VECTOR_GET_COLUMN_TYPE.call(Api.DATA_CHUNK_GET_VECTOR.call(handle, i))))
                .toList();
    }

    public int rows() {
        return rows;
    }

    public int columnCount() {
        return columns.length;
    }

    public DuckVector column(int index) {
        return columns[index];
    }
}
