package io.tidewater.executor.kernel;

import com.google.common.math.LongMath;
import io.tidewater.dialect.plan.PrimitiveBody.NumericOperator;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Unscaled;
import io.tidewater.table.vector.Bits;
import java.math.RoundingMode;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Arithmetic on numerics that fit a long. Where a result or its scale does not, it throws ArithmeticException. */
final class DecimalKernels {
    /**
     * PostgreSQL rounds a quotient to 16 digits or more. If the dividend has fewer, counted to the place that is rounded to
     * next, the first rounding cannot reach a whole or a half, and so changes nothing.
     */
    private static final long ROUNDED_ONCE = Unscaled.powerOfTen(15);

    private DecimalKernels() {}

    static @Nullable LongValues apply(NumericOperator operator, Operands in) {
        if (!(in.get(0) instanceof LongValues left && in.get(in.count() - 1) instanceof LongValues right)) {
            return null;
        }
        long[] nulls = in.nulls();
        return switch (operator) {
            case ADD -> aligned(left, right, nulls, (a, b) -> sums(a, b, false, nulls));
            case SUBTRACT -> aligned(left, right, nulls, (a, b) -> sums(a, b, true, nulls));
            case DIVIDE -> null;
            case REMAINDER -> aligned(left, right, nulls, (a, b) -> Loops.zip(a, b, nulls, (x, y) -> x % y));
            case MULTIPLY ->
                LongValues.decimals(
                        in.size(),
                        right.size() == 1 && right.values()[0] == 1 ? left.values() : products(left, right, nulls),
                        nulls,
                        checkedScale((long) left.scale() + right.scale()),
                        shownScales(left, right, true));
            case NEGATE -> withDigits(left, Loops.map(left, Math::negateExact));
            case ABS -> withDigits(left, Loops.map(left, Math::absExact));
            case RESCALE -> showing(left.size() == in.size() ? left : spread(left, in.size()), right, nulls);
        };
    }

    /** {@code width_bucket} between rising bounds. */
    static @Nullable LongValues buckets(Operands in) {
        if (in.nulls() != null
                || !(in.get(0) instanceof LongValues given
                        && in.get(1) instanceof LongValues from
                        && in.get(2) instanceof LongValues to)
                || in.get(3).size() > 1) {
            return null;
        }
        int scale = Math.max(given.scale(), Math.max(from.scale(), to.scale()));
        long[] values = round(given, scale, RoundingMode.UNNECESSARY).values();
        long[] lows = round(from, scale, RoundingMode.UNNECESSARY).values();
        long[] highs = round(to, scale, RoundingMode.UNNECESSARY).values();
        long count = ((LongValues) in.get(3)).values()[0];
        long[] buckets = Arena.longs(in.size());
        for (int row = 0; row < in.size(); row++) {
            long value = values[row & Operands.mask(given)];
            long low = lows[row & Operands.mask(from)];
            long high = highs[row & Operands.mask(to)];
            long width = Math.subtractExact(high, low);
            if (count <= 0 || width <= 0 || Math.multiplyExact(width, count) >= ROUNDED_ONCE) {
                return null;
            }
            buckets[row] = value < low ? 0 : value >= high ? count + 1 : (value - low) * count / width + 1;
        }
        return new LongValues(Representation.INTEGER, in.size(), buckets, null);
    }

    private static long[] sums(LongValues left, LongValues right, boolean subtracts, long @Nullable [] nulls) {
        long[] small = SmallArithmetic.add(left, right, subtracts);
        return small != null ? small : Loops.zip(left, right, nulls, subtracts ? Math::subtractExact : Math::addExact);
    }

    private static long[] products(LongValues left, LongValues right, long @Nullable [] nulls) {
        long[] small = SmallArithmetic.multiply(left, right);
        return small != null ? small : Loops.zip(left, right, nulls, Math::multiplyExact);
    }

    private static LongValues spread(LongValues uniform, int size) {
        return (LongValues) uniform.take(Arena.zeroInts(size));
    }

    private static LongValues withDigits(LongValues like, long[] digits) {
        return LongValues.decimals(like.size(), digits, like.nulls(), like.scale(), like.shownScales());
    }

