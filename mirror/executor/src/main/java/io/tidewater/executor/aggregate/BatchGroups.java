package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Selections;
import org.jspecify.annotations.Nullable;

/** The group of each of a batch's rows, with what several calls want to know of those. */
public final class BatchGroups {
    /** With so many rows for each group, a pass over the groups costs next to nothing. */
    private static final int ROWS_PER_GROUP = 8;

    /** Among so few, a row would often wait for the sum that the one before has just stored. Each then has several. */
    private static final int FEW_GROUPS = 6;

    private static final int LANES = 4;

    private static final int UNKNOWN = -2;

    /** It may be longer than the rows. */
    final int[] ofRows;

    final int size;

    /** Of all batches so far. */
    final int count;

    /** Whether each group that no earlier batch had has a row here. */
    final boolean fillsNewGroups;

    private int sole = UNKNOWN;
    private long @Nullable [] sizes;

    BatchGroups(int[] ofRows, int count) {
        this(ofRows, ofRows.length, count, false);
    }

    public BatchGroups(int[] ofRows, int size, int count, boolean fillsNewGroups) {
        this.size = size;
        this.fillsNewGroups = fillsNewGroups;
        this.ofRows = ofRows;
        this.count = count;
    }

    /** The group of all rows, as in a block of one day, or else -1. Loops then need no memory between two rows. */
    int sole() {
        if (sole == UNKNOWN) {
            sole = size > 0 && (count == 1 || areAlike(ofRows, size)) ? ofRows[0] : -1;
        }
        return sole;
    }

    private static boolean areAlike(int[] groups, int size) {
        int first = groups[0];
        if (groups[size - 1] != first || groups[size / 2] != first) {
            return false;
        }
        int differences = 0;
        for (int row = 0; row < size; row++) {
            differences |= groups[row] ^ first;
        }
        return differences == 0;
    }

    /** Whether a pass over all groups costs next to nothing. */
    boolean hasManyRowsForEach() {
        return count <= size / ROWS_PER_GROUP;
    }

    /** The logarithm of how many sums each group should have, for its rows to take in turn. */
    int laneBits() {
        return count <= FEW_GROUPS ? Integer.numberOfTrailingZeros(LANES) : 0;
    }

    /** Adds to each group's count its number of rows. */
    void countInto(long[] counts) {
        if (sole() >= 0) {
            counts[sole] += size;
        } else if (!hasManyRowsForEach()) {
            addRows(counts);
        } else {
            if (sizes == null) {
                sizes = Arena.zeroLongs(count);
                addRows(sizes);
            }
            for (int group = 0; group < count; group++) {
                counts[group] += sizes[group];
            }
        }
    }

    private void addRows(long[] counts) {
        int[] groups = ofRows;
        for (int row = 0; row < size; row++) {
            counts[groups[row]]++;
        }
    }

    /** Adds each row's value to its group's sum. None may overflow. */
    void sumInto(long[] sums, long[] values) {
        int[] groups = ofRows;
        if (sole() >= 0) {
            long sum = 0;
            for (int row = 0; row < size; row++) {
                sum += values[row];
            }
            sums[sole] += sum;
        } else if (count <= FEW_GROUPS) {
            long[] lanes = Arena.zeroLongs(LANES * count);
            for (int row = 0; row < size; row++) {
                lanes[LANES * groups[row] + (row & (LANES - 1))] += values[row];
            }
            for (int lane = 0; lane < LANES * count; lane++) {
                sums[lane / LANES] += lanes[lane];
            }
        } else {
            for (int row = 0; row < size; row++) {
                sums[groups[row]] += values[row];
            }
        }
    }

    /** In an array that is just as long as the rows. */
    int[] exactly() {
        return Selections.first(ofRows, size);
    }

    BatchGroups take(int[] rows) {
        return rows.length == size
                ? this
                : new BatchGroups(
                        count == 1 ? ofRows : Selections.compose(ofRows, rows, rows.length), rows.length, count, false);
    }
}
