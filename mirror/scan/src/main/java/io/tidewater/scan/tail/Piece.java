package io.tidewater.scan.tail;

import io.tidewater.table.vector.ColumnVector;
import java.util.Arrays;

/**
 * One row group of a pending segment, as a tail holds it.
 *
 * @param columns in the order of the tail's layout
 */
record Piece(Batches batches, TailColumn[] columns) {
    /**
     * The batches that a piece and its neighbours come from: one, or several that were compacted. A tail is cut only between these.
     *
     * @param afterPosition where the batch before them ends
     * @param firstPosition that of their first change to the table
     */
    record Batches(long after, long through, long afterPosition, long firstPosition) {}

    /** Whether any of so many rows from one on has the key. */
    boolean hasKey(int first, int rows, ColumnVector[] key, int keyRow) {
        // A parent's children are mostly numbered in a row.
        long guess = columns[key.length - 1].distance(first, key[key.length - 1], keyRow);
        if (guess > 0 && guess < rows && hasKey(first + (int) guess, key, keyRow)) {
            return true;
        }
        for (int row = first; row < first + rows; row++) {
            if (hasKey(row, key, keyRow)) {
                return true;
            }
        }
        return false;
    }

    /** The last column differs most often. */
    private boolean hasKey(int row, ColumnVector[] key, int keyRow) {
        for (int i = key.length - 1; i >= 0; i--) {
            if (!columns[i].has(row, key[i], keyRow)) {
                return false;
            }
        }
        return true;
    }

    long retainedBytes() {
        return Arrays.stream(columns).mapToLong(TailColumn::retainedBytes).sum();
    }
}
