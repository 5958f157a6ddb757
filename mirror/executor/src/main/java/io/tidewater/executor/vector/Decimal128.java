package io.tidewater.executor.vector;

import io.tidewater.dialect.value.Numerics;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.stream.IntStream;

/**
 * A register in which a loop computes one finite numeric after another, without allocating. Its digits take up to 127 bits. A step
 * that gives false has met more than that, and leaves no meaningful value. Steps may also change the register that they are given.
 */
public final class Decimal128 {
    static final int MAX_SHOWN = 1000;

    private static final int STEP = LongValues.MAX_SCALE;
    private static final int MAX_DIGITS = 39;

    /** The greatest power of ten that a double holds exactly. */
    private static final int MAX_EXACT_POWER = 22;

    private static final long[] POWER_HIGHS = powersOfTen(Long.SIZE);
    private static final long[] POWER_LOWS = powersOfTen(0);

    /** It may be set for zero too. */
    boolean negative;

    /** The magnitude of the digits. The low word is unsigned. */
    long high;

    long low;

    /** How many of the digits are decimals. */
    int scale;

    /** How many decimals it prints with, which is never fewer. */
    int shown;

    private static long[] powersOfTen(int shift) {
        return IntStream.range(0, MAX_DIGITS)
                .mapToLong(n -> BigInteger.TEN.pow(n).shiftRight(shift).longValue())
                .toArray();
    }

    /** Takes a row of integers or numerics that is not null. */
    public boolean load(Vector values, int row) {
        if (values instanceof LongValues longs) {
            long digits = longs.values()[row];
            int shownScale = longs.shownScale(row);
            if (shownScale < longs.scale()) {
                digits /= Unscaled.powerOfTen(longs.scale() - shownScale);
            }
            set(digits >> 63, digits, Math.min(shownScale, longs.scale()), shownScale);
            return true;
        }
        return ((WideDecimals) values).copyTo(this, row);
    }

    /** Takes a float, rounded to so many digits. It must have no more before its point. */
    public boolean loadFloat(double value, int digits) {
        double size = Math.abs(value);
        double least = (double) Unscaled.powerOfTen(digits - 1);
        int decimals = 0;
        double unit = 1;
        while (decimals < MAX_EXACT_POWER && size * unit < least) {
            decimals++;
            unit *= 10;
        }
        double product = size * unit;
        if (size != 0 && !(product >= least && product < 10 * least)) {
            return false;
        }
        // The product's own rounding can decide only where it has made a half.
        double lost = Math.fma(size, unit, -product);
        long rounded = (long)
                (product - Math.floor(product) == 0.5 && lost != 0
                        ? product + Math.copySign(0.5, lost)
                        : Math.rint(product));
        while (decimals > 0 && rounded % 10 == 0) {
            decimals--;
            rounded /= 10;
        }
        set(0, rounded, decimals, decimals);
        negative = value < 0;
        return true;
    }

    /** From digits in two's complement. */
    void set(long highWord, long lowWord, int newScale, int newShown) {
        long sign = highWord >> 63;
        negative = sign != 0;
        low = (lowWord ^ sign) - sign;
        high = (highWord ^ sign) - (lowWord == 0 ? sign : 0);
        scale = newScale;
        shown = newShown;
    }

    public long signedHigh() {
        return negative ? ~high + (low == 0 ? 1 : 0) : high;
    }

    /** The digits, if it {@link #fitsLong}. */
    public long signedLow() {
        return negative ? -low : low;
    }

    public boolean fitsLong() {
        return high == 0 && low >= 0;
    }

    public int scale() {
        return scale;
    }

    public int shownScale() {
        return shown;
    }

    public int signum() {
        return (high | low) == 0 ? 0 : negative ? -1 : 1;
    }

    public void negate() {
        negative = !negative;
    }

    public void dropSign() {
        negative = false;
    }

    public boolean add(Decimal128 other) {
        shown = Math.max(shown, other.shown);
        if (!extendTo(other.scale) || !other.extendTo(scale)) {
            return false;
        } else if (negative == other.negative) {
            return addToDigits(other.high, other.low);
        }
        boolean wasNegative = negative;
        set(high - other.high - (Long.compareUnsigned(low, other.low) < 0 ? 1 : 0), low - other.low, scale, shown);
        negative ^= wasNegative;
        return true;
    }

    public boolean multiply(Decimal128 other) {
        negative ^= other.negative;
        scale += other.scale;
        shown += other.shown;
        long factor = other.low;
        if (!other.fitsLong()) {
            if (!fitsLong()) {
                return false;
            }
            factor = low;
            high = other.high;
            low = other.low;
        }
        return shown <= MAX_SHOWN && multiplyDigits(factor);
    }

