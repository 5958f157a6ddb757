package io.tidewater.base;

import java.util.Locale;

/** What a query's time went to. */
public enum Delay {
    /** Finding its position, and confirming that. */
    POSITION,
    /** Waiting for another node to reach that position. */
    CATCHING_UP,
    /** Waiting for a place. */
    ADMISSION,
    /** The way to another node and back, or the wait for one that gave no rows. What that node reports counts under the other causes. */
    OWNER,
    /** Waiting for what is being fetched, for it or for another query. */
    STORE,
    COMPUTING,
    /** The garbage collector's. */
    PAUSE,
    /** Ready to run, while the cores ran others. */
    CORE,
    /** All else, which the kernel does not tell apart. */
    DISK_OR_LOCK;

    public static final Metrics.Family COUNTERS = new Metrics.Family(
            "slowest_queries_%s_seconds_total",
            "cause", "What the time of the slowest 1% of dashboard queries went to.");

    /** The counter of the time that a query node's slowest 1% of dashboard queries gave to this. */
    public String gauge() {
        return COUNTERS.reportedAs(this);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
