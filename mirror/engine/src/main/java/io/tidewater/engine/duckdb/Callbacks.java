package io.tidewater.engine.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Lets native code call Java methods, and hold Java objects by number. */
final class Callbacks {
    private static final Map<Long, Object> HELD = new ConcurrentHashMap<>();
    private static final AtomicLong NEXT_HANDLE = new AtomicLong(1);

    /** The destructor to pass along with a handle from {@link #hold}. */
    static final long RELEASE = stub(MethodHandles.lookup(), "release", 1);

    /** A held object with native memory, which goes when DuckDB releases it. */
    interface Resource {
        void free();
    }

    private Callbacks() {}

    /** The address of a static method that takes words. The method must not throw, or the JVM exits. */
    static long stub(MethodHandles.Lookup owner, String method, int arity) {
        try {
            return stub(owner.findStatic(
                    owner.lookupClass(),
                    method,
                    MethodType.methodType(void.class, Collections.nCopies(arity, long.class))));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("No callback " + method, e);
        }
    }

    private static long stub(MethodHandle target) {
        MemoryLayout[] words =
                Collections.nCopies(target.type().parameterCount(), JAVA_LONG).toArray(MemoryLayout[]::new);
        return Linker.nativeLinker()
                .upcallStub(target, FunctionDescriptor.ofVoid(words), Arena.global())
                .address();
    }

    static long hold(Object value) {
        long handle = NEXT_HANDLE.getAndIncrement();
        HELD.put(handle, value);
        return handle;
    }

    static <T> T held(long handle, Class<T> type) {
        return type.cast(Objects.requireNonNull(HELD.get(handle)));
    }

    static void release(long handle) {
        if (HELD.remove(handle) instanceof Resource resource) {
            resource.free();
        }
    }

    static void setError(Api setter, long info, String message) {
        try (Arena arena = Arena.ofConfined()) {
            setter.call(info, arena.allocateFrom(message).address());
        }
    }
}