    private static LongValues aligned(
            LongValues left,
            LongValues right,
            long @Nullable [] nulls,
            BiFunction<LongValues, LongValues, long[]> function) {
        int scale = Math.max(left.scale(), right.scale());
        long[] digits = function.apply(
                round(left, scale, RoundingMode.UNNECESSARY), round(right, scale, RoundingMode.UNNECESSARY));
        return LongValues.decimals(
                Math.max(left.size(), right.size()), digits, nulls, scale, shownScales(left, right, false));
    }

    /** @param added whether a result shows the decimals of both operands together, or of the one that has more */
    private static byte @Nullable [] shownScales(LongValues left, LongValues right, boolean added) {
        if (left.shownScales() == null && right.shownScales() == null) {
            return null;
        }
        byte[] shown = new byte[Math.max(left.size(), right.size())];
        for (int row = 0; row < shown.length; row++) {
            int first = left.shownScale(row & Operands.mask(left));
            int second = right.shownScale(row & Operands.mask(right));
            shown[row] = checkedShown(added ? first + second : Math.max(first, second));
        }
        return shown;
    }

    /** The dialect asks for fewer decimals only where the others are zeros. */
    private static LongValues showing(LongValues values, LongValues scales, long @Nullable [] nulls) {
        byte[] shown = new byte[values.size()];
        int mask = Operands.mask(scales);
        for (int row = 0; row < shown.length; row++) {
            if (nulls == null || !Bits.get(nulls, row)) {
                shown[row] = checkedShown(scales.values()[row & mask]);
            }
        }
        return LongValues.decimals(shown.length, values.values(), nulls, values.scale(), shown);
    }

    private static byte checkedShown(long scale) {
        if (scale < 0 || scale > Byte.MAX_VALUE) {
            throw new ArithmeticException();
        }
        return (byte) scale;
    }

    static LongValues round(LongValues values, long wantedScale, RoundingMode mode) {
        if (wantedScale < 0) {
            long whole = Unscaled.powerOfTen(checkedScale(-wantedScale));
            long step = Unscaled.powerOfTen(checkedScale(values.scale() - wantedScale));
            long[] rounded = Loops.map(values, each -> Math.multiplyExact(divide(each, step, mode), whole));
            return LongValues.decimals(values.size(), rounded, values.nulls(), 0, null);
        }
        int scale = checkedScale(wantedScale);
        long unit = Unscaled.powerOfTen(Math.abs(scale - values.scale()));
        long[] digits = unit == 1
                ? values.values()
                : scale > values.scale()
                        ? Loops.map(values, each -> Math.multiplyExact(each, unit))
                        : Loops.map(values, each -> divide(each, unit, mode));
        return LongValues.decimals(values.size(), digits, values.nulls(), scale, null);
    }

    static @Nullable LongValues roundedQuotient(Operands in, long wantedScale, RoundingMode mode) {
        if (!(in.get(0) instanceof LongValues dividends && in.get(1) instanceof LongValues divisors)) {
            return null;
        }
        int scale = checkedScale(wantedScale);
        int shift = scale + divisors.scale() - dividends.scale();
        long raise = Unscaled.powerOfTen(checkedScale(Math.max(shift, 0)));
        long lower = Unscaled.powerOfTen(Math.max(-shift, 0));
        long[] nulls = in.nulls();
        long[] digits = Loops.zip(
                dividends,
                divisors,
                nulls,
                (a, b) ->
                        divide(below(ROUNDED_ONCE, Math.multiplyExact(a, raise)), Math.multiplyExact(b, lower), mode));
        return LongValues.decimals(Math.max(dividends.size(), divisors.size()), digits, nulls, scale, null);
    }

    private static long divide(long dividend, long divisor, RoundingMode mode) {
        // The usual mode takes no branch that depends on the digits.
        return mode == RoundingMode.HALF_UP
                ? Math.addExact(dividend, Long.signum(dividend) * Math.abs(divisor / 2)) / divisor
                : LongMath.divide(dividend, divisor, mode);
    }

    static long below(long limit, long digits) {
        if (digits >= limit || digits <= -limit) {
            throw new ArithmeticException();
        }
        return digits;
    }

    private static int checkedScale(long scale) {
        if (scale < 0 || scale > LongValues.MAX_SCALE) {
            throw new ArithmeticException();
        }
        return (int) scale;
    }
}
