package io.tidewater.engine.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one query at a time. Only {@link #interrupt()} may be called from another thread. */
public final class DuckConnection implements AutoCloseable {
    private static final DuckQuery NO_QUERY = new DuckQuery("", List.of());

    private final long handle;
    private final Runnable onClose;
    private volatile boolean interrupted;
    private volatile DuckQuery query = NO_QUERY;
    private volatile List<? extends RowSource> sources = List.of();
    private volatile @Nullable Throwable sourceFailure;
    private boolean closed;

    DuckConnection(long handle, Runnable onClose) {
        this.handle = handle;
        this.onClose = onClose;
    }

    /** Runs statements whose results do not matter. */
    public void run(String sql) {
        try (Arena arena = Arena.ofConfined()) {
            long result = arena.allocate(Api.RESULT).address();
            boolean failed =
                    Api.failed(Api.QUERY.call(handle, arena.allocateFrom(sql).address(), result));
            String error = Api.string(Api.RESULT_ERROR.call(result));
            Api.DESTROY_RESULT.call(result);
            if (failed) {
                throw new DuckException(error);
            }
        }
    }

    /** Plans a query, with the sources' estimates as hints. It can later run on other sources. */
    public DuckStatement prepare(DuckQuery query, List<? extends RowSource> sources) {
        attach(query, sources);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment out = arena.allocate(JAVA_LONG);
            long text = arena.allocateFrom(query.sql()).address();
            long state = ScopedValue.where(ScanFunction.CALLER, this)
                    .call(() -> Api.PREPARE.call(handle, text, out.address()));
            long statement = out.get(JAVA_LONG, 0);
            if (Api.failed(state)) {
                RuntimeException failure = failure(Api.PREPARE_ERROR.call(statement));
                Api.DESTROY_PREPARE.release(statement);
                throw failure;
            }
            return new DuckStatement(this, query, statement);
        } finally {
            detach();
        }
    }

    /** Stops the running query. DuckDB forgets an interrupt that comes just before a query starts, so repeat it. */
    public synchronized void interrupt() {
        if (!closed) {
            interrupted = true;
            Api.INTERRUPT.call(handle);
        }
    }

    /** A thread of DuckDB that fails interrupts the others, and a fetch may report that in place of the failure. */
    public boolean hidesItsCause(DuckException failure) {
        return failure.isInterrupt() && !interrupted;
    }

    /** DuckDB itself looks only between chunks. */
    void checkInterrupt() {
        if (interrupted) {
            throw new DuckException("INTERRUPT Error: Interrupted!");
        }
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            Api.DISCONNECT.release(handle);
            onClose.run();
        }
    }

    long handle() {
        return handle;
    }

    void detach() {
        attach(NO_QUERY, List.of());
    }

    List<DuckQuery.Column> columns(int scan) {
        return query.scans().get(scan);
    }

    void attach(DuckQuery query, List<? extends RowSource> sources) {
        this.query = query;
        this.sources = sources;
        sourceFailure = null;
        interrupted = false;
    }

    RowSource source(int scan) {
        return sources.get(scan);
    }

    void sourceFailed(Throwable cause) {
        if (sourceFailure == null) {
            sourceFailure = cause;
        }
    }

    /** The exception for an error message: what a source threw, if that is what stopped the query. */
    RuntimeException failure(long message) {
        return switch (sourceFailure) {
            case null -> new DuckException(Api.string(message));
            case RuntimeException e -> e;
            case Throwable t -> new IllegalStateException("A scan failed: " + t, t);
        };
    }
}
