package io.tidewater.base;

import java.util.Locale;

/** What a query's time went to. */
public enum Delay {
    /** Finding its position, and confirming that. */
    POSITION,
    /** Waiting for a place. */
    ADMISSION,
    /** Waiting for the node that owns its tenant, or those that compute its parts. */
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

    /** The counter of the time that a query node's slowest 1% of dashboard queries gave to this. */
    public String gauge() {
        return "slowest_queries_" + this + "_seconds_total";
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
