package io.tidewater.maintained;

import java.util.function.LongSupplier;

/** How many queries the node has lately had for each run of one shape. For one thread at a time. */
final class Frequency {
    private static final int RECENT_RUNS = 16;

    private final LongSupplier queries;
    private long queriesAtLastRun;
    private int runs;
    private double meanGap;

    /** @param queries counts all that the node has had */
    Frequency(LongSupplier queries) {
        this.queries = queries;
        queriesAtLastRun = queries.getAsLong();
    }

    void noteRun() {
        long now = queries.getAsLong();
        runs = Math.min(runs + 1, RECENT_RUNS);
        meanGap += (now - queriesAtLastRun - meanGap) / runs;
        queriesAtLastRun = now;
    }

    /** It also grows while no run comes. */
    double gap() {
        return Math.max(meanGap, (double) (queries.getAsLong() - queriesAtLastRun) / RECENT_RUNS);
    }
}
