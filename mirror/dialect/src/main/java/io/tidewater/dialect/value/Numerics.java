package io.tidewater.dialect.value;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Arithmetic on numerics, with PostgreSQL's scales. A finite one is a BigDecimal; NaN and the infinities are Doubles. */
public final class Numerics {
    /** The significant digits that an inexact result has at least. */
    static final int MIN_DIGITS = 16;

    /** Those that a cast keeps of a real. */
    public static final int FLOAT4_DIGITS = 6;

    public static final int FLOAT8_DIGITS = 15;

    static final int MAX_RESULT_SCALE = 1000;
    private static final int MAX_INTEGER_DIGITS = 131_072;
    private static final int MAX_SCALE = 16_383;

    /** PostgreSQL stores four decimal digits in a group, and chooses scales by groups. */
    public static final int GROUP = 4;

    public static final int KEY_EXPONENT_BIAS = 500_000;
    public static final int KEY_EXPONENT_DIGITS = 6;

    private Numerics() {}

    /** Reads what {@link #print} or the engine wrote. */
    public static Number parse(String text) {
        return Character.isLetter(text.charAt(text.length() - 1))
                ? (Number) Double.valueOf(text)
                : new BigDecimal(text);
    }

    public static String print(Number value) {
        return value instanceof BigDecimal exact ? exact.toPlainString() : value.toString();
    }

    public static BigDecimal finite(Number value) {
        if (value instanceof BigDecimal exact) {
            return exact;
        }
        throw PgException.unsupported("the numeric " + value + " in this place");
    }

