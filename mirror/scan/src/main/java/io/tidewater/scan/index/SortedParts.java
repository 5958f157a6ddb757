package io.tidewater.scan.index;

import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.List;

/** The parts of a run that is sorted by labels or links, with their bounds in flat arrays. Parts may overlap. */
final class SortedParts {
    private final List<StoredPart> parts;
    private final long[] least;
    private final long[] greatest;
    /** The greatest value up to each part, and the least from each on, both of which ascend. */
    private final long[] greatestSoFar;

    private final long[] leastToCome;

    SortedParts(List<StoredPart> parts, Column sorted) {
        this.parts = parts;
        least = new long[parts.size()];
        greatest = new long[parts.size()];
        greatestSoFar = new long[parts.size()];
        leastToCome = new long[parts.size()];
        for (int i = 0; i < least.length; i++) {
            ColumnStats stats = parts.get(i).file().stats(sorted);
            least[i] = stats.min() instanceof Value.OfLong(long number) ? number : Long.MIN_VALUE;
            greatest[i] = stats.max() instanceof Value.OfLong(long number) ? number : Long.MAX_VALUE;
            greatestSoFar[i] = i == 0 ? greatest[i] : Math.max(greatest[i], greatestSoFar[i - 1]);
        }
        for (int i = least.length - 1; i >= 0; i--) {
            leastToCome[i] = i == least.length - 1 ? least[i] : Math.min(least[i], leastToCome[i + 1]);
        }
    }

    int size() {
        return least.length;
    }

    StoredPart part(int i) {
        return parts.get(i);
    }

    long least(int i) {
        return least[i];
    }

    long greatest(int i) {
        return greatest[i];
    }

    /** The first part that may have the value, or {@link #size}. */
    int first(long value) {
        return from(firstAtLeast(greatestSoFar, value), value);
    }

    /** The same after one that may. */
    int next(int after, long value) {
        return from(after + 1, value);
    }

    private int from(int start, long value) {
        for (int i = start; i < least.length && leastToCome[i] <= value; i++) {
            if (least[i] <= value && value <= greatest[i]) {
                return i;
            }
        }
        return least.length;
    }

    /** The first place of an ascending array that has this value or a greater, or its length. */
    static int firstAtLeast(long[] ascending, long value) {
        int low = 0;
        for (int high = ascending.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (ascending[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
