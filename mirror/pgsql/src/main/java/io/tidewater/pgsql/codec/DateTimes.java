package io.tidewater.pgsql.codec;

import com.google.common.math.LongMath;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import org.jspecify.annotations.Nullable;

/** Dates as days and timestamps as microseconds since 1970, in the Gregorian calendar at all times. */
public final class DateTimes {
    public static final long DATE_INFINITY = Integer.MAX_VALUE;
    public static final long TIMESTAMP_INFINITY = Long.MAX_VALUE;
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

    /** PostgreSQL's binary forms count from 2000. */
    public static final long EPOCH_2000_DAYS = 10_957;

    public static final long EPOCH_2000_MICROS = EPOCH_2000_DAYS * MICROS_PER_DAY;

    private static final long MIN_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
    private static final long MAX_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();

    private DateTimes() {}

    static long checkedDate(long day) {
        if (day < MIN_DAY || day > MAX_DAY) {
            throw outOfRange("date");
        }
        return day;
    }

    /** The timestamp {@code micros} after the start of a day. The last one that a long holds is in 294247. */
    static long timestamp(long day, long micros) {
        long start = LongMath.saturatedMultiply(day + Math.floorDiv(micros, MICROS_PER_DAY), MICROS_PER_DAY);
        long value = LongMath.saturatedAdd(start, Math.floorMod(micros, MICROS_PER_DAY));
        if (value < MIN_DAY * MICROS_PER_DAY || value == TIMESTAMP_INFINITY) {
            throw outOfRange("timestamp");
        }
        return value;
    }

    static long dateFromBinary(int days) {
        return days == Integer.MAX_VALUE || days == Integer.MIN_VALUE
                ? Integer.signum(days) * DATE_INFINITY
                : checkedDate(days + EPOCH_2000_DAYS);
    }

    static int dateToBinary(long day) {
        return day >= DATE_INFINITY
                ? Integer.MAX_VALUE
                : day <= -DATE_INFINITY ? Integer.MIN_VALUE : (int) (day - EPOCH_2000_DAYS);
    }

    static long timestampFromBinary(long micros) {
        return micros == Long.MAX_VALUE || micros == Long.MIN_VALUE
                ? Long.signum(micros) * TIMESTAMP_INFINITY
                : timestamp(EPOCH_2000_DAYS, micros);
    }

    static long timestampToBinary(long micros) {
        return isFinite(micros) ? micros - EPOCH_2000_MICROS : micros > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    static boolean isFinite(long micros) {
        return micros < TIMESTAMP_INFINITY && micros > -TIMESTAMP_INFINITY;
    }

    /** Rounds to the decimals that a type's modifier allows, away from {@code origin} on a tie. */
    static long rounded(DataType type, long micros, long origin) {
        if (!type.hasModifier() || type.typmod() >= 6 || !isFinite(micros)) {
            return micros;
        }
        long unit = LongMath.pow(10, 6 - type.typmod());
        return timestamp(
                0, LongMath.saturatedAdd(origin, LongMath.divide(micros - origin, unit, RoundingMode.HALF_UP) * unit));
    }

    /** The wall-clock time of an instant. */
    public static long toLocal(long micros, ZoneId zone) {
        return isFinite(micros) ? shifted(micros, offsetAt(micros, zone)) : micros;
    }

    /** The instant of a wall-clock time. */
    public static long toInstant(long local, ZoneId zone) {
        if (!isFinite(local)) {
            return local;
        }
        return shifted(local, -offsetOfLocal(Math.floorDiv(local, MICROS_PER_SECOND), zone));
    }

    private static long shifted(long micros, int seconds) {
        return timestamp(0, LongMath.saturatedAdd(micros, seconds * MICROS_PER_SECOND));
    }

    /** Like PostgreSQL, reads a skipped time with the offset before the change and a repeated one with that after. */
    static int offsetOfLocal(long localSeconds, ZoneId zone) {
        int steady = SteadyOffsets.near(localSeconds, zone);
        if (steady != SteadyOffsets.UNSTEADY) {
            return steady;
        }
        // PostgreSQL heeds only the first change from a day before on.
        Instant dayBefore = Instant.ofEpochSecond(localSeconds - 86_400);
        ZoneOffsetTransition change = zone.getRules().nextTransition(dayBefore);
        if (change == null) {
            return zone.getRules().getOffset(dayBefore).getTotalSeconds();
        }
        int after = change.getOffsetAfter().getTotalSeconds();
        return localSeconds - after >= change.toEpochSecond()
                ? after
                : change.getOffsetBefore().getTotalSeconds();
    }

    private static int offsetAt(long micros, ZoneId zone) {
        long seconds = Math.floorDiv(micros, MICROS_PER_SECOND);
        int steady = SteadyOffsets.near(seconds, zone);
        return steady != SteadyOffsets.UNSTEADY
                ? steady
                : zone.getRules().getOffset(Instant.ofEpochSecond(seconds)).getTotalSeconds();
    }

    static void formatDate(long day, Buffer out) {
        if (day >= DATE_INFINITY || day <= -DATE_INFINITY) {
            out.putAscii(day > 0 ? "infinity" : "-infinity");
        } else if (putDay(day, out)) {
            out.putAscii(" BC");
        }
    }

    /** @param zone null for a timestamp without time zone */
    static void formatTimestamp(long micros, @Nullable ZoneId zone, Buffer out) {
        if (!isFinite(micros)) {
            out.putAscii(micros > 0 ? "infinity" : "-infinity");
            return;
        }
        int offset = zone == null ? 0 : offsetAt(micros, zone);
        long time = Math.floorMod(micros, MICROS_PER_DAY) + offset * MICROS_PER_SECOND;
        boolean beforeChrist = putDay(Math.floorDiv(micros, MICROS_PER_DAY) + Math.floorDiv(time, MICROS_PER_DAY), out);
        out.put(' ');
        formatTime(Math.floorMod(time, MICROS_PER_DAY), out);
        if (zone != null) {
            out.put(offset < 0 ? '-' : '+');
            out.putDigits(Math.abs(offset) / 3600, 2);
            for (int unit = 3600; unit > 1 && offset % unit != 0; unit /= 60) {
                out.put(':');
                out.putDigits(Math.abs(offset) % unit / (unit / 60), 2);
            }
        }
        if (beforeChrist) {
            out.putAscii(" BC");
        }
    }

    /** Returns whether the day is before Christ. */
    private static boolean putDay(long day, Buffer out) {
        LocalDate date = LocalDate.ofEpochDay(day);
        int year = date.getYear();
        out.putDigits(year > 0 ? year : 1 - year, 4);
        out.put('-');
        out.putDigits(date.getMonthValue(), 2);
        out.put('-');
        out.putDigits(date.getDayOfMonth(), 2);
        return year <= 0;
    }

    /** Prints a span as hours, minutes and seconds, without its sign. */
    static void formatTime(long micros, Buffer out) {
        long seconds = Math.abs(micros / MICROS_PER_SECOND);
        out.putDigits(seconds / 3600, 2);
        out.put(':');
        out.putDigits(seconds / 60 % 60, 2);
        out.put(':');
        out.putDigits(seconds % 60, 2);
        long fraction = Math.abs(micros % MICROS_PER_SECOND);
        if (fraction != 0) {
            int digits = 6;
            for (; fraction % 10 == 0; fraction /= 10) {
                digits--;
            }
            out.put('.');
            out.putDigits(fraction, digits);
        }
    }

    private static PgException outOfRange(String what) {
        return new PgException(SqlState.DATETIME_FIELD_OVERFLOW, what + " out of range");
    }
}
