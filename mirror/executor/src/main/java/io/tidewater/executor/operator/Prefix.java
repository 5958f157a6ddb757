package io.tidewater.executor.operator;

/** Lets the scans, series and recursions below a limit stop early. Only steps that keep rows as they come pass it on. */
final class Prefix {
    private final long rows;
    private boolean cut;

    Prefix(long rows) {
        this.rows = rows;
    }

    long rows() {
        return rows;
    }

    /** Says that a step has left rows out. */
    void noteCut() {
        cut = true;
    }

    boolean wasCut() {
        return cut;
    }
}