    static Number checked(Number value) {
        if (!(value instanceof BigDecimal exact)) {
            return value;
        }
        if (exact.precision() - exact.scale() > MAX_INTEGER_DIGITS) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
        }
        return exact.setScale(Math.clamp(exact.scale(), 0, MAX_SCALE), RoundingMode.HALF_UP);
    }

    public static BigDecimal fixed(Number value, int precision, int scale) {
        BigDecimal rounded = value instanceof Double special && special.isInfinite()
                ? null
                : finite(value).setScale(scale, RoundingMode.HALF_UP);
        if (rounded == null || rounded.precision() > precision) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
        }
        return rounded;
    }

    /** A float to the given number of significant digits, as a cast reads it. */
    public static Number ofFloat(double value, int digits) {
        return Double.isFinite(value)
                ? new BigDecimal(value, new MathContext(digits, RoundingMode.HALF_EVEN)).stripTrailingZeros()
                : (Number) value;
    }

    public static Number add(Number left, Number right) {
        return combine(left, right, BigDecimal::add, Double::sum);
    }

    public static Number subtract(Number left, Number right) {
        return add(left, negate(right));
    }

    public static Number multiply(Number left, Number right) {
        return combine(left, right, BigDecimal::multiply, (a, b) -> a * b);
    }

    public static Number divide(Number left, Number right) {
        checkDivisor(left, right);
        return combine(left, right, (a, b) -> a.divide(b, quotientScale(a, b), RoundingMode.HALF_UP), (a, b) -> a / b);
    }

    public static Number divideWhole(Number left, Number right) {
        checkDivisor(left, right);
        return combine(left, right, (a, b) -> a.divide(b, 0, RoundingMode.DOWN), (a, b) -> a / b);
    }

    public static Number remainder(Number left, Number right) {
        checkDivisor(left, right);
        if (left instanceof BigDecimal && right instanceof Double divisor && divisor.isInfinite()) {
            return left;
        }
        return combine(
                left, right, (a, b) -> a.remainder(b).setScale(Math.max(a.scale(), b.scale())), (_, _) -> Double.NaN);
    }

    public static Number negate(Number value) {
        return value instanceof BigDecimal exact ? exact.negate() : (Number) (-value.doubleValue());
    }

    public static Number abs(Number value) {
        return rough(value) < 0 ? negate(value) : value;
    }

    public static Number sign(Number value) {
        return Double.isNaN(rough(value)) ? value : BigDecimal.valueOf((long) Math.signum(rough(value)));
    }

    public static Number round(Number value, long scale, RoundingMode mode) {
        return value instanceof BigDecimal exact
                ? exact.setScale(Math.clamp(scale, -MAX_INTEGER_DIGITS, MAX_SCALE), mode)
                : value;
    }

    /** The variance, or its root, of {@code count} values with the given sum and sum of squares. */
    public static @Nullable Number spread(long count, Number sum, Number squares, boolean sample, boolean root) {
        if (count <= (sample ? 1 : 0)) {
            return null;
        }
        if (!(sum instanceof BigDecimal total && squares instanceof BigDecimal squared)) {
            return Double.NaN;
        }
        BigDecimal n = BigDecimal.valueOf(count);
        BigDecimal numerator = n.multiply(squared).subtract(total.multiply(total));
        if (numerator.signum() <= 0) {
            return BigDecimal.ZERO;
        }
        var variance = (BigDecimal) divide(numerator, n.multiply(sample ? n.subtract(BigDecimal.ONE) : n));
        return root ? Transcendentals.sqrt(variance, variance.scale()) : variance;
    }

    /** Text whose byte order is the order of the numbers, and which is equal where they are. */
    public static String key(Number value) {
        if (!(value instanceof BigDecimal exact)) {
            return Double.isNaN(value.doubleValue()) ? "f" : value.doubleValue() > 0 ? "e" : "a";
        }
        if (exact.signum() == 0) {
            return "c";
        }
        String digits = exact.abs().scaleByPowerOfTen(exact.scale()).toString();
        int end = digits.length();
        while (digits.charAt(end - 1) == '0') {
            end--;
        }
        String magnitude = (KEY_EXPONENT_BIAS + digits.length() - exact.scale()) + digits.substring(0, end);
        if (exact.signum() > 0) {
            return "d" + magnitude;
        }
        return "b" + complement(magnitude) + "~";
    }

    /** A number that has this {@link #key}. */
    public static Number ofKey(String key) {
        return switch (key.charAt(0)) {
            case 'a' -> Double.NEGATIVE_INFINITY;
            case 'b' ->
                ofMagnitude(complement(key.substring(1, key.length() - 1))).negate();
            case 'c' -> BigDecimal.ZERO;
            case 'd' -> ofMagnitude(key.substring(1));
            case 'e' -> Double.POSITIVE_INFINITY;
            default -> Double.NaN;
        };
    }

    private static BigDecimal ofMagnitude(String magnitude) {
        int exponent = Integer.parseInt(magnitude, 0, KEY_EXPONENT_DIGITS, 10) - KEY_EXPONENT_BIAS;
        return new BigDecimal("." + magnitude.substring(KEY_EXPONENT_DIGITS)).movePointRight(exponent);
    }

    private static String complement(String digits) {
        var complement = new StringBuilder();
        digits.chars().forEach(digit -> complement.append((char) ('9' - digit + '0')));
        return complement.toString();
    }

    /**
     * A value of the given scale that every value of the given precision and scale compares with as it does with
     * {@code value}. It may lie just outside their range.
     *
     * @param mode the direction in which the comparison allows rounding; UNNECESSARY for equality
     */
    public static BigDecimal bound(Number value, int precision, int scale, RoundingMode mode) {
        BigDecimal beyond = BigDecimal.ONE.scaleByPowerOfTen(precision - scale);
        if (!(value instanceof BigDecimal exact)) {
            return value.doubleValue() < 0 ? beyond.negate() : beyond;
        }
        if (mode == RoundingMode.UNNECESSARY && exact.stripTrailingZeros().scale() > scale) {
            return beyond;
        }
        return exact.setScale(scale, mode).min(beyond).max(beyond.negate());
    }

    public static PgException divisionByZero() {
        return new PgException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }

    /** The power of 10,000 of the leading group. */
    static int weight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, GROUP);
    }

    private static int quotientScale(BigDecimal dividend, BigDecimal divisor) {
        return Math.min(
                Math.max(significantScale(dividend, divisor), Math.max(dividend.scale(), divisor.scale())),
                MAX_RESULT_SCALE);
    }

    /** The scale at which a quotient has enough significant digits. It may be negative. */
    public static int significantScale(BigDecimal dividend, BigDecimal divisor) {
        return significantScale(weight(dividend) - weight(divisor), leadingGroup(dividend), leadingGroup(divisor));
    }

    /** The same, from how many more groups the dividend has before its point, and from the leading group of each. */
    public static int significantScale(int moreGroups, int ofDividend, int ofDivisor) {
        return MIN_DIGITS - (moreGroups - (ofDividend <= ofDivisor ? 1 : 0)) * GROUP;
    }

    public static int leadingGroup(BigDecimal value) {
        return Math.abs(value.scaleByPowerOfTen(-weight(value) * GROUP)
                .setScale(0, RoundingMode.DOWN)
                .intValue());
    }

    private static void checkDivisor(Number dividend, Number divisor) {
        if (rough(divisor) == 0 && !Double.isNaN(rough(dividend))) {
            throw divisionByZero();
        }
    }

    private static Number combine(
            Number left, Number right, BinaryOperator<BigDecimal> exactly, DoubleBinaryOperator roughly) {
        if (left instanceof BigDecimal a && right instanceof BigDecimal b) {
            return exactly.apply(a, b);
        }
        double result = roughly.applyAsDouble(rough(left), rough(right));
        return Double.isFinite(result) ? BigDecimal.ZERO : (Number) result;
    }

    /** Beside NaN or an infinity, only the sign of a finite value matters. */
    private static double rough(Number value) {
        return value instanceof BigDecimal exact ? exact.signum() : value.doubleValue();
    }
}
