package io.tidewater.dialect.value;

import com.google.common.math.LongMath;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.DateTimes;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.TimeZones;
import io.tidewater.pgsql.codec.WallClock;
import io.tidewater.pgsql.codec.ZoneDatabase;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Calendar arithmetic on microseconds since 1970. The greatest long and its negation are the infinities. */
public final class Timestamps {
    public static final long SECOND = DateTimes.MICROS_PER_SECOND;
    public static final long MINUTE = 60 * SECOND;
    public static final long HOUR = 60 * MINUTE;
    public static final long DAY = DateTimes.MICROS_PER_DAY;

    private static final long INFINITY = DateTimes.TIMESTAMP_INFINITY;
    public static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
    public static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();
    private static final long EARLIEST = FIRST_DAY * DAY;
    private static final long END_SINCE_2000 = 9_223_371_331_200_000_000L;

    private static final WallClock UTC = new WallClock(ZoneOffset.UTC);

    /** It is asked for each row, and there are only so many zones and offsets. */
    private static final Map<String, ZoneId> ZONES = new ConcurrentHashMap<>();

    /** What PostgreSQL may know and the mirror does not: POSIX rules, distant offsets, and a few files. */
    private static final Pattern UNREAD_ZONE =
            Pattern.compile("(?i)([a-z]*|<[^>]*>)[+-]?\\d.*|posix(/.*|rules)|roc|factory|localtime");

    private Timestamps() {}

    public static boolean isFinite(long micros) {
        return micros > -INFINITY && micros < INFINITY;
    }

    static long checked(long micros) {
        if (micros < EARLIEST && micros != -INFINITY) {
            throw new ArithmeticException();
        }
        return micros;
    }

    public static long ofDay(long day) {
        if (Math.abs(day) == DateTimes.DATE_INFINITY) {
            return Long.signum(day) * INFINITY;
        }
        long micros = LongMath.saturatedMultiply(day, DAY);
        if (!isFinite(micros)) {
            throw tooLate();
        }
        return micros;
    }

    public static PgException tooLate() {
        return PgException.unsupported("computing with a date after the year 294246");
    }

    /** PostgreSQL counts from 2000, and so has timestamps for thirty years after the last of these. */
    public static long later(long micros, long elapsed) {
        long sum = LongMath.saturatedAdd(micros, elapsed);
        if (sum == INFINITY && micros - DateTimes.EPOCH_2000_MICROS < END_SINCE_2000 - elapsed) {
            throw tooLate();
        } else if (!isFinite(sum)) {
            throw new ArithmeticException();
        }
        return sum;
    }

    public static long plusDays(long date, long days) {
        return isFinite(date) ? ofFiniteDay(day(date) + days) : date;
    }

    private static long ofFiniteDay(long day) {
        if (day < FIRST_DAY || day > LAST_DAY) {
            throw new ArithmeticException();
        }
        return ofDay(day);
    }

    public static long day(long micros) {
        return isFinite(micros) ? Math.floorDiv(micros, DAY) : Long.signum(micros) * DateTimes.DATE_INFINITY;
    }

    public static LocalDateTime local(long micros) {
        return LocalDateTime.ofEpochSecond(
                Math.floorDiv(micros, SECOND), (int) Math.floorMod(micros, SECOND) * 1000, ZoneOffset.UTC);
    }

    public static long micros(LocalDateTime local) {
        return Math.addExact(
                Math.multiplyExact(local.toEpochSecond(ZoneOffset.UTC), SECOND),
                local.get(ChronoField.MICRO_OF_SECOND));
    }

    /** The zone with a Java id, which is how zones are passed to functions. */
    public static ZoneId zone(String id) {
        ZoneId known = ZONES.get(id);
        return known != null ? known : ZONES.computeIfAbsent(id, TimeZones::ofId);
    }

