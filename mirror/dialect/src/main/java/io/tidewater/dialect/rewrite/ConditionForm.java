package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A condition on one table's row, without its slots. Two that are equal hold of the same rows, whichever scans they test. */
record ConditionForm(List<Object> tokens) {
    /**
     * Empty if it reads anything else, is volatile, or has a subquery that does more than filter and join.
     *
     * @param columns by slot, the id of the column
     */
    static Optional<ConditionForm> of(Expr condition, Map<Slot, Integer> columns) {
        var writer = new Writer(columns);
        return writer.value(condition) ? Optional.of(new ConditionForm(writer.tokens)) : Optional.empty();
    }

    private static final class Writer {
        private final Map<Slot, Integer> columns;

        /** The slots within subqueries, numbered as they are met. */
        private final Map<Slot, Integer> inner = new HashMap<>();

        private final List<Object> tokens = new ArrayList<>();

        Writer(Map<Slot, Integer> columns) {
            this.columns = columns;
        }

        boolean value(Expr value) {
            return switch (value) {
                case Slot slot ->
                    columns.containsKey(slot)
                            ? add("column", columns.get(slot))
                            : inner.containsKey(slot) && add("inner", inner.get(slot));
                case Call call ->
                    !call.operation().isVolatile() && add(call.operation(), call.type()) && all(call.children());
                case Expr.Subquery subquery ->
                    add(subquery.form(), subquery.comparison()) && value(subquery.operand()) && rows(subquery.query());
                case Expr.Each each -> add("each") && all(each.children());
                case Aggregate _ -> false;
                case Expr.Constant _, Expr.Parameter _, Expr.Clock _, Expr.Hosted _, Expr.Element _ -> add(value);
            };
        }

        private boolean all(List<Expr> values) {
            return add(values.size()) && values.stream().allMatch(this::value);
        }

        private boolean rows(Plan step) {
            boolean written = switch (step) {
                case Plan.Scan scan -> add(scan.table());
                case Plan.Join join -> add(join.type()) && rows(join.left()) && rows(join.right()) && all(join.on());
                case Plan.Select select ->
                    LiftedBarriers.filtersRowsSingly(select)
                            && add("select")
                            && rows(select.from())
                            && all(select.where())
                            && all(select.outputs().stream()
                                    .map(Plan.Projection::value)
                                    .toList());
                default -> step.equals(Plan.Values.ONE_ROW) && add(step);
            };
            step.slots().forEach(slot -> inner.putIfAbsent(slot, inner.size()));
            return written;
        }

        private boolean add(Object... more) {
            tokens.addAll(List.of(more));
            return true;
        }
    }
}
