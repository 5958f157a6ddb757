package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.pushdown.ScanConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Lifts the barriers whose hidden rows never leave their scan, and writes what is left as one would by hand. */
final class LiftedBarriers extends PlanMapper {
    private LiftedBarriers() {}

    static Plan.Select whereScansHide(Plan.Select plan) {
        return new LiftedBarriers().rewrite(plan);
    }

    @Override
    protected Plan replace(Plan step) {
        Plan copy = merged(within(step));
        return copy instanceof Plan.Select select && Barrier.is(select) && scanHides(Barrier.lifted(select))
                ? Barrier.lifted(select)
                : copy;
    }

    private static boolean scanHides(Plan rows) {
        if (!(rows instanceof Plan.Select select) || !takesRowsSingly(select)) {
            return rows instanceof Plan.Scan;
        }
        return select.from() instanceof Plan.Scan scan
                ? select.where().stream().allMatch(test -> ScanConditions.isExact(scan, test))
                : select.where().isEmpty() && scanHides(select.from());
    }

    /** The step, with the conditions of the mere filters that it reads among its own. */
    static Plan merged(Plan step) {
        List<Expr> conjuncts = new ArrayList<>();
        return switch (step) {
            case Plan.Select select ->
                select.reading(unfiltered(select.from(), conjuncts)).filtered(both(conjuncts, select.where()));
            case Plan.Grouping grouping ->
                new Plan.Grouping(
                        unfiltered(grouping.from(), conjuncts),
                        both(conjuncts, grouping.where()),
                        grouping.keys(),
                        grouping.sets(),
                        grouping.aggregates());
            default -> step;
        };
    }

    private static List<Expr> both(List<Expr> first, List<Expr> second) {
        return first.isEmpty()
                ? second
                : Stream.concat(first.stream().filter(test -> !second.contains(test)), second.stream())
                        .toList();
    }

    private static Plan unfiltered(Plan item, List<Expr> conjuncts) {
        return switch (item) {
            case Plan.Select select
            when isMereFilter(select) -> {
                conjuncts.addAll(select.where());
                yield select.from();
            }
            case Plan.Join join ->
                new Plan.Join(
                        join.type(),
                        join.keepsRight() ? padded(join.left()) : unfiltered(join.left(), conjuncts),
                        join.keepsLeft() ? padded(join.right()) : unfiltered(join.right(), conjuncts),
                        join.on());
            default -> item;
        };
    }

    /** Its conditions must stay below the join. */
    private static Plan padded(Plan item) {
        return item instanceof Plan.Select select
                        && isMereFilter(select)
                        && select.where().isEmpty()
                ? select.from()
                : item;
    }

    /** One scan takes a condition that reads no row for all the scans of a join, so such a condition stays with its own. */
    private static boolean isMereFilter(Plan.Select select) {
        return Barrier.passesSlotsOn(select)
                && (select.from() instanceof Plan.Scan || select.from() instanceof Plan.Join)
                && select.arrangement().equals(Plan.Arrangement.NONE)
                && select.with().isEmpty()
                && !select.isCorrelated()
                && !select.isVolatile()
                && select.where().stream().noneMatch(Expr::isKnownEarly);
    }

    /** The same for a select that may be a barrier. */
    static boolean filtersRowsSingly(Plan.Select select) {
        return takesRowsSingly(Barrier.is(select) ? Barrier.lifted(select) : select);
    }

    /** Whether no row of its input decides what becomes of another. */
    static boolean takesRowsSingly(Plan.Select select) {
        return !select.arrangement().isCut()
                && select.arrangement().distinctOn().isEmpty()
                && select.expressions().stream().noneMatch(value -> value.contains(Aggregate.class::isInstance));
    }
}
