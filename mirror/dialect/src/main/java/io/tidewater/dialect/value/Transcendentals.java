package io.tidewater.dialect.value;

import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * Roots, powers and logarithms of finite numerics, at the scales that PostgreSQL 15 gives them. Its last digit is not always
 * the nearest, so each step is rounded where it rounds.
 */
public final class Transcendentals {
    private static final int GUARD_DIGITS = 8;
    private static final int MAX_EXPONENT = 6000;
    private static final int MAX_EXACT_POWER_DIGITS = 200_000;
    private static final double LOG10_E = 0.434294481903252;
    private static final double LOG10_2 = 0.301029995663981;
    private static final BigDecimal NEAR = new BigDecimal("0.1");

    private Transcendentals() {}

    public static BigDecimal sqrt(BigDecimal value) {
        if (value.signum() < 0) {
            throw negativeRoot();
        }
        return sqrt(value, scale((Numerics.weight(value) + 1) * Numerics.GROUP / 2 - 1, value));
    }

    static BigDecimal sqrt(BigDecimal value, int scale) {
        Work.step(value.precision());
        BigInteger root = value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
        return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal exp(BigDecimal value) {
        return exp(value, scale((int) (value.doubleValue() * LOG10_E), value));
    }

    public static BigDecimal ln(BigDecimal value) {
        return ln(value, scale(magnitudeOfLn(value), value));
    }

    public static BigDecimal log(BigDecimal base, BigDecimal value) {
        int magnitude = magnitudeOfLn(value) - magnitudeOfLn(base);
        int scale = scale(magnitude, base, value);
        if (base.compareTo(BigDecimal.ONE) == 0) {
            throw Numerics.divisionByZero();
        }
        return lnToDigits(value, scale + magnitude)
                .divide(lnToDigits(base, scale + magnitude), scale, RoundingMode.HALF_UP);
    }

    /** @param significant whether a whole power has 16 significant digits, as from version 16 on, and not 16 decimals */
    public static BigDecimal power(BigDecimal base, BigDecimal exponent, boolean significant) {
        boolean whole = exponent.stripTrailingZeros().scale() <= 0;
        checkPower(base.signum(), exponent.signum(), whole);
        if (whole) {
            if (exponent.abs().doubleValue() * base.precision() > MAX_EXACT_POWER_DIGITS) {
                throw PgException.unsupported("a numeric power of more than " + MAX_EXACT_POWER_DIGITS + " digits");
            }
            BigDecimal product = base.pow(exponent.abs().intValue());
            int scale = significant
                    ? scale((int) (exponent.intValue() * roughLog10(base)), base, exponent)
                    : scale(0, base);
            return exponent.signum() < 0
                    ? BigDecimal.ONE.divide(product, scale, RoundingMode.HALF_UP)
                    : product.setScale(scale, RoundingMode.HALF_UP);
        }
        if (base.signum() == 0) {
            return BigDecimal.ZERO.setScale(Numerics.MIN_DIGITS);
        }
        BigDecimal rough = lnToDigits(base, 0);
        double logarithm = times(rough, exponent, rough.scale()).doubleValue();
        int magnitude = (int) (logarithm * LOG10_E);
        int scale = scale(magnitude, base, exponent);
        if (Math.abs(logarithm) > 2 * MAX_EXPONENT) {
            return exp(rough.multiply(exponent), scale);
        }
        BigDecimal fine = lnToDigits(base, Math.max(scale + magnitude, 0));
        return exp(times(fine, exponent, fine.scale()), scale);
    }

    public static void checkPower(double base, double exponent, boolean wholeExponent) {
        if (base == 0 && exponent < 0) {
            throw new PgException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
        }
        if (base < 0 && !wholeExponent) {
            throw new PgException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                    "a negative number raised to a non-integer power yields a complex result");
        }
    }

