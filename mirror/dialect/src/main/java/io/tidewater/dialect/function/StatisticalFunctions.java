package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Numerics;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The spread of exact numbers, and aggregates of rank. */
public final class StatisticalFunctions {
    private static final Operation MODE = Operation.sql("mode", "list_aggregate($0, 'mode')");

    /** For more percentiles than this, one sort is cheaper than a selection for each. */
    private static final int FEW_FRACTIONS = 8;

    private StatisticalFunctions() {}

    static void define(FunctionTable table) {
        spread(table, "var_samp variance", true, false);
        spread(table, "var_pop", false, false);
        spread(table, "stddev_samp stddev", true, true);
        spread(table, "stddev_pop", false, true);
        table.scalar("#spread(int8, numeric, numeric, bool, bool) numeric")
                .javaOfAll(a -> Numerics.spread(
                        (Long) a.value(0), (Number) a.value(1), (Number) a.value(2), (Boolean) a.value(3), (Boolean)
                                a.value(4)));

        table.scalar("#fraction(float8)")
                .as(
                        "CASE WHEN $1 < 0 OR $1 > 1 THEN \"#fail\"('22003', 'percentile value is not between 0 and 1')::float8 ELSE $1 END");
        // Unlike the operators, it may overflow and underflow.
        table.scalar("#interpolate(float8, float8, float8) float8")
                .java((Double low, Double high, Double share) -> low + share * (high - low));
        table.scalar("#interpolate(interval, interval, float8)").as("$1 + ($2 - $1) * $3");
        table.orderedSet("percentile_cont(float8, T)")
                .over("float8 interval")
                .by(site -> forOne(keyed(site), AggregateFunction.PERCENTILE_CONT));
        table.orderedSet("percentile_cont(float8[], T)")
                .over("float8 interval")
                .by(site -> forEach(keyed(site), AggregateFunction.PERCENTILE_CONT));
        table.orderedSet("percentile_disc(float8, any)")
                .by(site -> forOne(keyed(site), AggregateFunction.PERCENTILE_DISC));
        table.orderedSet("percentile_disc(float8[], any)")
                .by(site -> forEach(keyed(site), AggregateFunction.PERCENTILE_DISC));
        table.orderedSet("mode(any)")
                .by(site ->
                        keyed(site).aggregate(AggregateFunction.MODE, site.at(0).type(), site.at(0)));
    }

    /** The call's mode, found in a sorted list of its values. */
    public static Expr modeOfList(Site site) {
        Expr value = site.at(0);
        // DuckDB's mode takes no NaN for equal to another, and turns -0 into 0.
        UnaryOperator<Expr> text = number -> site.inline("($1 + 0)::text", number);
        Expr key = !value.type().scalar().kind().isFloat()
                ? site.clauses().order().getFirst().value()
                : value.type().is(Kind.ARRAY) ? Expr.Each.of(value, text) : text.apply(value);
        if (key.equals(value)) {
            return Call.of(MODE, value.type(), sorted(site));
        }
        Expr keys = sorted(site, key);
        return ArrayFunctions.element(sorted(site), site.call("#position", keys, Call.of(MODE, key.type(), keys)));
    }

    /** A percentile of the call's last argument, found in a sorted list. So the fraction may differ by group. */
    public static Expr percentileOfList(Site site, AggregateFunction function, Expr fraction) {
        return function == AggregateFunction.PERCENTILE_CONT ? continuous(site, fraction) : discrete(site, fraction);
    }

    /** The same call, ordered by its value in the type that the function takes. */
    private static Site keyed(Site site) {
        Expr key = Comparisons.orderKey(
                site.functions(), Choices.once(site.arguments().getLast()));
        return site.under(
                site.clauses().ordered(List.of(site.clauses().order().getFirst().with(key))));
    }

    private static void spread(FunctionTable table, String names, boolean sample, boolean root) {

        table.aggregate(names + "(T)").over("int2 int4 int8 numeric").by(site -> {
            AggregateFunctions.refuseDistinct(site, "numeric");
            Expr value = site.cast(Choices.once(site.at(0)), SqlType.NUMERIC);
            return site.call(
                    "#spread",
                    site.gather("count", value),
                    site.gather("sum", value),
                    site.gather("sum", site.call("*", value, value)),
                    new Expr.Constant(sample, SqlType.BOOL),
                    new Expr.Constant(root, SqlType.BOOL));
        });
    }

    /** The values of WITHIN GROUP that are not null, in its order; null if there are none. */
    private static Expr sorted(Site site) {
        return sorted(site, site.arguments().getLast());
    }

    private static Expr sorted(Site site, Expr listed) {
        Expr value = site.arguments().getLast();
        return site.where(Core.not(Core.isNull(Decimals.value(value))))
                .aggregate(AggregateFunction.LIST, listed.type().list(), listed);
    }

    private static Expr size(Site site) {
        return site.under(site.clauses().plain())
                .gather("count", site.arguments().getLast());
    }

    /** Under a null fraction PostgreSQL still computes the values, and fails on a bad one. */
    private static Expr forOne(Site site, AggregateFunction function) {
        Expr percentile = percentile(site, function, site.at(0));
        return site.at(0).isNull() ? Core.after(size(site), percentile) : percentile;
    }

    private static Expr forEach(Site site, AggregateFunction function) {
        SqlType type = site.arguments().getLast().type().plain();
        UnaryOperator<Expr> element =
                fraction -> Casts.toExactly(site.functions(), percentile(site, function, fraction), type);
        Expr all = site.at(0).constant() instanceof List<?> fractions
                        && !fractions.isEmpty()
                        && fractions.size() <= FEW_FRACTIONS
                        && fractions.stream().allMatch(each -> each == null || isFraction(each))
                ? Core.array(
                        type,
                        fractions.stream()
                                .map(each -> element.apply(new Expr.Constant(each, SqlType.FLOAT8)))
                                .toList())
                : Expr.Each.of(site.at(0), element);
        return Core.when(site.inline("$1 > 0", size(site)), all, Expr.nothing(all.type()));
    }

    private static Expr percentile(Site site, AggregateFunction function, Expr fraction) {
        if (!fraction.isKnownEarly()) {
            return percentileOfList(site, function, fraction);
        }
        Expr value = site.arguments().getLast();
        Expr percentile = site.aggregate(function, value.type(), value, fraction);
        // A bad fraction fails even for an empty group, but not if there is no group.
        return isFraction(fraction.constant())
                ? percentile
                : Core.ifPresent(
                        site.inline("CASE WHEN $2 >= 0 THEN \"#fraction\"($1) END", fraction, size(site)), percentile);
    }

    private static boolean isFraction(@Nullable Object value) {
        return value instanceof Double share && share >= 0 && share <= 1;
    }

    private static Expr discrete(Site site, Expr fraction) {
        return ArrayFunctions.element(
                sorted(site),
                site.inline(
                        "CASE WHEN $1 = 0 THEN 1 ELSE ceil(\"#fraction\"($1) * $2)::int4 END", fraction, size(site)));
    }

    private static Expr continuous(Site site, Expr fraction) {
        Expr place = site.inline("\"#fraction\"($1) * ($2 - 1)", fraction, size(site));
        Expr below = ArrayFunctions.element(sorted(site), site.inline("floor($1)::int4 + 1", place));
        Expr above = ArrayFunctions.element(sorted(site), site.inline("ceil($1)::int4 + 1", place));
        return site.inline(
                "CASE WHEN $3 = floor($3) THEN $1 ELSE \"#interpolate\"($1, $2, $3 - floor($3)) END",
                below,
                above,
                place);
    }
}
