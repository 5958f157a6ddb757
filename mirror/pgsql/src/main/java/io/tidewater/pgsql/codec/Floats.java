package io.tidewater.pgsql.codec;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.TypeIdentity;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** real and double precision. A real is handled as the double that equals it. */
public final class Floats {
    /** From this {@code extra_float_digits} on, a float prints exactly. */
    public static final int EXACT = 1;

    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
    private static final Pattern AMONG_OTHER_TEXT =
            Pattern.compile("(?<![\\w.:])\\d++(?:\\.\\d++)?+(?:e[+-]\\d++)?+(?![\\w.])");
    private static final Set<String> GEOMETRIC = Set.of("point", "line", "lseg", "box", "path", "polygon", "circle");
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
        return laidOut(value < 0, javaAgrees ? new BigDecimal(text).abs() : shortest(real, size), digits(type));
    }

    /** As it prints under this {@code extra_float_digits}. */
    public static String format(PgType type, double value, int extraDigits) {
        if (extraDigits >= EXACT || !Double.isFinite(value) || value == 0) {
            return format(type, value);
        }
        int digits = Math.max(1, digits(type) + extraDigits);
        return laidOut(
                value < 0,
                new BigDecimal(Math.abs(value)).round(new MathContext(digits, RoundingMode.HALF_EVEN)),
                digits);
    }

    /** The same for an exact text whose only numbers are floats of one type, as an array's or a point's. */
    public static String rounded(PgType type, String text, int extraDigits) {
        int values = text.indexOf('=') + 1; // An array may begin with its bounds.
        return text.substring(0, values)
                + AMONG_OTHER_TEXT
                        .matcher(text.substring(values))
                        .replaceAll(number -> format(type, read(type, number.group()), extraDigits));
    }

    /** Whether a text holds what may be an exact float, and would print otherwise under this {@code extra_float_digits}. */
    public static boolean mayRound(String text, int extraDigits) {
        return AMONG_OTHER_TEXT
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .anyMatch(number -> Stream.of(PgType.FLOAT4, PgType.FLOAT8)
                        .anyMatch(type -> number.equals(format(type, read(type, number)))
                                && !number.equals(format(type, read(type, number), extraDigits))));
    }

    /** The type of all the numbers in the text of an array of floats, or of a geometric value or array. */
    public static Optional<PgType> within(TypeIdentity element) {
        if (element instanceof PgType type) {
            return Optional.of(type).filter(PgType::isFloat);
        }
        return Optional.of(PgType.FLOAT8)
                .filter(_ -> element instanceof PrintedType && GEOMETRIC.contains(element.typeName()));
    }

    private static double read(PgType type, String number) {
        return type == PgType.FLOAT4 ? Float.parseFloat(number) : Double.parseDouble(number);
    }

    private static int digits(PgType type) {
        return type == PgType.FLOAT4 ? 6 : 15;
    }

    private static String laidOut(boolean negative, BigDecimal size, int mostWholeDigits) {
        BigDecimal decimal = size.stripTrailingZeros();
        String sign = negative ? "-" : "";
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < mostWholeDigits) {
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
