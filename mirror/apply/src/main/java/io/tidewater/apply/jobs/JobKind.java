package io.tidewater.apply.jobs;

/** Each kind of job has threads of its own on a node, so none waits for another. */
public enum JobKind {
    COMPACTION("job5"),
    INDEX("index5");

    private final String suffix;

    JobKind(String suffix) {
        this.suffix = suffix;
    }

    /** Ends the job's key. It names the stored format, since a committer cannot read what a standby of a later one would write. */
    String suffix() {
        return suffix;
    }
}
