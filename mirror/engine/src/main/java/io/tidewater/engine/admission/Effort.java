package io.tidewater.engine.admission;

import java.util.concurrent.atomic.AtomicLong;

/** What a query has cost on all its threads, and a guess at what is left. */
final class Effort {
    /** A query with so much to do would rather wait than be refused. */
    static final long HEAVY_NANOS = 100_000_000;

    /** With so much work a query joins the {@link Backlog}. Less is a middling tenant's panel, or a small one's in cold code. */
    private static final long LARGE_NANOS = 250_000_000;

    /** The same for all shares of a spread query. It fails if any one of its nodes is too busy for it. */
    private static final long LARGE_SPREAD_NANOS = LARGE_NANOS / 4;

    /** How many times too high a guess by rows alone may be. */
    private static final int GUESS_ERROR = 4;

    private static final long NANOS_PER_ROW = 20;

    /** Even a query that reads nothing counts towards its tenant's work. */
    private static final long LEAST_NANOS = Seat.SMALL_NANOS / 8;

    private final AtomicLong usedNanos = new AtomicLong();
    private volatile long expectedNanos;
    private volatile long leastNanos;
    private volatile long largeNanos = LARGE_NANOS;

    static long nanosFor(long rows) {
        return Math.min(rows, Integer.MAX_VALUE) * NANOS_PER_ROW;
    }

    void expect(long moreNanos, boolean isKnown) {
        long used = usedNanos.get();
        expectedNanos = used + moreNanos;
        leastNanos = used + (isKnown ? moreNanos : moreNanos / GUESS_ERROR);
    }

    boolean isLarge() {
        return Math.max(expectedNanos, usedNanos.get()) >= largeNanos;
    }

    void noteShare(double fraction) {
        largeNanos = (long) (LARGE_SPREAD_NANOS * fraction);
    }

    /** What is left is large too, since refusing it would waste those. */
    void noteEndedShares(long nanos) {
        largeNanos = nanos >= LARGE_SPREAD_NANOS ? 0 : largeNanos;
    }

    long leastRemainingNanos() {
        return Math.max(0, leastNanos - usedNanos.get());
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
