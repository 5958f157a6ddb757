package io.tidewater.executor.vector;

import java.util.stream.LongStream;

/** Arithmetic on the digits of numerics that fit a long. */
public final class Unscaled {
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> power * 10)
            .limit(LongValues.MAX_SCALE + 1)
            .toArray();

    private static final long HALF_WORD = 0xffffffffL;

    private Unscaled() {}

    public static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    public static boolean productFits(long left, long right) {
        return Math.multiplyHigh(left, right) == (left * right) >> 63;
    }

    /** The quotient of two unsigned words by a positive divisor that exceeds the high one. It is Knuth's algorithm D, in half words. */
    static long divide(long high, long low, long divisor) {
        if (high == 0) {
            return Long.divideUnsigned(low, divisor);
        }
        int shift = Long.numberOfLeadingZeros(divisor);
        long normal = divisor << shift;
        long top = (high << shift) | (low >>> -shift);
        long middle = (low << shift) >>> Integer.SIZE;
        long first = divideStep(top, middle, normal);
        long rest = (top << Integer.SIZE) + middle - first * normal;
        return (first << Integer.SIZE) | divideStep(rest, (low << shift) & HALF_WORD, normal);
    }

    private static long divideStep(long top, long next, long normal) {
        long leading = normal >>> Integer.SIZE;
        long guess = Long.divideUnsigned(top, leading);
        for (long rest = top - guess * leading;
                rest <= HALF_WORD
                        && (guess > HALF_WORD
                                || Long.compareUnsigned(guess * (normal & HALF_WORD), (rest << Integer.SIZE) | next)
                                        > 0);
                rest += leading) {
            guess--;
        }
        return guess;
    }
}
