package io.tidewater.dialect.function;

import static io.tidewater.dialect.value.Timestamps.DAY;

import io.tidewater.dialect.duckdb.EngineErrors;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.PrimitiveBody.OfLong;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Intervals;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.TimeSteps;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.dialect.value.ValueRange;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.WallClock;
import java.time.ZoneOffset;

/** Arithmetic on dates, times and intervals, and conversion between zones. */
final class TimeOperators {
    private static final long MAX_OFFSET = ZoneOffset.MAX.getTotalSeconds() * Timestamps.SECOND;
    private static final String MOMENTS = "date timestamp timestamptz time";

    private TimeOperators() {}

    static void define(FunctionTable table) {
        table.scalar("timezone(timestamptz)").as("$1::timestamp");
        table.scalar("timezone(timestamp)").as("$1::timestamptz");
        table.scalar("#to_local(timestamptz, text) timestamp")
                .drifting(MAX_OFFSET, MAX_OFFSET)
                .javaOfAll(OfLong.from(a -> new TimeSteps.ToLocal(Timestamps.clock(a.text(1)))));
        table.scalar("#to_instant(timestamp, text) timestamptz")
                .drifting(MAX_OFFSET, MAX_OFFSET)
                .javaOfAll(OfLong.from(a -> Timestamps.clock(a.text(1))::toInstant));
        table.scalar("#zone(text, text) text").java((String name, String session) -> Timestamps.zoneId(name, session));
        table.scalar("#zone(interval, text) text").java((Interval offset, String _) -> Timestamps.zoneId(offset));
        table.scalar("timezone(T, timestamptz)")
                .over("text interval")
                .by(site -> toLocal(site.functions(), site.at(1), zone(site, site.at(0), site.at(1))));
        table.scalar("timezone(T, timestamp)")
                .over("text interval")
                .by(site -> toInstant(site.functions(), site.at(1), zone(site, site.at(0), site.at(1))));
        AbbreviationRules.define(table);
        moments(table);
        intervals(table);
    }

    private static void moments(FunctionTable table) {
        table.scalar("+(date, int4)").as("\"#plus_days\"($1, $2)");
        table.scalar("#plus_days(date, int8) date").fast(dateSum()).ofLongs(Timestamps::plusDays);
        table.scalar("+(int4, date)").as("$2 + $1");
        table.scalar("-(date, int4)").as("\"#plus_days\"($1, - $2::int8)");
        table.scalar("-(date, date) int4")
                .ofLongs((later, earlier) -> Timestamps.between(later, earlier).days());
        table.scalar("+(date, T)").over("interval time").as("$1::timestamp + $2::interval");
        table.scalar("+(time, date)").as("$2 + $1");
        table.scalar("+(timestamp, interval) timestamp").fast(timestampSum()).javaOfAll(OfLong.from(a -> {
            var span = (Interval) a.value(1);
            return at -> Timestamps.plus(at, span);
        }));
        table.scalar("+(timestamptz, interval)").by(TimeOperators::advance);
        table.scalar("#plus(timestamptz, interval, text) timestamptz").javaOfAll(OfLong.from(a -> {
            var span = (Interval) a.value(1);
            WallClock clock = Timestamps.clock(a.text(2));
            return at -> Timestamps.plus(at, span, clock);
        }));
        table.scalar("+(time, interval) time")
                .java((Long time, Interval span) -> Math.floorMod(time + Intervals.clearOfLimits(span.micros()), DAY));
        table.scalar("+(interval, T)").over(MOMENTS).as("$2 + $1");
        table.scalar("-(T, interval)").over(MOMENTS).as("$1 + - $2");
        table.scalar("-(T, T) interval")
                .over("timestamp timestamptz")
                .fast("($0 - $1)")
                .java((Long later, Long earlier) -> Timestamps.between(later, earlier));
        table.scalar("-(time, time)").as("$1::interval - $2::interval");
    }

