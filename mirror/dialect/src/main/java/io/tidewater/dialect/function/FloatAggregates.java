package io.tidewater.dialect.function;

import com.google.common.base.Splitter;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Moments;
import io.tidewater.dialect.value.Numerics;
import java.util.List;
import java.util.Locale;

/**
 * Aggregates of floats. PostgreSQL rounds after each row, so its answer depends on their order. Where the query fixes
 * that order, or all rows are alike, or a statistic has few enough rows for the roundings to show, its steps are repeated.
 * Other sums are {@linkplain ExactFloatSums exact}.
 */
public final class FloatAggregates {
    /** A statistic of up to so many rows in no given order takes them in ascending order. */
    public static final int SMALL_GROUP = 1000;

    /** PostgreSQL's average also sums the squares, and can fail for values beyond this. */
    public static final double HUGE = 1e140;

    public static final String HUGE_AVERAGE = "avg of floats beyond 1e140";

    private FloatAggregates() {}

    static void define(FunctionTable table) {
        ExactFloatSums.define(table);
        table.aggregate("sum(T)").over("float4 float8").by(FloatAggregates::sum);
        table.aggregate("avg(T)").over("float4 float8").by(FloatAggregates::average);
        for (String names : List.of("var_samp variance", "var_pop", "stddev_samp stddev", "stddev_pop")) {
            table.aggregate(names + "(T)")
                    .over("float4 float8")
                    .by(site -> statistic(site, names.replaceFirst(" .*", "")));
        }
        for (String name : Splitter.on(' ')
                .split(
                        "corr covar_pop covar_samp regr_avgx regr_avgy regr_sxx regr_syy regr_sxy regr_slope regr_intercept regr_r2")) {
            table.aggregate(name + "(float8, float8)").by(site -> statistic(site, name));
        }
        table.aggregate("regr_count(float8, float8)").by(site -> complete(site).gather("count"));

        table.scalar("#sum_float4(text) float4").java((String list) -> Moments.sum(list, true));
        table.scalar("#sum_float8(text) float8").java((String list) -> Moments.sum(list, false));
        table.scalar("#repeated_sum_float4(float4, int8) float4")
                .java((Double term, Long count) -> Moments.repeatedSum(term, count, true));
        table.scalar("#repeated_sum_float8(float8, int8) float8")
                .java((Double term, Long count) -> Moments.repeatedSum(term, count, false));
        table.scalar("#list_text(any) text").sql("CAST($0 AS VARCHAR)");
        table.scalar("#statistic(text, text, bool) float8")
                .java((String name, String list, Boolean pairs) ->
                        Moments.of(list, pairs).statistic(name));
        table.scalar("#statistic_of_sums(text, int8, text[]) float8")
                .java((String name, Long count, List<String> sums) -> count == 0
                        ? null
                        : Moments.ofSums(
                                        count,
                                        sums.stream().map(Numerics::parse).toList())
                                .statistic(name));
        table.scalar("#times(float8, float8) float8").sql("($0 * $1)");
        table.scalar("#minus(float8, float8) float8").sql("($0 - $1)");
        table.scalar("#over_frames(text, text, text, text) text")
                .java((String name, String ys, String xs, String frames) -> Moments.overFrames(name, ys, xs, frames));
        table.scalar("#doubles(text) float8[]").sql("CAST($0 AS DOUBLE[])");
    }

    private static Expr sum(Site site) {
        Expr value = site.at(0);
        Aggregate sum =
                AggregateFunctions.collecting(site, value).aggregate(AggregateFunction.FLOAT_SUM, value.type(), value);
        return value.isKnownEarly() && !sum.takesFloatsInTurn()
                ? site.call(
                        "#repeated_sum_" + value.type().kind().catalogName(),
                        value,
                        site.inline("nullif($1, 0)", site.gather("count", value)))
                : sum;
    }

    private static Expr average(Site site) {
        Aggregate average = ofDoubles(site, AggregateFunction.FLOAT_AVG);
        Expr value = average.arguments().getFirst();
        return value.isKnownEarly() && !average.takesFloatsInTurn()
                ? quotient(
                        site, site.gather("sum", value), site.inline("abs($1) > 1e140 AND abs($1) < 'Infinity'", value))
                : average;
    }

    /**
     * The average of the call's values, from their sum.
     *
     * @param huge whether all are finite, and one is beyond {@link #HUGE}
     */
    public static Expr quotient(Site site, Expr sum, Expr huge) {
        return site.inline("""
                CASE WHEN NOT $3 OR $2 <= 1 THEN ($1 + 0) / $2
                    WHEN "#fail"('0A000', '%s is not supported' || left($2::text, 0)) = '' THEN $1 END""".formatted(HUGE_AVERAGE), sum, site.gather("count", site.at(0)), huge);
    }

    private static Expr statistic(Site site, String name) {
        return ofDoubles(site, AggregateFunction.valueOf(name.toUpperCase(Locale.ROOT)));
    }

    private static Aggregate ofDoubles(Site site, AggregateFunction function) {
        refuseDistinctPairs(site);
        Expr[] values = site.arguments().stream()
                .map(each -> site.cast(each, SqlType.FLOAT8))
                .toArray(Expr[]::new);
        return AggregateFunctions.collecting(site, values[0]).aggregate(function, SqlType.FLOAT8, values);
    }

    /** The name under which {@link Moments} computes the call. */
    public static String nameInMoments(Aggregate call) {
        return switch (call.function()) {
            case FLOAT_SUM -> "sum_" + call.type().kind().catalogName();
            case FLOAT_AVG -> AggregateFunction.REGR_AVGX.sqlName();
            default -> call.function().sqlName();
        };
    }

    /** The same call on the rows in which no argument is null. */
    public static Site complete(Site site) {
        refuseDistinctPairs(site);
        return site.where(Core.and(site.arguments().stream()
                .map(each -> Core.not(Core.isNull(each)))
                .toList()));
    }

    private static void refuseDistinctPairs(Site site) {
        if (site.arguments().size() == 2) {
            AggregateFunctions.refuseDistinct(site, "double precision");
        }
    }
}
