package io.tidewater.engine.duckdb;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Collections;
import java.util.Locale;

/**
 * The C functions that we call, each named as in {@code duckdb.h} without its prefix.
 *
 * <p>On x86-64 and AArch64 Unix, pointers, integers and structs of up to two words all travel in integer registers,
 * and a function ignores the registers that it does not declare. So one signature of six words serves nearly all.
 */
enum Api {
    CREATE_CONFIG,
    SET_CONFIG,
    DESTROY_CONFIG,
    OPEN_EXT,
    CLOSE,
    CONNECT,
    DISCONNECT,
    INTERRUPT,
    FREE,
    QUERY,
    PREPARE,
    PREPARE_ERROR,
    DESTROY_PREPARE,
    NPARAMS,
    BIND_NULL,
    BIND_BOOLEAN,
    BIND_INT64,
    BIND_DOUBLE,
    BIND_VARCHAR_LENGTH,
    PENDING_PREPARED_STREAMING,
    PENDING_EXECUTE_TASK,
    PENDING_ERROR,
    EXECUTE_PENDING,
    DESTROY_PENDING,
    CREATE_TASK_STATE,
    EXECUTE_TASKS_STATE,
    FINISH_EXECUTION,
    DESTROY_TASK_STATE,
    FETCH_CHUNK,
    RESULT_ERROR,
    DESTROY_RESULT,
    COLUMN_COUNT,
    COLUMN_LOGICAL_TYPE,
    CREATE_LOGICAL_TYPE,
    CREATE_DECIMAL_TYPE,
    CREATE_STRUCT_TYPE,
    DESTROY_LOGICAL_TYPE,
    GET_TYPE_ID,
    DECIMAL_WIDTH,
    DECIMAL_SCALE,
    DESTROY_DATA_CHUNK,
    DATA_CHUNK_GET_SIZE,
    DATA_CHUNK_SET_SIZE,
    DATA_CHUNK_GET_VECTOR,
    DATA_CHUNK_GET_COLUMN_COUNT,
    VECTOR_GET_COLUMN_TYPE,
    VECTOR_GET_DATA,
    VECTOR_GET_VALIDITY,
    STRUCT_VECTOR_GET_CHILD,
    VECTOR_ENSURE_VALIDITY_WRITABLE,
    CREATE_SELECTION_VECTOR,
    SELECTION_VECTOR_GET_DATA_PTR,
    DESTROY_SELECTION_VECTOR,
    SLICE_VECTOR,
    MALLOC,
    GET_INT64,
    DESTROY_VALUE,
    CREATE_TABLE_FUNCTION,
    TABLE_FUNCTION_SET_NAME,
    TABLE_FUNCTION_ADD_PARAMETER,
    TABLE_FUNCTION_SET_BIND,
    TABLE_FUNCTION_SET_INIT,
    TABLE_FUNCTION_SET_LOCAL_INIT,
    TABLE_FUNCTION_SET_FUNCTION,
    TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN,
    REGISTER_TABLE_FUNCTION,
    DESTROY_TABLE_FUNCTION,
    BIND_GET_PARAMETER,
    BIND_ADD_RESULT_COLUMN,
    BIND_SET_CARDINALITY,
    BIND_SET_BIND_DATA,
    BIND_SET_ERROR,
    INIT_GET_BIND_DATA,
    INIT_GET_COLUMN_COUNT,
    INIT_GET_COLUMN_INDEX,
    INIT_SET_INIT_DATA,
    INIT_SET_MAX_THREADS,
    INIT_SET_ERROR,
    FUNCTION_GET_INIT_DATA,
    FUNCTION_GET_LOCAL_INIT_DATA,
    FUNCTION_SET_ERROR,
    CREATE_SCALAR_FUNCTION,
    SCALAR_FUNCTION_SET_NAME,
    SCALAR_FUNCTION_ADD_PARAMETER,
    SCALAR_FUNCTION_SET_VARARGS,
    SCALAR_FUNCTION_SET_RETURN_TYPE,
    SCALAR_FUNCTION_SET_INIT,
    SCALAR_FUNCTION_INIT_SET_STATE,
    SCALAR_FUNCTION_INIT_SET_ERROR,
    SCALAR_FUNCTION_GET_STATE,
    SCALAR_FUNCTION_INIT_GET_CLIENT_CONTEXT,
    SCALAR_FUNCTION_INIT_GET_EXTRA_INFO,
    CONNECTION_GET_CLIENT_CONTEXT,
    CLIENT_CONTEXT_GET_CONNECTION_ID,
    DESTROY_CLIENT_CONTEXT,
    SCALAR_FUNCTION_SET_FUNCTION,
    SCALAR_FUNCTION_SET_SPECIAL_HANDLING,
    SCALAR_FUNCTION_SET_EXTRA_INFO,
    SCALAR_FUNCTION_GET_EXTRA_INFO,
    SCALAR_FUNCTION_SET_ERROR,
    REGISTER_SCALAR_FUNCTION,
    DESTROY_SCALAR_FUNCTION;

