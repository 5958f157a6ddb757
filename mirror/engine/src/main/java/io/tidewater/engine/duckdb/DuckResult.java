package io.tidewater.engine.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A running query. DuckDB works only about a megabyte ahead of the reader, so a large result is never held whole. */
public final class DuckResult implements AutoCloseable {
    // Members of duckdb_pending_state.
    private static final int READY = 0;
    private static final int FAILED = 2;
    private static final int NO_TASK_FREE = 3;

    private static final long IDLE_NANOS = 200_000;

    private final DuckConnection connection;
    private final MemorySegment result = Arena.ofAuto().allocate(Api.RESULT);
    private final List<DuckType> types = new ArrayList<>();
    private long chunk;
    private boolean finished;
    private boolean closed;

    DuckResult(DuckConnection connection, long statement, Runnable betweenTasks) {
        this.connection = connection;
        try {
            start(statement, betweenTasks);
        } catch (RuntimeException e) {
            finished = true;
            close();
            throw e;
        }
        long count = Api.COLUMN_COUNT.call(result.address());
        for (int i = 0; i < count; i++) {
            types.add(DuckType.consume(Api.COLUMN_LOGICAL_TYPE.call(result.address(), i)));
        }
    }

    public List<DuckType> types() {
        return types;
    }

    /** The next rows, valid until the next call; null at the end. */
    public @Nullable DuckChunk next() {
        if (fetch()) {
            return new DuckChunk(chunk, types);
        }
        long error = Api.RESULT_ERROR.call(result.address());
        if (error != 0) {
            throw connection.failure(error);
        }
        return null;
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        // Destroying a result leaves its query's threads and memory in place. An interrupted fetch clears them.
        while (!finished) {
            connection.interrupt();
            fetch();
        }
        Api.DESTROY_RESULT.call(result.address());
        connection.detach();
    }

    /** Works until the first rows are ready. DuckDB's own loop would spin while other threads have all the work. */
    private void start(long statement, Runnable betweenTasks) {
        MemorySegment out = Arena.ofAuto().allocate(JAVA_LONG);
        long state = ScopedValue.where(ScanFunction.CALLER, connection)
                .call(() -> Api.PENDING_PREPARED_STREAMING.call(statement, out.address()));
        long pending = out.get(JAVA_LONG, 0);
        try {
            int progress = Api.failed(state) ? FAILED : (int) Api.PENDING_EXECUTE_TASK.call(pending);
            while (progress != READY) {
                if (progress == FAILED) {
                    throw connection.failure(Api.PENDING_ERROR.call(pending));
                }
                betweenTasks.run();
                if (progress == NO_TASK_FREE) {
                    LockSupport.parkNanos(IDLE_NANOS);
                }
                progress = (int) Api.PENDING_EXECUTE_TASK.call(pending);
            }
            if (Api.failed(Api.EXECUTE_PENDING.call(pending, result.address()))) {
                throw connection.failure(Api.RESULT_ERROR.call(result.address()));
            }
        } finally {
            Api.DESTROY_PENDING.release(pending);
        }
    }

    private boolean fetch() {
        if (chunk != 0) {
            Api.DESTROY_DATA_CHUNK.release(chunk);
        }
        chunk = finished ? 0 : Api.FETCH_CHUNK.callWithResult(result);
        finished = chunk == 0;
        return !finished;
    }
}
