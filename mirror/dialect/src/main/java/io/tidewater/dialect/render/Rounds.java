package io.tidewater.dialect.render;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the queries that must run within the rounds of the recursion that they read. The engine's joins wait for more
 * rows or for all, so a LIMIT behind one would never stop a recursion without an end. One that can drop a row, by a
 * WHERE, a join or an empty set, is taken to end, since a query in rounds reads its tables again in each.
 */
final class Rounds {
    private Rounds() {}

    /** The recursion, if the query is limited and makes its rows from each of the recursion's alone. */
    static Optional<CommonTable> recursionOf(Plan.Select query) {
        if (query.arrangement().limit().isNull()) {
            return Optional.empty();
        }
        return source(query.arranged(query.arrangement().uncut()), false).filter(_ -> !query.isVolatile());
    }

    /** The query of an EXISTS, with the limit that this implies if it matters. */
    static Plan.Select forExists(Plan.Select query) {
        if (!query.arrangement().equals(Plan.Arrangement.NONE)) {
            return query;
        }
        Plan.Select first = query.arranged(new Plan.Arrangement(
                List.of(), List.of(), new Expr.Constant(1L, SqlType.INT8), Plan.Arrangement.NONE.offset()));
        return recursionOf(first).isPresent() && !query.isCorrelated() ? first : query;
    }

    /** @param joined whether the rows go on to a join or a subquery */
    private static Optional<CommonTable> source(Plan plan, boolean joined) {
        return switch (plan) {
            // One reference is the recursion's own. Any third needs all of its rows.
            case Plan.Reference(CommonTable table, var _)
            when table.isRecursive() ->
                Optional.of(table).filter(_ -> joined && table.references() == 2 && hasNoBound(table));
            case Plan.Reference(CommonTable table, var _)
            when table.references() == 1 && !table.plan().isVolatile() -> source(table.plan(), joined);
            case Plan.Select select
            when select.arrangement().equals(Plan.Arrangement.NONE) && !has(select, Aggregate.class::isInstance) ->
                source(select.from(), joined || has(select, Expr.Subquery.class::isInstance));
            case Plan.Join join ->
                source(join.left(), true)
                        .filter(_ -> !join.keepsRight())
                        .or(() -> source(join.right(), true).filter(_ -> !join.keepsLeft()));
            default -> Optional.empty();
        };
    }

    private static boolean hasNoBound(CommonTable recursion) {
        List<Plan> steps = new ArrayList<>();
        ((Plan.Combination) recursion.plan()).right().walk(steps::add);
        return steps.stream().noneMatch(Rounds::canDropRows);
    }

    private static boolean canDropRows(Plan step) {
        return step instanceof Plan.Join
                || (step instanceof Plan.Select select && (!select.where().isEmpty() || has(select, Core::returnsSet)));
    }

    private static boolean has(Plan.Select select, Predicate<Expr> test) {
        return select.expressions().stream().anyMatch(each -> each.contains(test));
    }
}
