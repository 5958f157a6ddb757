package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.PrimitiveBody.NumericConversion.Form;
import io.tidewater.dialect.plan.PrimitiveBody.NumericOperator;
import io.tidewater.dialect.plan.PrimitiveBody.OfLongs;
import io.tidewater.dialect.plan.PrimitiveBody.Rounding;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Buckets;
import io.tidewater.dialect.value.NumberFormat;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Transcendentals;
import io.tidewater.pgsql.PgException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Operators and functions on numerics. None passes through a double. */
final class NumericFunctions {
    private static final Operation ADD = exact("($0 + $1)", NumericOperator.ADD);
    private static final Operation SUBTRACT = exact("($0 - $1)", NumericOperator.SUBTRACT);
    private static final Operation MULTIPLY = exact("CAST($0 * $1 AS $T)", NumericOperator.MULTIPLY);
    private static final Operation NEGATE = exact("(- $0)", NumericOperator.NEGATE);
    static final Operation ABS = exact("abs($0)", NumericOperator.ABS);
    private static final Operation FLOOR = exact("CAST(floor($0) AS $T)", Rounding.toWhole(RoundingMode.FLOOR));
    private static final Operation CEILING = exact("CAST(ceil($0) AS $T)", Rounding.toWhole(RoundingMode.CEILING));

    private NumericFunctions() {}

    static void define(FunctionTable table) {
        table.scalar("+(numeric, numeric)").by(site -> sum(site, ADD, "#add"));
        table.scalar("-(numeric, numeric)").by(site -> sum(site, SUBTRACT, "#subtract"));
        table.scalar("*(numeric, numeric)").by(NumericFunctions::product);
        table.scalar("/(numeric, numeric)")
                .by(site -> ExactQuotients.of(site).orElseGet(() -> site.call("#divide", site.at(0), site.at(1))));
        table.scalar("#divide(numeric, numeric) numeric").javaOfAll(NumericOperator.DIVIDE);
        table.scalar("% mod(numeric, numeric) numeric").javaOfAll(NumericOperator.REMAINDER);
        table.scalar("div(numeric, numeric) numeric").java((Number a, Number b) -> Numerics.divideWhole(a, b));
        table.scalar("-(numeric)").by(site -> signed(site, NEGATE, "#negate"));
        table.scalar("abs @(numeric)").by(site -> signed(site, ABS, "#abs"));
        table.scalar("sign(numeric) numeric").java((Number a) -> Numerics.sign(a));
        table.scalar("round(numeric)").as("round($1, 0)");
        table.scalar("round(numeric, int4)").by(NumericFunctions::round);
        table.scalar("trunc(numeric)").as("trunc($1, 0)");
        table.scalar("trunc(numeric, int4) numeric").javaOfAll(Rounding.toGivenScale(RoundingMode.DOWN));
        table.scalar("floor(numeric)").by(site -> whole(site, FLOOR, RoundingMode.FLOOR));
        table.scalar("ceil ceiling(numeric)").by(site -> whole(site, CEILING, RoundingMode.CEILING));
        table.scalar("scale(numeric) int4").java((Number a) -> a instanceof BigDecimal exact ? exact.scale() : null);
        table.scalar("trim_scale(numeric) numeric")
                .java((Number a) -> a instanceof BigDecimal exact ? exact.stripTrailingZeros() : a);
        table.scalar("min_scale(numeric)").as("scale(trim_scale($1))");
        table.scalar("sqrt(numeric) numeric").java((Number a) -> unlessNaN(a, Transcendentals::sqrt));
        table.scalar("exp(numeric) numeric").java((Number a) -> unlessNaN(a, Transcendentals::exp));
        table.scalar("ln(numeric) numeric").java((Number a) -> unlessNaN(a, Transcendentals::ln));
        table.scalar("log log10(numeric)").as("log(10, $1)");
        table.scalar("log(numeric, numeric) numeric")
                .java((Number a, Number b) -> Transcendentals.log(Numerics.finite(a), Numerics.finite(b)));
        table.scalar("power pow ^(numeric, numeric)")
                .by(site -> site.call(
                        "#power",
                        site.at(0),
                        site.at(1),
                        new Expr.Constant(site.functions().catalog().sourceVersion() >= 16, SqlType.BOOL)));
        table.scalar("#power(numeric, numeric, bool) numeric")
                .java((Number a, Number b, Boolean significant) ->
                        Transcendentals.power(Numerics.finite(a), Numerics.finite(b), significant));

        table.scalar("width_bucket(T, T, T, int4) int4")
                .over("numeric float8")
                .java((Number value, Number from, Number to, Long count) -> Buckets.of(value, from, to, count));
        table.scalar("width_bucket(E, E[])")
                .by(site -> Core.ifPresent(
                        site.at(0),
                        site.call(
                                "#bucket",
                                Expr.Each.of(
                                        site.at(1),
                                        bound -> site.inline("($1 <= $2)::text", bound, Choices.once(site.at(0)))))));
        table.scalar("#bucket(text[]) int4").java((List<@Nullable String> reached) -> {
            List<@Nullable String> sorted =
                    reached.stream().dropWhile("true"::equals).toList();
            if (!sorted.stream().allMatch("false"::equals)) {
                throw PgException.unsupported("width_bucket with thresholds that are null or out of order");
            }
            return reached.size() - sorted.size();
        });

        table.scalar("to_char(numeric, text) text")
                .java((Number a, String pattern) -> NumberFormat.format(Numerics.finite(a), pattern));
        table.scalar("to_number(text, text) numeric")
                .java((String text, String pattern) -> NumberFormat.read(text, pattern));
        table.scalar("to_char(T, text)").over("int4 int8").as("to_char($1::numeric, $2)");
        table.scalar("to_char(float8, text) text")
                .java((Double a, String pattern) -> NumberFormat.format(a, Numerics.FLOAT8_DIGITS, pattern));
        table.scalar("to_char(float4, text) text")
                .java((Double a, String pattern) -> NumberFormat.format(a, Numerics.FLOAT4_DIGITS, pattern));
        buildingBlocks(table);
    }

