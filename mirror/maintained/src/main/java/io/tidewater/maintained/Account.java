package io.tidewater.maintained;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * What a shape costs and what it saves, in nanoseconds of work. Waiting is none, or a slow node would build ever more. Only a
 * {@linkplain Policy#commonGap common} shape may cost more than it saves.
 */
final class Account {
    /** After a shape has failed to pay, its query must run for so many times the loss before the next try. */
    private static final int BACKOFF = 10;

    /** A scan costs a processor its time, and also an analyst, whose time is worth more. */
    private static final int WORTH_OF_A_COMMON_SCAN = 8;

    /** A shape is forgiven if its scans turn out to take so many times what it was judged by. */
    private static final int MISJUDGED = 3;

    /** A build may take so many times what was paid for it in advance. */
    private static final int BUILD_OVERRUN = 100;

    /** So many times as frequent as a common shape must be. */
    private static final int DOMINANCE = 5;

    /** A run is slow if so many of its kind take {@link Policy#minSpent}. */
    private static final int SLOW_RUNS_TO_SPEND = 25;

    private static final Duration DEMAND_MEMORY = Duration.ofSeconds(20);

    record Figures(long hits, long misses, long upkeepNanos, long plainNanos) {}

    private final Policy policy;
    private final Frequency frequency;
    /** Each run counts as the work of one {@link Policy#longestGap}. A pause does not lower it, and a few runs at once hardly raise it. */
    private final RecentCores gapsFilled = new RecentCores(Duration.ofSeconds(8));

    /** In {@link Policy#longestGap}. */
    private double runsPerGap = WORTH_OF_A_COMMON_SCAN;

    private long hits;
    private long misses;
    private long upkeepNanos;
    private long plainNanos;

    // Since the shape was last dropped.
    private long runs;
    private long spent;
    private long debt;
    private long plainNanosWhenDropped;

    // What each scan that is under way has cost so far.
    private final Set<LongSupplier> scanning = new HashSet<>();

    // What all its runs took as scans, or would have.
    private final RecentCores scanCores = new RecentCores(DEMAND_MEMORY);

    // Since it was last started.
    private long invested;
    private long credit;
    private long advance;
    private long saved;
    private final RecentCores upkeepCores = new RecentCores(Duration.ofSeconds(20));

    /** @param queries counts all that the node has had */
    Account(Policy policy, LongSupplier queries) {
        this.policy = policy;
        frequency = new Frequency(queries);
    }

    synchronized void asked(long nowNanos) {
        frequency.noteRun();
        gapsFilled.add(policy.longestGap().toNanos(), nowNanos);
        runsPerGap = gapsFilled.last();
    }

    synchronized boolean runsSeldom() {
        return runsPerGap < 1;
    }

    synchronized boolean isCommon() {
        return frequency.gap() <= policy.commonGap();
    }

    /** Whether its scans are so many, and so slow, that they decide far more than the node's p99. */
    synchronized boolean isDominant() {
        return frequency.gap() * DOMINANCE <= policy.commonGap()
                && meanNanos() * SLOW_RUNS_TO_SPEND >= policy.minSpent().toNanos();
    }

    /** On a node that has only a few analysts, every statement is common. */
    private int worthOfAScan() {
        return isCommon() ? (int) Math.clamp(runsPerGap, 1, WORTH_OF_A_COMMON_SCAN) : 1;
    }

    /** A part of a statement saves nothing if the rest of it is what takes the time. */
    synchronized void hit(long nanos, long nowNanos) {
        scanCores.add(Math.max(0, plainNanos - nanos), nowNanos);
        long worth = worthOfAScan() * Math.clamp(plainNanos - nanos, -plainNanos, plainNanos);
        hits++;
        saved = Math.max(0, saved + worth);
        credit = Math.min(maxCredit(), credit + worth);
    }

    synchronized void scanStarted(LongSupplier costSoFar) {
        misses++;
        runs++;
        scanning.add(costSoFar);
    }

    /** However it ended: a query that always runs out of time has the most to gain. */
    synchronized void scanEnded(LongSupplier costSoFar, long nanos, boolean answered, long nowNanos) {
        scanning.remove(costSoFar);
        spent += nanos;
        scanCores.add(nanos, nowNanos);
        if (answered || nanos > plainNanos) {
            timed(nanos);
        }
        if (runs >= policy.minRuns() && spent / runs > MISJUDGED * plainNanosWhenDropped) {
            debt = 0;
        }
    }

    private long spentSoFar() {
        return spent + underWay();
    }

    /** A scan pays off a loss at the same worth at which a hit would have made up for it. */
    private long paid() {
        return spentSoFar() - debt / worthOfAScan();
    }

    private long underWay() {
        return scanning.stream().mapToLong(LongSupplier::getAsLong).sum();
    }

    /** The mean of the runs since it was last dropped. */
    synchronized long meanNanos() {
        return spentSoFar() / Math.max(1, runs);
    }

    /** Forgets those runs. */
    synchronized void startOver() {
        runs = 0;
        spent = 0;
    }

    /** DuckDB took this long for a run. Java might have taken less, so it raises only a common shape's savings. */
    synchronized void checked(long nanos) {
        timed(isCommon() ? nanos : Math.min(nanos, plainNanos));
    }

    private void timed(long nanos) {
        plainNanos = plainNanos == 0 ? nanos : plainNanos + (nanos - plainNanos) / 4;
    }

    /** Whether running the query has by now cost about what building the shape from so many rows would. */
    synchronized boolean justifies(long rows) {
        return runs >= policy.minRuns()
                && paid()
                        >= Math.max(
                                policy.minSpent().toNanos(),
                                rows * policy.buildPerRow().toNanos());
    }

    synchronized void started() {
        invested = 0;
        saved = 0;
        upkeepCores.reset();
        advance = paid();
        credit = maxCredit();
    }

    private long maxCredit() {
        long scans = policy.credit().toNanos() / WORTH_OF_A_COMMON_SCAN;
        return Math.max(scans * worthOfAScan(), advance);
    }

    /** Cheap runs for small keys can start a build for all keys, whose rows may each take far longer than is usual. */
    synchronized boolean hasBuiltTooLong(long nanos) {
        return nanos / BUILD_OVERRUN > Math.max(policy.credit().toNanos(), advance);
    }

    /** The shape has taken so much heap for so long. */
    synchronized void held(long bytes, long nanos) {
        credit -= (long) (ShapeBudget.coresFor(bytes) * nanos);
    }

    /** Returns whether the shape still pays. Its first build was paid for in advance. */
    synchronized boolean worked(long nanos, boolean building, long nowNanos) {
        credit -= building && invested == 0 ? 0 : nanos;
        invested += nanos;
        upkeepNanos += nanos;
        upkeepCores.add(building ? 0 : nanos, nowNanos);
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
            credit = maxCredit();
        }
        return misjudged;
    }

    synchronized void dropped() {
        plainNanosWhenDropped = plainNanos;
        debt = BACKOFF * (saved > invested ? policy.minSpent().toNanos() : invested + debt / (BACKOFF / 2));
        startOver();
    }

    /** The share of a core that its upkeep has lately taken, or took before it was dropped. */
    synchronized double cores() {
        return upkeepCores.last();
    }

    /** The share of a core that its runs have lately taken as scans, or would have. */
    synchronized double scanCores(long nowNanos) {
        return scanCores.at(nowNanos) + (double) underWay() / DEMAND_MEMORY.toNanos();
    }

    synchronized long saved() {
        return saved;
    }

    synchronized Figures figures() {
        return new Figures(hits, misses, upkeepNanos, plainNanos);
    }
}
