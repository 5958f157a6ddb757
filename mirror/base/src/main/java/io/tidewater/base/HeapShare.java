package io.tidewater.base;

/**
 * How a query node divides its heap. The shares add up to less than the whole, and the rest is the collector's. Whatever
 * else lasts, or grows with what clients ask, is counted in {@link MemoryAccount#CLIENTS}.
 */
public enum HeapShare {
    /** Descriptions of files, masks, keys and tails. It lends up to seven eighths to {@link #CLIENTS}. */
    MEMORY_CACHE(40),
    /** What {@link MemoryAccount#CLIENTS} may hold before the cache gives way. */
    CLIENTS(15),
    MAINTAINED_QUERIES(16),
    TRANSLATIONS(4),
    RESULT_CACHE(2),
    /** What the cache outside the heap keeps on it. */
    PIECE_HANDLES(4),
    /** The long arrays that runs in Java borrow in turn. */
    LENT_ARRAYS(3),
    ICEBERG_VERSIONS(2),
    ICEBERG_FOOTERS(0.5),
    REGULAR_EXPRESSIONS(1),
    WATCHED_PARAMETERS(1),
    /** The pages and masks that queries share while they run together. */
    RECENT_READS(1),
    SCRATCH_ARRAYS(0.4);

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private final double percent;

    HeapShare(double percent) {
        this.percent = percent;
    }

    public long bytes() {
        return (long) (HEAP_BYTES * percent / 100);
    }
}