    public static void checkLogarithm(double value) {
        if (value <= 0) {
            throw new PgException(
                    SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
        }
    }

    public static PgException negativeRoot() {
        return new PgException(
                SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
    }

    /** The scale of a result whose leading digit counts the given power of ten. */
    private static int scale(int magnitude, BigDecimal... operands) {
        int least = Arrays.stream(operands).mapToInt(BigDecimal::scale).max().orElse(0);
        return Math.clamp(Math.max((long) Numerics.MIN_DIGITS - magnitude, least), 0, Numerics.MAX_RESULT_SCALE);
    }

    /** From the first four groups of digits; 0 for zero. */
    private static double roughLog10(BigDecimal value) {
        if (value.signum() == 0) {
            return 0;
        }
        int dropped = Math.max(
                        Numerics.weight(value) - 3,
                        Math.floorDiv(-value.stripTrailingZeros().scale(), Numerics.GROUP))
                * Numerics.GROUP;
        return Math.log10((double) value.abs().scaleByPowerOfTen(-dropped).longValue()) + dropped;
    }

    private static int magnitudeOfLn(BigDecimal value) {
        checkLogarithm(value.signum());
        BigDecimal excess = value.subtract(BigDecimal.ONE);
        if (excess.abs().compareTo(NEAR) <= 0) {
            return excess.signum() == 0 ? 0 : excess.precision() - excess.scale() - 1;
        }
        // PostgreSQL estimates it from the first two groups of digits, which shows next to a power of ten.
        int dropped = (Numerics.weight(value) - 1) * Numerics.GROUP;
        long leading = value.scaleByPowerOfTen(-dropped).longValue();
        return (int) Math.log10(Math.abs(Math.log((double) leading) + dropped * Math.log(10)));
    }

    /** Sums the series for a small fraction of the value, and squares the sum back up. */
    private static BigDecimal exp(BigDecimal value, int scale) {
        double rough = value.doubleValue();
        if (rough >= MAX_EXPONENT) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
        } else if (rough <= -MAX_EXPONENT) {
            return BigDecimal.ZERO.setScale(scale);
        }
        int halvings = 0;
        while (Math.abs(Math.scalb(rough, -halvings)) > 0.01) {
            halvings++;
        }
        BigDecimal small = value.divide(BigDecimal.TWO.pow(halvings));
        int digits = Math.max(1 + (int) (rough * LOG10_E) + scale + (int) (halvings * LOG10_2), 0) + GUARD_DIGITS;
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = small;
        for (int n = 2; term.signum() != 0; n++) {
            sum = sum.add(term);
            term = over(times(term, small, digits - 1), n);
        }
        for (int i = 0; i < halvings; i++) {
            sum = times(sum, sum, Math.max(digits - 2 * Numerics.GROUP * Numerics.weight(sum), 0));
        }
        return sum.setScale(scale, RoundingMode.HALF_UP);
    }

    private static BigDecimal lnToDigits(BigDecimal value, int significant) {
        return ln(value, Math.max(significant - magnitudeOfLn(value) + GUARD_DIGITS, 0));
    }

    /** Takes roots until the value is near 1, where the series of artanh converges fast. */
    private static BigDecimal ln(BigDecimal value, int scale) {
        int roots = 0;
        BigDecimal near = value;
        for (; near.subtract(BigDecimal.ONE).abs().compareTo(NEAR) >= 0; roots++) {
            near = sqrt(near, scale - Numerics.weight(near) * Numerics.GROUP / 2 + GUARD_DIGITS);
        }
        int places = scale + (int) ((roots + 1) * LOG10_2) + GUARD_DIGITS;
        BigDecimal power = near.subtract(BigDecimal.ONE).divide(near.add(BigDecimal.ONE), places, RoundingMode.HALF_UP);
        BigDecimal square = times(power, power, places);
        BigDecimal sum = BigDecimal.ZERO;
        BigDecimal term = power;
        for (int n = 3; term.signum() != 0; n += 2) {
            sum = sum.add(term);
            power = times(power, square, places);
            term = over(power, n);
        }
        return times(sum, BigDecimal.TWO.pow(roots + 1), scale);
    }

    private static BigDecimal times(BigDecimal left, BigDecimal right, int scale) {
        Work.step(scale);
        return left.multiply(right).setScale(scale, RoundingMode.HALF_UP);
    }

    private static BigDecimal over(BigDecimal dividend, int divisor) {
        return dividend.divide(BigDecimal.valueOf(divisor), RoundingMode.HALF_UP);
    }
}
