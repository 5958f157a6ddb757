package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PgType;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads one date, time or timestamp. Dates may be ISO ({@code 2024-03-09}, {@code 20240309}), American ({@code
 * 3/9/2024}) or name their month; years need at least three digits.
 */
final class DateTimeParser {
    private static final int MAX_LENGTH = 128;
    private static final int UNSET = -1;

    private final PgType type;
    private final byte[] bytes;
    private final int from;
    private final int to;
    private final ZoneId sessionZone;
    private int at;
    private int year = UNSET;
    private int month = UNSET;
    private int day = UNSET;
    private long time = UNSET;
    private boolean beforeChrist;
    private @Nullable ZoneId zone;

    private DateTimeParser(PgType type, byte[] bytes, int from, int to, ZoneId sessionZone) {
        this.sessionZone = sessionZone;
        this.type = type;
        this.bytes = bytes;
        this.from = from;
        this.to = to;
        this.at = from;
    }

    static long parse(PgType type, byte[] bytes, int from, int to, ZoneId sessionZone) {
        if (to - from > MAX_LENGTH) {
            throw Strings.invalid(type, bytes, from, to);
        }
        if (type != PgType.TIME && from < to && !Strings.isDigit(bytes[from])) {
            long infinity = type == PgType.DATE ? DateTimes.DATE_INFINITY : DateTimes.TIMESTAMP_INFINITY;
            switch (Ascii.toLowerCase(Strings.trimmed(bytes, from, to))) {
                case "infinity", "+infinity" -> {
                    return infinity;
                }
                case "-infinity" -> {
                    return -infinity;
                }
                case "epoch" -> {
                    return 0;
                }
                default -> {}
            }
        }
        var parser = new DateTimeParser(type, bytes, from, to, sessionZone);
        parser.readFields();
        return parser.value();
    }

    private void readFields() {
        while (at < to) {
            int c = peek();
            if (Strings.isSpace(c) || c == ',') {
                at++;
            } else if (Strings.isDigit(c)) {
                readNumericField();
            } else if ((c == '+' || c == '-') && (time != UNSET || hasDate())) {
                readOffset();
            } else if (c == '-' && (year != UNSET || month != UNSET || day != UNSET)) {
                at++; // As in 9-Mar-2024.
            } else {
                readWord();
            }
        }
    }

    private void readNumericField() {
        int start = at;
        int first = number();
        int digits = at - start;
        int separator = peek();
        if (accept(':')) {
            int minute = number();
            readSeconds(first, minute, accept(':') ? number() : 0);
        } else if (digits == 6 && (hasDate() || type == PgType.TIME)) {
            readSeconds(first / 10_000, first / 100 % 100, first % 100);
        } else if (month == UNSET && isDateSeparator(separator) && at + 1 < to && Strings.isDigit(bytes[at + 1])) {
            at++;
            int second = number();
            require(year == UNSET && day == UNSET && accept(separator));
            int lastStart = at;
            int third = number();
            require(digits > 2 || at - lastStart > 2);
            year = digits > 2 ? first : third;
            month = digits > 2 ? second : first;
            day = digits > 2 ? third : second;
        } else if (digits == 8 && year == UNSET && month == UNSET && day == UNSET) {
            year = first / 10_000;
            month = first / 100 % 100;
            day = first % 100;
        } else if (digits > 2) {
            require(year == UNSET && digits <= 4);
            year = first;
        } else {
            require(day == UNSET && (year == UNSET || month != UNSET));
            day = first;
        }
    }

    private static boolean isDateSeparator(int c) {
        return c == '-' || c == '/' || c == '.';
    }

    private void readSeconds(int hour, int minute, int second) {
        require(time == UNSET);
        long fraction = 0;
        if (peek() == '.') {
            require(at - from > 5 && (bytes[at - 3] != ':' || bytes[at - 6] == ':'));
            int start = at++;
            for (long unit = 100_000; Strings.isDigit(peek()); unit /= 10) {
                fraction += unit * (bytes[at++] - '0');
            }
            if (at - start > 7) {
                fraction = (long) Math.rint(Double.parseDouble(new String(bytes, start, at - start, US_ASCII)) * 1e6);
            }
        }
        time = ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND + fraction;
        if (hour > 24 || minute > 59 || second > 60 || time > DateTimes.MICROS_PER_DAY) {
            throw fieldOutOfRange();
        }
    }

