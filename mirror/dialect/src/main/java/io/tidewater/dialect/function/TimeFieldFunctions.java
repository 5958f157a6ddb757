package io.tidewater.dialect.function;

import com.google.common.base.Ascii;
import io.tidewater.dialect.duckdb.EngineErrors;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.PrimitiveBody.OfLong;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Intervals;
import io.tidewater.dialect.value.TimeField;
import io.tidewater.dialect.value.TimeSteps;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.TimeZones;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** {@code extract}, {@code date_part}, {@code date_trunc} and {@code date_bin}. */
final class TimeFieldFunctions {
    private static final int FIELD_DIGITS = 19;

    /** The fields of a finite timestamp that the engine reads as PostgreSQL does. */
    private static final Map<TimeField, String> ENGINE_FIELDS = Map.of(
            TimeField.MINUTE, "minute($0)",
            TimeField.HOUR, "hour($0)",
            TimeField.DAY, "day($0)",
            TimeField.WEEK, "weekofyear($0)",
            TimeField.MONTH, "month($0)",
            TimeField.QUARTER, "quarter($0)",
            TimeField.DOW, "dayofweek($0)",
            TimeField.ISODOW, "isodow($0)",
            TimeField.DOY, "dayofyear($0)");

    /** The engine's year has 360 days, and PostgreSQL's five and a quarter more. */
    private static final Map<TimeField, String> ENGINE_INTERVAL_FIELDS = Map.of(
            TimeField.MINUTE, "minute($0)",
            TimeField.HOUR, "hour($0)",
            TimeField.DAY, "day($0)",
            TimeField.MONTH, "month($0)",
            TimeField.YEAR, "year($0)",
            TimeField.EPOCH,
                    "CASE WHEN abs(epoch_us($0) + year($0) * %1$de0) > 9.2e18 THEN %2$s ELSE add(epoch_us($0), year($0) * %1$d) END"
                            .formatted(Timestamps.DAY * 21 / 4, EngineErrors.raise(Intervals.tooLong())));

    private TimeFieldFunctions() {}

    static void define(FunctionTable table) {
        for (TimeField field : TimeField.values()) {
            reading(table, field);
            if (field.longest() > 0) {
                Definition cut = table.scalar("#trunc_" + field + "(timestamp) timestamp")
                        .drifting(field.longest(), 0);
                boolean inEngine = field.compareTo(TimeField.SECOND) >= 0 && field.compareTo(TimeField.YEAR) <= 0;
                (inEngine ? cut.fast(Casts.unseen("CAST(date_trunc('" + field + "', $0) AS TIMESTAMP)")) : cut)
                        .ofLong(new TimeSteps.LocalTruncation(field));
                // A zone has skipped a whole day before now.
                table.scalar("#trunc_" + field + "(timestamptz, text) timestamptz")
                        .drifting(field.longest() + Timestamps.DAY, Timestamps.DAY)
                        .javaOfAll(OfLong.from(a -> truncation(field, a.text(1))));
            }
        }
        table.scalar("extract(text, T)")
                .over("date time timestamp timestamptz interval")
                .by(site -> offset(site, SqlType.NUMERIC).orElseGet(() -> extract(site)));
        table.scalar("date_part(text, T)")
                .over("date time timestamp timestamptz")
                .by(site -> offset(site, SqlType.FLOAT8).orElseGet(() -> datePart(site)));
        table.scalar("date_part(text, interval)")
                .by(site -> site.call("#interval_part", site.at(0), site.at(1), countsQuartersBack(site)));
        table.scalar("#interval_part(text, interval, bool) float8").java((String unit, Interval span, Boolean back) -> {
            TimeField field = TimeField.of(unit);
            return field == TimeField.QUARTER ? quarter(span, back) : field.approximate(span);
        });
        table.scalar("#interval_quarter(interval, bool) int8")
                .java((Interval span, Boolean back) -> quarter(span, back));
        table.scalar("#date_part(text, timestamp) float8").java((String unit, Long at) -> {
            TimeField field = TimeField.of(unit);
            if (!Timestamps.isFinite(at)) {
                return field.isMonotonic() ? at * Double.POSITIVE_INFINITY : null;
            }
            return field.approximate(field.read(at));
        });
        table.scalar("date_trunc(text, timestamp)")
                .by(site -> truncate(
                        site, Expr.text("UTC"), Core.relabel(site.at(1), SqlType.TIMESTAMPTZ), SqlType.TIMESTAMP));
        table.scalar("date_trunc(text, timestamptz)")
                .by(site -> truncate(site, site.functions().zone(), site.at(1), SqlType.TIMESTAMPTZ));
        table.scalar("date_trunc(text, timestamptz, text)")
                .by(site -> truncate(
                        site,
                        site.call(
                                "#region",
                                TimeOperators.zone(
                                        site, AbbreviationRules.region(site.functions(), site.at(2)), site.at(1))),
                        site.at(1),
                        SqlType.TIMESTAMPTZ));
        table.scalar("#region(text) text").java((String zone) -> TimeZones.regionOf(zone));
        table.scalar("date_trunc(text, interval) interval")
                .java((String unit, Interval span) -> TimeField.of(unit).truncate(span));
        table.scalar("#trunc(text, timestamptz, text) timestamptz")
                .javaOfAll(new OfLong(1, a -> truncation(TimeField.of(a.text(0)), a.text(2)), false));
        table.scalar("date_bin(interval, T, T) T")
                .over("timestamp timestamptz")
                .javaOfAll(new OfLong(1, a -> new TimeSteps.Binning((Interval) a.value(0), a.whole(2)), false));
    }

