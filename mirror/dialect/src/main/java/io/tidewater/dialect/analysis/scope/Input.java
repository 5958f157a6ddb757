package io.tidewater.dialect.analysis.scope;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Rows to select from.
 *
 * @param order the order that a subquery gave them. SQL does not promise to keep it, but PostgreSQL does keep it, and
 *     queries lean on that.
 */
public record Input(Plan plan, FromNamespace names, List<SortKey> order, Sequence sequence) {
    private static final int SHORT_SERIES = 1_000_000;

    public static final Input ONE_ROW = new Input(Plan.Values.ONE_ROW, FromNamespace.EMPTY);

    public Input(Plan plan, FromNamespace names) {
        this(plan, names, List.of(), Sequence.NONE);
    }

    public Input under(FromNamespace others) {
        return new Input(plan, others, order, sequence);
    }

    public Input refolded(UnaryOperator<Folding> change) {
        return under(names.refolded(change));
    }

    /** The rows that meet the conditions, with further slots. */
    public Input beside(List<Expr> where, List<Plan.Projection> more) {
        List<Plan.Projection> outputs = Stream.concat(
                        plan.slots().stream().map(slot -> new Plan.Projection(slot, slot)), more.stream())
                .toList();
        return new Input(Plan.Select.of(plan, where, outputs), names, order, sequence);
    }

    /** All that is known of the rows' order. */
    public Sequence knownOrder() {
        return order.isEmpty() ? sequence : Sequence.by(order);
    }

    /** An order that keeps all that is known of the rows' own, and leaves none of it to chance. */
    public List<SortKey> steadyOrder(List<SortKey> tieBreakers) {
        if (Rows.streamsSeries(plan)) {
            return order;
        }
        List<Plan> steps = new ArrayList<>();
        plan.walk(steps::add);
        plan.commonTables().forEach(table -> table.plan().walk(steps::add));
        List<SortKey> keys = new ArrayList<>(knownOrder().keys());
        if (steps.stream().anyMatch(step -> step instanceof Plan.Combination union && union.all())) {
            keys.add(Sequence.ARMS);
        } else if (keys.isEmpty() && sequence.tellsApart(plan)) {
            keys.addAll(sequence.tables());
        }
        keys.addAll(tieBreakers);
        return keys;
    }

    /** The order in which aggregates take the rows. They then collect them all, so of the sequences only short ones count. */
    List<SortKey> orderOfAggregates() {
        return order.isEmpty() && sequence.whole() && isShortList(plan) ? sequence.keys() : order;
    }

    private static boolean isShortList(Plan plan) {
        return switch (plan) {
            case Plan.Values _ -> true;
            case Plan.Series series ->
                series.expressions().get(0).constant() instanceof Long first
                        && series.expressions().get(1).constant() instanceof Long last
                        && Math.abs(last.doubleValue() - first) <= SHORT_SERIES;
            case Plan.Select select -> isShortList(select.from());
            case Plan.Reference(CommonTable table, var _) -> !table.isRecursive() && isShortList(table.plan());
            default -> false;
        };
    }

    /** The join of these rows to others. */
    public Input joined(Input right, Plan.Join join, FromNamespace both) {
        if (!join.keepsRight()
                && !right.knownOrder().keys().isEmpty()
                && !knownOrder().tellsApart(plan)
                && join.isLateral()) {
            var place = Plan.Projection.of(Sequence.place());
            var placed = new Plan.Join(join.type(), beside(List.of(), List.of(place)).plan, join.right(), join.on());
            return new Input(
                    placed, both, List.of(), sequence.placed(place.slot()).then(right.knownOrder()));
        }
        if (!join.keepsRight() && knownOrder().keys().isEmpty() && listsColumns(right.plan)) {
            return new Input(join, both, List.of(), right.knownOrder());
        }
        return new Input(
                join,
                both,
                List.of(),
                join.keepsRight() ? Sequence.NONE : knownOrder().then(right.knownOrder()));
    }

    /** Whether it is {@code pg_attribute}, which lends its order to a join from either side. */
    public static boolean listsColumns(Relation.Table table) {
        return table.schema().equals("pg_catalog") && table.name().equals("pg_attribute");
    }

    private static boolean listsColumns(Plan rows) {
        return rows instanceof Plan.Scan scan && listsColumns(scan.table());
    }

    /** Under a table's name, and new names for the first of its columns. */
    public Input named(String table, List<String> columns) {
        return under(FromNamespace.of(table, NamedValue.rename(table, names.columns(), columns)));
    }

    /** The same columns, read from the matching slots of another plan. */
    public Input through(Plan other) {
        List<Slot> slots = plan.slots();
        UnaryOperator<Expr> moved = value -> move(value, slots, other.slots());
        List<NamedValue> columns = names.columns().stream()
                .map(column -> column.with(moved.apply(column.value())))
                .toList();
        return new Input(other, FromNamespace.of("", columns), SortKey.map(order, moved), sequence.map(moved));
    }

    private static Expr move(Expr value, List<Slot> from, List<Slot> to) {
        return value instanceof Slot slot ? to.get(from.indexOf(slot)) : value.map(child -> move(child, from, to));
    }
}
