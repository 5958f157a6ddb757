package io.tidewater.dialect.value;

import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import io.tidewater.pgsql.PgException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the engine sum numerics of any scale exactly, in constant memory: each is split into parts that the engine can
 * add as integers.
 */
public final class NumericSums {
    public static final int LIMBS = 6;

    /** The limbs, the scale, and a bit for each kind of value that is not finite. */
    public static final int PARTS = LIMBS + 2;

    /** As many as a bigint holds. */
    public static final int LIMB_DIGITS = 18;

    /** On each side of the point. */
    public static final int MAX_DIGITS = LIMBS / 2 * LIMB_DIGITS;

    private static final List<Double> SPECIALS =
            List.of(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);

    private NumericSums() {}

    /** The {@link #PARTS} of a numeric, from its text. */
    public static long[] split(String text) {
        long[] parts = new long[PARTS];
        if (Character.isLetter(text.charAt(text.length() - 1))) {
            parts[LIMBS + 1] = 1L << SPECIALS.indexOf(Double.valueOf(text));
            return parts;
        }
        int sign = text.charAt(0) == '-' ? -1 : 1;
        int first = sign < 0 ? 1 : 0;
        int point = text.indexOf('.') < 0 ? text.length() : text.indexOf('.');
        int scale = Math.max(0, text.length() - point - 1);
        int last = CharMatcher.isNot('0').lastIndexIn(text);
        if (point - first > MAX_DIGITS || last - point > MAX_DIGITS) {
            throw PgException.unsupported(
                    "summing a numeric of more than " + MAX_DIGITS + " digits before or after the point");
        }
        for (int end = point, limb = LIMBS / 2 - 1; end > first; end -= LIMB_DIGITS, limb--) {
            parts[limb] = sign * Long.parseLong(text, Math.max(first, end - LIMB_DIGITS), end, 10);
        }
        for (int from = point + 1, limb = LIMBS / 2; from <= last; from += LIMB_DIGITS, limb++) {
            int digits = Math.min(LIMB_DIGITS, text.length() - from);
            parts[limb] = sign * Long.parseLong(text, from, from + digits, 10) * LongMath.pow(10, LIMB_DIGITS - digits);
        }
        parts[LIMBS] = scale;
        return parts;
    }

    /** The sum, from the sums of the limbs, the greatest scale and the union of the bits. A null limb is zero. */
    public static Number join(List<@Nullable String> limbs, long scale, long specials) {
        Number sum = BigDecimal.ZERO;
        for (int limb = 0; limb < LIMBS; limb++) {
            String digits = limbs.get(limb);
            if (digits != null) {
                sum = Numerics.add(sum, new BigDecimal(digits).movePointLeft((limb + 1) * LIMB_DIGITS - MAX_DIGITS));
            }
        }
        for (int bit = 0; bit < SPECIALS.size(); bit++) {
            sum = (specials >> bit & 1) == 0 ? sum : Numerics.add(sum, SPECIALS.get(bit));
        }
        return Numerics.round(sum, scale, RoundingMode.UNNECESSARY);
    }
}
