package io.tidewater.executor.kernel;

import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sums and products of longs, in loops without a branch, of which the compiler makes vector instructions. Each gives null if a row
 * may have overflowed, even a null one. Either operand may be uniform.
 */
final class SmallArithmetic {
    private SmallArithmetic() {}

    static long @Nullable [] add(LongValues left, LongValues right, boolean subtracts) {
        int size = Math.max(left.size(), right.size());
        long[] lefts = spread(left, size);
        long[] rights = spread(right, size);
        long[] results = Arena.longs(size);
        long flip = subtracts ? -1 : 0;
        long overflows = 0;
        for (int row = 0; row < size; row++) {
            long term = rights[row] ^ flip;
            long sum = lefts[row] + term - flip;
            overflows |= (lefts[row] ^ sum) & (term ^ sum);
            results[row] = sum;
        }
        return overflows < 0 ? null : results;
    }

    static long @Nullable [] multiply(LongValues left, LongValues right) {
        if (Long.numberOfLeadingZeros(left.magnitude()) + Long.numberOfLeadingZeros(right.magnitude()) <= Long.SIZE) {
            return null;
        }
        int size = Math.max(left.size(), right.size());
        long[] lefts = spread(left, size);
        long[] rights = spread(right, size);
        long[] results = Arena.longs(size);
        for (int row = 0; row < size; row++) {
            results[row] = lefts[row] * rights[row];
        }
        return results;
    }

    private static long[] spread(LongValues operand, int size) {
        if (operand.size() == size) {
            return operand.values();
        }
        long[] repeated = Arena.longs(size);
        Arrays.fill(repeated, 0, size, operand.values()[0]);
        return repeated;
    }
}
