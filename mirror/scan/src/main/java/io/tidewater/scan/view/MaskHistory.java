package io.tidewater.scan.view;

import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.scan.column.Selection;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of one row group are visible, among those that scans have asked about. A node's stripes have only some rows of a file of
 * scattered updates. What is hidden depends on the batch alone, not on how compaction and apply have arranged the changes, so snapshots
 * of any version share it. It changes in place, since a copy for each batch would live just long enough to burden the collector.
 */
final class MaskHistory implements Weighed {
    /** Enough for the batches that are resolved ahead of the served one, that one, and a few long reads. */
    static final int KEPT = 7;

    private static final int MOST_ROWS_OF_A_STEP = 256;

    /** Scans that keep asking about other rows will come to all. */
    private static final int MOST_EXTENSIONS = 8;

    private static final long NEVER = Long.MIN_VALUE;

    /** Takes the rows that are hidden out of a selection. */
    interface Changes {
        long appliedBatch();

        void removeAll(Selection rows);

        /** @param batch no earlier than the applied one */
        void removeSince(long batch, Selection rows);
    }

    /** The rows that the batches after this one have hidden, up to the next step's. */
    private record Step(long after, int[] rows) {}

    private final Selection known;
    private final Selection visible;
    private final Deque<Step> steps = new ArrayDeque<>(KEPT);
    private long batch = NEVER;
    private int extensions;

    /** The latest that a query has asked about. A lost update only costs a mask that is made ahead. */
    private volatile long askedBatch = NEVER;

    MaskHistory(int rows) {
        known = Selection.none(rows);
        visible = Selection.none(rows);
    }

    void noteAsked(long asked) {
        if (askedBatch < asked) {
            askedBatch = asked;
        }
    }

    /** Whether it has no mask yet, or queries ask for one at nearly every batch. */
    boolean isWantedAt(long coming) {
        if (askedBatch == NEVER) {
            askedBatch = coming;
        }
        return coming - askedBatch <= KEPT;
    }

    /** Keeps those of the selected rows that are visible after a batch. It holds no lock while it calls the changes. */
    void retainVisible(Selection selection, long asked, Changes changes) {
        Draft draft = draft(selection, asked, changes.appliedBatch());
        if (draft == null) {
            return;
        }
        if (draft.from > asked) {
            changes.removeAll(selection);
            return;
        }
        Selection hidden = draft.visible.copy();
        if (draft.from < asked) {
            changes.removeSince(draft.from, draft.visible);
        }
        hidden.remove(draft.visible);
        boolean isExtended = !draft.unknown.isEmpty();
        if (isExtended) {
            draft.known.add(draft.unknown);
            changes.removeAll(draft.unknown);
            draft.visible.add(draft.unknown);
        }
        selection.retain(draft.visible);
        adopt(draft, asked, isExtended || hidden.count() > MOST_ROWS_OF_A_STEP ? null : hidden.rows());
    }

    /** A copy of the state at a batch, and the rows that are to be added to it. */
    private record Draft(long from, Selection known, Selection visible, Selection unknown) {}

    /** Null if the state has sufficed for the selection. */
    private synchronized @Nullable Draft draft(Selection selection, long asked, long appliedBatch) {
        if (asked <= batch && known.hasAll(selection) && retainAt(asked, selection)) {
            return null;
        }
        // The segments up to the applied batch are no longer at hand, so an older state cannot be brought forward.
        if (batch < appliedBatch) {
            return new Draft(asked, Selection.none(known.size()), Selection.none(known.size()), selection.copy());
        }
        boolean takesAll = extensions >= MOST_EXTENSIONS && !known.hasAll(selection);
        Selection unknown = takesAll ? Selection.all(known.size()) : selection.copy();
        unknown.remove(known);
        return new Draft(batch, known.copy(), visible.copy(), unknown);
    }

    /** Returns false, and leaves the selection alone, unless the steps lead back to the batch. */
    private boolean retainAt(long asked, Selection selection) {
        Selection then = visible;
        long reached = batch;
        for (Step step : steps.reversed()) {
            if (reached <= asked || (step.after < asked && step.rows.length > 0)) {
                break;
            } else if (step.rows.length > 0) {
                Selection more = Selection.of(step.rows, visible.size());
                more.add(then);
                then = more;
            }
            reached = step.after;
        }
        if (reached <= asked) {
            selection.retain(then);
        }
        return reached <= asked;
    }

    /** @param hidden the rows that have gone since the draft's batch, or null if no step can lead back there */
    private synchronized void adopt(Draft draft, long asked, int @Nullable [] hidden) {
        if (asked < batch || (asked == batch && known.hasAll(draft.known))) {
            return;
        }
        if (hidden == null || draft.from != batch || !known.hasAll(draft.known)) {
            extensions = known.hasAll(draft.known) ? extensions : extensions + 1;
            steps.clear();
        } else if (steps.add(new Step(batch, hidden)) && steps.size() == KEPT) {
            steps.remove();
        }
        batch = asked;
        known.set(draft.known);
        visible.set(draft.visible);
    }

    @Override
    public long retainedBytes() {
        return 2L * known.size() / Byte.SIZE + 128L * KEPT;
    }
}
