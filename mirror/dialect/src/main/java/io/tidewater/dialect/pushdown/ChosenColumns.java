package io.tidewater.dialect.pushdown;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Follows some columns of tables through a query, to the slots that have their very values. */
final class ChosenColumns {
    private static final Set<AggregateFunction> PICKING = Set.of(
            AggregateFunction.MIN,
            AggregateFunction.MAX,
            AggregateFunction.LAG,
            AggregateFunction.LEAD,
            AggregateFunction.FIRST_VALUE,
            AggregateFunction.LAST_VALUE);

    record Column(Plan.Scan scan, Relation.Attribute attribute) {}

    private final SetMultimap<Slot, Column> columns = HashMultimap.create();

    ChosenColumns(Plan query, BiPredicate<Relation.Table, Relation.Attribute> isChosen) {
        List<Plan> steps = new ArrayList<>();
        query.walk(steps::add);
        // Each round follows the columns through one more level of the query.
        for (int known = -1; known < columns.size(); ) {
            known = columns.size();
            steps.reversed().forEach(step -> follow(step, isChosen));
        }
    }

    /** A union can give one value several. */
    Set<Column> of(Expr value) {
        return switch (value) {
            case Aggregate call
            when PICKING.contains(call.function()) && call.arguments().size() == 1 ->
                of(call.arguments().getFirst());
            case Expr.Subquery subquery
            when subquery.form() == Expr.Subquery.Form.SCALAR ->
                of(subquery.query().slots().getFirst());
            default ->
                ScanConditions.slotOf(value)
                        .map(slot -> Set.copyOf(columns.get(slot)))
                        .orElse(Set.of());
        };
    }

    boolean has(Expr value) {
        return !of(value).isEmpty();
    }

    private void follow(Plan step, BiPredicate<Relation.Table, Relation.Attribute> isChosen) {
        if (step instanceof Plan.Scan scan) {
            scan.slots().stream()
                    .filter(slot -> isChosen.test(scan.table(), scan.column(slot)))
                    .forEach(slot -> columns.put(slot, new Column(scan, scan.column(slot))));
        } else if (step instanceof Plan.Select select) {
            select.outputs().forEach(output -> columns.putAll(output.slot(), of(output.value())));
        } else if (step instanceof Plan.Grouping grouping) {
            grouping.keys().forEach(key -> columns.putAll(key.slot(), of(key.value())));
            grouping.aggregates().forEach(total -> columns.putAll(total.slot(), of(total.value())));
        } else if (step instanceof Plan.Reference reference) {
            for (int i = 0; i < reference.slots().size(); i++) {
                columns.putAll(
                        reference.slots().get(i),
                        of(reference.table().plan().slots().get(i)));
            }
        }
    }
}
