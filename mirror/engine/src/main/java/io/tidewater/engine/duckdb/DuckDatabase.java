package io.tidewater.engine.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;

/** An empty in-memory DuckDB instance, with threads and a memory limit of its own. */
public final class DuckDatabase implements AutoCloseable {
    private final long handle;
    private final Connections connections = new Connections();

    public DuckDatabase(Map<String, String> options) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment config = arena.allocate(JAVA_LONG);
            Api.CREATE_CONFIG.call(config.address());
            try {
                options.forEach((name, value) -> {
                    long key = arena.allocateFrom(name).address();
                    if (Api.failed(Api.SET_CONFIG.call(
                            config.get(JAVA_LONG, 0),
                            key,
                            arena.allocateFrom(value).address()))) {
                        throw new IllegalArgumentException("DuckDB refused " + name + " = " + value);
                    }
                });
                MemorySegment database = arena.allocate(JAVA_LONG);
                MemorySegment error = arena.allocate(JAVA_LONG);
                if (Api.failed(Api.OPEN_EXT.call(0, database.address(), config.get(JAVA_LONG, 0), error.address()))) {
                    String message = Api.string(error.get(JAVA_LONG, 0));
                    Api.FREE.call(error.get(JAVA_LONG, 0));
                    throw new DuckException(message);
                }
                handle = database.get(JAVA_LONG, 0);
            } finally {
                Api.DESTROY_CONFIG.call(config.address());
            }
        }
        try (DuckConnection connection = connect()) {
            ScanFunction.register(connection.handle());
        }
    }

    public void register(ScalarFunction function) {
        try (DuckConnection connection = connect()) {
            function.register(connection.handle(), connections);
        }
    }

    public Shift newShift() {
        return new Shift(handle);
    }

    public DuckConnection connect() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment connection = arena.allocate(JAVA_LONG);
            if (Api.failed(Api.CONNECT.call(handle, connection.address()))) {
                throw new DuckException("Connection Error: the database is closed");
            }
            return connections.open(connection.get(JAVA_LONG, 0));
        }
    }

    /** The instance ends when its last connection does. */
    @Override
    public void close() {
        Api.CLOSE.release(handle);
    }
}
