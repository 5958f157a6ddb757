package io.tidewater.dialect.analysis;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Rows to select from.
 *
 * @param order the order that a subquery gave them. SQL does not promise to keep it, but PostgreSQL does keep it, and
 *     queries lean on that.
 */
record Input(Plan plan, Namespace names, List<SortKey> order) {
    static final Input ONE_ROW = new Input(Plan.Values.ONE_ROW, Namespace.EMPTY, List.of());

    /** Under a table's name, and new names for the first of its columns. */
    Input named(String table, List<String> columns) {
        return new Input(plan, Namespace.of(table, NamedValue.rename(table, names.columns(), columns)), order);
    }

    /** The same columns, read from the matching slots of another plan. */
    Input through(Plan other) {
        List<Slot> slots = plan.slots();
        UnaryOperator<Expr> moved = value -> move(value, slots, other.slots());
        List<NamedValue> columns = names.columns().stream()
                .map(column -> column.with(moved.apply(column.value())))
                .toList();
        return new Input(other, Namespace.of("", columns), SortKey.map(order, moved));
    }

    private static Expr move(Expr value, List<Slot> from, List<Slot> to) {
        return value instanceof Slot slot ? to.get(from.indexOf(slot)) : value.map(child -> move(child, from, to));
    }
}
