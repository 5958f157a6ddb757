package io.tidewater.dialect.function;

import io.tidewater.dialect.duckdb.EngineErrors;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.NumericSums;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.ValueRange;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.PrintedType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The general aggregates. */
final class AggregateFunctions {
    /** How many more digits a sum may have than its terms: enough for a trillion rows. */
    private static final int SUM_DIGITS = 12;

    private AggregateFunctions() {}

    static void define(FunctionTable table) {
        table.aggregate("count()").by(site -> unordered(site).aggregate(AggregateFunction.COUNT, SqlType.INT8));
        table.aggregate("count(any)").by(AggregateFunctions::count);
        table.aggregate("sum(T)").over("int2 int4").by(site -> total(site, site.at(0), SqlType.INT8));
        table.aggregate("sum(int8)").by(site -> total(site, site.at(0), SqlType.numeric(19 + SUM_DIGITS, 0)));

        table.aggregate("sum(numeric)").by(site -> sumOfNumerics(unordered(site)));
        table.aggregate("sum(interval)").by(AggregateFunctions::sumOfIntervals);
        table.aggregate("avg(T)").over("int2 int4 int8 numeric").by(site -> mean(site, site.at(0), "$1::numeric / $2"));

        table.aggregate("avg(interval)").by(site -> mean(site, site.at(0), "$1 / $2"));
        for (AggregateFunction function : List.of(AggregateFunction.MIN, AggregateFunction.MAX)) {
            table.aggregate(function.sqlName() + "(any)").by(site -> extreme(unordered(site), function));
        }
        table.aggregate("bool_and every(bool)")
                .by(site -> unordered(site).aggregate(AggregateFunction.BOOL_AND, SqlType.BOOL, site.at(0)));
        table.aggregate("any_value(any)").by(AggregateFunctions::anyValue);
        table.aggregate("bool_or(bool)")
                .by(site -> unordered(site).aggregate(AggregateFunction.BOOL_OR, SqlType.BOOL, site.at(0)));
        for (AggregateFunction function :
                List.of(AggregateFunction.BIT_AND, AggregateFunction.BIT_OR, AggregateFunction.BIT_XOR)) {
            table.aggregate(function.sqlName() + "(T)")
                    .over("int2 int4 int8")
                    .by(site -> unordered(site).aggregate(function, site.at(0).type(), site.at(0)));
        }
        table.aggregate("array_agg(any)").by(site -> {
            Expr element = site.at(0);
            if (element.type().is(Kind.ARRAY)) {
                throw PgException.unsupported("an array of several dimensions");
            }
            Expr list = collecting(site, element)
                    .aggregate(AggregateFunction.LIST, element.type().list(), element);
            return Expr.Each.of(
                    list,
                    each -> Casts.toExactly(site.functions(), each, each.type().plain()));
        });
        table.aggregate("string_agg(text, text)").by(AggregateFunctions::joined);

        table.scalar("#firsts(any) bool[]")
                .sql(
                        "list_transform(list_zip($0, list_prepend(NULL, $0), true), lambda p, i: i = 1 OR p[1] IS DISTINCT FROM p[2])");
        table.scalar("#sum_of_texts(text[]) numeric")
                .java((List<@Nullable String> texts) -> texts.stream()
                        .filter(Objects::nonNull)
                        .map(Numerics::parse)
                        .reduce(Numerics::add)
                        .orElse(null));

        table.scalar("#sum_of_limbs(text[], int8, int8) numeric")
                .java((List<@Nullable String> limbs, Long scale, Long specials) ->
                        NumericSums.join(limbs, scale, specials));
        table.scalar("#whole_months(interval) int8").sql("(year($0) * 12 + month($0))");
        table.scalar("#interval_of(numeric, numeric, numeric) interval")
                .sql("""
                        CASE WHEN $0 IS NULL OR xor(xor(TRY_CAST($0 AS INTEGER), TRY_CAST($1 AS INTEGER)), TRY_CAST($2 AS BIGINT)) IS NOT NULL \
                        THEN to_months(TRY_CAST($0 AS INTEGER)) + to_days(TRY_CAST($1 AS INTEGER)) + to_microseconds(TRY_CAST($2 AS BIGINT)) \
                        ELSE %s END""".formatted(EngineErrors.raise(ValueRange.outOfRange(SqlType.INTERVAL, null))));
    }

    /** The same call without ORDER BY, which cannot change its result. */
    static Site unordered(Site site) {
        return site.under(site.clauses().ordered(List.of()));
    }

