package io.tidewater.capture.table;

/**
 * Where a table stands between its source and its readers. These are all the legal transitions:
 *
 * <pre>
 * (new)   → LIVE     it appeared empty
 * (new)   → COPYING  it appeared with rows, or takes the place of a table whose rows can no longer be trusted
 * LIVE    → MENDING  some columns or partitions must be read from the source
 * LIVE    → HELD     a change needs a long look at the rows that the mirror has
 * COPYING, MENDING, HELD → LIVE  that work has ended
 * any     → (gone)   it was dropped or left out, or is copied again under a new id
 * </pre>
 */
public enum Phase {
    /** Reads fail, and its changes go to its copy. */
    COPYING,
    /** Its changes go to the mirror with their commits. */
    LIVE,
    /** Reads that need the missing columns or partitions fail. Changes to the rest go to the mirror. */
    MENDING,
    /** Reads fail, and its changes wait in order on capture's disk while other tables go on. */
    HELD;

    public boolean mayBecome(Phase next) {
        return switch (this) {
            case LIVE -> next == MENDING || next == HELD;
            case COPYING, MENDING, HELD -> next == LIVE;
        };
    }

    /** Whether the mirror's rows are behind the stream, so that none may be read. */
    public boolean isClosed() {
        return this == COPYING || this == HELD;
    }
}
