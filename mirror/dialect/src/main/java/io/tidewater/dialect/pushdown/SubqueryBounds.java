package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Puts a constant in the place of each subquery that bounds a chosen column, so that its scan is told of the bound. */
public final class SubqueryBounds extends PlanMapper {
    private final Set<Slot> chosen = new HashSet<>();
    private final Function<Plan.Select, Optional<Expr>> compute;
    private final IdentityHashMap<Plan.Select, Optional<Expr>> values = new IdentityHashMap<>();

    private SubqueryBounds(Function<Plan.Select, Optional<Expr>> compute) {
        this.compute = compute;
    }

    /**
     * Returns nothing if there is no such subquery.
     *
     * @param compute gives the constant of a query with one row, and one integer or timestamp; or nothing to leave it in place
     */
    public static Optional<Plan.Select> settle(
            Plan.Select query,
            BiPredicate<Relation.Table, Relation.Attribute> isChosen,
            Function<Plan.Select, Optional<Expr>> compute) {
        var bounds = new SubqueryBounds(compute);
        List<Plan> steps = new ArrayList<>();
        query.walk(steps::add);
        // Each round follows the columns through one more level of the query.
        for (int known = -1; known < bounds.chosen.size(); ) {
            known = bounds.chosen.size();
            steps.reversed().forEach(step -> bounds.choose(step, isChosen));
        }
        Plan.Select settled = bounds.rewrite(query);
        return Optional.of(settled).filter(_ -> bounds.values.values().stream().anyMatch(Optional::isPresent));
    }

    private void choose(Plan step, BiPredicate<Relation.Table, Relation.Attribute> isChosen) {
        if (step instanceof Plan.Scan scan) {
            scan.slots().stream()
                    .filter(slot -> isChosen.test(scan.table(), scan.column(slot)))
                    .forEach(chosen::add);
        } else if (step instanceof Plan.Select select) {
            select.outputs().stream()
                    .filter(output -> isChosen(output.value()))
                    .forEach(output -> chosen.add(output.slot()));
        } else if (step instanceof Plan.Reference reference) {
            for (int i = 0; i < reference.slots().size(); i++) {
                if (chosen.contains(reference.table().plan().slots().get(i))) {
                    chosen.add(reference.slots().get(i));
                }
            }
        }
    }

    private boolean isChosen(Expr value) {
        return ScanConditions.slotOf(value).filter(chosen::contains).isPresent();
    }

    @Override
    protected Plan replace(Plan step) {
        return within(step);
    }

    @Override
    protected Expr one(Expr value) {
        boolean bounds = Comparison.of(value)
                        .filter(found -> found != Comparison.NOT_EQUAL)
                        .isPresent()
                && value.children().stream().anyMatch(this::isChosen);
        return bounds ? value.map(this::settled) : super.one(value);
    }

    private Expr settled(Expr value) {
        if (!(value instanceof Expr.Subquery subquery)) {
            return value.map(this::settled);
        }
        Plan.Select query = subquery.query();
        boolean isOneValue = subquery.form() == Expr.Subquery.Form.SCALAR
                && (value.type().kind().isInteger() || value.type().is(Kind.TIMESTAMPTZ))
                && !query.isCorrelated()
                && !query.isVolatile()
                && query.commonTables().stream()
                        .noneMatch(table -> table.isRecursive() || table.plan().isVolatile());
        return isOneValue
                ? values.computeIfAbsent(query, _ -> compute.apply(alone(subquery)))
                        .orElseGet(() -> super.one(value))
                : super.one(value);
    }

    private static Plan.Select alone(Expr.Subquery subquery) {
        return new Plan.Select(
                subquery.query().commonTables(),
                Plan.Values.ONE_ROW,
                List.of(),
                List.of(Plan.Projection.of(subquery)),
                Plan.Arrangement.NONE);
    }
}
