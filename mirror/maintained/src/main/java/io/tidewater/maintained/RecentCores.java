package io.tidewater.maintained;

import java.time.Duration;

/** The share of a core that some work has lately taken. For one thread at a time. */
final class RecentCores {
    private final double memoryNanos;
    private double cores;
    private long ratedNanos;

    /** @param memory older work counts for less and less */
    RecentCores(Duration memory) {
        memoryNanos = (double) memory.toNanos();
    }

    void add(long workNanos, long nowNanos) {
        cores = at(nowNanos) + workNanos / memoryNanos;
        ratedNanos = nowNanos;
    }

    double at(long nowNanos) {
        return cores == 0 ? 0 : cores * Math.exp(Math.min(0, ratedNanos - nowNanos) / memoryNanos);
    }

    /** As of the last work. */
    double last() {
        return cores;
    }

    void reset() {
        cores = 0;
    }
}