    private static void buildingBlocks(FunctionTable table) {
        table.scalar("#add(numeric, numeric) numeric").javaOfAll(NumericOperator.ADD);
        table.scalar("#subtract(numeric, numeric) numeric").javaOfAll(NumericOperator.SUBTRACT);
        table.scalar("#multiply(numeric, numeric) numeric").javaOfAll(NumericOperator.MULTIPLY);
        table.scalar("#negate(numeric) numeric").javaOfAll(NumericOperator.NEGATE);
        table.scalar("#abs(numeric) numeric").javaOfAll(NumericOperator.ABS);
        table.scalar("#round(numeric, int4, text) numeric")
                .javaOfAll(new Rounding(a -> a.whole(1), a -> RoundingMode.valueOf(a.text(2))));
        table.scalar("#rescale(numeric, int4) numeric").javaOfAll(NumericOperator.RESCALE);
        table.scalar("#fit(numeric, int4, int4) numeric")
                .javaOfAll(Form.FITTED.by(a -> a.value(0).equals(Double.NaN) ? a.value(0) : fitted(a)));
        table.scalar("#fit_decimal(numeric, int4, int4) numeric").javaOfAll(Form.FITTED.by(NumericFunctions::fitted));
        table.scalar("#floor_divide(int8, int8) int8")
                .both("($0 // $1 - CAST($0 % $1 < 0 AS BIGINT))", new OfLongs(Math::floorDiv));
        table.scalar("#numeric_key(numeric) text").javaOfAll(Form.KEY.by(a -> Numerics.key(a.number(0))));
        table.scalar("#bound(numeric, int4, int4, text) numeric")
                .javaOfAll(Form.BOUND.by(a -> Numerics.bound(
                        a.number(0), (int) a.whole(1), (int) a.whole(2), RoundingMode.valueOf(a.text(3)))));
    }

    private static BigDecimal fitted(Operation.Arguments a) {
        return Numerics.fixed(a.number(0), (int) a.whole(1), (int) a.whole(2));
    }

    /** For functions that keep NaN and positive infinity as they are. */
    private static Number unlessNaN(Number value, Function<BigDecimal, Number> function) {
        return value instanceof Double special && !(special < 0) ? value : function.apply(Numerics.finite(value));
    }

    private static Expr sum(Site site, Operation decimal, String free) {
        Expr left = site.at(0);
        Expr right = site.at(1);
        return Decimals.holding(site.arguments())
                .flatMap(both -> Decimals.result(Decimals.wholeDigits(both) + 1, both.scale()))
                .map(type -> Decimals.rescaled(
                        Call.of(
                                Core.CONVERT,
                                type,
                                Call.of(decimal, type, Decimals.toFixed(left, type), Decimals.toFixed(right, type))),
                        site.inline("greatest($1, $2)", Decimals.scale(left), Decimals.scale(right))))
                .orElseGet(() -> site.call(free, left, right));
    }

    private static Expr product(Site site) {
        Expr left = Decimals.value(site.at(0));
        Expr right = Decimals.value(site.at(1));
        SqlType a = left.type();
        SqlType b = right.type();
        return Decimals.result(Decimals.wholeDigits(a) + Decimals.wholeDigits(b), a.scale() + b.scale())
                .filter(_ -> a.isFixed() && b.isFixed())
                .map(type -> {
                    // Left to itself, the engine multiplies two 18-digit decimals in 18 digits.
                    Expr wide = Decimals.toFixed(left, SqlType.numeric(type.precision(), a.scale()));
                    Expr scale = site.call("+", Decimals.scale(site.at(0)), Decimals.scale(site.at(1)));
                    return Decimals.rescaled(Call.of(MULTIPLY, type, wide, right), scale);
                })
                .orElseGet(() -> site.call("#multiply", site.at(0), site.at(1)));
    }

    private static Expr signed(Site site, Operation decimal, String free) {
        Expr value = Decimals.value(site.at(0));
        return value.type().isFixed()
                ? Decimals.rescaled(Call.of(decimal, value.type(), value), Decimals.scale(site.at(0)))
                : site.call(free, value);
    }

    private static Expr round(Site site) {
        Expr value = Decimals.value(site.at(0));
        if (value.type().isFixed()
                && site.at(1).constant() instanceof Long scale
                && scale >= 0
                && scale <= SqlType.MAX_FIXED_DIGITS) {
            Optional<SqlType> type = Decimals.result(Decimals.wholeDigits(value.type()) + 1, scale.intValue());
            if (type.isPresent()) {
                return Decimals.toFixed(value, type.get());
            }
        }
        return site.call("#round", value, site.at(1), Expr.text(RoundingMode.HALF_UP.name()));
    }

    private static Expr whole(Site site, Operation decimal, RoundingMode mode) {
        Expr value = Decimals.value(site.at(0));
        if (!value.type().isFixed()) {
            return ExactQuotients.whole(
                    site, site.call("#round", value, Expr.integer(0), Expr.text(mode.name())), mode);
        }
        SqlType type =
                Decimals.result(Decimals.wholeDigits(value.type()) + 1, 0).orElseThrow();
        return Call.of(decimal, type, value);
    }

    private static Operation exact(String sql, Operation.Body body) {
        return Operation.sql(sql, sql).computedBy(body);
    }
}
