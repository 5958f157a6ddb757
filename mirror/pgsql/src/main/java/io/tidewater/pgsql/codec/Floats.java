package io.tidewater.pgsql.codec;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PgType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** real and double precision. A real is handled as the double that equals it. */
public final class Floats {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
    private static final BigDecimal HALF = new BigDecimal("0.5");

    private Floats() {}

    static double parse(PgType type, byte[] bytes, int from, int to) {
        String text = Strings.trimmed(bytes, from, to);
        Matcher decimal = DECIMAL.matcher(text);
        if (!decimal.matches()) {
            return special(text).orElseThrow(() -> Strings.invalid(type, bytes, from, to));
        }
        double value = type == PgType.FLOAT4 ? Float.parseFloat(text) : Double.parseDouble(text);
        if (Double.isInfinite(value) || (value == 0 && decimal.group(1).chars().anyMatch(c -> c > '0'))) {
            throw new PgException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    Strings.shown(bytes, from, to) + " is out of range for type " + type.sqlName());
        }
        return value;
    }

    /** NaN or an infinity, if the text spells one. */
    static Optional<Double> special(String text) {
        return switch (Ascii.toLowerCase(text)) {
            case "nan" -> Optional.of(Double.NaN);
            case "inf", "+inf", "infinity", "+infinity" -> Optional.of(Double.POSITIVE_INFINITY);
            case "-inf", "-infinity" -> Optional.of(Double.NEGATIVE_INFINITY);
            default -> Optional.empty();
        };
    }

    static double narrow(double value) {
        float narrow = (float) value;
        if ((Float.isInfinite(narrow) && !Double.isInfinite(value)) || (narrow == 0 && value != 0)) {
            throw new PgException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "value out of range: " + (narrow == 0 ? "underflow" : "overflow"));
        }
        return narrow;
    }

    /** The shortest text that reads back as the same value, laid out as PostgreSQL does. */
    public static String format(PgType type, double value) {
        boolean real = type == PgType.FLOAT4;
        double size = Math.abs(value);
        String text = real ? Float.toString((float) value) : Double.toString(value);
        if (!Double.isFinite(value) || size == 0 || (size >= 1e-3 && size < 1e6)) {
            return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
        }
        boolean javaAgrees =
                real ? size >= Float.MIN_NORMAL && size < 0x1p24 : size >= Double.MIN_NORMAL && size < 0x1p53;
        BigDecimal decimal = (javaAgrees ? new BigDecimal(text).abs() : shortest(real, size)).stripTrailingZeros();
        String sign = value < 0 ? "-" : "";
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < (real ? 6 : 15)) {
            return sign + decimal.toPlainString();
        }
        return sign
                + decimal.scaleByPowerOfTen(-exponent).toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }

    /** Unlike Java, PostgreSQL allows one digit, and never prints the midpoint between two values. */
    private static BigDecimal shortest(boolean real, double value) {
        var exact = new BigDecimal(value);
        BigDecimal low = exact.add(new BigDecimal(real ? Math.nextDown((float) value) : Math.nextDown(value)))
                .multiply(HALF);
        BigDecimal high = exact.add(new BigDecimal(real ? Math.ulp((float) value) : Math.ulp(value)).multiply(HALF));
        for (int digits = 1; ; digits++) {
            for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
                BigDecimal candidate = exact.round(new MathContext(digits, mode));
                if (candidate.compareTo(low) > 0 && candidate.compareTo(high) < 0) {
                    return candidate;
                }
            }
        }
    }
}
