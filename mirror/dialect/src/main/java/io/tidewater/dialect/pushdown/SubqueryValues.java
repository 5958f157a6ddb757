package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ConditionReader.Origin;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Finds the slot from which an expression takes its values, through a scalar subquery too. */
final class SubqueryValues {
    private SubqueryValues() {}

    /** The slot that has the expression's value: one of the row, or the column of a subquery. */
    static Optional<Slot> valueOf(Expr expression) {
        return queryOfOneRow(expression).map(query -> query.slots().getFirst()).or(() -> Origin.exactly(expression));
    }

    /** The slot whose values a subquery collects into the array, as {@code ARRAY(SELECT …)} does. */
    static Optional<Slot> elementsOf(Expr array) {
        return queryOfOneRow(array).flatMap(query -> {
            Expr list = withoutEmptyDefault(
                    Origin.unchanged(query.outputs().getFirst().value()));
            return query.from() instanceof Plan.Grouping grouping
                    ? grouping.aggregates().stream()
                            .filter(total -> total.slot().equals(list))
                            .findFirst()
                            .flatMap(total -> collected(total.value()))
                    : Optional.empty();
        });
    }

    private static Expr withoutEmptyDefault(Expr array) {
        return array.isCallOf(Core.COALESCE)
                        && array.children().size() == 2
                        && Objects.equals(array.children().getLast().constant(), List.of())
                ? Origin.unchanged(array.children().getFirst())
                : array;
    }

    private static Optional<Slot> collected(Expr total) {
        return total instanceof Aggregate call && call.function() == AggregateFunction.LIST
                ? Origin.exactly(call.arguments().getFirst())
                : Optional.empty();
    }

    /** A second row is an error, which would go unseen if no row were left to compare with it. */
    private static Optional<Plan.Select> queryOfOneRow(Expr expression) {
        return Origin.unchanged(expression) instanceof Expr.Subquery subquery
                        && subquery.form() == Expr.Subquery.Form.SCALAR
                ? Optional.of(subquery.query()).filter(SubqueryValues::hasAtMostOneRow)
                : Optional.empty();
    }

    private static boolean hasAtMostOneRow(Plan plan) {
        return switch (plan) {
            case Plan.Select query ->
                query.hasAtMostOneRow()
                        || (query.expressions().stream().noneMatch(Core::returnsSet)
                                && (readsOneKey(query) || hasAtMostOneRow(query.from())));
            case Plan.Reference reference -> hasAtMostOneRow(reference.table().plan());
            case Plan.Values values -> values.rows().size() <= 1;
            default -> false;
        };
    }

    private static boolean readsOneKey(Plan.Select query) {
        return query.from() instanceof Plan.Scan scan
                && ScanConditions.coversKey(
                        scan,
                        query.where().stream()
                                .flatMap(test -> test.slots().stream()
                                        .filter(slot ->
                                                scan.slots().contains(slot) && ScanConditions.fixes(scan, slot, test)))
                                .map(Expr.class::cast)
                                .toList());
    }
}
