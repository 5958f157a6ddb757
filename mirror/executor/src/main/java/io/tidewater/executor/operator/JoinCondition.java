package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.executor.vector.Representation;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct over some of a join's inputs, each of which is one bit of a long.
 *
 * @param sides null unless it compares values of different inputs, so that partners can be found by it
 */
record JoinCondition(Formula whole, long inputs, @Nullable Sides sides) {
    record Side(Expr value, Formula formula, long inputs) {}

    /** @param nullsMatch whether it is IS NOT DISTINCT FROM */
    record Sides(Side first, Comparison comparison, Side second, boolean nullsMatch) {
        Sides mirrored() {
            return new Sides(/* first= */ second, comparison.mirrored(), /* second= */ first, nullsMatch);
        }
    }

    /** @param inputs those that must be joined before it is tested, which may be more than it reads */
    static JoinCondition of(Expr test, long inputs, ToLongFunction<Expr> inputsOf, PlanCompiler compiler) {
        boolean nullsMatch =
                test.isCallOf(Core.NOT) && test.children().getFirst().isCallOf(Core.IS_DISTINCT);
        Comparison comparison =
                nullsMatch ? Comparison.EQUAL : Comparison.of(test).orElse(Comparison.NOT_EQUAL);
        Sides sides = null;
        if (comparison != Comparison.NOT_EQUAL
                && Long.bitCount(inputs) > 1
                && !compiler.facts().isVolatile(test)) {
            List<Expr> operands = (nullsMatch ? test.children().getFirst() : test).children();
            Expr first = operands.getFirst();
            Expr second = operands.getLast();
            long ofFirst = inputsOf.applyAsLong(first);
            long ofSecond = inputsOf.applyAsLong(second);
            if (ofFirst != 0
                    && ofSecond != 0
                    && (ofFirst & ofSecond) == 0
                    && Representation.of(first.type()) == Representation.of(second.type())) {
                sides = new Sides(
                        new Side(first, compiler.formula(first), ofFirst),
                        comparison,
                        new Side(second, compiler.formula(second), ofSecond),
                        nullsMatch);
            }
        }
        return new JoinCondition(compiler.formula(test), inputs, sides);
    }

    static boolean isWithin(long inputs, long others) {
        return (inputs & ~others) == 0;
    }

    /** Whether joining these two sets of inputs is what lets it be tested. */
    boolean joins(long some, long others) {
        return isWithin(inputs, some | others) && !isWithin(inputs, some) && !isWithin(inputs, others);
    }

    /** With the side that reads only {@code some} first, or null unless the other reads only {@code others}. */
    @Nullable
    Sides between(long some, long others) {
        if (sides == null) {
            return null;
        } else if (isWithin(sides.first.inputs, some) && isWithin(sides.second.inputs, others)) {
            return sides;
        }
        return isWithin(sides.second.inputs, some) && isWithin(sides.first.inputs, others) ? sides.mirrored() : null;
    }
}
