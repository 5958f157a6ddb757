package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.syntax.Query.SetOperator;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Finds where the engine loses the order of a set, a list, a union's arms or an ordered subquery. Other rows need no sort, and so stream. */
final class Shuffles {
    private Shuffles() {}

    /** Whether that decides which rows the select keeps. Not so for a recursion, whose end a sort could wait for in vain. */
    static boolean decideRowsOf(Plan.Select select) {
        Plan.Arrangement cut = select.arrangement();
        boolean keepsAll = cut.limit().isNull()
                && (cut.offset().isNull() || Long.valueOf(0).equals(cut.offset().constant()));
        return (!cut.distinctOn().isEmpty() && !cut.usual().isEmpty())
                || (!keepsAll && happenIn(select) && !feeds(select, Shuffles::isRecursion));
    }

    static boolean happenIn(Plan rows) {
        return feeds(rows, step -> switch (step) {
            case Plan.Join join -> hasOrder(join);
            case Plan.Select select ->
                feeds(select.from(), input -> givesOrder(input) || isUnionAll(input)) && !select.keepsOrder();
            default -> false;
        });
    }

    /** Whether more is known of the rows' order than their arms. */
    static boolean hasOrder(Plan rows) {
        return feeds(rows, Shuffles::givesOrder);
    }

    private static boolean givesOrder(Plan step) {
        return switch (step) {
            case Plan.Series _ -> true;
            case Plan.Values values -> values.rows().size() > 1;
            case Plan.Select select ->
                (!select.arrangement().order().isEmpty() && !select.hasAtMostOneRow())
                        || select.expressions().stream().anyMatch(Core::returnsSet);
            default -> false;
        };
    }

    static boolean isUnionAll(Plan step) {
        return step instanceof Plan.Combination union && union.operator() == SetOperator.UNION && union.all();
    }

    private static boolean isRecursion(Plan step) {
        return step instanceof Plan.Reference reference && reference.table().isRecursive();
    }

    /** Whether the rows come from such a step, with no grouping in between. */
    private static boolean feeds(Plan rows, Predicate<Plan> test) {
        return feeds(rows, test, new HashSet<>());
    }

    private static boolean feeds(Plan rows, Predicate<Plan> test, Set<CommonTable> seen) {
        return test.test(rows)
                || switch (rows) {
                    case Plan.Grouping _ -> false;
                    case Plan.Select select -> feeds(select.from(), test, seen);
                    case Plan.Reference(CommonTable table, var _) ->
                        !table.isRecursive() && seen.add(table) && feeds(table.plan(), test, seen);
                    default -> rows.inputs().stream().anyMatch(input -> feeds(input, test, seen));
                };
    }
}
