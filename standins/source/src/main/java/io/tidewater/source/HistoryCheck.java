package io.tidewater.source;

/**
 * Whether this process knows that its log's history is the one in the metalog. If every node came back from an old disk,
 * only the metalog can tell, so no write is taken until capture has compared the two.
 *
 * <p>A running group need not ask again, so a failover works while the store is away. A follower takes its leader's word,
 * but only from an entry written after it joined: an old disk is full of such words. A new leader takes its own word only
 * if a majority has it too: it may have been cut off while the others committed more, and then lost their disks.
 *
 * <p>If the bucket was restored too, the two match. So a leader whose folder is a copy, and which has no other leader's word,
 * first skips the positions that a lost history may have used.
 */
final class HistoryCheck {
    private volatile boolean matched;
    private volatile long joinedAtIndex = Long.MAX_VALUE;

    private final FolderStamp stamp;
    private volatile boolean mayBeRestored;

    HistoryCheck(FolderStamp stamp) {
        this.stamp = stamp;
        mayBeRestored = stamp.isCopy();
        if (!mayBeRestored) {
            stamp.renew();
        }
    }

    boolean mayBeRestored() {
        return mayBeRestored;
    }

    /** No position that the log gives from now on has been used before. */
    void pastLostPositions() {
        if (mayBeRestored) {
            stamp.renew();
            mayBeRestored = false;
        }
    }

    boolean matched() {
        return matched;
    }

    void compared(boolean same) {
        matched = same;
    }

    /** Consensus has admitted this node, and it has caught up to this entry. */
    synchronized void joinedAt(long index) {
        joinedAtIndex = Math.min(joinedAtIndex, index);
    }

    void vouchedForAt(long index) {
        if (index > joinedAtIndex) {
            pastLostPositions();
            matched = true;
        }
    }

    synchronized void forget() {
        matched = false;
        joinedAtIndex = Long.MAX_VALUE;
    }
}
