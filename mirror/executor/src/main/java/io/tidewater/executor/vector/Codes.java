package io.tidewater.executor.vector;

import io.tidewater.table.vector.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Which entry of a dictionary each of some rows holds. The entries may be strings, or the rows of a join's other side.
 *
 * @param dictionary the same object for as long as each code means the same
 * @param codes may be longer than the rows
 */
@SuppressWarnings("ArrayRecordComponent") // For speed.
public record Codes(Object dictionary, int entryCount, int[] codes, long @Nullable [] nulls, int size) {
    private static final int SAMPLE = 32;

    /** False if the first codes ascend, as they do where each row has an entry of its own. */
    public boolean mayRepeat() {
        int row = 1;
        while (row < Math.min(size, SAMPLE) && codes[row] > codes[row - 1]) {
            row++;
        }
        return row < SAMPLE;
    }

    boolean isNull(int row) {
        return nulls != null && Bits.get(nulls, row);
    }
}
