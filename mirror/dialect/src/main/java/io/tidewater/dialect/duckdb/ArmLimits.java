package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Arrangement;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.syntax.Query.SetOperator;
import java.util.List;
import java.util.Optional;

/** Gives each arm of a UNION ALL the conditions and the limit above it, so that a sort by arm need not wait for all rows. */
final class ArmLimits {
    private record Halves(Plan left, Plan right) {}

    private ArmLimits() {}

    /** @param select one without an order of its own */
    static Plan.Select pushedDown(Plan.Select select) {
        Arrangement cut = select.arrangement();
        if (cut.limit().isNull()
                || !cut.distinctOn().isEmpty()
                || !isRowByRow(select)
                || select.isCorrelated()
                || Shuffles.hasOrder(select.from())) {
            return select;
        }
        var enough = new Arrangement(List.of(), List.of(), Rounds.enough(cut), Arrangement.NONE.offset());
        // The arms fill slots of their own, so that what their conditions read adds no column to one of them.
        List<Projection> slots = select.from().slots().stream()
                .map(slot -> new Projection(Slot.holding(slot.type(), List.of(slot)), slot))
                .toList();
        List<Projection> asBefore = slots.stream()
                .map(each -> new Projection((Slot) each.value(), each.slot()))
                .toList();
        return halvesOf(select.from())
                .map(halves -> new Plan.Combination(
                        SetOperator.UNION,
                        true,
                        Plan.Select.of(halves.left, select.where(), slots).arranged(enough),
                        Plan.Select.of(halves.right, select.where(), slots).arranged(enough)))
                .map(union -> select.reading(Plan.Select.of(union, List.of(), asBefore))
                        .filtered(List.of()))
                .orElse(select);
    }

    private static Optional<Halves> halvesOf(Plan rows) {
        return switch (rows) {
            case Plan.Combination union
            when Shuffles.isUnionAll(union) -> Optional.of(new Halves(union.left(), union.right()));
            case Plan.Select select
            when select.arrangement().equals(Arrangement.NONE) && isRowByRow(select) ->
                halvesOf(select.from())
                        .map(halves -> new Halves(select.reading(halves.left), select.reading(halves.right)));
            default -> Optional.empty();
        };
    }

    /** Whether it makes at most one row of each, and alike in two copies. */
    private static boolean isRowByRow(Plan.Select select) {
        Plan own = Plan.Select.of(Plan.Values.ONE_ROW, select.expressions(), List.of());
        return !own.isVolatile()
                && !Ties.canShowIn(own)
                && select.expressions().stream().noneMatch(ArmLimits::needsOtherRows);
    }

    private static boolean needsOtherRows(Expr value) {
        return Core.returnsSet(value) || value.contains(part -> part instanceof Aggregate || Sequence.isPlace(part));
    }
}