    /** The engine's calendar starts long before PostgreSQL's, which may not be left on the way either. */
    private static String timestampSum() {
        return "CASE WHEN ($0 + $1 < DATE '4714-11-24 (BC)' OR year($1) < 0 AND $0 + to_months(year($1) * 12 + month($1)) < DATE '4714-11-24 (BC)') AND isfinite($0) THEN "
                + EngineErrors.raise(ValueRange.outOfRange(SqlType.TIMESTAMP, null)) + " ELSE $0 + $1 END";
    }

    private static String dateSum() {
        String day = "$0 - DATE '1970-01-01' + $1";
        return "CASE WHEN isinf($0) THEN $0 + CAST($1 * 0 AS INTEGER) WHEN %1$s NOT BETWEEN %2$d AND %3$d THEN %4$s WHEN %1$s > %5$d THEN %6$s ELSE $0 + TRY_CAST($1 AS INTEGER) END"
                .formatted(
                        day,
                        Timestamps.FIRST_DAY,
                        Timestamps.LAST_DAY,
                        EngineErrors.raise(ValueRange.outOfRange(SqlType.of(Kind.DATE), null)),
                        Long.MAX_VALUE / DAY,
                        EngineErrors.raise(Timestamps.tooLate()));
    }

    /** Intervals whose parts could overflow are too long for epoch_us, and so are refused. */
    private static void intervals(FunctionTable table) {
        table.scalar("+(interval, interval) interval")
                .fast("CASE WHEN xor(epoch_us($0), epoch_us($1)) IS NOT NULL THEN $0 + $1 END")
                .java((Interval a, Interval b) -> Intervals.add(a, b));
        table.scalar("-(interval, interval)").as("$1 + - $2");
        table.scalar("-(interval) interval")
                .fast("CASE WHEN epoch_us($0) IS NOT NULL THEN - $0 END")
                .java((Interval a) -> Intervals.negate(a));
        table.scalar("*(interval, float8) interval")
                .java((Interval a, Double factor) -> Intervals.scale(a, part -> part * factor));
        table.scalar("*(float8, interval)").as("$2 * $1");
        table.scalar("/(interval, float8) interval").java((Interval a, Double divisor) -> {
            if (divisor == 0) {
                throw Numerics.divisionByZero();
            }
            return Intervals.scale(a, part -> part / divisor);
        });
        table.scalar("#span(interval) int8").fast("epoch_us($0)").java((Interval a) -> Intervals.span(a));
        table.scalar("justify_hours(interval) interval").java((Interval a) -> Intervals.justifyHours(a));
        table.scalar("justify_days(interval) interval").java((Interval a) -> Intervals.justifyDays(a));
        table.scalar("justify_interval(interval) interval").java((Interval a) -> Intervals.justify(a));
    }

    static Expr toLocal(Functions functions, Expr instant, Expr zone) {
        return isUtc(zone) ? Core.relabel(instant, SqlType.TIMESTAMP) : functions.call("#to_local", instant, zone);
    }

    static Expr toInstant(Functions functions, Expr local, Expr zone) {
        return isUtc(zone) ? Core.relabel(local, SqlType.TIMESTAMPTZ) : functions.call("#to_instant", local, zone);
    }

    static boolean isUtc(Expr zone) {
        return zone.constant() instanceof String id
                && Timestamps.zone(id).normalized().equals(ZoneOffset.UTC);
    }

    private static Expr advance(Site site) {
        return site.functions().ignoresZone(site.at(1))
                ? Core.relabel(
                        site.call("+", Core.relabel(site.at(0), SqlType.TIMESTAMP), site.at(1)), SqlType.TIMESTAMPTZ)
                : site.call("#plus", site.at(0), site.at(1), site.functions().zone());
    }

    /** The id of a zone. As in PostgreSQL, one that differs by row is only checked where there is a time to convert. */
    static Expr zone(Site site, Expr given, Expr time) {
        Expr zone = AbbreviationRules.zone(site.functions(), given);
        return zone.isKnownEarly()
                ? site.call("#zone", zone, site.functions().zone())
                : site.inline(
                        "CASE WHEN isfinite($2) THEN \"#zone\"($1, $3) WHEN $1 IS NOT NULL THEN 'UTC' END",
                        zone,
                        time,
                        site.functions().zone());
    }
}
