package io.tidewater.engine.worker;

import io.tidewater.base.Processes;
import io.tidewater.engine.admission.MemoryGuard;
import io.tidewater.engine.duckdb.Allocators;
import io.tidewater.engine.duckdb.ThisProcess;
import java.time.Duration;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The hard bound on a worker's memory. DuckDB's limit does not count the strings of the chunks in flight, and no interrupt
 * is heeded within a chunk, so 2,048 copies of a large value are made before the {@link MemoryGuard} could stop them.
 *
 * <p>The kernel limits what a process maps, not what it touches, and stacks and heaps are mostly untouched. So the limit is
 * moved along, to let the process map only as much more as it may still fill. To DuckDB a refused block is an ordinary lack of
 * memory, which fails the query that asked for it. Should the JVM be refused, the worker ends.
 */
final class WorkerMemory {
    /** Otherwise DuckDB's allocator maps far ahead and never unmaps, and such room can be filled without asking the kernel. */
    static final Map<String, String> ENVIRONMENT = Map.of("DUCKDB_JE_MALLOC_CONF", "retain:false");

    /** Beyond the guard's limit, so that it gets to judge whatever grows slowly. */
    private static final long MARGIN_BYTES = 256 << 20;

    /** Always left, for the JVM's small needs. Whatever runs away soon asks for a larger block. */
    private static final long LEAST_ROOM = 8 << 20;

    /**
     * A runaway that reaches the kernel's limit may leave the JVM no room at all. So that limit lies this much further on, and
     * is pulled in to leave just {@link #LEAST_ROOM} once the bound is passed.
     */
    private static final long BRAKING_BYTES = 128 << 20;

    private static final Duration IDLE_BEFORE_TIDYING = Duration.ofSeconds(1);

    /** Above this it goes on tidying, since the compiler frees its memory some seconds late. */
    private static final long TIDY_BYTES = 32 << 20;

    private final long limit;
    private final long restingBytes;
    private volatile long usedBytes;
    private volatile long busyNanos;
    private volatile long tightNanos = System.nanoTime();
    private volatile boolean tight;
    private volatile boolean untidy;

    WorkerMemory(long countedBytes) {
        limit = countedBytes + MemoryGuard.SLACK_BYTES + MARGIN_BYTES;
        Allocators.trim();
        restingBytes = MemoryGuard.outsideHeap();
        enforce();
    }

    /** To be called often while queries run. */
    synchronized void enforce() {
        untidy = true;
        busyNanos = System.nanoTime();
        ToLongFunction<String> sizes = Processes.sizes(ProcessHandle.current());
        long mapped = sizes.applyAsLong("VmData");
        long filled = MemoryGuard.outsideHeap(sizes);
        if (filled > limit + limit / 2) {
            Worker.end("its queries hold far more memory than query.memory allows");
        }
        if (filled < limit) {
            ThisProcess.limitData(mapped + limit - filled + BRAKING_BYTES);
        } else {
            ThisProcess.limitData(mapped + LEAST_ROOM);
            // A block may have been mapped just before that.
            ThisProcess.limitData(Processes.bytes(ProcessHandle.current(), "VmData") + LEAST_ROOM);
        }
        usedBytes = Math.max(0, filled - restingBytes);
        tight = filled > limit - 2 * MARGIN_BYTES;
        tightNanos = tight ? busyNanos : tightNanos;
    }

    /** Before a query starts and after one has failed, so that none is refused memory which an earlier one has freed. */
    void reclaim() {
        if (tight) {
            Allocators.trim();
            enforce();
        }
    }

    /** Whether the bound has come near since then. */
    boolean wasTightSince(long nanos) {
        return tightNanos - nanos > 0;
    }

    /** To be called often while none runs. */
    void tidy() {
        if (untidy && System.nanoTime() - busyNanos > IDLE_BEFORE_TIDYING.toNanos()) {
            if (Runtime.getRuntime().totalMemory() > MARGIN_BYTES) {
                System.gc();
            }
            Allocators.trim();
            enforce();
            untidy = usedBytes > TIDY_BYTES;
        }
    }

    long usedBytes() {
        return usedBytes;
    }
}
