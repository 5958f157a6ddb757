package io.tidewater.dialect.value;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.WallClock;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.HashMap;
import java.util.Map;

/** What {@code extract} reads and {@code date_trunc} cuts to. */
public enum TimeField {
    MICROSECOND("microseconds us usec usecs useconds", 1),
    MILLISECOND("milliseconds ms msec msecs mseconds", 1000),
    SECOND("seconds s sec secs", Timestamps.SECOND),
    MINUTE("minutes m min mins", Timestamps.MINUTE),
    HOUR("hours h hr hrs", Timestamps.HOUR),
    DAY("days d", Timestamps.DAY),
    WEEK("weeks w", 7 * Timestamps.DAY),
    MONTH("months mon mons", 31 * Timestamps.DAY),
    QUARTER("qtr", 92 * Timestamps.DAY),
    YEAR("years y yr yrs", 366 * Timestamps.DAY),
    DECADE("decades dec decs", 3660 * Timestamps.DAY),
    CENTURY("centuries c cent", 36_600 * Timestamps.DAY),
    MILLENNIUM("millennia mil mils", 366_000 * Timestamps.DAY),
    DOW("", 0),
    ISODOW("", 0),
    DOY("", 0),
    ISOYEAR("", 0),
    EPOCH("", 0);

    private static final long SECONDS_PER_YEAR = 31_557_600;
    private static final Map<String, TimeField> BY_NAME = new HashMap<>();

    static {
        for (TimeField field : values()) {
            Splitter.on(' ')
                    .omitEmptyStrings()
                    .split(field + " " + field.aliases)
                    .forEach(name -> BY_NAME.put(name, field));
        }
    }

    private final String aliases;
    private final long longest;

    TimeField(String aliases, long longest) {
        this.aliases = aliases;
        this.longest = longest;
    }

    public static TimeField of(String name) {
        String lowerCase = Ascii.toLowerCase(name);
        TimeField field = BY_NAME.get(lowerCase);
        if (field != null) {
            return field;
        }
        throw lowerCase.equals("julian") || lowerCase.startsWith("timezone")
                ? PgException.unsupported("unit \"" + name + "\"")
                : new PgException(SqlState.INVALID_PARAMETER_VALUE, "unit \"" + name + "\" not recognized");
    }

    /** The most microseconds that one of this unit lasts; 0 if it is no unit. */
    public long longest() {
        return longest;
    }

    public boolean isWithinDay() {
        return compareTo(DAY) < 0;
    }

    /** How many digits of what {@code read} gives lie after the point. */
    public int scale() {
        return this == SECOND || this == EPOCH ? 6 : this == MILLISECOND ? 3 : 0;
    }

    /** Whether the field grows with time, and so is infinite for the infinities. The others are null for them. */
    public boolean isMonotonic() {
        return this == EPOCH || this == ISOYEAR || (compareTo(YEAR) >= 0 && longest > 0);
    }

    /** The field of a finite timestamp. */
    public long read(long micros) {
        return switch (this) {
            case MICROSECOND, MILLISECOND, SECOND -> Math.floorMod(micros, Timestamps.MINUTE);
            case MINUTE -> Math.floorMod(micros, Timestamps.HOUR) / Timestamps.MINUTE;
            case HOUR -> Math.floorMod(micros, Timestamps.DAY) / Timestamps.HOUR;
            case DOW -> (daysSinceMonday(micros) + 1) % 7;
            case ISODOW -> daysSinceMonday(micros) + 1;
            case EPOCH -> micros;
            default -> read(LocalDate.ofEpochDay(Timestamps.day(micros)));
        };
    }

    private long read(LocalDate date) {
        int year = date.getYear();
        return switch (this) {
            case DAY -> date.getDayOfMonth();
            case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case MONTH -> date.getMonthValue();
            case QUARTER -> Math.ceilDiv(date.getMonthValue(), 3);
            case YEAR -> withoutZero(year);
            case DECADE -> Math.floorDiv(year, 10);
            case CENTURY -> withoutZero(Math.ceilDiv(year, 100));
            case MILLENNIUM -> withoutZero(Math.ceilDiv(year, 1000));
            case DOY -> date.getDayOfYear();
            case ISOYEAR -> withoutZero(date.get(IsoFields.WEEK_BASED_YEAR));
            default -> throw notFor("date");
        };
    }

