package io.tidewater.dialect.value;

import io.tidewater.pgsql.codec.Interval;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order in which the engine compares two values of one type, with null last. */
public final class ValueOrder {
    private ValueOrder() {}

    public static int compare(@Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        return switch (left) {
            case Boolean truth -> truth.compareTo((Boolean) right);
            case Long whole -> whole.compareTo((Long) right);
            case BigDecimal exact when right instanceof BigDecimal other -> exact.compareTo(other);
            // A numeric that is not finite is beyond all that are.
            case BigDecimal _ -> Double.compare(0, (Double) right);
            case Double number when right instanceof BigDecimal -> Double.compare(number, 0);
            case Interval interval -> Long.compare(Intervals.span(interval), Intervals.span((Interval) right));
            // Adding zero turns -0 into 0.
            case Double number -> Double.compare(number + 0.0, (Double) right + 0.0);
            case String text -> byCodePoints(text, (String) right);
            case List<?> list -> Arrays.compare(list.toArray(), ((List<?>) right).toArray(), ValueOrder::compare);
            default -> throw new IllegalArgumentException("Compared without its key: " + left);
        };
    }

    /** A long that is ordered and equal as the float is. */
    public static long rank(double number) {
        // Without a branch, so that the compiler can make vector instructions of a loop over it.
        long raw = Double.doubleToRawLongBits(number + 0.0);
        long isNaN = (Double.doubleToRawLongBits(Double.POSITIVE_INFINITY) - (raw & Long.MAX_VALUE)) >> 63;
        long bits = (raw & ~isNaN) | (Double.doubleToRawLongBits(Double.NaN) & isNaN);
        return bits ^ ((bits >> 63) >>> 1);
    }

    private static int byCodePoints(String left, String right) {
        for (int i = 0; i < left.length() && i < right.length(); i++) {
            if (left.charAt(i) != right.charAt(i)) {
                return Integer.compare(left.codePointAt(i), right.codePointAt(i));
            }
        }
        return Integer.compare(left.length(), right.length());
    }
}
