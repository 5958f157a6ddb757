package io.tidewater.maintained;

import io.tidewater.dialect.value.ExactSum;
import java.math.BigInteger;

/**
 * Cuts a float at fixed powers of two into integers, whose sums are exact and can be taken away again. The first is its whole
 * part. The others leave room for eight billion terms, and hold all bits of any value above 1e-11.
 */
final class FloatLimbs {
    static final int COUNT = 4;

    private static final int BITS = 30;
    private static final double UNIT = 1 << BITS;
    private static final double TOO_LARGE = 0x1p53;

    private FloatLimbs() {}

    /** Writes a row of the columns from {@code first} on. False if the limbs do not add up to the very value, as for NaN or -0. */
    static boolean cut(long bits, long[][] columns, int first, int row) {
        double rest = Double.longBitsToDouble(bits);
        if (!(Math.abs(rest) < TOO_LARGE) || bits == Long.MIN_VALUE) {
            return false;
        }
        for (int limb = 0; limb < COUNT; limb++) {
            long whole = (long) rest;
            columns[first + limb][row] = whole;
            rest = (rest - (double) whole) * UNIT;
        }
        return rest == 0;
    }

    static ExactSum sum(long[] totals, int first) {
        BigInteger units = BigInteger.ZERO;
        for (int limb = 0; limb < COUNT; limb++) {
            units = units.shiftLeft(BITS).add(BigInteger.valueOf(totals[first + limb]));
        }
        return new ExactSum(units, (1 - COUNT) * BITS);
    }
}
