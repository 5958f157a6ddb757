package io.tidewater.executor.vector;

import java.util.stream.LongStream;

/** Arithmetic on the digits of numerics that fit a long. */
public final class Unscaled {
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> power * 10)
            .limit(LongValues.MAX_SCALE + 1)
            .toArray();

    private Unscaled() {}

    public static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    public static boolean productFits(long left, long right) {
        return Math.multiplyHigh(left, right) == (left * right) >> 63;
    }
}
