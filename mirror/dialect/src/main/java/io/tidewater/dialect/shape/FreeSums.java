package io.tidewater.dialect.shape;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.NumericSums;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * Keeps sums of numerics that have no fixed scale. The engine adds those up in {@linkplain NumericSums limbs}, of which a
 * shape keeps only the whole part and nine decimals, so that its totals fit their longs. A row with more fails, and a run
 * that takes it is scanned.
 */
final class FreeSums {
    private static final int WHOLE = NumericSums.LIMBS / 2 - 1;
    private static final int FRACTION = WHOLE + 1;
    private static final int SCALE = NumericSums.LIMBS;
    private static final long DROPPED = 1_000_000_000;

    private static final Operation PART = Operation.of("kept_part", null)
            .computedBy(a -> part((String) a.value(0), Math.toIntExact((Long) a.value(1))));
    private static final Operation TIMES = Operation.of("kept_times", null)
            .computedBy(a -> a.value(0) instanceof BigDecimal sum
                    ? sum.multiply(BigDecimal.valueOf((Long) a.value(1)))
                    : (Object) ((Long) a.value(0) * (Long) a.value(1)));

    private FreeSums() {}

    /**
     * What to keep in place of an aggregate, if it is one of the parts of such a sum.
     *
     * @param kept an aggregate that Java can compute, and which several parts may share
     * @param factor by which the part's value is that aggregate's
     */
    record Substitute(Aggregate kept, long factor) {
        Expr from(Slot total) {
            return Call.of(TIMES, total.type(), total, new Expr.Constant(factor, SqlType.INT8));
        }
    }

    static Optional<Substitute> of(Aggregate aggregate) {
        List<Expr> field = aggregate.arguments().size() == 1
                ? aggregate.arguments().getFirst().children()
                : List.of();
        if (field.size() != 2
                || !(field.getFirst() instanceof Call limbs)
                || !FunctionTable.nameOf(limbs.operation()).equals("#limbs")
                || !(field.getLast().constant() instanceof Long index)) {
            return Optional.empty();
        }
        int kept = index >= SCALE ? SCALE : index == FRACTION ? FRACTION : WHOLE;
        Expr part = Call.of(PART, SqlType.INT8, limbs.argument(0), Expr.integer(kept));
        return Optional.of(new Substitute(
                new Aggregate(kept == SCALE ? "max" : "sum", aggregate.type(), List.of(part), aggregate.clauses()),
                index != kept ? 0 : kept == FRACTION ? DROPPED : 1));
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
