package io.tidewater.dialect.value;

import io.tidewater.pgwire.PgException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/**
 * Lets the engine sum numerics of any scale exactly, in constant memory: each is split into parts that the engine can
 * add as integers.
 */
public final class NumericSums {
    public static final int LIMBS = 6;

    /** The engine reads a bigint from text about a hundred times as fast as a wider number. */
    private static final int LIMB_DIGITS = 18;

    /** On each side of the point. */
    private static final int MAX_DIGITS = LIMBS / 2 * LIMB_DIGITS;

    private static final List<Double> SPECIALS =
            List.of(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);

    private NumericSums() {}

    /** With spaces between them: the limbs, the scale, and a bit for each kind of value that is not finite. */
    public static String split(Number value) {
        if (!(value instanceof BigDecimal exact)) {
            return "0 ".repeat(LIMBS + 1) + (1 << SPECIALS.indexOf(value.doubleValue()));
        }
        if (exact.precision() - exact.scale() > MAX_DIGITS || exact.scale() > MAX_DIGITS) {
            throw PgException.unsupported(
                    "summing a numeric of more than " + MAX_DIGITS + " digits before or after the point");
        }
        String significant = exact.unscaledValue().abs().toString();
        String digits = "0".repeat(MAX_DIGITS + exact.scale() - significant.length())
                + significant
                + "0".repeat(MAX_DIGITS - exact.scale());
        var parts = new StringBuilder();
        for (int from = 0; from < digits.length(); from += LIMB_DIGITS) {
            parts.append(exact.signum() * Long.parseLong(digits, from, from + LIMB_DIGITS, 10))
                    .append(' ');
        }
        return parts.append(exact.scale()).append(" 0").toString();
    }

    /** The sum, from the sums of the limbs, the greatest scale and the union of the bits. */
    public static Number join(List<String> limbs, long scale, long specials) {
        Number sum = BigDecimal.ZERO;
        for (int limb = 0; limb < LIMBS; limb++) {
            sum = Numerics.add(
                    sum, new BigDecimal(limbs.get(limb)).movePointLeft((limb + 1) * LIMB_DIGITS - MAX_DIGITS));
        }
        for (int bit = 0; bit < SPECIALS.size(); bit++) {
            sum = (specials >> bit & 1) == 0 ? sum : Numerics.add(sum, SPECIALS.get(bit));
        }
        return Numerics.round(sum, scale, RoundingMode.UNNECESSARY);
    }
}
