package io.tidewater.engine.admission;

import java.util.concurrent.atomic.AtomicLong;

/** What a query has cost on all its threads, and a guess at what is left. */
final class Effort {
    /** A query with so much to do would rather wait than be refused. */
    static final long HEAVY_NANOS = 100_000_000;

    private static final long NANOS_PER_ROW = 20;

    /** Even a query that reads nothing counts towards its tenant's work. */
    private static final long LEAST_NANOS = Seat.SMALL_NANOS / 8;

    private final AtomicLong usedNanos = new AtomicLong();
    private volatile long expectedNanos;

    static long nanosFor(long rows) {
        return Math.min(rows, Integer.MAX_VALUE) * NANOS_PER_ROW;
    }

    void expect(long moreNanos) {
        expectedNanos = usedNanos.get() + moreNanos;
    }

    void add(long nanos) {
        usedNanos.addAndGet(nanos);
    }

    void noteBegun() {
        add(1);
    }

    long usedNanos() {
        return usedNanos.get();
    }

    /** The longer a query has outlasted its estimate, the longer it is likely to go on. */
    long remainingNanos() {
        long used = usedNanos.get();
        return Math.max(LEAST_NANOS, Math.max(expectedNanos - used, used / 2));
    }
}
