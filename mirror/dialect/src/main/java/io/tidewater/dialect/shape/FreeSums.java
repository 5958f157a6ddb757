package io.tidewater.dialect.shape;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.NumericSums;
import io.tidewater.dialect.value.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/**
 * Keeps sums of numerics that have no fixed scale. They are cut into {@linkplain NumericSums limbs}, of which a
 * shape keeps only the whole part and nine decimals, so that its totals fit their longs. A row with more fails, and a run
 * that takes it is scanned.
 */
final class FreeSums {
    private static final int WHOLE = NumericSums.LIMBS / 2 - 1;
    private static final int FRACTION = WHOLE + 1;
    private static final int SCALE = NumericSums.LIMBS;
    private static final long DROPPED = 1_000_000_000;

    private static final int KEPT_DECIMALS = 9;

    private static final Operation PART = Operation.of("kept_part", null)
            .computedBy(a -> part(Numerics.print((Number) a.value(0)), Math.toIntExact((Long) a.value(1))));
    private static final Operation JOINED = Operation.of("kept_sum", null)
            .computedBy(a -> ((BigDecimal) a.value(0))
                    .add(((BigDecimal) a.value(1)).movePointLeft(KEPT_DECIMALS))
                    .setScale(Math.toIntExact((Long) a.value(2)), RoundingMode.UNNECESSARY));

    private FreeSums() {}

    /** The sum as an expression over aggregates that a shape can keep. */
    static Expr inParts(Aggregate sum) {
        SqlType wide = SqlType.numeric(SqlType.MAX_FIXED_DIGITS, 0);
        return Call.of(
                JOINED,
                sum.type(),
                ofPart(sum, AggregateFunction.SUM, wide, WHOLE),
                ofPart(sum, AggregateFunction.SUM, wide, FRACTION),
                ofPart(sum, AggregateFunction.MAX, SqlType.INT8, SCALE));
    }

    private static Aggregate ofPart(Aggregate sum, AggregateFunction function, SqlType type, int index) {
        Expr part = Call.of(PART, SqlType.INT8, sum.arguments().getFirst(), Expr.integer(index));
        return new Aggregate(function, type, List.of(part), sum.clauses());
    }

    private static long part(String number, int index) {
        long[] parts = NumericSums.split(number);
        for (int i = 0; i < parts.length; i++) {
            if (i != WHOLE && i != SCALE && (i == FRACTION ? parts[i] % DROPPED : parts[i]) != 0) {
                throw new ArithmeticException("A shape cannot add up this numeric");
            }
        }
        return index == FRACTION ? parts[index] / DROPPED : parts[index];
    }
}
