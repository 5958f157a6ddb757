package io.tidewater.engine.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** One instance's open connections, so that a function can tell on any of DuckDB's threads whose query calls it. */
final class Connections {
    private final Map<Long, DuckConnection> byId = new ConcurrentHashMap<>();

    DuckConnection open(long handle) {
        long id = id(Api.CONNECTION_GET_CLIENT_CONTEXT, handle);
        var connection = new DuckConnection(handle, () -> byId.remove(id));
        byId.put(id, connection);
        return connection;
    }

    /** @param info what a scalar function's {@code init} is given */
    DuckConnection calling(long info) {
        return Objects.requireNonNull(byId.get(id(Api.SCALAR_FUNCTION_INIT_GET_CLIENT_CONTEXT, info)));
    }

    private static long id(Api getContext, long of) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment context = arena.allocate(JAVA_LONG);
            getContext.call(of, context.address());
            long id = Api.CLIENT_CONTEXT_GET_CONNECTION_ID.call(context.get(JAVA_LONG, 0));
            Api.DESTROY_CLIENT_CONTEXT.call(context.address());
            return id;
        }
    }
}