    /** In an order, PostgreSQL takes the first value that is not null. */
    private static Expr anyValue(Site site) {
        Expr value = site.at(0).type().isFree() ? Decimals.free(site.at(0)) : site.at(0);
        return site.clauses().order().isEmpty()
                        && site.clauses().window() == null
                        && !site.clauses().distinct()
                ? site.aggregate(AggregateFunction.ANY_VALUE, value.type(), value)
                : site.inline(
                        "$1[1]",
                        site.where(Core.not(Core.isNull(Choices.once(value)))).gather("array_agg", value));
    }

    private static Expr count(Site site) {
        Expr value = site.clauses().distinct()
                ? Comparisons.equalityKey(site.functions(), site.at(0))
                : Decimals.value(site.at(0));
        return unordered(site).aggregate(AggregateFunction.COUNT, SqlType.INT8, value);
    }

    private static Expr total(Site site, Expr value, SqlType type) {
        return unordered(site).aggregate(AggregateFunction.SUM, type, value);
    }

    private static Expr mean(Site site, Expr value, String quotient) {
        return site.inline(quotient, site.gather("sum", value), site.gather("count", value));
    }

    private static Expr sumOfNumerics(Site site) {
        Expr value = Decimals.value(site.at(0));
        Optional<SqlType> type = Decimals.result(
                Decimals.wholeDigits(value.type()) + SUM_DIGITS, value.type().scale());
        if (value.type().isFixed() && type.isPresent()) {
            Expr sum = total(site, value, type.get());
            Site all = site.under(site.clauses().plain());
            return Decimals.isRescaled(site.at(0))
                    ? Decimals.rescaled(
                            sum,
                            all.aggregate(
                                    AggregateFunction.MAX,
                                    SqlType.INT4,
                                    Core.ifPresent(value, Decimals.scale(site.at(0)))))
                    : sum;
        }
        if (site.at(0).isKnownEarly() && !site.clauses().distinct()) {
            return site.inline("$1 * nullif($2, 0)", site.at(0), site.gather("count", site.at(0)));
        }
        return collecting(site, site.at(0))
                .aggregate(AggregateFunction.NUMERIC_SUM, SqlType.NUMERIC, Decimals.free(site.at(0)));
    }

    private static Expr sumOfIntervals(Site site) {
        refuseDistinct(site, "interval");
        return unordered(site).aggregate(AggregateFunction.INTERVAL_SUM, SqlType.INTERVAL, site.at(0));
    }

    private static Expr extreme(Site site, AggregateFunction function) {
        Expr value = Set.of(Kind.VARCHAR, Kind.NAME, Kind.CHAR)
                        .contains(site.at(0).type().kind())
                ? site.cast(site.at(0), SqlType.TEXT)
                : site.at(0);
        if (value.type().is(Kind.RECORD)
                || (value.type().is(Kind.OPAQUE)
                        && !value.type().isCitext()
                        && value.type().identity() != PrintedType.INET)
                || Set.of(Kind.BOOL, Kind.UUID, Kind.JSON, Kind.JSONB)
                        .contains(value.type().kind())) {
            throw Resolution.missing(function.sqlName(), false, List.of(value.type()));
        }
        Site all = site.under(site.clauses().plain());
        // PostgreSQL has these only for arrays, whose order is not that of an oidvector.
        Expr key = Comparisons.orderKey(
                site.functions(),
                value.type().identity() == PrintedType.OIDVECTOR && value.type().is(Kind.ARRAY)
                        ? Core.relabel(value, SqlType.OID.array())
                        : value);
        AggregateFunction picking =
                function == AggregateFunction.MIN ? AggregateFunction.ARG_MIN : AggregateFunction.ARG_MAX;
        if (Decimals.isRescaled(value)) {
            return Decimals.rescaled(
                    all.aggregate(function, key.type(), key),
                    all.aggregate(picking, SqlType.INT4, Decimals.scale(value), key));
        }
        return key.equals(value)
                ? all.aggregate(function, value.type(), value)
                : all.aggregate(picking, value.type(), value, key);
    }

    /** PostgreSQL finds distinct values by sorting, and so takes them in order. */
    static Site collecting(Site site, Expr value) {
        if (!site.clauses().distinct()) {
            return site;
        }
        Expr key = Comparisons.orderKey(site.functions(), value);
        List<SortKey> order = site.clauses().order();
        return site.under(site.clauses()
                .ordered(List.of(
                        order.isEmpty()
                                ? SortKey.ascending(key)
                                : order.getFirst().with(key))));
    }

    private static Expr joined(Site site) {
        if (!site.at(1).isKnownEarly()) {
            refuseDistinct(site, "text with separators that differ by row");
        }
        return collecting(site, site.at(0))
                .aggregate(AggregateFunction.STRING_AGG, SqlType.TEXT, site.at(0), site.at(1));
    }

    static void refuseDistinct(Site site, String type) {
        if (site.clauses().distinct()) {
            throw PgException.unsupported("DISTINCT in this aggregate of type " + type);
        }
    }
}
