package io.tidewater.query.duckdb;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A hard bound on one of DuckDB's allocators. {@code memory_limit} does not count the strings of the chunks in flight,
 * and no interrupt is heeded within a chunk, so 2,048 copies of a large value are made before anything can stop them.
 * A budget puts its own three functions in the allocator's place. To DuckDB a refused block is an ordinary lack of
 * memory, which fails the query that asked for it.
 *
 * <p>Only large blocks are refused. The arenas that hold strings double their blocks, so whatever grows soon asks for
 * one, while small queries never do.
 */
public final class MemoryBudget {
    /** The size of DuckDB's pages. Smaller blocks are not counted, and only larger ones are refused. */
    static final int PAGE_BYTES = 256 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(MemoryBudget.class);

    // An allocator starts with pointers to the first three of these functions.
    private static final int ALLOCATE = 0;
    private static final int FREE = 1;
    private static final int REALLOCATE = 2;
    private static final int DEFAULT_ALLOCATOR = 3;
    private static final int ALLOCATOR_OF_CONTEXT = 4;
    private static final List<MemorySegment> FUNCTIONS = findFunctions();

    /** For the strings that belong to no database: those of results, of some operators and of our callbacks. */
    public static final MemoryBudget SHARED = new MemoryBudget(0);

    static {
        if (!FUNCTIONS.isEmpty()) {
            SHARED.bound(Api.call(FUNCTIONS.get(DEFAULT_ALLOCATOR), 0, 0));
        }
    }

    private final AtomicLong used = new AtomicLong();
    private volatile long limit;

    MemoryBudget(long limit) {
        this.limit = limit;
    }

    public void limitTo(long bytes) {
        limit = bytes;
    }

    public long usedBytes() {
        return used.get();
    }

    /** To be called once for a database, before it runs a query. A connection's first word is its context. */
    void boundDatabaseOf(DuckConnection connection) {
        if (!FUNCTIONS.isEmpty()) {
            bound(Api.call(FUNCTIONS.get(ALLOCATOR_OF_CONTEXT), Api.MEMORY.get(JAVA_LONG, connection.handle()), 0));
        }
    }

    /** Returns false, and counts nothing, if the limit leaves no room. */
    boolean reserve(long bytes) {
        if (used.addAndGet(bytes) > limit) {
            release(bytes);
            return false;
        }
        return true;
    }

    void release(long bytes) {
        used.addAndGet(-bytes);
    }

    long allocate(long state, long size) {
        return admits(size) ? settle(Api.call(FUNCTIONS.get(ALLOCATE), state, size), size) : 0;
    }

    long free(long state, long block, long size) {
        forget(size);
        return Api.call(FUNCTIONS.get(FREE), state, block, size, 0);
    }

    long reallocate(long state, long block, long oldSize, long size) {
        long moved = admits(size) ? settle(Api.call(FUNCTIONS.get(REALLOCATE), state, block, oldSize, size), size) : 0;
        forget(moved == 0 ? 0 : oldSize);
        return moved;
    }

    private boolean admits(long size) {
        if (size == PAGE_BYTES) {
            used.addAndGet(size);
        }
        return size <= PAGE_BYTES || reserve(size);
    }

    private long settle(long block, long size) {
        forget(block == 0 ? size : 0);
        return block;
    }

    private void forget(long size) {
        if (size >= PAGE_BYTES) {
            release(size);
        }
    }

    private void bound(long allocator) {
        MemorySegment pointers = Api.MEMORY.asSlice(allocator, 3 * Long.BYTES);
        List<MemorySegment> found =
                pointers.elements(ADDRESS).map(word -> word.get(ADDRESS, 0)).toList();
        if (!found.equals(FUNCTIONS.subList(0, 3))) {
            throw new IllegalStateException("This release of DuckDB has another kind of allocator");
        }
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        pointers.setAtIndex(JAVA_LONG, ALLOCATE, Callbacks.stub(lookup, this, "allocate", 2));
        pointers.setAtIndex(JAVA_LONG, FREE, Callbacks.stub(lookup, this, "free", 3));
        pointers.setAtIndex(JAVA_LONG, REALLOCATE, Callbacks.stub(lookup, this, "reallocate", 4));
    }

    private static List<MemorySegment> findFunctions() {
        try {
            return HiddenSymbols.find(
                    "_ZN6duckdb9Allocator15DefaultAllocateEPNS_20PrivateAllocatorDataEm",
                    "_ZN6duckdb9Allocator11DefaultFreeEPNS_20PrivateAllocatorDataEPhm",
                    "_ZN6duckdb9Allocator17DefaultReallocateEPNS_20PrivateAllocatorDataEPhmm",
                    "_ZN6duckdb9Allocator16DefaultAllocatorEv",
                    "_ZN6duckdb9Allocator3GetERNS_13ClientContextE");
        } catch (IOException e) {
            LOG.warn("On this system a query on large values can exhaust the node's memory: {}", e.toString());
            return List.of();
        }
    }
}
