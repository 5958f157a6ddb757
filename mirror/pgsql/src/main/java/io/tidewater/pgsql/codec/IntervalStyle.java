package io.tidewater.pgsql.codec;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.LongStream;

/** The setting of that name. */
public enum IntervalStyle {
    POSTGRES,
    POSTGRES_VERBOSE,
    SQL_STANDARD,
    ISO_8601;

    /** Years, months, days, hours and minutes, and then the seconds in microseconds. */
    private static long[] fields(Interval span) {
        long minutes = span.micros() / 60_000_000;
        return new long[] {
            span.months() / 12, span.months() % 12, span.days(), minutes / 60, minutes % 60, span.micros() % 60_000_000
        };
    }

    public static IntervalStyle named(String name) {
        return valueOf(Ascii.toUpperCase(name));
    }

    public String print(Interval span) {
        return switch (this) {
            case POSTGRES -> span.toString();
            case POSTGRES_VERBOSE -> verbose(fields(span));
            case SQL_STANDARD -> standard(span, fields(span));
            case ISO_8601 -> iso(fields(span));
        };
    }

    private static String amount(int field, long value) {
        return BigDecimal.valueOf(value, field == 5 ? 6 : 0)
                .stripTrailingZeros()
                .toPlainString();
    }

    private static String iso(long[] fields) {
        var date = new StringBuilder("P");
        var time = new StringBuilder();
        for (int i = 0; i < fields.length; i++) {
            if (fields[i] != 0) {
                (i < 3 ? date : time).append(amount(i, fields[i])).append("YMDHMS".charAt(i));
            }
        }
        return !time.isEmpty() ? date + "T" + time : date.length() > 1 ? date.toString() : "PT0S";
    }

    /** The sign of the first field is that of the whole, and shows as "ago". */
    private static String verbose(long[] fields) {
        List<String> units = List.of("year", "mon", "day", "hour", "min", "sec");
        long sign = Long.signum(
                LongStream.of(fields).filter(field -> field != 0).findFirst().orElse(0));
        var text = new StringBuilder("@");
        for (int i = 0; i < fields.length; i++) {
            if (fields[i] != 0) {
                String amount = amount(i, sign * fields[i]);
                boolean singular = amount.equals("1") || (i == 5 && amount.equals("-1"));
                text.append(' ').append(amount).append(' ').append(units.get(i)).append(singular ? "" : "s");
            }
        }
        return text + (sign == 0 ? " 0" : sign < 0 ? " ago" : "");
    }

    /** The standard has one sign, and either months or days and time. Anything else gets all parts, each signed. */
    private static String standard(Interval span, long[] fields) {
        boolean negative = LongStream.of(fields).anyMatch(field -> field < 0);
        boolean positive = LongStream.of(fields).anyMatch(field -> field > 0);
        String months = Math.abs(fields[0]) + "-" + Math.abs(fields[1]);
        long days = Math.abs(fields[2]);
        String time = "%d:%02d:%s%s"
                .formatted(
                        Math.abs(fields[3]),
                        Math.abs(fields[4]),
                        Math.abs(fields[5]) < 10_000_000 ? "0" : "",
                        amount(5, Math.abs(fields[5])));
        if ((negative && positive) || (span.months() != 0 && (days != 0 || span.micros() != 0))) {
            return sign(span.months()) + months + " " + sign(span.days()) + days + " " + sign(span.micros()) + time;
        } else if (!negative && !positive) {
            return "0";
        }
        return (negative ? "-" : "") + (span.months() != 0 ? months : days != 0 ? days + " " + time : time);
    }

    private static String sign(long value) {
        return value < 0 ? "-" : "+";
    }

    @Override
    public String toString() {
        return Ascii.toLowerCase(name());
    }
}
