package io.tidewater.consensus;

import java.io.IOException;
import java.nio.file.Files;

/**
 * Bounds the log that a leader keeps for a follower that is catching up. One that is faster than the writers takes a
 * snapshot in before they have logged as much again. Any other, such as one whose disk is full, would never be done.
 */
final class LogHold {
    /** For the time that a follower takes to start and to load a snapshot. */
    private static final int SPARE_SNAPSHOT_INTERVALS = 16;

    /** The log reaches back over two holds, and a snapshot needs room too. */
    private static final int SHARES_OF_FREE_DISK = 3;

    private final GroupConfig config;
    private final Snapshots snapshots;
    private boolean holding;
    private long endsAtBytes;

    LogHold(GroupConfig config, Snapshots snapshots) {
        this.config = config;
        this.snapshots = snapshots;
    }

    /** Begins a hold if there is none. */
    boolean lasts() throws IOException {
        if (!holding) {
            long needed = snapshots.latestBytes() + SPARE_SNAPSHOT_INTERVALS * config.snapshotEveryBytes();
            long affordable = Files.getFileStore(config.directory()).getUsableSpace() / SHARES_OF_FREE_DISK;
            endsAtBytes = snapshots.appliedBytes() + Math.min(needed, affordable);
            holding = true;
        }
        return snapshots.appliedBytes() < endsAtBytes;
    }

    /** Once the log is short again, another hold may begin. */
    void end() {
        holding = false;
    }
}
