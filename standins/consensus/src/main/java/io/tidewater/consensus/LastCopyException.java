package io.tidewater.consensus;

import java.io.IOException;

/** A member's snapshot is damaged, and it stays stopped because that may be all that is left. */
final class LastCopyException extends IOException {
    LastCopyException() {
        super(
                "Its snapshot is damaged, and no running node holds all that it does. Start the others, or restore a disk."
                        + " With --accept-data-loss this node drops its copy.");
    }
}
