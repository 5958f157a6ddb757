package io.tidewater.pgsql.lexer;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.PgArray;
import io.tidewater.pgsql.codec.PgRange;
import io.tidewater.pgsql.type.PgType;
import java.math.BigInteger;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The spellings of numbers that later versions of PostgreSQL read: {@code 1_000}, {@code 0xFF}, {@code 0o17} and {@code 0b11}. */
public final class Numerals {
    /** The first major version that reads them. */
    public static final int SINCE = 16;

    /** It also takes underscores in places that allow none. */
    static final Pattern FORM = Pattern.compile(
            "0x[\\p{XDigit}_]++|0o[0-7_]++|0b[01_]++|(?:\\d[\\d_]*+(?:\\.[\\d_]*+)?|\\.[\\d_]++)(?:e[+-]?[\\d_]++)?",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern WHOLE_TEXT =
            Pattern.compile("(\\s*+[+-]?)(" + FORM.pattern() + ")\\s*+", Pattern.CASE_INSENSITIVE);
    private static final Pattern OID = Pattern.compile("(\\s*+[+-]?)0(?:([xX]\\p{XDigit}++)|(\\d++))\\s*+");
    private static final Set<PgType> NUMBERS = Set.of(PgType.INT2, PgType.INT4, PgType.INT8, PgType.NUMERIC);
    private static final CharMatcher MARKS = CharMatcher.anyOf("_xXoObB");
    private static final Pattern LEADING_ZERO = Pattern.compile("(?<!\\d)0[\\dxX]");
    private static final Pattern STRAY_UNDERSCORE = Pattern.compile("(?<!\\d)_|_(?!\\d)");

    /** More than those of the greatest numeric. */
    private static final int MAX_BITS = 440_000;

    private Numerals() {}

    /** Whether later versions read more spellings of the type, or of its elements. */
    public static boolean hasMoreSpellings(PgType type) {
        return type.isArray() ? hasMoreSpellings(type.element()) : (type == PgType.OID || NUMBERS.contains(type));
    }

    /** Whether the versions may differ on this input of such a type. */
    public static boolean mayDiffer(String text, PgType type) {
        return (type == PgType.OID || type == PgType.OID_ARRAY)
                ? LEADING_ZERO.matcher(text).find()
                : MARKS.matchesAnyOf(text);
    }

    /** The input of such a type as earlier versions spell it. */
    public static String respell(String text, PgType type) {
        if (type.isArray()) {
            return PgArray.parse(text)
                    .map(each -> respell(each, type.element()))
                    .toString();
        }
        return type == PgType.OID ? respellOid(text) : respell(text);
    }

    /** Likewise for a range of numbers. */
    public static String respellRange(String text) {
        if (MARKS.matchesNoneOf(text)) {
            return text;
        }
        PgRange range = PgRange.parse(text);
        return new PgRange(
                        range.empty(),
                        range.lower() == null ? null : respell(range.lower()),
                        range.includesLower(),
                        range.upper() == null ? null : respell(range.upper()),
                        range.includesUpper())
                .toString();
    }

    /** The input of an integer or a numeric as earlier versions spell it. What is no such number is returned as it is. */
    public static String respell(String text) {
        if (MARKS.matchesNoneOf(text)) {
            return text;
        }
        Matcher number = WHOLE_TEXT.matcher(text);
        return number.matches()
                ? plain(number.group(2)).map(digits -> number.group(1) + digits).orElse(text)
                : text;
    }

    /** Likewise for an oid, which they read as C does: without underscores, and in octal after a zero. */
    public static String respellOid(String text) {
        Matcher number = OID.matcher(text);
        if (!number.matches()) {
            return text;
        } else if (number.group(2) != null) {
            return respell(text);
        }
        String octal = number.group(1) + "0o" + number.group(3);
        String plain = respell(octal);
        if (plain.equals(octal)) {
            throw new PgException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type oid: \"" + text + "\"");
        }
        return plain;
    }

    /** @param number what {@link #FORM} has matched */
    static Optional<String> plain(String number) {
        int bitsPerDigit = switch (number.length() > 1 ? Ascii.toLowerCase(number.charAt(1)) : ' ') {
            case 'x' -> 4;
            case 'o' -> 3;
            case 'b' -> 1;
            default -> 0;
        };
        String digits = number.replace("_", "");
        if (bitsPerDigit == 0) {
            return STRAY_UNDERSCORE.matcher(number).find() ? Optional.empty() : Optional.of(digits);
        } else if (number.endsWith("_") || number.contains("__")) {
            return Optional.empty();
        }
        String significant = CharMatcher.is('0').trimLeadingFrom(digits.substring(2));
        if ((long) significant.length() * bitsPerDigit > MAX_BITS) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
        }
        return Optional.of(new BigInteger("0" + significant, 1 << bitsPerDigit).toString());
    }
}
