package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.List;

/**
 * An empty grouping set has a row even if there is no input. In a correlated subquery the engine makes that row only for a
 * plain aggregate, so each such set becomes one.
 */
final class CorrelatedTotals {
    private CorrelatedTotals() {}

    /** Groupings with the same slots, whose rows together are this one's. */
    static List<Plan.Grouping> split(Plan.Grouping whole, boolean withinCorrelated) {
        if (whole.sets().size() == 1 || !whole.sets().contains(List.of()) || !isFlattened(whole, withinCorrelated)) {
            return List.of(whole);
        }
        if (whole.isVolatile()) {
            throw PgException.unsupported("a volatile function under a correlated grouping set");
        }
        List<Plan.Grouping> parts = new ArrayList<>();
        List<List<Slot>> keyed =
                whole.sets().stream().filter(set -> !set.isEmpty()).toList();
        if (!keyed.isEmpty()) {
            parts.add(new Plan.Grouping(whole.from(), whole.where(), whole.keys(), keyed, whole.aggregates()));
        }
        whole.sets().stream().filter(List::isEmpty).forEach(_ -> parts.add(total(whole)));
        return parts;
    }

    /** Within a correlated subquery, the engine takes all that reads a common table for correlated too. */
    private static boolean isFlattened(Plan plan, boolean withinCorrelated) {
        return plan.isCorrelated() || (withinCorrelated && !plan.commonTables().isEmpty());
    }

    private static Plan.Grouping total(Plan.Grouping whole) {
        List<Projection> keys = whole.keys().stream()
                .map(key -> new Projection(key.slot(), Expr.nothing(key.slot().type())))
                .toList();
        List<Projection> aggregates = whole.aggregates().stream()
                .map(each -> each.value() instanceof Aggregate call && call.function() == AggregateFunction.GROUPING
                        ? new Projection(
                                each.slot(),
                                new Expr.Constant((1L << call.arguments().size()) - 1, call.type()))
                        : each)
                .toList();
        return new Plan.Grouping(whole.from(), whole.where(), keys, List.of(List.of()), aggregates);
    }
}
