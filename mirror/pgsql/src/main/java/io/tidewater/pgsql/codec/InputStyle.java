package io.tidewater.pgsql.codec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PgType;
import java.util.List;
import java.util.regex.Pattern;

/** How a session's styles change the meaning of text. The codecs read only the usual ones, so text is respelled for them. */
public record InputStyle(DateStyle.Order order, IntervalStyle intervals, OwnAbbreviations abbreviations) {
    public static final InputStyle USUAL = new InputStyle(DateStyle.Order.MDY, IntervalStyle.POSTGRES);

    private static final List<PgType> DATED = List.of(PgType.DATE, PgType.TIME, PgType.TIMESTAMP, PgType.TIMESTAMPTZ);
    private static final Pattern YEAR_LAST = Pattern.compile("(?<![\\d/.:-])(\\d{1,2})([-/.])0*(\\d{1,8})\\2(\\d{3,})");
    private static final Pattern ONE_SIGN = Pattern.compile("[\\s@]*-((?:[^+-]|(?<=\\d)-)*)");

    public InputStyle(DateStyle.Order order, IntervalStyle intervals) {
        this(order, intervals, OwnAbbreviations.NONE);
    }

    /** Whether some text for the type means something else than it usually does. */
    public boolean affects(PgType type) {
        PgType scalar = type.isArray() ? type.element() : type;
        return scalar == PgType.INTERVAL
                ? intervals == IntervalStyle.SQL_STANDARD
                : order != DateStyle.Order.MDY && DATED.contains(scalar);
    }

    /** Text that means under the usual styles what this means here. A range may go by the type of its bounds. */
    public String respell(String text, PgType type) {
        if (!affects(type)) {
            return text;
        } else if (type == PgType.INTERVAL) {
            return signsSpelledOut(text);
        } else if (type == PgType.INTERVAL_ARRAY) {
            PgArray array = PgArray.parse(text);
            return new PgArray(
                            array.dimensions(),
                            array.elements().stream()
                                    .map(each -> each == null ? null : signsSpelledOut(each))
                                    .toList())
                    .toString();
        }
        return YEAR_LAST.matcher(text).replaceAll(date -> {
            if (order == DateStyle.Order.YMD) {
                throw new PgException(
                        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
            }
            return date.group(3).length() > 2 ? "$0" : "$3$2$1$2$4";
        });
    }

    /** In the standard, a leading minus that is the only sign applies to every field. */
    static String signsSpelledOut(String interval) {
        var signed = ONE_SIGN.matcher(interval);
        if (!signed.matches()) {
            return interval;
        }
        return "-" + signed.group(1).strip().replaceAll("(?<=[\\s,a-zA-Z])(?=[\\d.])", "-");
    }
}
