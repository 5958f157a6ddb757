package io.tidewater.dialect.value;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.tidewater.pgwire.PgException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The patterns of {@code to_char} for numbers that are made of digits, separators and plain text around them. */
public final class NumberFormat {
    private static final Pattern SHAPE = Pattern.compile(
            "(?<fill>FM)?(?<before>[$£€ (]*)(?<sign>S)?(?<whole>[09][09,G]*)?(?:(?<point>[.D])(?<fraction>[09]*))?(?<after>[%$£€ )]*)");

    private NumberFormat() {}

    private static final int DOUBLE_DIGITS = 15;

    /** PostgreSQL rounds a double's exact binary value, and shows no more digits than a double has. */
    public static String format(double value, String pattern) {
        int places = CharMatcher.anyOf("09").countIn(pattern.replaceFirst("^[^.Dd]*", ""));
        if (!Double.isFinite(value) || Math.abs(value) + 1 >= Math.pow(10, DOUBLE_DIGITS - places)) {
            throw PgException.unsupported("to_char of a double with more than " + DOUBLE_DIGITS + " digits");
        }
        BigDecimal rounded = new BigDecimal(value).setScale(places, RoundingMode.HALF_EVEN);
        return format(rounded, Math.copySign(1, value) < 0, pattern);
    }

    public static String format(BigDecimal value, String pattern) {
        return format(value, false, pattern);
    }

    private static String format(BigDecimal value, boolean negative, String pattern) {
        Matcher shape = SHAPE.matcher(Ascii.toUpperCase(pattern));
        if (!shape.matches() || shape.group("whole") == null) {
            throw PgException.unsupported("the number pattern \"" + pattern + "\"");
        }
        boolean trim = shape.group("fill") != null;
        String wholePattern = shape.group("whole").replace('G', ',');
        String fractionPattern = Objects.requireNonNullElse(shape.group("fraction"), "");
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
        String sign = negative || rounded.signum() < 0 ? "-" : shape.group("sign") != null ? "+" : trim ? "" : " ";
        String padding = trim ? "" : " ".repeat(wholePattern.length() - body.length());
        String tail = fractionPattern.isEmpty() ? "" : "." + fraction;
        if (shape.group("point") != null && fractionPattern.isEmpty()) {
            throw PgException.unsupported("a number pattern that ends in its point");
        }
        return shape.group("before") + padding + sign + body + tail + shape.group("after");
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
