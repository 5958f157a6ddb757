package io.tidewater.engine.duckdb;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table function {@code tidewater_scan(n)}. A plan remembers only its connection and {@code n}, and finds the rows
 * when it runs, so one prepared plan serves every position and every filter.
 */
final class ScanFunction {
    /** DuckDB binds on the thread that prepares or executes, which is how a binding learns its connection. */
    static final ScopedValue<DuckConnection> CALLER = ScopedValue.newInstance();

    private static final long BIND = Callbacks.stub(MethodHandles.lookup(), "bind", 1);
    private static final long INIT = Callbacks.stub(MethodHandles.lookup(), "init", 1);
    private static final long LOCAL_INIT = Callbacks.stub(MethodHandles.lookup(), "localInit", 1);
    private static final long READ = Callbacks.stub(MethodHandles.lookup(), "read", 2);

    private record Binding(DuckConnection connection, int scan) {}

    private record SharedState(DuckConnection connection, RowSource.Pass pass, List<DuckType> types)
            implements Callbacks.Resource {
        @Override
        public void free() {
            pass.close();
        }
    }

    private static final class ThreadState implements Callbacks.Resource {
        final StringMemory strings = new StringMemory();
        RowSource.@Nullable Reader reader;

        @Override
        public void free() {
            strings.free();
            if (reader != null) {
                reader.close();
            }
        }
    }

    private ScanFunction() {}

    static void register(long connection) {
        long function = Api.CREATE_TABLE_FUNCTION.call();
        try (Arena arena = Arena.ofConfined()) {
            Api.TABLE_FUNCTION_SET_NAME.call(
                    function, arena.allocateFrom("tidewater_scan").address());
            DuckType.of(DuckType.Kind.BIGINT).lendTo(type -> Api.TABLE_FUNCTION_ADD_PARAMETER.call(function, type));
            Api.TABLE_FUNCTION_SET_BIND.call(function, BIND);
            Api.TABLE_FUNCTION_SET_INIT.call(function, INIT);
            Api.TABLE_FUNCTION_SET_LOCAL_INIT.call(function, LOCAL_INIT);
            Api.TABLE_FUNCTION_SET_FUNCTION.call(function, READ);
            Api.TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN.call(function, 1);
            if (Api.failed(Api.REGISTER_TABLE_FUNCTION.call(connection, function))) {
                throw new IllegalStateException("DuckDB refused the scan function");
            }
        } finally {
            Api.DESTROY_TABLE_FUNCTION.release(function);
        }
    }

    static void bind(long info) {
        try (Arena arena = Arena.ofConfined()) {
            long argument = Api.BIND_GET_PARAMETER.call(info, 0);
            Binding binding = new Binding(CALLER.get(), (int) Api.GET_INT64.call(argument));
            Api.DESTROY_VALUE.release(argument);
            RowSource source = binding.connection().source(binding.scan());
            for (DuckQuery.Column column : binding.connection().columns(binding.scan())) {
                long name = arena.allocateFrom(column.name()).address();
                column.type().lendTo(type -> Api.BIND_ADD_RESULT_COLUMN.call(info, name, type));
            }
            // Never "exact": the plan outlives this estimate, and DuckDB would take it for an upper bound.
            Api.BIND_SET_CARDINALITY.call(info, Math.max(1, source.estimatedRows()), 0);
            Api.BIND_SET_BIND_DATA.call(info, Callbacks.hold(binding), Callbacks.RELEASE);
        } catch (Throwable t) {
            Callbacks.setError(Api.BIND_SET_ERROR, info, t.toString());
        }
    }

    static void init(long info) {
        Binding binding = Callbacks.held(Api.INIT_GET_BIND_DATA.call(info), Binding.class);
        try {
            RowSource source = binding.connection().source(binding.scan());
            int[] columns = new int[(int) Api.INIT_GET_COLUMN_COUNT.call(info)];
            Arrays.setAll(columns, i -> (int) Api.INIT_GET_COLUMN_INDEX.call(info, i));
            RowSource.Pass pass = source.open(columns);
            List<DuckQuery.Column> all = binding.connection().columns(binding.scan());
            List<DuckType> types =
                    Arrays.stream(columns).mapToObj(i -> all.get(i).type()).toList();
            Api.INIT_SET_MAX_THREADS.call(info, Math.max(1, pass.parallelism()));
            Api.INIT_SET_INIT_DATA.call(
                    info, Callbacks.hold(new SharedState(binding.connection(), pass, types)), Callbacks.RELEASE);
        } catch (Throwable t) {
            binding.connection().sourceFailed(t);
            Callbacks.setError(Api.INIT_SET_ERROR, info, t.toString());
        }
    }

    static void localInit(long info) {
        try {
            Api.INIT_SET_INIT_DATA.call(info, Callbacks.hold(new ThreadState()), Callbacks.RELEASE);
        } catch (Throwable t) {
            Callbacks.setError(Api.INIT_SET_ERROR, info, t.toString());
        }
    }

    static void read(long info, long chunk) {
        SharedState shared = Callbacks.held(Api.FUNCTION_GET_INIT_DATA.call(info), SharedState.class);
        try {
            ThreadState state = Callbacks.held(Api.FUNCTION_GET_LOCAL_INIT_DATA.call(info), ThreadState.class);
            if (state.reader == null) {
                state.reader = shared.pass().newReader();
            }
            state.strings.free();
            Api.DATA_CHUNK_SET_SIZE.call(chunk, state.reader.fill(new DuckChunk(chunk, shared.types(), state.strings)));
        } catch (Throwable t) {
            shared.connection().sourceFailed(t);
            Callbacks.setError(Api.FUNCTION_SET_ERROR, info, t.toString());
        }
    }
}
