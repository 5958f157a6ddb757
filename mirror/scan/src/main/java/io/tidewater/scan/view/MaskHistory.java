package io.tidewater.scan.view;

import io.tidewater.scan.cache.BoundedCache.Weighed;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last few masks of one row group. Which of a file's rows are hidden depends on the batch alone, not on how
 * compaction and apply have arranged the changes, so snapshots of any version can share them.
 */
final class MaskHistory implements Weighed {
    /** Enough for the batches that are resolved ahead of the served one, that one, and a few long reads. */
    static final int KEPT = 7;

    private static final long NEVER = Long.MIN_VALUE;

    /** The rows that are hidden after every batch from {@code from} to {@code through}; null for none. */
    record Resolved(long from, long through, long @Nullable [] hidden) {}

    private final int rows;

    /** The most recently used last. */
    private final List<Resolved> kept = new ArrayList<>(KEPT + 1);

    /** The latest that a query has asked about. A lost update only costs a mask that is made ahead. */
    private volatile long askedBatch = NEVER;

    MaskHistory(int rows) {
        this.rows = rows;
    }

    void noteAsked(long batch) {
        if (askedBatch < batch) {
            askedBatch = batch;
        }
    }

    /** Whether it has no mask yet, or queries ask for one at nearly every batch. */
    boolean isWantedAt(long batch) {
        if (askedBatch == NEVER) {
            askedBatch = batch;
        }
        return batch - askedBatch <= KEPT;
    }

    /** The mask of the batch or, failing that, the nearest earlier one. */
    synchronized @Nullable Resolved nearest(long batch) {
        int best = -1;
        for (int i = 0; i < kept.size(); i++) {
            if (kept.get(i).from <= batch && (best < 0 || kept.get(i).through > kept.get(best).through)) {
                best = i;
            }
        }
        if (best < 0) {
            return null;
        }
        kept.add(kept.remove(best));
        return kept.getLast();
    }

    synchronized boolean reaches(long batch) {
        for (Resolved mask : kept) {
            if (mask.through >= batch) {
                return true;
            }
        }
        return false;
    }

    /** Drops the masks that the new one covers. */
    synchronized void add(Resolved mask) {
        kept.removeIf(old -> old.from >= mask.from && old.through <= mask.through);
        kept.add(mask);
        if (kept.size() > KEPT) {
            kept.removeFirst();
        }
    }

    @Override
    public long retainedBytes() {
        return KEPT * (64L + rows / Byte.SIZE);
    }
}
