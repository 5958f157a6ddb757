package io.tidewater.dialect.value;

import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * A sum of finite floats with no rounding, as a whole number of units of 2<sup>exponent</sup>. So its terms may be added in any
 * order or in parts, and be taken away again.
 */
public record ExactSum(BigInteger units, int exponent) {
    public static final ExactSum ZERO = new ExactSum(BigInteger.ZERO, 0);

    /** Of one finite term. */
    public static ExactSum of(double term) {
        int exponent = Math.max(Math.getExponent(term), Double.MIN_EXPONENT) - (Double.PRECISION - 1);
        return new ExactSum(BigInteger.valueOf((long) Math.scalb(term, -exponent)), exponent);
    }

    public ExactSum plus(ExactSum other) {
        if (other.units.signum() == 0) {
            return this;
        } else if (units.signum() == 0) {
            return other;
        }
        int least = Math.min(exponent, other.exponent);
        return new ExactSum(
                units.shiftLeft(exponent - least).add(other.units.shiftLeft(other.exponent - least)), least);
    }

    public BigDecimal toDecimal() {
        return exponent >= 0
                ? new BigDecimal(units.shiftLeft(exponent))
                : new BigDecimal(units.multiply(BigInteger.valueOf(5).pow(-exponent)), -exponent);
    }

    /** The nearest real or double. It fails as PostgreSQL does if there is none. */
    public double toFloat(boolean real) {
        double rounded = rounded(real ? Float.PRECISION : Double.PRECISION);
        if (Double.isInfinite(real ? (float) rounded : rounded)) {
            throw Moments.overflow();
        }
        return rounded;
    }

    /**
     * The nearest float of so many bits, with ties to even, or an infinity beyond the doubles. Sums of such floats that are too
     * small for all those bits need no rounding.
     */
    public double rounded(int precision) {
        BigInteger size = units.abs();
        int dropped = Math.max(0, size.bitLength() - precision);
        long kept = size.shiftRight(dropped).longValueExact();
        if (dropped > 0 && size.testBit(dropped - 1) && (size.getLowestSetBit() < dropped - 1 || (kept & 1) == 1)) {
            kept++;
        }
        return Math.scalb((double) (units.signum() * kept), exponent + dropped);
    }
}