    public long read(Interval value) {
        int years = value.months() / 12;
        return switch (this) {
            case MICROSECOND, MILLISECOND, SECOND -> value.micros() % Timestamps.MINUTE;
            case MINUTE -> value.micros() % Timestamps.HOUR / Timestamps.MINUTE;
            case HOUR -> value.micros() / Timestamps.HOUR;
            case DAY -> value.days();
            case MONTH -> value.months() % 12;
            case QUARTER -> value.months() % 12 / 3 + 1L;
            case YEAR -> years;
            case DECADE, CENTURY, MILLENNIUM -> years / years();
            case EPOCH -> {
                long rest = Intervals.span(new Interval(value.months() % 12, value.days(), value.micros()));
                try {
                    yield Math.addExact(Math.multiplyExact(years * SECONDS_PER_YEAR, Timestamps.SECOND), rest);
                } catch (ArithmeticException _) {
                    throw Intervals.tooLong();
                }
            }
            case WEEK, DOW, ISODOW, DOY, ISOYEAR -> throw notFor("interval");
        };
    }

    /** What {@code date_part} makes of a field that was read, with its very roundings. */
    public double approximate(long read) {
        long seconds = read / Timestamps.SECOND;
        long micros = read % Timestamps.SECOND;
        return switch (this) {
            case SECOND -> seconds + micros / 1e6;
            case MILLISECOND -> seconds * 1e3 + micros / 1e3;
            case EPOCH -> read / 1e6;
            default -> (double) read;
        };
    }

    public double approximate(Interval value) {
        if (this != EPOCH) {
            return approximate(read(value));
        }
        return value.micros() / 1e6
                + (double) (SECONDS_PER_YEAR * (value.months() / 12))
                + 86_400.0 * Intervals.DAYS_PER_MONTH * (value.months() % 12)
                + 86_400.0 * value.days();
    }

    /** In microseconds on a clock that is not changed, or 0 if it is no unit or its length varies. */
    long fixedLength() {
        return longest <= WEEK.longest ? longest : 0;
    }

    public long truncate(long micros) {
        if (!Timestamps.isFinite(micros)) {
            return micros;
        }
        // A constant divisor is several times as fast.
        return switch (this) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE -> micros - Math.floorMod(micros, longest);
            case HOUR -> micros - Math.floorMod(micros, Timestamps.HOUR);
            case DAY -> micros - Math.floorMod(micros, Timestamps.DAY);
            case WEEK -> (Timestamps.day(micros) - daysSinceMonday(micros)) * Timestamps.DAY;
            case MONTH -> (Timestamps.day(micros) + 1 - DAY.read(micros)) * Timestamps.DAY;
            default -> firstDay(LocalDate.ofEpochDay(Timestamps.day(micros))).toEpochDay() * Timestamps.DAY;
        };
    }

    /** Within a day the instant keeps its offset, which matters in the hour that a clock repeats. */
    public long truncate(long instant, WallClock clock) {
        long local = clock.toLocal(instant);
        return isWithinDay() ? instant - (local - truncate(local)) : clock.toInstant(truncate(local));
    }

    public Interval truncate(Interval value) {
        if (isWithinDay()) {
            return new Interval(value.months(), value.days(), value.micros() - value.micros() % longest);
        }
        int months = switch (this) {
            case DAY, MONTH -> 1;
            case QUARTER -> 3;
            case YEAR, DECADE, CENTURY, MILLENNIUM -> 12 * years();
            case WEEK -> throw notFor("interval");
            default -> throw notUnit();
        };
        return new Interval(value.months() - value.months() % months, this == DAY ? value.days() : 0, 0);
    }

    private LocalDate firstDay(LocalDate date) {
        return switch (this) {
            case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case YEAR, DECADE -> LocalDate.of(Math.floorDiv(date.getYear(), years()) * years(), 1, 1);
            case CENTURY, MILLENNIUM -> LocalDate.of((Math.ceilDiv(date.getYear(), years()) - 1) * years() + 1, 1, 1);
            default -> throw notUnit();
        };
    }

    /** 1970 began on a Thursday. */
    private static long daysSinceMonday(long micros) {
        return Math.floorMod(Timestamps.day(micros) + 3, 7);
    }

    public PgException notFor(String type) {
        return new PgException(SqlState.FEATURE_NOT_SUPPORTED, "unit \"" + this + "\" not supported for type " + type);
    }

    private PgException notUnit() {
        return new PgException(SqlState.INVALID_PARAMETER_VALUE, "unit \"" + this + "\" not recognized");
    }

    private int years() {
        return (int) (longest / YEAR.longest);
    }

    private static long withoutZero(long year) {
        return year > 0 ? year : year - 1;
    }

    @Override
    public String toString() {
        return Ascii.toLowerCase(name());
    }
}
