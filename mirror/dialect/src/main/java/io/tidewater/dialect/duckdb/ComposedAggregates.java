package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.Site;
import io.tidewater.dialect.function.StatisticalFunctions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.NumericSums;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the aggregates that DuckDB lacks, or computes otherwise than PostgreSQL, as expressions over those that it has. */
final class ComposedAggregates {
    private static final Set<Kind> OF_ANY_LENGTH = Set.of(Kind.TEXT, Kind.BYTEA, Kind.ARRAY);

    private ComposedAggregates() {}

    static Expr of(Functions functions, Aggregate call) {
        var site = new Site(functions, call.arguments(), call.clauses());
        return switch (call.function()) {
            // DuckDB's sum is of a wider type.
            case SUM -> NarrowProducts.sumInParts(call).orElseGet(() -> Call.of(Core.CONVERT, call.type(), call));
            case NUMERIC_SUM -> sumOfNumerics(site);
            case INTERVAL_SUM -> sumOfIntervals(site);
            case MIN -> extreme(call, AggregateFunction.ARG_MIN);
            case MAX -> extreme(call, AggregateFunction.ARG_MAX);
            case LIST -> listed(site, site.at(0));
            case STRING_AGG -> joined(site);
            case PERCENTILE_CONT, PERCENTILE_DISC ->
                StatisticalFunctions.percentileOfList(
                        new Site(functions, call.arguments().reversed(), call.clauses()), call.function(), site.at(1));
            case MODE -> StatisticalFunctions.modeOfList(site);
            default -> call.function().addsFloats() ? ComposedFloats.of(site, call) : call;
        };
    }

    /** DuckDB's own min and max keep their strings in memory that nothing bounds. */
    private static Expr extreme(Aggregate call, AggregateFunction picking) {
        Expr value = call.arguments().getFirst();
        return call.arguments().size() == 1
                        && OF_ANY_LENGTH.contains(value.type().kind())
                ? call.calling(picking, List.of(value, value))
                : call;
    }

    static Expr total(Site site, Expr value, SqlType type) {
        return Call.of(Core.CONVERT, type, site.aggregate(AggregateFunction.SUM, type, value));
    }

    /** A count of numerics that are summed too counts their scales, and so neither computes them again nor prints them. */
    static Aggregate sharingParts(Aggregate call, List<Aggregate> others) {
        boolean isSummed = call.function() == AggregateFunction.COUNT
                && !call.clauses().distinct()
                && others.stream()
                        .anyMatch(other -> other.function() == AggregateFunction.NUMERIC_SUM
                                && other.arguments().equals(call.arguments())
                                && other.clauses().equals(call.clauses()));
        return isSummed && call.arguments().getFirst() instanceof Call value && value.isRepeatable()
                ? call.calling(AggregateFunction.COUNT, List.of(partsOf(value).get(NumericSums.LIMBS)))
                : call;
    }

    private static List<Expr> partsOf(Expr numeric) {
        return Core.fields(Call.of(
                CallTree.IN_PARTS,
                SqlType.record(Collections.nCopies(NumericSums.PARTS, new SqlType.Field("", SqlType.INT8))),
                numeric));
    }

    private static Expr sumOfNumerics(Site site) {
        if (site.clauses().distinct()) {
            return site.call("#sum_of_texts", Core.relabel(listed(site, site.at(0)), SqlType.TEXT.array()));
        }
        List<Expr> parts = partsOf(site.at(0));
        SqlType wide = SqlType.numeric(SqlType.MAX_FIXED_DIGITS, 0);
        List<Expr> limbs = IntStream.range(0, NumericSums.LIMBS)
                .<Expr>mapToObj(i -> site.aggregate(AggregateFunction.SUM, wide, parts.get(i)))
                .toList();
        Expr scale = site.aggregate(AggregateFunction.MAX, SqlType.INT8, parts.get(NumericSums.LIMBS));
        Expr specials = site.aggregate(AggregateFunction.BIT_OR, SqlType.INT8, parts.get(NumericSums.LIMBS + 1));
        // Most groups have only the limbs on both sides of the point, and those are joined on vectors.
        List<Expr> usual = limbs.subList(NumericSums.LIMBS / 2 - 1, NumericSums.LIMBS / 2 + 1);
        return Core.when(
                Core.and(Stream.concat(limbs.stream().filter(limb -> !usual.contains(limb)), Stream.of(specials))
                        .map(Core::isNull)
                        .toList()),
                site.inline(
                        "\"#rescale\"(\"#add\"($1, \"#multiply\"($2, 1e-" + NumericSums.LIMB_DIGITS + ")), $3::int4)",
                        orZero(usual.getFirst(), BigDecimal.ZERO),
                        orZero(usual.getLast(), BigDecimal.ZERO),
                        scale),
                site.call(
                        "#sum_of_limbs",
                        Core.array(
                                SqlType.TEXT,
                                limbs.stream()
                                        .map(limb -> site.cast(limb, SqlType.TEXT))
                                        .toList()),
                        scale,
                        orZero(specials, 0L)));
    }

    private static Expr orZero(Expr total, Number zero) {
        return Call.of(Core.COALESCE, total.type(), total, new Expr.Constant(zero, total.type()));
    }

    private static Expr sumOfIntervals(Site site) {
        Expr months = site.call("#whole_months", site.at(0));
        Expr days = site.call("#day", site.at(0));
        Expr micros = site.inline("\"#span\"($1) - ($2 * 30 + $3) * 86400000000", site.at(0), months, days);
        SqlType wide = SqlType.numeric(SqlType.MAX_FIXED_DIGITS, 0);
        return site.call("#interval_of", total(site, months, wide), total(site, days, wide), total(site, micros, wide));
    }

    /** A list of the values, which keeps their modifiers. */
    static Expr listed(Site site, Expr value) {
        Expr key = site.clauses().distinct() ? distinctKey(site) : value;
        if (key.equals(value)) {
            return site.aggregate(AggregateFunction.LIST, value.type().list(), value);
        }
        Site all = site.under(site.clauses().plain().ordered(site.clauses().order()));
        Expr values = listed(all, value);
        return Call.of(
                FunctionTable.operation("#where"), values.type(), values, site.call("#firsts", listed(all, key)));
    }

    private static Expr distinctKey(Site site) {
        return site.clauses().order().getFirst().value();
    }

    private static Expr joined(Site site) {
        Expr separator = site.at(1);
        // DuckDB does not see that a call which may raise an error is the same as its own sort key.
        if (separator.constant() != null && !(site.clauses().distinct() && distinctKey(site) instanceof Call)) {
            return site.aggregate(AggregateFunction.STRING_AGG, SqlType.TEXT, site.at(0), separator);
        }
        Site present = site.where(site.inline("$1 IS NOT NULL"));
        if (separator.isKnownEarly()) {
            return site.inline("\"#join\"($1, coalesce($2, ''))", listed(present, site.at(0)), separator);
        }
        return site.inline(
                "substr($1, length(coalesce($2[1], '')) + 1)",
                present.aggregate(
                        AggregateFunction.STRING_AGG,
                        SqlType.TEXT,
                        site.inline("coalesce($2, '') || $1"),
                        Expr.text("")),
                listed(present, separator));
    }
}
