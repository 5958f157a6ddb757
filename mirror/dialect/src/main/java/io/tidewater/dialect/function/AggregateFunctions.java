package io.tidewater.dialect.function;

import io.tidewater.dialect.duckdb.EngineErrors;
import io.tidewater.dialect.plan.Call;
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
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The general aggregates. */
final class AggregateFunctions {
    /** How many more digits a sum may have than its terms: enough for a trillion rows. */
    private static final int SUM_DIGITS = 12;

    private AggregateFunctions() {}

    static void define(FunctionTable table) {
        table.aggregate("count()").by(site -> {
            Expr rows = unordered(site).aggregate("count", SqlType.INT8);
            // The engine counts a frame that ends before it starts as negative.
            return site.clauses().window() == null ? rows : site.inline("greatest($1, 0)", rows);
        });
        table.aggregate("count(any)").by(AggregateFunctions::count);
        table.aggregate("sum(T)").over("int2 int4").by(site -> total(site, site.at(0), SqlType.INT8));
        table.aggregate("sum(int8)").by(site -> total(site, site.at(0), SqlType.numeric(19 + SUM_DIGITS, 0)));

        table.aggregate("sum(numeric)").by(site -> sumOfNumerics(unordered(site)));
        table.aggregate("sum(interval)").by(AggregateFunctions::sumOfIntervals);
        table.aggregate("avg(T)").over("int2 int4 int8 numeric").by(site -> mean(site, site.at(0), "$1::numeric / $2"));

        table.aggregate("avg(interval)").by(site -> mean(site, site.at(0), "$1 / $2"));
        for (String name : List.of("min", "max")) {
            table.aggregate(name + "(any)").by(site -> extreme(unordered(site), name));
        }
        table.aggregate("bool_and every(bool)")
                .by(site -> unordered(site).aggregate("bool_and", SqlType.BOOL, site.at(0)));
        table.aggregate("bool_or(bool)").by(site -> unordered(site).aggregate("bool_or", SqlType.BOOL, site.at(0)));
        for (String name : List.of("bit_and", "bit_or", "bit_xor")) {
            table.aggregate(name + "(T)")
                    .over("int2 int4 int8")
                    .by(site -> unordered(site).aggregate(name, site.at(0).type(), site.at(0)));
        }
        table.aggregate("array_agg(any)").by(site -> {
            Expr element = site.at(0);
            if (element.type().is(Kind.ARRAY)) {
                throw PgException.unsupported("an array of several dimensions");
            }
            Expr list = listed(site, element);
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
        table.scalar("#limbs(text) record").java((String value) -> NumericSums.split(value));
        table.scalar("#sum_of_limbs(text[], int8, int8) numeric")
                .java((List<String> limbs, Long scale, Long specials) -> NumericSums.join(limbs, scale, specials));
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

    private static Expr count(Site site) {
        Expr value = site.clauses().distinct()
                ? Comparisons.equalityKey(site.functions(), site.at(0))
                : Decimals.value(site.at(0));
        return unordered(site).aggregate("count", SqlType.INT8, value);
    }

    /** The engine's sum, which is of a wider type than the one given. */
    static Expr total(Site site, Expr value, SqlType type) {
        return Call.of(Core.CONVERT, type, unordered(site).aggregate("sum", type, value));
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
                            sum, all.aggregate("max", SqlType.INT4, Core.ifPresent(value, Decimals.scale(site.at(0)))))
                    : sum;
        }
        if (site.clauses().distinct()) {
            return site.call("#sum_of_texts", Core.relabel(site.gather("array_agg", site.at(0)), SqlType.TEXT.array()));
        }
        if (site.at(0).isKnownEarly()) {
            return site.inline("$1 * nullif($2, 0)", site.at(0), site.gather("count", site.at(0)));
        }
        List<Expr> parts = Core.fields(Call.of(
                FunctionTable.operation("#limbs"),
                SqlType.record(Collections.nCopies(NumericSums.PARTS, new SqlType.Field("", SqlType.INT8))),
                TextForms.print(site.functions(), site.at(0))));
        SqlType wide = SqlType.numeric(SqlType.MAX_FIXED_DIGITS, 0);
        List<Expr> limbs = IntStream.range(0, NumericSums.LIMBS)
                .mapToObj(i -> site.cast(site.aggregate("sum", wide, parts.get(i)), SqlType.TEXT))
                .toList();
        return site.call(
                "#sum_of_limbs",
                Core.array(SqlType.TEXT, limbs),
                site.aggregate("max", SqlType.INT8, parts.get(NumericSums.LIMBS)),
                site.aggregate("bit_or", SqlType.INT8, parts.get(NumericSums.LIMBS + 1)));
    }

    private static Expr sumOfIntervals(Site site) {
        refuseDistinct(site, "interval");
        Expr months = site.call("#whole_months", site.at(0));
        Expr days = site.call("#day", site.at(0));
        Expr micros = site.inline("\"#span\"($1) - ($2 * 30 + $3) * 86400000000", site.at(0), months, days);
        SqlType wide = SqlType.numeric(SqlType.MAX_FIXED_DIGITS, 0);
        return site.call("#interval_of", total(site, months, wide), total(site, days, wide), total(site, micros, wide));
    }

    private static Expr extreme(Site site, String name) {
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
            throw Resolution.missing(name, false, List.of(value.type()));
        }
        Site all = site.under(site.clauses().plain());
        // PostgreSQL has these only for arrays, whose order is not that of an oidvector.
        Expr key = Comparisons.orderKey(
                site.functions(),
                value.type().identity() == PrintedType.OIDVECTOR && value.type().is(Kind.ARRAY)
                        ? Core.relabel(value, SqlType.OID.array())
                        : value);
        if (Decimals.isRescaled(value)) {
            return Decimals.rescaled(
                    all.aggregate(name, key.type(), key),
                    all.aggregate("arg_" + name, SqlType.INT4, Decimals.scale(value), key));
        }
        // The engine's own min and max keep their strings in memory that nothing bounds.
        boolean unbounded =
                Set.of(Kind.TEXT, Kind.BYTEA, Kind.ARRAY).contains(value.type().kind());
        return key.equals(value) && !unbounded
                ? all.aggregate(name, value.type(), value)
                : all.aggregate("arg_" + name, value.type(), value, key);
    }