    /** To PostgreSQL's scale. */
    public boolean divide(Decimal128 other) {
        if (!other.fitsLong() || other.low == 0) {
            return false;
        }
        int weight = weight();
        int otherWeight = other.weight();
        int significant =
                Numerics.significantScale(weight - otherWeight, leadingGroup(weight), other.leadingGroup(otherWeight));
        int wanted = Math.max(significant, Math.max(shown, other.shown));
        long divisor = other.low;
        long rest = divideDigits(divisor);
        for (int left = wanted - scale + other.scale; left > 0; left -= STEP) {
            long unit = Unscaled.powerOfTen(Math.min(left, STEP));
            long next = Unscaled.divide(Math.multiplyHigh(rest, unit), rest * unit, divisor);
            rest = rest * unit - next * divisor;
            if (!multiplyDigits(unit) || !addToDigits(0, next)) {
                return false;
            }
        }
        negative ^= other.negative;
        scale = wanted;
        shown = wanted;
        return wanted <= MAX_SHOWN && addToDigits(0, (divisor - rest - rest - 1) >>> 63);
    }

    public boolean takeRemainder(Decimal128 other) {
        shown = Math.max(shown, other.shown);
        if (!extendTo(other.scale) || !other.extendTo(scale) || !other.fitsLong() || other.low == 0) {
            return false;
        }
        low = divideDigits(other.low);
        high = 0;
        return true;
    }

    /** False also where {@link RoundingMode#UNNECESSARY} would lose a digit. */
    public boolean round(long wanted, RoundingMode mode) {
        if (wanted < 0 || wanted > MAX_SHOWN) {
            return false;
        }
        shown = (int) wanted;
        long dropped = 0;
        long fromHalf = 0;
        while (scale > shown) {
            int step = Math.min(scale - shown, STEP);
            long rest = divideDigits(Unscaled.powerOfTen(step));
            dropped |= rest;
            fromHalf = (Unscaled.powerOfTen(step) - 2 * rest - 1) >>> 63;
            scale -= step;
        }
        return dropped == 0
                || switch (mode) {
                    case HALF_UP -> addToDigits(0, fromHalf);
                    case FLOOR -> addToDigits(0, negative ? 1 : 0);
                    case CEILING -> addToDigits(0, negative ? 0 : 1);
                    case DOWN -> true;
                    default -> false;
                };
    }

    /** Rounds it to a {@code numeric(p,s)}, and gives it all the decimals that it shows. False if it is too large for one. */
    public boolean fit(long precision, long wantedScale) {
        return round(wantedScale, RoundingMode.HALF_UP) && extendTo(shown) && digitCount() <= precision;
    }

    public int order(Decimal128 other) {
        int sign = signum();
        if (sign != other.signum()) {
            return Integer.compare(sign, other.signum());
        } else if (!extendTo(other.scale)) {
            return sign;
        } else if (!other.extendTo(scale)) {
            return -sign;
        }
        return sign * compareDigits(other.high, other.low);
    }

    /** Zero has none. */
    int digitCount() {
        int bits = high == 0
                ? Long.SIZE - Long.numberOfLeadingZeros(low)
                : 2 * Long.SIZE - Long.numberOfLeadingZeros(high);
        // 1233 / 4096 is just under the logarithm of two.
        int atLeast = (bits * 1233) >> 12;
        return atLeast + (compareDigits(POWER_HIGHS[atLeast], POWER_LOWS[atLeast]) < 0 ? 0 : 1);
    }

    private int compareDigits(long otherHigh, long otherLow) {
        return high == otherHigh ? Long.compareUnsigned(low, otherLow) : Long.compare(high, otherHigh);
    }

    private int weight() {
        return signum() == 0 ? 0 : Math.floorDiv(digitCount() - scale - 1, Numerics.GROUP);
    }

    private int leadingGroup(int weight) {
        long wholeHigh = high;
        long wholeLow = low;
        int after = scale + weight * Numerics.GROUP;
        for (int left = after; left > 0; left -= STEP) {
            var _ = divideDigits(Unscaled.powerOfTen(Math.min(left, STEP)));
        }
        int group = (int) (low * Unscaled.powerOfTen(Math.max(-after, 0)));
        high = wholeHigh;
        low = wholeLow;
        return group;
    }

    private boolean extendTo(int wanted) {
        while (scale < wanted) {
            int step = Math.min(wanted - scale, STEP);
            if (!multiplyDigits(Unscaled.powerOfTen(step))) {
                return false;
            }
            scale += step;
        }
        return true;
    }

    boolean addToDigits(long moreHigh, long moreLow) {
        low += moreLow;
        high += moreHigh + (Long.compareUnsigned(low, moreLow) < 0 ? 1 : 0);
        return high >= 0;
    }

    boolean multiplyDigits(long factor) {
        if (!Unscaled.productFits(high, factor)) {
            return false;
        }
        high = high * factor + Math.unsignedMultiplyHigh(low, factor);
        low *= factor;
        return high >= 0;
    }

    /** Returns the remainder. */
    long divideDigits(long divisor) {
        long carried = 0;
        if (high != 0) {
            carried = high % divisor;
            high /= divisor;
        }
        long before = low;
        low = Unscaled.divide(carried, before, divisor);
        return before - low * divisor;
    }
}