    /** All of the address space. */
    static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    /** {@code duckdb_result}. */
    static final MemoryLayout RESULT = words(6);

    private static final MethodHandle WORDS =
            downcall(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle WITH_RESULT = downcall(RESULT);
    private static final MethodHandle WITH_DOUBLE = downcall(JAVA_LONG, JAVA_LONG, JAVA_DOUBLE);
    private static final MethodHandle WITH_HEAP_BYTES = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                    Linker.Option.critical(true));

    @SuppressWarnings("ImmutableEnumChecker") // The address of a function, of length zero.
    private final MemorySegment function = Library.SYMBOLS.findOrThrow("duckdb_" + name().toLowerCase(Locale.ROOT));

    long call() {
        return call(0, 0, 0, 0, 0);
    }

    long call(long a) {
        return call(a, 0, 0, 0, 0);
    }

    long call(long a, long b) {
        return call(a, b, 0, 0, 0);
    }

    long call(long a, long b, long c) {
        return call(a, b, c, 0, 0);
    }

    long call(long a, long b, long c, long d) {
        return call(a, b, c, d, 0);
    }

    static long call(MemorySegment function, long a, long b) {
        return call(function, a, b, 0, 0);
    }

    /** Calls a function from outside this list. */
    static long call(MemorySegment function, long a, long b, long c, long d) {
        try {
            return (long) WORDS.invokeExact(function, a, b, c, d, 0L, 0L);
        } catch (Throwable t) {
            throw new IllegalStateException("Could not call " + function, t);
        }
    }

    long call(long a, long b, long c, long d, long e) {
        try {
            return (long) WORDS.invokeExact(function, a, b, c, d, e, 0L);
        } catch (Throwable t) {
            throw unexpected(t);
        }
    }

    long callWithResult(MemorySegment result) {
        try {
            return (long) WITH_RESULT.invokeExact(function, result);
        } catch (Throwable t) {
            throw unexpected(t);
        }
    }

    long callWithDouble(long a, long b, double value) {
        try {
            return (long) WITH_DOUBLE.invokeExact(function, a, b, value);
        } catch (Throwable t) {
            throw unexpected(t);
        }
    }

    /** Lends part of a Java array, with its length, to a function that copies it and never calls back. */
    long callWithBytes(long a, long b, byte[] bytes, int offset, int length) {
        MemorySegment slice = MemorySegment.ofArray(bytes).asSlice(offset, length);
        try {
            return (long) WITH_HEAP_BYTES.invokeExact(function, a, b, slice, (long) length);
        } catch (Throwable t) {
            throw unexpected(t);
        }
    }

    /** Calls one of the functions that release a handle, all of which take it by reference. */
    void release(long handle) {
        try (Arena arena = Arena.ofConfined()) {
            call(arena.allocateFrom(JAVA_LONG, handle).address());
        }
    }

    /** Reads a {@code duckdb_state}, which fills only the low half of its register. */
    static boolean failed(long state) {
        return (int) state != 0;
    }

    static String string(long address) {
        return address == 0 ? "" : MEMORY.getString(address);
    }

    private static MemoryLayout words(int count) {
        return MemoryLayout.structLayout(Collections.nCopies(count, JAVA_LONG).toArray(MemoryLayout[]::new));
    }

    private static MethodHandle downcall(MemoryLayout... arguments) {
        return Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_LONG, arguments));
    }

    private IllegalStateException unexpected(Throwable cause) {
        return new IllegalStateException("Could not call DuckDB's " + this, cause);
    }

    /** The JDBC driver unpacks and loads the right library for this platform, and that library exports the C API. */
    private static final class Library {
        static final SymbolLookup SYMBOLS = load();

        private static SymbolLookup load() {
            try {
                Class.forName("org.duckdb.DuckDBNative");
            } catch (ClassNotFoundException e) {
                throw new IllegalStateException("DuckDB's driver is not on the class path", e);
            }
            return SymbolLookup.loaderLookup();
        }
    }
}