    /** A list of the values, which keeps their modifiers. */
    static Expr listed(Site site, Expr value) {
        Expr key = site.clauses().distinct() ? Comparisons.orderKey(site.functions(), value) : value;
        if (key.equals(value)) {
            return collecting(site, value).aggregate("list", value.type().list(), value);
        }
        Site all = site.under(
                site.clauses().plain().ordered(collecting(site, key).clauses().order()));
        Expr keys = all.aggregate("list", key.type().list(), key);
        Expr values = all.aggregate("list", value.type().list(), value);
        return Call.of(FunctionTable.operation("#where"), values.type(), values, site.call("#firsts", keys));
    }

    /** PostgreSQL finds distinct values by sorting, and so collects them in order. */
    private static Site collecting(Site site, Expr value) {
        if (!site.clauses().distinct()) {
            return site;
        }
        List<SortKey> order = site.clauses().order();
        return site.under(site.clauses()
                .ordered(List.of(
                        order.isEmpty()
                                ? new SortKey(value, false, false)
                                : order.getFirst().with(value))));
    }

    private static Expr joined(Site site) {
        Expr separator = site.at(1);
        // The engine does not see that a call which may raise an error is the same as its own sort key.
        if (separator.constant() != null
                && !(site.clauses().distinct() && Comparisons.orderKey(site.functions(), site.at(0)) instanceof Call)) {
            return collecting(site, site.at(0)).aggregate("string_agg", SqlType.TEXT, site.at(0), separator);
        } else if (!separator.isKnownEarly()) {
            refuseDistinct(site, "text with separators that differ by row");
            Site present = site.where(site.inline("$1 IS NOT NULL"));
            return site.inline(
                    "substr($1, length(coalesce($2[1], '')) + 1)",
                    present.gather("string_agg", site.inline("coalesce($2, '') || $1"), Expr.text("")),
                    present.gather("array_agg", separator));
        }
        return site.inline(
                "\"#join\"($1, coalesce($2, ''))",
                site.where(site.inline("$1 IS NOT NULL")).gather("array_agg", site.at(0)),
                separator);
    }

    static void refuseDistinct(Site site, String type) {
        if (site.clauses().distinct()) {
            throw PgException.unsupported("DISTINCT in this aggregate of type " + type);
        }
    }
}
