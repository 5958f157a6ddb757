package io.tidewater.scan.cache;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Memory from the C library, in huge pages where Linux gives them. An arena would clear it, and so fault it in with small ones. */
@SuppressWarnings("restricted")
final class NativeMemory {
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    private static final MethodHandle ALLOCATE =
            function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle ADVISE =
            function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

    private NativeMemory() {}

    /** It holds rubbish, and lasts until the arena is closed. Null if the system refuses. */
    static @Nullable MemorySegment allocate(long bytes, Arena owner) {
        long alignment = bytes % HUGE_PAGE_BYTES == 0 ? HUGE_PAGE_BYTES : Long.SIZE;
        var memory = (MemorySegment) call(ALLOCATE, alignment, bytes);
        if (memory.address() == 0) {
            return null;
        }
        if (IS_LINUX && alignment == HUGE_PAGE_BYTES) {
            var _ = call(ADVISE, memory, bytes, MADV_HUGEPAGE);
        }
        return memory.reinterpret(bytes, owner, freed -> {
            var _ = call(FREE, freed);
        });
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new AssertionError(e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
