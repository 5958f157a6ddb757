package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.type.Kind;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Puts a constant in the place of each subquery that bounds a chosen column, so that its scan is told of the bound. */
public final class SubqueryBounds extends PlanMapper {
    private final ChosenColumns chosen;
    private final Function<Plan.Select, Optional<Expr>> compute;
    private final IdentityHashMap<Plan.Select, Optional<Expr>> values = new IdentityHashMap<>();

    private SubqueryBounds(ChosenColumns chosen, Function<Plan.Select, Optional<Expr>> compute) {
        this.chosen = chosen;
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
        var bounds = new SubqueryBounds(new ChosenColumns(query, isChosen), compute);
        Plan.Select settled = bounds.rewrite(query);
        return Optional.of(settled).filter(_ -> bounds.values.values().stream().anyMatch(Optional::isPresent));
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
                && value.children().stream().anyMatch(side -> !(side instanceof Expr.Subquery) && chosen.has(side));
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
