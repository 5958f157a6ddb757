package io.tidewater.dialect.function;

import static io.tidewater.dialect.type.SqlType.MAX_FIXED_DIGITS;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;

/**
 * Keeps numerics in the engine's decimals wherever that is exact. A numeric takes one of three forms:
 *
 * <ul>
 *   <li><em>fixed</em>: a decimal, whose scale is the scale of every value;
 *   <li><em>rescaled</em>: a decimal, and an expression for the scale that each value shows. {@code coalesce(
 *       amount, 0)} is one, for PostgreSQL prints that zero without decimals;
 *   <li><em>free</em>: text, on which Java computes. A rescaled numeric turns into this wherever it is not taken apart.
 * </ul>
 */
public final class Decimals {
    /** With up to this scale, a result that might exceed a decimal is still tried in one, and fails if it does. */
    private static final int HOPEFUL_SCALE = 12;

    private static final int MAX_REPEATED_SIZE = 40;

    private Decimals() {}

    /** The decimal of a rescaled numeric; any other expression itself. */
    public static Expr value(Expr numeric) {
        return isRescaled(numeric) ? numeric.children().getFirst() : numeric;
    }

    public static boolean isRescaled(Expr expression) {
        return expression.isCallOf(FunctionTable.operation("#rescale"));
    }

    /** The scale that a fixed or rescaled numeric shows. */
    static Expr scale(Expr numeric) {
        return isRescaled(numeric)
                ? numeric.children().getLast()
                : Expr.integer(numeric.type().scale());
    }

    static Expr rescaled(Expr decimal, Expr scale) {
        boolean full = scale.equals(Expr.integer(decimal.type().scale()));
        return full ? decimal : Call.of(FunctionTable.operation("#rescale"), SqlType.NUMERIC, decimal, scale);
    }

    static boolean areDecimal(List<Expr> numerics) {
        return numerics.stream()
                .allMatch(each -> each.isNull() || value(each).type().isFixed());
    }

    /** A constant numeric in the smallest decimal that holds it; any other expression itself. */
    public static Expr tighten(Expr expression) {
        if (expression.constant() instanceof BigDecimal number) {
            int digits = Math.max(number.precision(), number.scale() + 1);
            return digits > MAX_FIXED_DIGITS
                    ? expression
                    : new Expr.Constant(number, SqlType.numeric(digits, number.scale()));
        }
        return expression;
    }

    static Expr free(Expr numeric) {
        SqlType type = numeric.type();
        if (!type.isFixed()) {
            return numeric;
        }
        // The engine prints no zero before the point if the type has no room for one.
        return type.precision() > type.scale()
                ? Call.of(Core.CONVERT, SqlType.NUMERIC, numeric)
                : Call.of(FunctionTable.operation("#rescale"), SqlType.NUMERIC, numeric, scale(numeric));
    }

    /** A cast to a numeric of a given precision and scale. */
    static Expr toFixed(Expr numeric, SqlType type) {
        Expr value = value(numeric);
        if (value.type().isFree()) {
            Expr rounded = Call.of(
                    FunctionTable.operation("#fit_decimal"),
                    SqlType.NUMERIC,
                    value,
                    Expr.integer(type.precision()),
                    Expr.integer(type.scale()));
            return Call.of(Core.CONVERT, type, rounded);
        }
        boolean wider = type.scale() >= value.type().scale() && wholeDigits(type) >= wholeDigits(value.type());

        return value.type().equals(type) ? value : Call.of(wider ? Core.WIDEN : Core.CONVERT, type, value);
    }

    public static boolean isCheapToRepeat(Expr value) {
        return !value.isKnownEarly()
                && value.isRepeatable()
                && !Core.returnsSet(value)
                && Call.size(value) <= MAX_REPEATED_SIZE;
    }

    /** The type that holds all the numerics as they are: fixed if they have one scale. */
    static SqlType common(List<Expr> numerics) {
        List<Expr> present = numerics.stream().filter(each -> !each.isNull()).toList();
        boolean alike = present.stream().allMatch(each -> each.type().isFixed())
                && present.stream().map(each -> each.type().scale()).distinct().count() == 1;
        return alike ? holding(present).orElse(SqlType.NUMERIC) : SqlType.NUMERIC;
    }

    /** The decimal that holds the values of all the numerics, if there is one. */
    static Optional<SqlType> holding(List<Expr> numerics) {
        if (!areDecimal(numerics)) {
            return Optional.empty();
        }
        int scale = numerics.stream()
                .mapToInt(each -> value(each).type().scale())
                .max()
                .orElseThrow();
        int whole = numerics.stream()
                .mapToInt(each -> wholeDigits(value(each).type()))
                .max()
                .orElseThrow();
        return whole + scale > MAX_FIXED_DIGITS
                ? Optional.empty()
                : Optional.of(SqlType.numeric(Math.max(whole + scale, 1), scale));
    }

    /** The decimal for a result with so many digits before and after the point, if one should be used. */
    static Optional<SqlType> result(int whole, int scale) {
        boolean fits = whole + scale <= MAX_FIXED_DIGITS || scale <= HOPEFUL_SCALE;
        return fits ? Optional.of(SqlType.numeric(Math.min(whole + scale, MAX_FIXED_DIGITS), scale)) : Optional.empty();
    }

    static int wholeDigits(SqlType type) {
        return type.precision() - type.scale();
    }

    /** Two expressions that the engine compares as PostgreSQL compares the numerics. */
    static List<Expr> comparable(Functions functions, Comparison comparison, Expr left, Expr right) {
        List<Expr> both = List.of(value(left), value(right));
        Optional<SqlType> shared = holding(both);
        if (shared.isPresent()) {
            return both.stream().map(each -> toFixed(each, shared.get())).toList();
        } else if (canAnchor(both.getFirst(), both.getLast())) {
            return anchored(comparison, both.getFirst(), both.getLast());
        } else if (canAnchor(both.getLast(), both.getFirst())) {
            return anchored(comparison.mirrored(), both.getLast(), both.getFirst())
                    .reversed();
        }
        return both.stream().map(each -> functions.call("#numeric_key", each)).toList();
    }

    private static boolean canAnchor(Expr anchor, Expr other) {
        return anchor.type().isFixed()
                && anchor.type().precision() < MAX_FIXED_DIGITS
                && (other.isKnownEarly() || !anchor.isKnownEarly());
    }

    /** Rounds the other value to the anchor's scale, so that a column can be compared, and pruned, as a decimal. */
    private static List<Expr> anchored(Comparison comparison, Expr anchor, Expr other) {
        RoundingMode mode = switch (comparison) {
            case EQUAL, NOT_EQUAL -> RoundingMode.UNNECESSARY;
            case LESS, AT_LEAST -> RoundingMode.CEILING;
            case GREATER, AT_MOST -> RoundingMode.FLOOR;
        };
        SqlType type = anchor.type();
        SqlType wider = SqlType.numeric(type.precision() + 1, type.scale());
        Expr bound = Call.of(
                FunctionTable.operation("#bound"),
                wider,
                other,
                Expr.integer(type.precision()),
                Expr.integer(type.scale()),
                Expr.text(mode.name()));
        return List.of(toFixed(anchor, wider), bound);
    }
}
