package io.tidewater.dialect.value;

import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL reads more forms of text than the codecs do, and a few differently. Where the two may disagree, a text is refused. */
public final class InputForms {
    private static final Pattern HEXADECIMAL = Pattern.compile("(?i)\\s*[+-]?(?:0x|nan)");
    private static final Pattern SHORT_NETWORK = Pattern.compile("(?:[\\d.]+|0[xX]\\p{XDigit}+)(?:/\\d+)?");
    private static final Pattern PART_OF_A_TIME =
            Pattern.compile("(?i)\\d|now|today|tomorrow|yesterday|allballs|epoch|infinity");
    private static final Pattern PLAIN_TIME = Pattern.compile(
            "(?:\\d{4,}-\\d+-\\d+[ T]?)?(?:\\d+:[\\d:.]+)?|\\d+ [a-z]+|\\d{6}-\\d\\d-\\d\\d \\d\\d:\\d\\d:[\\d.]+\\+00");
    /** Only some dates may stand before a time, and only some zones after it. */
    private static final Pattern TIME = Pattern.compile("\\s*(\\d{4}-\\d+-\\d+ +)?\\d+:");

    private static final String SMALL_UNIT = "\\d\\s*(?:[ush]|ms|m\\b|min|mic|millis)";
    /** Numbers that run together, a tie below the microsecond, "ago" without a unit, or a time of day beside another or beside a fraction. */
    private static final Pattern ODD_INTERVAL =
            Pattern.compile("(?i)\\d-\\d+[-+]|\\.\\d{6}5|\\d[\\s@]*ago" + "|:.* [+-]?\\d*\\.\\d|\\.\\d+\\s*[a-z].*:"
                    + "|(?:\\d:|\\.\\d+\\s*s).*" + SMALL_UNIT + "|" + SMALL_UNIT + ".*(?:\\d:|\\.\\d+\\s*(?:s|$))");

    private static final Pattern MINUTES_AND_SECONDS = Pattern.compile("[ T]\\d+:\\d+\\.");
    private static final Pattern INTEGER_AND_MORE = Pattern.compile("\\s*[+-]?\\d++(?=.)");

    private InputForms() {}

    /** Checks a text that a codec has accepted. */
    static void confirm(String text, SqlType type) {
        if (type.is(Kind.INTERVAL)
                ? ODD_INTERVAL.matcher(text).find()
                : type.kind().isDateTime() && MINUTES_AND_SECONDS.matcher(text).find()) {
            throw unreadable(text, type);
        } else if (type.is(Kind.TIME)) {
            Matcher time = TIME.matcher(text);
            if (!time.lookingAt() || text.contains("/")) {
                throw unreadable(text, type);
            } else if (time.group(1) != null) {
                ValueText.parse(text, SqlType.TIMESTAMP, ZoneOffset.UTC);
            }
        }
    }

    /** The error for a text that a codec has rejected. */
    public static PgException rejection(PgException error, String text, SqlType type) {
        Matcher digits = INTEGER_AND_MORE.matcher(text);
        if (type.kind().isInteger() && digits.lookingAt()) {
            // An overflow is met before whatever follows the digits.
            ValueText.parse(digits.group(), type, ZoneOffset.UTC);
        }
        boolean uncertain = switch (type.kind()) {
            case FLOAT4, FLOAT8 -> HEXADECIMAL.matcher(text).lookingAt();
            case OPAQUE -> SHORT_NETWORK.matcher(text).matches();
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                error.state() != SqlState.FEATURE_NOT_SUPPORTED
                        && PART_OF_A_TIME.matcher(text).find()
                        && (error.state() == SqlState.INVALID_DATETIME_FORMAT
                                || !PLAIN_TIME.matcher(text).matches()
                                || (type.is(Kind.TIME) && !TIME.matcher(text).lookingAt()));
            default -> false;
        };
        return uncertain ? unreadable(text, type) : error;
    }

    private static PgException unreadable(String text, SqlType type) {
        return new PgException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "invalid or unsupported input syntax for type " + type + ": \"" + text + "\"");
    }
}
