package io.tidewater.maintained;

import java.time.Duration;

/** What a shape costs and what it saves, in nanoseconds of work. */
final class Account {
    /** After a shape has failed to pay, its query must run for so many times the loss before the next try. */
    private static final int BACKOFF = 10;

    /** A scan costs a processor its time, and also an analyst, whose time is worth more. */
    private static final int WORTH_OF_A_SCAN = 8;

    /** A shape is forgiven if its scans turn out to take so many times what it was judged by. */
    private static final int MISJUDGED = 3;

    /** A build may take so many times what was paid for it in advance. */
    private static final int BUILD_OVERRUN = 100;

    private static final double RATE_NANOS = Duration.ofSeconds(20).toNanos();

    record Figures(long hits, long misses, long upkeepNanos, long plainNanos) {}

    private final Policy policy;
    private long hits;
    private long misses;
    private long upkeepNanos;
    private long plainNanos;

    // Since the shape was last dropped.
    private long runs;
    private long spent;
    private long debt;
    private long plainNanosWhenDropped;

    // The scans that are under way, and the sum of their starts.
    private long scanning;
    private long scanStarts;

    // Since it was last started.
    private long invested;
    private long credit;
    private long maxCredit;
    private long saved;
    private double cores;
    private long ratedNanos;

    Account(Policy policy) {
        this.policy = policy;
    }

    /** A part of a statement saves nothing if the rest of it is what takes the time. */
    synchronized void hit(long nanos) {
        long worth = WORTH_OF_A_SCAN * Math.clamp(plainNanos - nanos, -plainNanos, plainNanos);
        hits++;
        saved = Math.max(0, saved + worth);
        credit = Math.min(maxCredit, credit + worth);
    }

    synchronized void scanStarted(long nowNanos) {
        misses++;
        runs++;
        scanning++;
        scanStarts += nowNanos;
    }

    /** However it ended: a query that always runs out of time has the most to gain. */
    synchronized void scanEnded(long startNanos, long nowNanos) {
        scanning--;
        scanStarts -= startNanos;
        spent += nowNanos - startNanos;
        timed(nowNanos - startNanos);
        if (runs >= policy.minRuns() && spent / runs > MISJUDGED * plainNanosWhenDropped) {
            debt = 0;
        }
    }

    private long spentBy(long nowNanos) {
        return spent + scanning * nowNanos - scanStarts;
    }

    /** The mean of the runs since it was last dropped. */
    synchronized long meanNanos(long nowNanos) {
        return spentBy(nowNanos) / Math.max(1, runs);
    }

    /** Forgets those runs. */
    synchronized void startOver() {
        runs = 0;
        spent = 0;
    }

    /** The query took this long the plain way. */
    synchronized void timed(long nanos) {
        plainNanos = plainNanos == 0 ? nanos : plainNanos + (nanos - plainNanos) / 4;
    }

    /** Whether running the query has by now cost about what building the shape from so many rows would. */
    synchronized boolean justifies(long rows, long nowNanos) {
        return runs >= policy.minRuns()
                && spentBy(nowNanos) - debt
                        >= Math.max(
                                policy.minSpent().toNanos(),
                                rows * policy.buildPerRow().toNanos());
    }

    synchronized void started(long nowNanos) {
        invested = 0;
        saved = 0;
        cores = 0;
        ratedNanos = nowNanos;
        maxCredit = Math.max(policy.credit().toNanos(), spentBy(nowNanos) - debt);
        credit = maxCredit;
    }

    /** Cheap runs for small keys can start a build for all keys, whose rows may each take far longer than is usual. */
    synchronized boolean hasBuiltTooLong(long nanos) {
        return nanos / BUILD_OVERRUN > maxCredit;
    }

    /** Returns whether the shape still pays. Its first build was paid for in advance. */
    synchronized boolean worked(long nanos, boolean building, long nowNanos) {
        credit -= building && invested == 0 ? 0 : nanos;
        invested += nanos;
        upkeepNanos += nanos;
        cores = cores * Math.exp((ratedNanos - nowNanos) / RATE_NANOS) + (building ? 0 : nanos / RATE_NANOS);
        ratedNanos = nowNanos;
        return credit >= 0;
    }

    /**
     * While a shape answers, its scan is seldom timed, and its window may have filled since it was. Returns whether that is
     * so, in which case the shape gets a fresh start.
     */
    synchronized boolean reconsider(long leastPlainNanos) {
        boolean misjudged = leastPlainNanos > plainNanos + plainNanos / 2;
        if (misjudged) {
            plainNanos = leastPlainNanos;
            credit = maxCredit;
        }
        return misjudged;
    }

    synchronized void dropped() {
        plainNanosWhenDropped = plainNanos;
        debt = BACKOFF * (saved > invested ? policy.minSpent().toNanos() : invested + debt / (BACKOFF / 2));
        startOver();
        cores = 0;
    }

    /** The share of a core that its upkeep has lately taken. */
    synchronized double cores() {
        return cores;
    }

    synchronized long saved() {
        return saved;
    }

    synchronized Figures figures() {
        return new Figures(hits, misses, upkeepNanos, plainNanos);
    }
}