    /** The Java id of the zone that PostgreSQL knows by a name, in a session with this zone. */
    public static String zoneId(String name, String sessionZone) {
        return TimeZones.find(name, ZoneDatabase.of(zone(sessionZone)))
                .orElseThrow(() -> UNREAD_ZONE.matcher(name).matches()
                        ? PgException.unsupported("the time zone \"" + name + "\"")
                        : new PgException(
                                SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized"))
                .getId();
    }

    public static String zoneId(Interval offset) {
        if (offset.months() != 0 || offset.days() != 0) {
            throw new PgException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "interval time zone \"" + offset + "\" must not include months or days");
        } else if (Math.abs(offset.micros() / SECOND) > ZoneOffset.MAX.getTotalSeconds()) {
            throw PgException.unsupported("a time zone that is over 18 hours from UTC");
        }
        return ZoneOffset.ofTotalSeconds((int) (offset.micros() / SECOND)).getId();
    }

    public static WallClock clock(String zone) {
        return new WallClock(zone(zone));
    }

    public static long plus(long micros, Interval span) {
        return plus(micros, span, UTC);
    }

    /** Months and days move the wall clock, each in turn, and the rest is elapsed time. */
    public static long plus(long instant, Interval span, WallClock clock) {
        if (!isFinite(instant)) {
            return instant;
        }
        long moved = instant;
        if (span.months() != 0) {
            moved = clock.toInstant(micros(local(clock.toLocal(moved)).plusMonths(span.months())));
            checked(moved);
        }
        if (span.days() != 0) {
            moved = clock.toInstant(Math.addExact(clock.toLocal(moved), Math.multiplyExact(span.days(), DAY)));
            checked(moved);
        }
        return later(moved, span.micros());
    }

    public static long elapsed(long later, long earlier) {
        requireFinite(later, earlier);
        return Math.subtractExact(later, earlier);
    }

    public static Interval between(long later, long earlier) {
        long micros = elapsed(later, earlier);
        return new Interval(0, Math.toIntExact(micros / DAY), micros % DAY);
    }

    /** The difference field by field, borrowing the length of the earlier value's month. */
    public static Interval age(long later, long earlier) {
        if (!isFinite(later) || !isFinite(earlier)) {
            throw PgException.unsupported("the age of an infinite date or timestamp");
        } else if (later < earlier) {
            return Intervals.negate(age(/* later= */ earlier, /* earlier= */ later));
        }
        LocalDateTime to = local(later);
        LocalDateTime from = local(earlier);
        long micros = Math.floorMod(later, DAY) - Math.floorMod(earlier, DAY);
        int days = to.getDayOfMonth() - from.getDayOfMonth() - (micros < 0 ? 1 : 0);
        int months =
                (to.getYear() - from.getYear()) * 12 + to.getMonthValue() - from.getMonthValue() - (days < 0 ? 1 : 0);
        return new Interval(
                months, days < 0 ? days + from.toLocalDate().lengthOfMonth() : days, Math.floorMod(micros, DAY));
    }

    public static long bin(Interval stride, long micros, long origin) {
        if (!isFinite(micros)) {
            return micros;
        }
        requireFinite(origin, origin);
        if (stride.months() != 0) {
            throw new PgException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "timestamps cannot be binned into intervals containing months or years");
        }
        long width = Intervals.span(stride);
        if (width <= 0) {
            throw new PgException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
        }
        return micros - Math.floorMod(Math.subtractExact(micros, origin), width);
    }

    /** Rounds to so many decimals of a second, with ties away from {@code origin}. */
    public static long round(long micros, long digits, long origin) {
        long unit = LongMath.pow(10, 6 - Math.clamp(digits, 0, 6));
        return isFinite(micros) ? LongMath.divide(micros - origin, unit, RoundingMode.HALF_UP) * unit + origin : micros;
    }

    public static long ofEpoch(double seconds) {
        if (Double.isInfinite(seconds)) {
            return seconds > 0 ? INFINITY : -INFINITY;
        }
        // PostgreSQL rounds the distance from 2000.
        double since2000 = (seconds - (double) (DateTimes.EPOCH_2000_MICROS / SECOND)) * SECOND;
        return later(DateTimes.EPOCH_2000_MICROS, Intervals.nearest(since2000));
    }

    /** Years before Christ are negative, and there is no year 0. */
    public static long ofDate(long year, long month, long day) {
        if (year == 0) {
            throw new DateTimeException("No year 0");
        }
        return ofFiniteDay(LocalDate.of((int) (year < 0 ? year + 1 : year), (int) month, (int) day)
                .toEpochDay());
    }

    public static long ofTime(long hour, long minute, double second) {
        long rounded = Intervals.nearest(second * SECOND);
        long micros = hour * HOUR + minute * MINUTE + rounded;
        if (hour < 0 || minute < 0 || minute > 59 || rounded < 0 || rounded > MINUTE || micros > DAY) {

            throw new PgException(SqlState.DATETIME_FIELD_OVERFLOW, "time field value out of range");
        }
        return micros;
    }

    public static void requireFinite(long first, long second) {
        if (!isFinite(first) || !isFinite(second)) {
            throw new PgException(SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates or timestamps");
        }
    }
}
