package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.Selections;
import org.jspecify.annotations.Nullable;

/** The groups of one batch's rows, numbered both within the batch and among those of all batches so far. */
public final class BatchGroups {
    final int[] withinBatch;
    final int[] overallOf;
    final int overallCount;
    private int @Nullable [] overall;
    private int @Nullable [] sizes;

    /**
     * @param withinBatch for each row
     * @param overallOf for each group of the batch
     */
    public BatchGroups(int[] withinBatch, int[] overallOf, int overallCount) {
        this.withinBatch = withinBatch;
        this.overallOf = overallOf;
        this.overallCount = overallCount;
    }

    /** For each row. */
    int[] overall() {
        if (overall == null) {
            overall = overallCount == 1 ? withinBatch : Selections.compose(overallOf, withinBatch);
        }
        return overall;
    }

    /** The rows in each of the batch's groups. */
    int[] sizes() {
        if (sizes == null) {
            int[] counts = new int[overallOf.length];
            if (counts.length == 1) {
                counts[0] = withinBatch.length;
            } else {
                for (int group : withinBatch) {
                    counts[group]++;
                }
            }
            sizes = counts;
        }
        return sizes;
    }

    /** For each of the batch's groups. They must not overflow. */
    long[] sums(long[] values) {
        int[] groups = withinBatch;
        long[] sums = new long[overallOf.length];
        if (sums.length == 1) {
            long sum = 0;
            for (int row = 0; row < groups.length; row++) {
                sum += values[row];
            }
            sums[0] = sum;
        } else {
            for (int row = 0; row < groups.length; row++) {
                sums[groups[row]] += values[row];
            }
        }
        return sums;
    }

    BatchGroups take(int[] rows) {
        return new BatchGroups(Selections.compose(withinBatch, rows), overallOf, overallCount);
    }
}
