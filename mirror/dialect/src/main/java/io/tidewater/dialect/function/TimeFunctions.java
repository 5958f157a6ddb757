package io.tidewater.dialect.function;

import io.tidewater.base.Environment;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Intervals;
import io.tidewater.dialect.value.TimeField;
import io.tidewater.dialect.value.TimeFormat;
import io.tidewater.dialect.value.TimeReader;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.DateTimes;
import io.tidewater.pgsql.codec.Interval;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** The clock, and making, comparing and formatting dates and times. */
public final class TimeFunctions {
    /** The engine's function that reads the clock. Its random argument keeps rows from sharing a call. */
    public static final String CLOCK_FUNCTION = "pg_clock";

    private static final Operation CLOCK = Operation.sql("clock", "make_timestamp(" + CLOCK_FUNCTION + "(random()))")
            .computedBy(_ -> clock())
            .with(Operation.Trait.VOLATILE);
    private static final String TIMESTAMPS = "timestamp timestamptz";

    private TimeFunctions() {}

    /** The time of day, in microseconds since 1970. */
    public static long clock() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Environment.SYSTEM.now());
    }

    static void define(FunctionTable table) {
        table.scalar("now current_timestamp transaction_timestamp()").by(_ -> new Expr.Clock(false));
        table.scalar("statement_timestamp()").by(_ -> new Expr.Clock(true));
        table.scalar("clock_timestamp()").by(_ -> Call.of(CLOCK, SqlType.TIMESTAMPTZ));
        table.scalar("current_date()").as("now()::date");
        table.scalar("localtimestamp()").as("now()::timestamp");
        table.scalar("localtime()").as("now()::time");
        table.scalar("current_timestamp(int4)").as("\"#round_time\"(now(), $1)");
        table.scalar("localtimestamp(int4)").as("\"#round_time\"(localtimestamp, $1)");
        table.scalar("#round_time(T, int4) T")
                .over(TIMESTAMPS)
                .java((Long at, Long digits) -> Timestamps.round(at, digits, DateTimes.EPOCH_2000_MICROS));
        table.scalar("#round_time(time, int4) time").java((Long at, Long digits) -> Timestamps.round(at, digits, 0));
        table.scalar("isfinite(date)").as("$1 NOT IN ('infinity', '-infinity')");
        table.scalar("isfinite(T) bool").over(TIMESTAMPS).both("isfinite($0)", a -> Timestamps.isFinite(a.whole(0)));
        table.scalar("isfinite(interval)").as("CASE WHEN $1 IS NOT NULL THEN true END");
        table.scalar("age(timestamp, timestamp) interval")
                .java((Long later, Long earlier) -> Timestamps.age(later, earlier));
        table.scalar("age(timestamptz, timestamptz)").as("age($1::timestamp, $2::timestamp)");
        table.scalar("age(T)").over(TIMESTAMPS).as("age(current_date::timestamp, $1::timestamp)");
        table.scalar("overlaps(T, interval, T, interval)")
                .over(TIMESTAMPS + " time")
                .as("($1, $1 + $2) OVERLAPS ($3, $3 + $4)");
        table.scalar("overlaps(T, interval, T, T)").over(TIMESTAMPS + " time").as("($1, $1 + $2) OVERLAPS ($3, $4)");
        table.scalar("overlaps(T, T, T, interval)").over(TIMESTAMPS + " time").as("($1, $2) OVERLAPS ($3, $3 + $4)");
        table.scalar("overlaps(T, T, T, T)").over(TIMESTAMPS + " time").as("""
                CASE WHEN least($1, $2) > least($3, $4) THEN least($1, $2) < greatest($3, $4) OR NULL AND num_nulls($1, $2, $3, $4) > 0
                  WHEN least($1, $2) < least($3, $4) THEN least($3, $4) < greatest($1, $2) OR NULL AND num_nulls($1, $2, $3, $4) > 0
                  WHEN num_nulls($1, $2, $3, $4) = 0 THEN true END""");
        making(table);
        formatting(table);
    }

    private static void making(FunctionTable table) {
        table.scalar("to_timestamp(float8) timestamptz").java((Double seconds) -> Timestamps.ofEpoch(seconds));
        table.scalar("make_date(int4, int4, int4) date")
                .java((Long year, Long month, Long day) -> Timestamps.ofDate(year, month, day));
        table.scalar("make_time(int4, int4, float8) time")
                .java((Long hour, Long minute, Double second) -> Timestamps.ofTime(hour, minute, second));
        String fields = "(int4, int4, int4, int4, int4, float8";
        table.scalar("make_timestamp" + fields + ") timestamp")
                .javaOfAll(a -> Timestamps.later(
                        Timestamps.ofDate((Long) a.value(0), (Long) a.value(1), (Long) a.value(2)),
                        Timestamps.ofTime((Long) a.value(3), (Long) a.value(4), (Double) a.value(5))));
        table.scalar("make_timestamptz" + fields + ")").as("make_timestamp($1, $2, $3, $4, $5, $6)::timestamptz");
        table.scalar("make_timestamptz" + fields + ", text)")
                .as("make_timestamp($1, $2, $3, $4, $5, $6) AT TIME ZONE \"#named_zone\"($7)");
        table.scalar("#named_zone(text) text").java((String zone) -> {
            if (!zone.matches("[A-Za-z].*")) {
                throw PgException.unsupported("an offset as the zone of make_timestamptz");
            }
            return zone;
        });
        table.scalar("make_interval(int4, int4, int4, int4, int4, int4, float8) interval")
                .javaOfAll(a -> Intervals.of(
                        (Long) a.value(0) * 12 + (Long) a.value(1),
                        (Long) a.value(2) * 7 + (Long) a.value(3),
                        (Long) a.value(4) * 60 + (Long) a.value(5),
                        (Double) a.value(6)));
    }

    private static void formatting(FunctionTable table) {
        table.scalar("to_char(T, text)").over(TIMESTAMPS).by(TimeFunctions::toChar);
        table.scalar("#to_char(timestamp, text) text")
                .java((Long at, String pattern) -> TimeFormat.of(pattern).format(at, null));
        table.scalar("#to_char(timestamptz, text, text) text")
                .java((Long at, String pattern, String zone) ->
                        TimeFormat.of(pattern).format(at, zone));
        table.scalar("to_char(interval, text) text")
                .java((Interval span, String pattern) -> TimeFormat.of(pattern).format(span));
        table.scalar("#read_by_pattern(text, text) timestamp")
                .java((String text, String pattern) -> TimeReader.local(text, pattern));
        table.scalar("#read_by_pattern(text, text, text) timestamptz")
                .java((String text, String pattern, String zone) -> TimeReader.instant(text, pattern, zone));
        table.scalar("to_timestamp(text, text)")
                .by(site -> site.call(
                        "#read_by_pattern",
                        site.at(0),
                        site.at(1),
                        site.functions().zone()));
        table.scalar("to_date(text, text)").as("\"#read_by_pattern\"($1, $2)::date");
    }

    /** Cuts off what the pattern does not show, so that many rows share one call. */
    private static Expr toChar(Site site) {
        Optional<TimeField> unit = site.at(1).constant() instanceof String pattern
                ? TimeFormat.of(pattern).finestUnit()
                : Optional.empty();
        if (unit.isPresent()) {
            return site.call(
                    "#to_char",
                    site.call("#trunc_" + unit.get(), site.cast(site.at(0), SqlType.TIMESTAMP)),
                    site.at(1));
        }
        return site.at(0).type().is(Kind.TIMESTAMP)
                ? site.call("#to_char", site.at(0), site.at(1))
                : site.call("#to_char", site.at(0), site.at(1), site.functions().zone());
    }
}
