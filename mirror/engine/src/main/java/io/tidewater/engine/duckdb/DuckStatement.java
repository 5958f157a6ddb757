package io.tidewater.engine.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A planned query. DuckDB plans it again only if a parameter's value is null or is not of the type that it inferred. */
public final class DuckStatement implements AutoCloseable {
    private final DuckConnection connection;
    private final DuckQuery query;
    private final long handle;

    DuckStatement(DuckConnection connection, DuckQuery query, long handle) {
        this.query = query;
        this.connection = connection;
        this.handle = handle;
    }

    /**
     * Runs the query until its first rows are ready.
     *
     * @param parameters the values of {@code $1}, {@code $2} and so on: booleans, longs, doubles or strings
     * @param betweenTasks called often meanwhile, on this thread. It may interrupt the query, but must not throw.
     */
    public DuckResult execute(
            List<? extends @Nullable Object> parameters, List<? extends RowSource> sources, Runnable betweenTasks) {
        if (Api.NPARAMS.call(handle) != parameters.size()) {
            throw new IllegalArgumentException("The query does not take " + parameters.size() + " parameters");
        }
        for (int i = 0; i < parameters.size(); i++) {
            if (Api.failed(bind(i + 1, parameters.get(i)))) {
                throw new IllegalArgumentException("DuckDB refused parameter " + (i + 1));
            }
        }
        connection.attach(query, sources);
        return new DuckResult(connection, handle, betweenTasks);
    }

    @Override
    public void close() {
        Api.DESTROY_PREPARE.release(handle);
    }

    private long bind(int index, @Nullable Object value) {
        return switch (value) {
            case null -> Api.BIND_NULL.call(handle, index);
            case Boolean flag -> Api.BIND_BOOLEAN.call(handle, index, flag ? 1 : 0);
            case Long number -> Api.BIND_INT64.call(handle, index, number);
            case Double number -> Api.BIND_DOUBLE.callWithDouble(handle, index, number);
            case String text -> {
                byte[] bytes = text.getBytes(UTF_8);
                yield Api.BIND_VARCHAR_LENGTH.callWithBytes(handle, index, bytes, 0, bytes.length);
            }
            default -> throw new IllegalArgumentException("Cannot bind a " + value.getClass());
        };
    }
}
