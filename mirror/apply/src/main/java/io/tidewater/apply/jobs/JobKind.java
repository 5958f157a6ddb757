package io.tidewater.apply.jobs;

/** No kind of job waits for a kind that takes much longer, since a node has other threads for it. */
public enum JobKind {
    COMPACTION("job5"),
    /** Some seconds of work on an index. */
    INDEX("index5"),
    /** One node's share of the build of an index, which may take minutes. */
    BUILD("build5");

    private final String suffix;

    JobKind(String suffix) {
        this.suffix = suffix;
    }

    /** Ends the job's key. It names the stored format, since a committer cannot read what a standby of a later one would write. */
    String suffix() {
        return suffix;
    }
}
