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
    /** Apart, so that the first build of one index leaves no other without runs for its newest files. */
    BUILD_LARGE_INDEXES("build large indexes"),
    MERGE_INDEXES("merge indexes"),
    /** Apart, since each takes minutes, in which new runs would pile up. */
    MERGE_LARGE_INDEXES("merge large indexes"),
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
