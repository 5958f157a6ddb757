package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ExactSum;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * Sums floats exactly and rounds once, so that the order of DuckDB's threads cannot show. Each value is cut at fixed powers
 * of two into three integers, which DuckDB adds in 128 bits. The rare bits beyond those go to its integers of any length.
 */
public final class ExactFloatSums {
    /** The bits of {@link #traits}. */
    static final int NAN = 1;

    static final int ABOVE_ALL = 2;
    static final int BELOW_ALL = 4;
    static final int NOT_MINUS_ZERO = 8;
    static final int HUGE = 16;

    private static final int LIMB_BITS = 62;
    private static final int LIMBS = 3;
    private static final int LEAST_EXPONENT = Double.MIN_EXPONENT - (Double.PRECISION - 1);

    private ExactFloatSums() {}

    static void define(FunctionTable table) {
        String limb = power(LIMB_BITS);
        String whole = power(Long.SIZE - 1);
        table.scalar("#limb0(float8) int8").sql("TRY_CAST(trunc($0) AS BIGINT)");
        table.scalar("#limb1(float8) int8").sql("TRY_CAST(trunc(%s * %s) AS BIGINT)".formatted(fraction("$0"), limb));
        table.scalar("#limb2(float8) int8")
                .sql("TRY_CAST(trunc(%s * %s) AS BIGINT)".formatted(fraction("$0 * " + limb), limb));
        table.scalar("#above_limbs(float8) text")
                .sql("CASE WHEN abs($0) >= %1$s AND isfinite($0) AND $0 <> -%1$s THEN CAST($0 AS BIGNUM) END"
                        .formatted(whole));
        table.scalar("#below_limbs(float8) text")
                .sql("CASE WHEN abs($0) < %s AND $0 <> 0 THEN CAST(%s * %s AS BIGNUM) END"
                        .formatted(
                                power(Double.PRECISION - 2 * LIMB_BITS),
                                fraction("$0 * " + power(2 * LIMB_BITS)),
                                power(-LEAST_EXPONENT - 2 * LIMB_BITS)));
        table.scalar("#traits(float8) int4")
                .sql("""
                        CASE WHEN abs($0) <= 1e140 THEN CASE WHEN $0 = 0 AND signbit($0) THEN 0 ELSE %d END \
                        WHEN isfinite($0) THEN %d WHEN isnan($0) THEN %d WHEN $0 > 0 THEN %d WHEN $0 < 0 THEN %d END""".formatted(NOT_MINUS_ZERO, NOT_MINUS_ZERO | HUGE, NAN, ABOVE_ALL, BELOW_ALL));
        table.scalar("#high_word(any) int8")
                .sql("CAST(coalesce(CAST($0 AS HUGEINT), 0) >> %d AS BIGINT)".formatted(LIMB_BITS));
        table.scalar("#low_word(any) int8")
                .sql("CAST(coalesce(CAST($0 AS HUGEINT), 0) & %d AS BIGINT)".formatted((1L << LIMB_BITS) - 1));
        table.scalar("#digits(text) text").sql("coalesce(CAST($0 AS VARCHAR), '')");
        table.scalar("#exact_sum(int4, int4, text, text%s) float8".formatted(", int8".repeat(2 * LIMBS)))
                .javaOfAll(ExactFloatSums::total);
        table.scalar("#unrounded_sum(int4, int4, text, text%s) text".formatted(", int8".repeat(2 * LIMBS)))
                .javaOfAll(parts -> infinite(parts) != 0
                        ? Double.toString(infinite(parts))
                        : finite(parts).toDecimal().toString());
    }

    /** Of the call's one argument, which must be the same each time that it is computed. */
    public static Expr sum(Site site) {
        return site.cast(site.call("#exact_sum", parts(site)), site.at(0).type());
    }

    /** The same with all its digits, as the text of a numeric. */
    public static Expr unrounded(Site site) {
        return site.call("#unrounded_sum", parts(site));
    }

    private static Expr[] parts(Site site) {
        SqlType type = site.at(0).type();
        Expr value = site.cast(site.at(0), SqlType.FLOAT8);
        List<Expr> parts = new ArrayList<>(List.of(
                site.cast(Expr.integer(type.is(Kind.FLOAT4) ? Float.PRECISION : Double.PRECISION), SqlType.INT4),
                traits(site, value)));
        for (String beyond : List.of("#above_limbs", "#below_limbs")) {
            parts.add(site.call(
                    "#digits", site.aggregate(AggregateFunction.SUM, SqlType.TEXT, site.call(beyond, value))));
        }
        for (int limb = 0; limb < LIMBS; limb++) {
            Expr sum = site.aggregate(
                    AggregateFunction.SUM,
                    SqlType.numeric(SqlType.MAX_FIXED_DIGITS, 0),
                    site.call("#limb" + limb, value));
            parts.addAll(List.of(site.call("#high_word", sum), site.call("#low_word", sum)));
        }
        return parts.toArray(Expr[]::new);
    }

    /** Whether the call's values are all finite, and one is beyond 1e140. */
    public static Expr hasHugeValue(Site site) {
        return site.inline("$1 = $2", traits(site, site.at(0)), Expr.integer(HUGE | NOT_MINUS_ZERO));
    }

    /** What kinds of doubles there are among the values, or null if there are none. */
    private static Expr traits(Site site, Expr value) {
        return site.under(site.clauses().plain())
                .aggregate(AggregateFunction.BIT_OR, SqlType.INT4, site.call("#traits", value));
    }

    private static double total(Operation.Arguments parts) {
        if (infinite(parts) != 0) {
            return infinite(parts);
        }
        return (Long) parts.value(1) == 0 ? -0.0 : finite(parts).toFloat((Long) parts.value(0) == Float.PRECISION);
    }

    /** The sum of the values that are not finite. */
    private static double infinite(Operation.Arguments parts) {
        long traits = (Long) parts.value(1);
        return ((traits & ABOVE_ALL) == 0 ? 0 : Double.POSITIVE_INFINITY)
                + ((traits & BELOW_ALL) == 0 ? 0 : Double.NEGATIVE_INFINITY)
                + ((traits & NAN) == 0 ? 0 : Double.NaN);
    }

    private static ExactSum finite(Operation.Arguments parts) {
        ExactSum sum = beyond((String) parts.value(2), 0).plus(beyond((String) parts.value(3), LEAST_EXPONENT));
        for (int limb = 0; limb < LIMBS; limb++) {
            int at = 4 + 2 * limb;
            sum = sum.plus(new ExactSum(BigInteger.valueOf((Long) parts.value(at)), (1 - limb) * LIMB_BITS))
                    .plus(new ExactSum(BigInteger.valueOf((Long) parts.value(at + 1)), -limb * LIMB_BITS));
        }
        return sum;
    }

    private static ExactSum beyond(String digits, int exponent) {
        return new ExactSum(digits.isEmpty() ? BigInteger.ZERO : new BigInteger(digits), exponent);
    }

    private static String fraction(String value) {
        return "(%1$s - trunc(%1$s))".formatted(value);
    }

    private static String power(int exponent) {
        return Double.toString(Math.scalb(1.0, exponent));
    }
}
