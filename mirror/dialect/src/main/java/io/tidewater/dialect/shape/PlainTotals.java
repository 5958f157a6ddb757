package io.tidewater.dialect.shape;

import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ScanConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A query whose only work on rows is to count, add or compare the stored values of those that pass a scan's filter.
 *
 * @param conditions each of which the scan tests exactly
 * @param totals the argument of each is a slot of the scan, or true for {@code count(*)}
 */
public record PlainTotals(Plan.Scan scan, List<Expr> conditions, List<Shape.Total> totals, LastSteps lastSteps) {
    public static Optional<PlainTotals> of(Plan.Select query) {
        Shape shape;
        try {
            shape = Shape.of(query);
        } catch (NoShapeException e) {
            return Optional.empty();
        }
        if (shape.tables().size() > 1
                || !shape.keys().isEmpty()
                || !shape.where().isEmpty()
                || !(shape.content() instanceof Shape.Totals totals)
                || !totals.groups().isEmpty()) {
            return Optional.empty();
        }
        Plan.Scan scan = shape.tables().getFirst().scan();
        List<Expr> conditions = new ArrayList<>(shape.tables().getFirst().filter());
        shape.window()
                .ifPresent(window -> window.bounds()
                        .forEach(bound -> conditions.add(bound.comparison().apply(window.value(), bound.operand()))));
        boolean plain = conditions.stream().allMatch(condition -> ScanConditions.isExact(scan, condition))
                && totals.totals().stream().allMatch(total -> isPlain(total, scan));
        return plain
                ? Optional.of(new PlainTotals(scan, List.copyOf(conditions), totals.totals(), shape.lastSteps()))
                : Optional.empty();
    }

    private static boolean isPlain(Shape.Total total, Plan.Scan scan) {
        // The bits of floats are not in their order.
        return total.filter().equals(Core.TRUE)
                && !total.slot().type().kind().isFloat()
                && (total.argument() instanceof Slot slot
                        ? scan.slots().contains(slot) && ScanConditions.isStoredInOrder(scan, slot)
                        : total.fold() == Shape.Fold.COUNT && total.argument().equals(Core.TRUE));
    }
}
