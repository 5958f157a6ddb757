package io.tidewater.engine.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.math.IntMath;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/** The C library: its heap, where DuckDB keeps what percentiles and the like collect, and the kernel behind it. */
public final class CLibrary {
    // Of the ten words of a struct mallinfo2.
    private static final int MAPPED_BYTES = 4;
    private static final int ALLOCATED_BYTES = 7;

    private static final int PR_FUTEX_HASH = 78;
    private static final int PR_FUTEX_HASH_SET_SLOTS = 1;
    private static final int MIN_FUTEX_LISTS = 1 << 10;
    private static final int MAX_FUTEX_LISTS = 1 << 16;

    private static final MethodHandle STATISTICS = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(MemoryLayout.structLayout(MemoryLayout.sequenceLayout(10, JAVA_LONG))));

    private CLibrary() {}

    static Optional<MemorySegment> function(String name) {
        return Linker.nativeLinker().defaultLookup().find(name);
    }

    /** Zero where the library does not say. It takes every lock of the heap, so it is not for frequent use. */
    public static long bytesInUse() {
        return function("mallinfo2").map(CLibrary::bytesInUse).orElse(0L);
    }

    /**
     * Since 6.17, Linux keeps a process's parked threads in four lists for each core, and searches one to wake a thread.
     * This asks for a list for each thread. Other systems refuse, and do not need it.
     */
    public static void expectThreads(int threads) {
        long lists = IntMath.ceilingPowerOfTwo(Math.clamp(threads, MIN_FUTEX_LISTS, MAX_FUTEX_LISTS));
        function("prctl").ifPresent(prctl -> Api.call(prctl, PR_FUTEX_HASH, PR_FUTEX_HASH_SET_SLOTS, lists, 0));
    }

    /** Gives free memory back to the system. */
    static void trim() {
        function("malloc_trim").ifPresent(trim -> Api.call(trim, 0, 0));
    }

    private static long bytesInUse(MemorySegment mallinfo) {
        try (Arena arena = Arena.ofConfined()) {
            var words = (MemorySegment) STATISTICS.invokeExact(mallinfo, (SegmentAllocator) arena);
            return words.getAtIndex(JAVA_LONG, MAPPED_BYTES) + words.getAtIndex(JAVA_LONG, ALLOCATED_BYTES);
        } catch (Throwable t) {
            throw new IllegalStateException("Could not call mallinfo2", t);
        }
    }
}
