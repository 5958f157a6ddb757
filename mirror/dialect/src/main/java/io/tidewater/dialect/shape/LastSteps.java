package io.tidewater.dialect.shape;

import com.google.common.math.LongMath;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import java.util.List;
import java.util.Optional;

/**
 * The steps of a query that come after what a shape keeps: conditions, outputs, order and limits.
 *
 * @param input what the values of each kept row stand for
 * @param selects each reads the one before it, and the first reads the kept rows, whatever its {@code from} says
 */
public record LastSteps(List<Slot> input, List<Plan.Select> selects) {
    /** Empty if they have a window, a subquery, DISTINCT ON or a volatile function. */
    static Optional<LastSteps> of(List<Slot> input, List<Plan.Select> selects) {
        boolean possible = selects.stream()
                .allMatch(select -> select.arrangement().distinctOn().isEmpty()
                        && select.expressions().stream().allMatch(Evaluator::canCompute));
        return possible ? Optional.of(new LastSteps(input, selects)) : Optional.empty();
    }

    /** The first sort key, if the rows that come after {@link #rowsNeeded} by it alone cannot change the outcome. */
    public Optional<SortKey> leadingKey() {
        Plan.Select first = selects.getFirst();
        Plan.Arrangement arrangement = first.arrangement();
        boolean cuts = first.where().isEmpty()
                && !arrangement.order().isEmpty()
                && !arrangement.limit().isNull()
                && first.outputs().stream().allMatch(output -> Harmless.cannotFail(output.value()))
                && arrangement.order().stream().allMatch(key -> Harmless.cannotFail(key.value()));
        return cuts
                ? Optional.of(arrangement.order().getFirst()).map(key -> key.with(Harmless.unwrapped(key.value())))
                : Optional.empty();
    }

    /** The first step's limit plus its offset. */
    public long rowsNeeded(Evaluator evaluator) {
        Plan.Arrangement arrangement = selects.getFirst().arrangement();
        return LongMath.saturatedAdd(
                count(evaluator, arrangement.limit(), Long.MAX_VALUE), count(evaluator, arrangement.offset(), 0));
    }

    private static long count(Evaluator evaluator, Expr count, long ifNull) {
        return evaluator.value(count) instanceof Long rows ? rows : ifNull;
    }
}
