package io.tidewater.dialect.value;

import io.tidewater.pgwire.PgException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/**
 * Lets the engine sum numerics of any scale exactly, in constant memory: each is split into parts that the engine can
 * add as 128-bit integers.
 */
public final class NumericSums {
    /** The whole number and two runs of decimals. */
    public static final int LIMBS = 3;

    private static final int LIMB_DIGITS = 24;
    private static final int MAX_WHOLE_DIGITS = 36;
    private static final List<Double> SPECIALS =
            List.of(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);

    private NumericSums() {}

    /** With spaces between them: the limbs, the scale, and a bit for each kind of value that is not finite. */
    public static String split(Number value) {
        if (!(value instanceof BigDecimal exact)) {
            return "0 ".repeat(LIMBS + 1) + (1 << SPECIALS.indexOf(value.doubleValue()));
        }
        if (exact.precision() - exact.scale() > MAX_WHOLE_DIGITS || exact.scale() > (LIMBS - 1) * LIMB_DIGITS) {
            throw PgException.unsupported("summing a numeric of more than %d digits before the point or %d after it"
                    .formatted(MAX_WHOLE_DIGITS, (LIMBS - 1) * LIMB_DIGITS));
        }
        var parts = new StringBuilder();
        BigDecimal rest = exact;
        for (int limb = 0; limb < LIMBS; limb++) {
            BigDecimal whole = rest.setScale(0, RoundingMode.DOWN);
            parts.append(whole).append(' ');
            rest = rest.subtract(whole).scaleByPowerOfTen(LIMB_DIGITS);
        }
        return parts.append(exact.scale()).append(" 0").toString();
    }

    /** The sum, from the sums of the limbs, the greatest scale and the union of the bits. */
    public static Number join(List<String> limbs, long scale, long specials) {
        Number sum = BigDecimal.ZERO;
        for (int limb = 0; limb < LIMBS; limb++) {
            sum = Numerics.add(sum, new BigDecimal(limbs.get(limb)).movePointLeft(limb * LIMB_DIGITS));
        }
        for (int bit = 0; bit < SPECIALS.size(); bit++) {
            sum = (specials >> bit & 1) == 0 ? sum : Numerics.add(sum, SPECIALS.get(bit));
        }
        return Numerics.round(sum, scale, RoundingMode.UNNECESSARY);
    }
}
