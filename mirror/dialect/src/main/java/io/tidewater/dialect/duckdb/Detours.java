package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.function.Decimals;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.PrimitiveBody.Casing;
import io.tidewater.dialect.plan.PrimitiveBody.Rounding;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.schema.ColumnType;
import java.math.BigDecimal;

/** The pass that takes the usual values around what DuckDB computes slowly, or only by calling into Java. */
final class Detours extends PlanMapper {
    private static final int MAX_REPEATED_TEXT_SIZE = 12;

    private final Functions functions = Analysis.builtInFunctions();

    private Detours() {}

    static Plan.Select apply(Plan.Select plan) {
        return new Detours().rewrite(plan);
    }

    @Override
    protected Plan replace(Plan step) {
        return within(step);
    }

    @Override
    protected Expr one(Expr value) {
        if (value.isKnownEarly()) {
            return value;
        } else if (value instanceof Expr.Subquery) {
            return super.one(value);
        }
        return switch (value.map(this::one)) {
            case Call call when !call.operation().hasBody() -> call;
            case Call call when dropsDecimals(call) -> narrowly(call);
            case Call call
            when call.operation().body() instanceof Casing(boolean upper) && !upper -> lowerOfAscii(call);
            case Expr other -> other;
        };
    }

    static boolean dropsDecimals(Call call) {
        boolean rounds = call.isCallOf(Core.CONVERT) || call.operation().body() instanceof Rounding;
        return rounds
                && call.argument(0).type().isFixed()
                && (call.type().isFixed() || call.type().kind().isInteger())
                && call.type().scale() < call.argument(0).type().scale();
    }

    /** DuckDB takes half a microsecond to divide a decimal of over 18 digits, so values that fit 18 take the step in that type. */
    private Expr narrowly(Call step) {
        Expr decimal = step.argument(0);
        SqlType type = decimal.type();
        if (type.precision() <= ColumnType.MAX_LONG_DIGITS
                || type.scale() >= ColumnType.MAX_LONG_DIGITS
                || !Decimals.isCheapToRepeat(decimal)) {
            return step;
        }
        var limit = new Expr.Constant(
                BigDecimal.TEN
                        .pow(ColumnType.MAX_LONG_DIGITS - 1 - type.scale())
                        .setScale(type.scale()),
                type);
        return Core.when(
                Comparison.LESS.apply(functions.call("abs", decimal), limit),
                step.map(
                        wide -> Call.of(Core.CONVERT, SqlType.numeric(ColumnType.MAX_LONG_DIGITS, type.scale()), wide)),
                step);
    }

    private Expr lowerOfAscii(Call lower) {
        Expr text = lower.argument(0);
        if (!text.isRepeatable()
                || Call.size(text) > MAX_REPEATED_TEXT_SIZE
                || Core.returnsSet(text)
                || !Collation.find(String.valueOf(lower.argument(1).constant()))
                        .orElseThrow()
                        .casesAsciiPlainly()) {
            return lower;
        }
        Expr isAscii =
                Comparison.EQUAL.apply(functions.call("#utf8_length", text), functions.call("#code_points", text));
        return Core.when(isAscii, functions.call("#engine_lower", text), lower);
    }
}
