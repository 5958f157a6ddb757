package io.tidewater.dialect.value;

import io.tidewater.pgwire.PgException;
import io.tidewater.pgwire.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;

/** Roots, powers and logarithms of finite numerics, at the scales that PostgreSQL 15 gives them. */
public final class Transcendentals {
    private static final int GUARD_DIGITS = 30;
    private static final int MAX_EXPONENT = 6000;
    private static final int MAX_EXACT_POWER_DIGITS = 200_000;
    private static final double LOG10_E = Math.log10(Math.E);
    private static final BigDecimal NEAR = new BigDecimal("0.1");

    private Transcendentals() {}

    public static BigDecimal sqrt(BigDecimal value) {
        if (value.signum() < 0) {
            throw negativeRoot();
        }
        return sqrt(value, scale((Numerics.weight(value) + 1) * Numerics.GROUP / 2 - 1, value));
    }

    static BigDecimal sqrt(BigDecimal value, int scale) {
        BigInteger root = value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
        return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal exp(BigDecimal value) {
        return exp(value, scale((int) (value.doubleValue() * LOG10_E), value));
    }

    public static BigDecimal ln(BigDecimal value) {
        int scale = scale(magnitudeOfLn(value), value);
        return ln(value, scale).setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal log(BigDecimal base, BigDecimal value) {
        int scale = scale(magnitudeOfLn(value) - magnitudeOfLn(base), base, value);
        int digits = scale + 2 * base.scale();
        if (base.compareTo(BigDecimal.ONE) == 0) {
            throw Numerics.divisionByZero();
        }
        return ln(value, digits).divide(ln(base, digits), scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal power(BigDecimal base, BigDecimal exponent) {
        boolean whole = exponent.stripTrailingZeros().scale() <= 0;
        checkPower(base.signum(), exponent.signum(), whole);
        if (whole) {
            if (exponent.abs().doubleValue() * base.precision() > MAX_EXACT_POWER_DIGITS) {
                throw PgException.unsupported("a numeric power of more than " + MAX_EXACT_POWER_DIGITS + " digits");
            }
            BigDecimal product = base.pow(exponent.abs().intValue());
            int scale = scale(0, base);
            return exponent.signum() < 0
                    ? BigDecimal.ONE.divide(product, scale, RoundingMode.HALF_UP)
                    : product.setScale(scale, RoundingMode.HALF_UP);
        }
        if (base.signum() == 0) {
            return BigDecimal.ZERO.setScale(Numerics.MIN_DIGITS);
        }
        double magnitude = ln(base, base.scale()).multiply(exponent).doubleValue() * LOG10_E;
        int scale = scale((int) magnitude, base, exponent);
        int digits = scale + Math.clamp((long) magnitude, 0, MAX_EXPONENT) + exponent.precision();
        return exp(ln(base, digits).multiply(exponent), scale);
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

    private static int magnitudeOfLn(BigDecimal value) {
        checkLogarithm(value.signum());
        BigDecimal excess = value.subtract(BigDecimal.ONE);
        if (excess.abs().compareTo(NEAR) <= 0) {
            return excess.signum() == 0 ? 0 : excess.precision() - excess.scale() - 1;
        }
        return (int) Math.log10(Math.abs(ln(value, 0).doubleValue()));
    }

    /** Sums the series for a small fraction of the value, and squares the sum back up. */
    private static BigDecimal exp(BigDecimal value, int scale) {
        double rough = value.doubleValue();
        if (rough >= MAX_EXPONENT) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
        } else if (rough <= -MAX_EXPONENT) {
            return BigDecimal.ZERO.setScale(scale);
        }
        var context = new MathContext(scale + Math.max((int) (rough * LOG10_E), 0) + GUARD_DIGITS);
        int halvings = Math.max(Math.getExponent(rough) + 8, 0);
        BigDecimal small = value.divide(BigDecimal.TWO.pow(halvings), context);
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = BigDecimal.ONE;
        for (int n = 1; matters(term, context); n++) {
            term = term.multiply(small).divide(BigDecimal.valueOf(n), context);
            sum = sum.add(term, context);
        }
        return sum.pow(1 << halvings, context).setScale(scale, RoundingMode.HALF_UP);
    }

    /** Takes roots until the value is near 1, where the series of artanh converges fast. */
    private static BigDecimal ln(BigDecimal value, int scale) {
        var context = new MathContext(scale + GUARD_DIGITS);
        BigDecimal factor = BigDecimal.TWO;
        BigDecimal near = value;
        while (near.subtract(BigDecimal.ONE).abs().compareTo(NEAR) > 0) {
            near = near.sqrt(context);
            factor = factor.add(factor);
        }
        BigDecimal term = near.subtract(BigDecimal.ONE).divide(near.add(BigDecimal.ONE), context);
        BigDecimal square = term.multiply(term, context);
        BigDecimal sum = term;
        for (int n = 3; matters(term, context); n += 2) {
            term = term.multiply(square, context);
            sum = sum.add(term.divide(BigDecimal.valueOf(n), context), context);
        }
        return sum.multiply(factor);
    }

    private static boolean matters(BigDecimal term, MathContext context) {
        return term.signum() != 0 && term.scale() - term.precision() < context.getPrecision();
    }
}
