package io.tidewater.dialect.value;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.tidewater.pgsql.PgException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The patterns of {@code to_char} for numbers that are made of digits, separators and plain text around them. */
public final class NumberFormat {
    private static final String PLAIN_TEXT = "(?:[%$£€ ()]|\"[^\"\\\\]*\")*";
    private static final Pattern SHAPE =
            Pattern.compile("(?i)(?<fill>FM)?(?<before>" + PLAIN_TEXT + ")(?<sign>S)?(?<whole>[09][09,G]*)"
                    + "(?:(?<point>[.D])(?<fraction>[09]*))?(?<trailingSign>MI|PR|S)?(?<after>" + PLAIN_TEXT + ")");

    private static final Pattern PLAIN_NUMBER = Pattern.compile("-?(\\d[\\d,]*)(?:\\.(\\d+))?");

    private NumberFormat() {}

    /** PostgreSQL rounds a float's exact binary value, and shows no more than its type's {@code digits}. */
    public static String format(double value, int digits, String pattern) {
        int places = fraction(shape(pattern)).length();
        if (!Double.isFinite(value) || Math.abs(value) + 1 >= Math.pow(10, digits - places)) {
            throw PgException.unsupported("to_char of a float with more than " + digits + " digits");
        }
        BigDecimal rounded = new BigDecimal(value).setScale(places, RoundingMode.HALF_EVEN);
        return format(rounded, Math.copySign(1, value) < 0, pattern);
    }

    public static String format(BigDecimal value, String pattern) {
        return format(value, false, pattern);
    }

    private static String format(BigDecimal value, boolean negative, String pattern) {
        Matcher shape = shape(pattern);
        boolean trim = shape.group("fill") != null;
        String wholePattern = Ascii.toUpperCase(shape.group("whole")).replace('G', ',');
        String fractionPattern = fraction(shape);
        BigDecimal rounded = value.setScale(fractionPattern.length(), RoundingMode.HALF_UP);
        String digits = rounded.abs().toPlainString();
        int point = fractionPattern.isEmpty() ? digits.length() : digits.indexOf('.');
        String whole = digits.substring(0, point);
        String fraction = digits.substring(Math.min(point + 1, digits.length()));
        int places = CharMatcher.anyOf("09").countIn(wholePattern);
        if (whole.length() > places) {
            whole = "#".repeat(places);
            fraction = "#".repeat(fraction.length());
        }
        while (trim && fraction.endsWith("0") && fraction.length() > fractionPattern.lastIndexOf('0') + 1) {
            fraction = fraction.substring(0, fraction.length() - 1);
        }
        String body = fill(wholePattern, whole.equals("0") && !fraction.isEmpty() ? "" : whole);
        boolean minus = negative || rounded.signum() < 0;
        String blank = trim ? "" : " ";
        String trailing = Ascii.toUpperCase(Objects.requireNonNullElse(shape.group("trailingSign"), ""));
        String sign = switch (trailing) {
            case "" -> minus ? "-" : shape.group("sign") != null ? "+" : blank;
            case "PR" -> minus ? "<" : blank;
            default -> "";
        };
        String closing = switch (trailing) {
            case "MI" -> minus ? "-" : blank;
            case "PR" -> minus ? ">" : blank;
            case "S" -> minus ? "-" : "+";
            default -> "";
        };
        String padding = trim ? "" : " ".repeat(wholePattern.length() - body.length());
        String tail = fractionPattern.isEmpty() ? "" : "." + fraction;
        if (shape.group("point") != null && fractionPattern.isEmpty()) {
            throw PgException.unsupported("a number pattern that ends in its point");
        }
        if (trailing.equals("S") && (body + tail).endsWith(",")) {
            throw PgException.unsupported("a number pattern with its sign after a separator");
        }
        return (shape.group("before") + padding + sign + body + tail + closing + shape.group("after"))
                .replace("\"", "");
    }

    /** {@code to_number}, for plain numbers that fit their pattern. PostgreSQL drops digits of others in ways of its own. */
    public static BigDecimal read(String text, String pattern) {
        Matcher shape = shape(pattern);
        String whole = Ascii.toUpperCase(shape.group("whole")).replace('G', ',').replace('0', '9');
        Matcher number = PLAIN_NUMBER.matcher(text);
        // In fill mode each separator of the text uses up one of the pattern's digits.
        int lost = shape.group("fill") == null ? 0 : CharMatcher.is(',').countIn(text);
        boolean fits = number.matches()
                && shape.group("before").isEmpty()
                && shape.group("trailingSign") == null
                && Objects.requireNonNullElse(number.group(2), "").length() + lost
                        <= fraction(shape).length()
                && (whole.replace(",", "").endsWith(number.group(1).replaceAll("\\d", "9"))
                        || whole.equals(number.group(1).replaceAll("\\d", "9")));
        if (!fits) {
            throw PgException.unsupported("reading \"" + text + "\" by the number pattern \"" + pattern + "\"");
        }
        return new BigDecimal(text.replace(",", ""));
    }

    private static Matcher shape(String pattern) {
        Matcher shape = SHAPE.matcher(pattern);
        if (!shape.matches() || (shape.group("sign") != null && shape.group("trailingSign") != null)) {
            throw PgException.unsupported("the number pattern \"" + pattern + "\"");
        }
        return shape;
    }

    private static String fraction(Matcher shape) {
        return Objects.requireNonNullElse(shape.group("fraction"), "");
    }

    /** The digits in the pattern's places, from the first that is significant or that the pattern shows as 0. */
    private static String fill(String pattern, String digits) {
        int firstZero = pattern.indexOf('0');
        var reversed = new StringBuilder();
        int left = digits.length();
        for (int at = pattern.length() - 1; at >= 0 && (left > 0 || (firstZero >= 0 && at >= firstZero)); at--) {
            reversed.append(pattern.charAt(at) == ',' ? ',' : left > 0 ? digits.charAt(--left) : '0');
        }
        return reversed.reverse().toString();
    }
}