    private static LongUnaryOperator truncation(TimeField unit, String zone) {
        return new TimeSteps.Truncation(unit, Timestamps.clock(zone));
    }

    private static void reading(FunctionTable table, TimeField field) {
        PgException infinite = PgException.unsupported("extracting the " + field + " of an infinite value");
        String guard = "CASE WHEN isinf($0) THEN " + EngineErrors.raise(infinite);
        String sql = switch (field) {
            case YEAR -> guard + " WHEN year($0) > 0 THEN year($0) ELSE year($0) - 1 END";
            case EPOCH -> guard + " ELSE epoch_us($0) END";
            default -> ENGINE_FIELDS.get(field);
        };
        Definition read = table.scalar("#" + field + "(timestamp) int8");
        (sql == null ? read : read.fast(sql)).javaOfAll(OfLong.orNull(at -> {
            if (!Timestamps.isFinite(at) && field.isMonotonic()) {
                throw PgException.unsupported("extracting the " + field + " of an infinite value");
            }
            return Timestamps.isFinite(at) ? field.read(at) : OfLong.NONE;
        }));
        Definition ofInterval = table.scalar("#" + field + "(interval) int8");
        String inEngine = ENGINE_INTERVAL_FIELDS.get(field);
        (inEngine == null ? ofInterval : ofInterval.fast(inEngine)).java((Interval span) -> field.read(span));
    }

    /** The fields of the session zone's offset at an instant. */
    private static Optional<Expr> offset(Site site, SqlType type) {
        String seconds =
                "extract(epoch FROM CASE WHEN isfinite($2) THEN $2::timestamp - ($2 AT TIME ZONE 'UTC') END)::int4";
        return Optional.ofNullable(site.at(0).constant())
                .filter(_ -> site.at(1).type().is(Kind.TIMESTAMPTZ))
                .map(unit -> Map.of("timezone", "", "timezone_hour", " / 3600", "timezone_minute", " / 60 % 60")
                        .get(Ascii.toLowerCase((String) unit)))
                .map(part -> site.cast(site.inline(seconds + part), type));
    }

    private static Expr extract(Site site) {
        TimeField field = field(site);
        Kind kind = site.at(1).type().kind();
        if (kind == Kind.DATE && field.isWithinDay()) {
            throw field.notFor("date");
        }
        Expr read = field == TimeField.QUARTER && kind == Kind.INTERVAL
                ? site.call("#interval_quarter", site.at(1), countsQuartersBack(site))
                : site.call("#" + field, subject(site, field));
        Expr digits = site.cast(read, SqlType.numeric(FIELD_DIGITS, 0));
        Expr value = field.scale() == 0
                ? digits
                : site.call(
                        "*",
                        digits,
                        Decimals.tighten(new Expr.Constant(BigDecimal.valueOf(1, field.scale()), SqlType.NUMERIC)));
        return site.cast(value, SqlType.numeric(FIELD_DIGITS, kind == Kind.DATE ? 0 : field.scale()));
    }

    private static Expr datePart(Site site) {
        TimeField field = field(site);
        Expr subject = subject(site, field);
        return ENGINE_FIELDS.containsKey(field)
                ? site.cast(site.call("#" + field, subject), SqlType.FLOAT8)
                : site.call(subject.type().is(Kind.INTERVAL) ? "date_part" : "#date_part", site.at(0), subject);
    }

    /** From PostgreSQL 18, a negative interval has the negated quarter of its opposite. */
    private static Expr countsQuartersBack(Site site) {
        return new Expr.Constant(site.functions().catalog().sourceVersion() >= 18, SqlType.BOOL);
    }

    private static long quarter(Interval span, boolean back) {
        return TimeField.QUARTER.read(span) - (back && span.months() < 0 ? 2 : 0);
    }

    private static TimeField field(Site site) {
        if (site.at(0).constant() instanceof String unit) {
            return TimeField.of(unit);
        }
        throw PgException.unsupported("reading a field whose name is not a constant");
    }

    /** The timestamp or interval whose field is that of the call's argument. */
    private static Expr subject(Site site, TimeField field) {
        Expr value = site.at(1);
        if (value.type().is(Kind.TIME) && !field.isWithinDay() && field != TimeField.EPOCH) {
            throw field.notFor("time without time zone");
        }
        return switch (value.type().kind()) {
            case TIME, INTERVAL -> site.cast(value, SqlType.INTERVAL);
            case TIMESTAMPTZ ->
                field == TimeField.EPOCH ? Core.relabel(value, SqlType.TIMESTAMP) : site.cast(value, SqlType.TIMESTAMP);
            default -> site.cast(value, SqlType.TIMESTAMP);
        };
    }

    private static Expr truncate(Site site, Expr zone, Expr instant, SqlType type) {
        if (!(site.at(0).constant() instanceof String unit)
                || TimeField.of(unit).longest() == 0) {
            return Core.relabel(site.call("#trunc", site.at(0), instant, zone), type);
        }
        String name = "#trunc_" + TimeField.of(unit);
        return Core.relabel(
                TimeOperators.isUtc(zone)
                        ? site.call(name, Core.relabel(instant, SqlType.TIMESTAMP))
                        : site.call(name, instant, zone),
                type);
    }
}
