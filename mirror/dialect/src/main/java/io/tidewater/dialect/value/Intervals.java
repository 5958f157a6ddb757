package io.tidewater.dialect.value;

import static io.tidewater.dialect.value.Timestamps.DAY;
import static io.tidewater.dialect.value.Timestamps.SECOND;

import com.google.common.math.DoubleMath;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Interval;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic on intervals. Overflow throws ArithmeticException. */
public final class Intervals {
    public static final int DAYS_PER_MONTH = 30;
    private static final int SECONDS_PER_DAY = 86_400;

    private Intervals() {}

    /** The length by which intervals compare. */
    public static long span(Interval value) {
        try {
            return Math.addExact(
                    Math.multiplyExact((long) value.months() * DAYS_PER_MONTH + value.days(), DAY), value.micros());
        } catch (ArithmeticException _) {
            throw tooLong();
        }
    }

    /** Within a day of the limits, PostgreSQL 15 overflows in silence, and gives times such as 28:00. */
    public static long clearOfLimits(long micros) {
        if (micros < Long.MIN_VALUE + 2 * DAY || micros > Long.MAX_VALUE - 2 * DAY) {
            throw tooLong();
        }
        return micros;
    }

    public static PgException tooLong() {
        return PgException.unsupported("this use of an interval of over 290,000 years");
    }

    /** PostgreSQL 15 lets the parts overflow in silence. */
    public static Interval of(long months, long days, long minutes, double seconds) {
        if (!Double.isFinite(seconds)) {
            throw new ArithmeticException();
        }
        try {
            return new Interval(
                    Math.toIntExact(months),
                    Math.toIntExact(days),
                    Math.addExact(minutes * Timestamps.MINUTE, nearest(seconds * SECOND)));
        } catch (ArithmeticException _) {
            throw tooLong();
        }
    }

    public static Interval add(Interval left, Interval right) {
        return new Interval(
                Math.addExact(left.months(), right.months()),
                Math.addExact(left.days(), right.days()),
                Math.addExact(left.micros(), right.micros()));
    }

    public static Interval negate(Interval value) {
        var _ = span(value);
        return new Interval(-value.months(), Math.negateExact(value.days()), Math.negateExact(value.micros()));
    }

    /** Scales each part. Fractions of months spill into days and those of days into time, never upward. */
    public static Interval scale(Interval value, DoubleUnaryOperator scaled) {
        int months = DoubleMath.roundToInt(scaled.applyAsDouble(value.months()), RoundingMode.DOWN);
        int days = DoubleMath.roundToInt(scaled.applyAsDouble(value.days()), RoundingMode.DOWN);
        double spiltDays = toMicroseconds((scaled.applyAsDouble(value.months()) - months) * DAYS_PER_MONTH);
        double spiltSeconds = toMicroseconds(
                (scaled.applyAsDouble(value.days()) - days + spiltDays - (int) spiltDays) * SECONDS_PER_DAY);
        int wholeDays = (int) (spiltSeconds / SECONDS_PER_DAY);
        spiltSeconds -= wholeDays * SECONDS_PER_DAY;
        long micros = nearest(scaled.applyAsDouble((double) value.micros()) + spiltSeconds * SECOND);
        return new Interval(months, Math.addExact(days, wholeDays + (int) spiltDays), clearOfLimits(micros));
    }

    public static Interval justifyHours(Interval value) {
        long days = value.days() + value.micros() / DAY;
        long micros = value.micros() % DAY;
        int borrowed = borrow(days, micros);
        return new Interval(value.months(), Math.toIntExact(days - borrowed), micros + borrowed * DAY);
    }

    public static Interval justifyDays(Interval value) {
        int months = Math.addExact(value.months(), value.days() / DAYS_PER_MONTH);
        int days = value.days() % DAYS_PER_MONTH;
        int borrowed = borrow(months, days);
        return new Interval(months - borrowed, days + borrowed * DAYS_PER_MONTH, value.micros());
    }

    public static Interval justify(Interval value) {
        long span = span(value);
        return new Interval((int) (span / DAY / DAYS_PER_MONTH), (int) (span / DAY % DAYS_PER_MONTH), span % DAY);
    }

    static long nearest(double value) {
        return DoubleMath.roundToLong(value, RoundingMode.HALF_EVEN);
    }

    /** What the larger unit must lend for the smaller to have its sign. */
    private static int borrow(long larger, long smaller) {
        return Long.signum(larger) * Long.signum(smaller) < 0 ? Long.signum(larger) : 0;
    }

    private static double toMicroseconds(double seconds) {
        return Math.rint(seconds * SECOND) / SECOND;
    }
}
