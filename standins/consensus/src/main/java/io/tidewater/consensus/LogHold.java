package io.tidewater.consensus;

/**
 * Bounds the log that a leader keeps for a follower that is catching up. One that is faster than the writers takes a
 * snapshot in before they have logged as much again. Any other, such as one whose disk is full, would never be done.
 */
final class LogHold {
    /** For the time that a follower takes to start and to load a snapshot. */
    private static final int SPARE_SNAPSHOT_INTERVALS = 16;

    /** One such share is left, for the next snapshot and the log that comes meanwhile. */
    private static final int SHARES_OF_ROOM = 4;

    private final long snapshotEveryBytes;
    private boolean holding;
    private boolean outOfRoom;
    private long endsAtBytes;
    private long leastRoom;

    LogHold(long snapshotEveryBytes) {
        this.snapshotEveryBytes = snapshotEveryBytes;
    }

    /**
     * Begins a hold if there is none.
     *
     * @param room the bytes that the disk can take before writes are refused
     */
    boolean lasts(long appliedBytes, long snapshotBytes, long room) {
        if (!holding) {
            endsAtBytes = appliedBytes + snapshotBytes + SPARE_SNAPSHOT_INTERVALS * snapshotEveryBytes;
            leastRoom = Math.max(0, room / SHARES_OF_ROOM);
            holding = true;
        }
        outOfRoom |= room <= leastRoom;
        return !outOfRoom && appliedBytes < endsAtBytes;
    }

    /** Whether all the log that it kept must go at once. */
    boolean isOutOfRoom() {
        return outOfRoom;
    }

    /** Once the log is short again, another hold may begin. */
    void end() {
        holding = false;
        outOfRoom = false;
    }
}
