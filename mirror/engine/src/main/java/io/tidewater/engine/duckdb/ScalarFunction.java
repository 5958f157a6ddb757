package io.tidewater.engine.duckdb;

import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A function that DuckDB calls a chunk at a time. The body sees null arguments too, and must set every row. If it
 * throws, the query fails with the exception's message. It runs as a {@link Work}, which an interrupt of the query ends.
 *
 * @param takesMore whether any further arguments of any types may follow
 */
public record ScalarFunction(
        String name,
        List<DuckType> parameters,
        boolean takesMore,
        DuckType result,
        BiConsumer<DuckChunk, DuckVector> body) {
    private static final long INIT = Callbacks.stub(MethodHandles.lookup(), "init", 1);
    private static final long CALL = Callbacks.stub(MethodHandles.lookup(), "call", 3);

    private record Registered(ScalarFunction function, Connections connections) {}

    private record State(DuckConnection caller, StringMemory strings) implements Callbacks.Resource {
        @Override
        public void free() {
            strings.free();
        }
    }

    public ScalarFunction(
            String name, List<DuckType> parameters, DuckType result, BiConsumer<DuckChunk, DuckVector> body) {
        this(name, parameters, false, result, body);
    }

    void register(long connection, Connections connections) {
        long function = Api.CREATE_SCALAR_FUNCTION.call();
        try (Arena arena = Arena.ofConfined()) {
            Api.SCALAR_FUNCTION_SET_NAME.call(function, arena.allocateFrom(name).address());
            for (DuckType parameter : parameters) {
                parameter.lendTo(type -> Api.SCALAR_FUNCTION_ADD_PARAMETER.call(function, type));
            }
            if (takesMore) {
                DuckType.of(DuckType.Kind.ANY).lendTo(type -> Api.SCALAR_FUNCTION_SET_VARARGS.call(function, type));
            }
            result.lendTo(type -> Api.SCALAR_FUNCTION_SET_RETURN_TYPE.call(function, type));
            Api.SCALAR_FUNCTION_SET_SPECIAL_HANDLING.call(function);
            Api.SCALAR_FUNCTION_SET_EXTRA_INFO.call(
                    function, Callbacks.hold(new Registered(this, connections)), Callbacks.RELEASE);
            Api.SCALAR_FUNCTION_SET_INIT.call(function, INIT);
            Api.SCALAR_FUNCTION_SET_FUNCTION.call(function, CALL);
            if (Api.failed(Api.REGISTER_SCALAR_FUNCTION.call(connection, function))) {
                throw new IllegalStateException("DuckDB refused the function " + name);
            }
        } finally {
            Api.DESTROY_SCALAR_FUNCTION.release(function);
        }
    }

    static void init(long info) {
        try {
            Registered registered =
                    Callbacks.held(Api.SCALAR_FUNCTION_INIT_GET_EXTRA_INFO.call(info), Registered.class);
            var state = new State(registered.connections.calling(info), new StringMemory());
            Api.SCALAR_FUNCTION_INIT_SET_STATE.call(info, Callbacks.hold(state), Callbacks.RELEASE);
        } catch (Throwable t) {
            Callbacks.setError(Api.SCALAR_FUNCTION_INIT_SET_ERROR, info, t.toString());
        }
    }

    static void call(long info, long input, long output) {
        try {
            ScalarFunction function =
                    Callbacks.held(Api.SCALAR_FUNCTION_GET_EXTRA_INFO.call(info), Registered.class).function;
            State state = Callbacks.held(Api.SCALAR_FUNCTION_GET_STATE.call(info), State.class);
            state.strings.free();
            var _ = Work.run(state.caller::checkInterrupt, () -> {
                function.body.accept(
                        new DuckChunk(input, function.takesMore ? DuckChunk.typesOf(input) : function.parameters),
                        new DuckVector(output, function.result, state.strings));
                return true;
            });
        } catch (MemoryAccount.Exhausted e) {
            Callbacks.setError(Api.SCALAR_FUNCTION_SET_ERROR, info, "Out of Memory Error: " + e.getMessage());
        } catch (Throwable t) {
            Callbacks.setError(Api.SCALAR_FUNCTION_SET_ERROR, info, String.valueOf(t.getMessage()));
        }
    }
}