    private void readOffset() {
        int sign = bytes[at++] == '-' ? -1 : 1;
        int start = at;
        int hours = number();
        int minutes = 0;
        int seconds = 0;
        if (accept(':')) {
            minutes = number();
            seconds = accept(':') ? number() : 0;
        } else if (at - start > 2) {
            minutes = hours % 100;
            hours /= 100;
        }
        if (hours > 15 || minutes > 59 || seconds > 59) {
            throw new PgException(
                    SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    "time zone displacement out of range: " + Strings.shown(bytes, from, to));
        }
        require(zone == null);
        zone = ZoneOffset.ofTotalSeconds(sign * (hours * 3600 + minutes * 60 + seconds));
    }

    private void readWord() {
        int start = at;
        while (Character.isLetter(peek())) {
            at++;
        }
        require(at > start);
        if (at - start == 1 && (bytes[start] | 0x20) == 't' && Strings.isDigit(peek())) {
            return;
        }
        String word = Ascii.toUpperCase(new String(bytes, start, at - start, US_ASCII));
        switch (word) {
            case "BC", "AD" -> beforeChrist = word.equals("BC");
            case "AM", "PM" -> applyMeridiem(word.equals("PM"));
            case "NOW", "TODAY", "TOMORROW", "YESTERDAY" ->
                throw PgException.unsupported("the date or time " + Strings.shown(bytes, from, to));
            case "MON", "TUE", "WED", "THU", "FRI", "SAT", "SUN" -> {}
            default -> readMonthOrZone(word, start);
        }
    }

    private void applyMeridiem(boolean afternoon) {
        long hour = 3600 * DateTimes.MICROS_PER_SECOND;
        require(time != UNSET);
        if (time >= 13 * hour) {
            throw fieldOutOfRange();
        }
        time = time % (12 * hour) + (afternoon ? 12 * hour : 0);
    }

    private void readMonthOrZone(String word, int start) {
        for (Month named : Month.values()) {
            if (named.name().equals(word) || (word.length() == 3 && named.name().startsWith(word))) {
                require(month == UNSET);
                month = named.getValue();
                return;
            }
        }
        while (at < to && !Strings.isSpace(peek())) {
            at++;
        }
        String name = new String(bytes, start, at - start, UTF_8);
        Optional<ZoneId> named = TimeZones.find(name, ZoneDatabase.of(sessionZone));
        if (named.isEmpty() && name.contains("/")) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
        }
        require(zone == null && named.isPresent());
        zone = named.get();
    }

    private long value() {
        if (type == PgType.TIME) {
            require(time != UNSET && (hasDate() || (year == UNSET && month == UNSET && day == UNSET)));
            return time;
        }
        require(hasDate());
        long epochDay;
        try {
            epochDay = LocalDate.of(beforeChrist ? 1 - year : year, month, day).toEpochDay();
        } catch (DateTimeException e) {
            throw fieldOutOfRange();
        }
        if (year == 0) {
            throw fieldOutOfRange();
        }
        if (type == PgType.DATE) {
            return DateTimes.checkedDate(epochDay);
        }
        long micros = Math.max(time, 0);
        if (type == PgType.TIMESTAMPTZ) {
            long localSeconds = epochDay * 86_400 + micros / DateTimes.MICROS_PER_SECOND;
            micros -= DateTimes.offsetOfLocal(localSeconds, zone != null ? zone : sessionZone)
                    * DateTimes.MICROS_PER_SECOND;
        }
        return DateTimes.timestamp(epochDay, micros);
    }

    private boolean hasDate() {
        return year != UNSET && month != UNSET && day != UNSET;
    }

    private int number() {
        require(Strings.isDigit(peek()));
        int value = 0;
        while (Strings.isDigit(peek())) {
            if (value > 9_999_999) {
                throw fieldOutOfRange();
            }
            value = value * 10 + (bytes[at++] - '0');
        }
        return value;
    }

    private int peek() {
        return at < to ? bytes[at] : 0;
    }

    private boolean accept(int c) {
        boolean matches = peek() == c;
        at += matches ? 1 : 0;
        return matches;
    }

    private void require(boolean condition) {
        if (!condition) {
            throw Strings.invalid(type, bytes, from, to);
        }
    }

    private PgException fieldOutOfRange() {
        return new PgException(
                SqlState.DATETIME_FIELD_OVERFLOW,
                "date/time field value out of range: " + Strings.shown(bytes, from, to));
    }
}
