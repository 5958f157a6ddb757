package io.tidewater.scan.tail;

import io.tidewater.table.state.Lineage;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All changes to one table in some consecutive batches. It is immutable, though later ones go on to fill the arrays that it shares.
 *
 * @param after the batch before the first
 * @param pieces has so many as {@code count}, in the order of the log
 * @param firstPiece the number by which the hash tables know the first of them
 * @param byKey each key of each segment of rewrites, by its own hash or in a stretch by that of its first column. Inserts replace no row.
 * @param byFirstKeyColumn one entry for each stretch of those, however long
 * @param byColumn for each searched column, the stretches of rows with one value, without those that their own piece hides
 */
record Tail(
        TailLayout layout,
        long after,
        long through,
        Piece[] pieces,
        int count,
        long firstPiece,
        Chains[] byKey,
        Chains[] byFirstKeyColumn,
        List<Chains[]> byColumn) {
    /**
     * Its changes from a version's batch through a later one. Null if it lacks any, or cannot tell them from the others.
     *
     * @param files at least those of the version's that have rows from after {@link #startPosition}
     * @param uncovered those of them that it should stand in for, by beginning earlier
     */
    @Nullable
    TailWindow window(long applied, long batch, List<Lineage> files, List<Lineage> uncovered) {
        int pending = piecesThrough(applied);
        int end = piecesThrough(batch);
        if (applied < after || batch > through || !beginsAfter(pending, applied) || !beginsAfter(end, batch)) {
            return null;
        }
        int from = earliestCut(pending, files, uncovered);
        return new TailWindow(this, from, pending, end);
    }

    /** No file with only older rows matters to {@link #window}. */
    long startPosition() {
        return count == 0 ? Long.MAX_VALUE : pieces[0].batches().afterPosition();
    }

    /** The latest piece before which all files can be divided, such that as many uncovered ones as possible come after. */
    private int earliestCut(int pending, List<Lineage> files, List<Lineage> uncovered) {
        int best = pending;
        long replaced = 0;
        for (Lineage file : files) {
            int cut = lastBatchBefore(file.firstPosition().value(), pending);
            if (cut >= 0) {
                Piece.Batches first = pieces[cut].batches();
                long position = first.afterPosition();
                long later = uncovered.stream()
                        .filter(other -> other.firstPosition().value() > position)
                        .count();
                if ((later > replaced || (later == replaced && cut > best))
                        && first.firstPosition() > position
                        && files.stream().noneMatch(other -> straddles(other, position))) {
                    best = cut;
                    replaced = later;
                }
            }
        }
        return best;
    }

    private static boolean straddles(Lineage file, long position) {
        return file.firstPosition().value() <= position && file.lastPosition().value() > position;
    }

    /** The first piece of the last batches below {@code end} that begin before the position, or -1. */
    private int lastBatchBefore(long position, int end) {
        int last = Math.min(end, countUpTo(Piece.Batches::afterPosition, position - 1)) - 1;
        return last < 0 ? -1 : piecesThrough(pieces[last].batches().after());
    }

    int piecesThrough(long batch) {
        return countUpTo(Piece.Batches::through, batch);
    }

    private int countUpTo(ToLongFunction<Piece.Batches> rising, long most) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rising.applyAsLong(pieces[middle].batches()) <= most) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean beginsAfter(int piece, long batch) {
        return piece == count || pieces[piece].batches().after() >= batch;
    }

    Chains[] meeting(Chains[] tables, int from, int end) {
        return Arrays.stream(tables)
                .filter(table -> from < end && table.meets(firstPiece + from, firstPiece + end))
                .toArray(Chains[]::new);
    }
}
