package io.tidewater.apply;

/** What an apply node does side by side, each on a thread of its own. */
public enum Duty {
    /** Heartbeats on the committer. A standby follows the log, and takes over when they stop. */
    LEAD("keep its place in the version log"),
    COMPACT_CHANGES("compact the change logs"),
    APPLY("apply changes"),
    /** Target files and feeds. */
    COMPACT_TABLES("compact the tables"),
    RUN_JOBS("run compactions"),
    INDEX_KEYS("index keys"),
    CHOOSE_INDEXES("read requests for indexes"),
    BUILD_INDEXES("build indexes"),
    MERGE_INDEXES("merge indexes"),
    /** Posts the runs that those two leave as jobs, and publishes the results. */
    BUILD_LARGE_INDEXES("build large indexes"),
    RUN_INDEX_JOBS("write runs of indexes"),
    /** On a standby, which has the memory for two such jobs. */
    RUN_MORE_INDEX_JOBS("write further runs of indexes"),
    KEEP_STRAYS("look for children that lie under another tenant"),
    KEEP_HISTORY("keep the tables' history"),
    BEAT_FOR_JOBS("show that its jobs go on"),
    CHECKPOINT("write a checkpoint"),
    /** Takes up requests to pause and resume. */
    OBEY("read requests to pause or resume"),
    CLEAN("clean up"),
    CHECK_FILES("check that the store has every file");

    private final String purpose;

    Duty(String purpose) {
        this.purpose = purpose;
    }

    /** Completes "Cannot ...". */
    public String purpose() {
        return purpose;
    }
}
