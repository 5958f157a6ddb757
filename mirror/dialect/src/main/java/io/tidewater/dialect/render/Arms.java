package io.tidewater.dialect.render;

import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Query.SetOperator;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rows with further slots that tell which arm of a UNION ALL each came from. PostgreSQL reads the arms in turn, and
 * queries lean on that for a fallback, so a sort that {@link Ties} adds must follow it.
 *
 * @param order by arm, and then by the arm's own order. It is empty if the rows come from no UNION ALL.
 */
record Arms(Plan rows, List<SortKey> order) {
    /** The engine mixes the arms when it flattens a correlated limit, and numbers all rows anyway. */
    static Plan.Select inTurn(Plan.Select select) {
        Plan.Arrangement cut = select.arrangement();
        if (!cut.isCut() || !cut.order().isEmpty() || select.outputs().isEmpty() || !select.isCorrelated()) {
            return select;
        }
        Arms arms = of(select.from());
        return arms.order.isEmpty()
                ? select
                : select.reading(arms.rows)
                        .arranged(new Plan.Arrangement(
                                cut.distinctOn(), concat(cut.usual(), arms.order), cut.limit(), cut.offset()));
    }

    static Arms of(Plan plan) {
        Arms arms = switch (plan) {
            case Plan.Combination union when union.operator() == SetOperator.UNION && union.all() -> numbered(union);
            case Plan.Select select -> through(select);
            case Plan.Join join -> {
                Arms left = of(join.left());
                Arms right = of(join.right());
                yield new Arms(
                        new Plan.Join(join.type(), left.rows, right.rows, join.on()), concat(left.order, right.order));
            }
            case Plan.Reference(CommonTable table, List<Slot> slots)
            when !table.isShared() && !table.isRecursive() && !table.plan().isVolatile() ->
                through(Plan.Select.of(
                        table.plan(),
                        List.of(),
                        IntStream.range(0, slots.size())
                                .mapToObj(i -> new Projection(
                                        slots.get(i), table.plan().slots().get(i)))
                                .toList()));
            default -> new Arms(plan, List.of());
        };
        return arms.order.isEmpty() ? new Arms(plan, List.of()) : arms;
    }

    private static Arms through(Plan.Select select) {
        Arms from = of(select.from());
        if (from.order.isEmpty()) {
            return new Arms(select, List.of());
        }
        List<Projection> keys = new ArrayList<>();
        List<SortKey> order = from.shownBy(select, keys);
        return new Arms(from.under(select, keys), order);
    }

    private static Arms numbered(Plan.Combination union) {
        var number = new Slot(SqlType.INT4);
        Arms left = of(union.left().from());
        Arms right = of(union.right().from());
        List<Projection> leftKeys = new ArrayList<>();
        List<Projection> rightKeys = new ArrayList<>();
        List<SortKey> order = concat(
                List.of(SortKey.ascending(number)),
                concat(left.shownBy(union.left(), leftKeys), right.shownBy(union.right(), rightKeys)));
        List<Projection> first = concat(List.of(new Projection(number, Expr.integer(0))), leftKeys);
        List<Projection> second = concat(List.of(new Projection(number, Expr.integer(1))), nulls(leftKeys));
        return new Arms(
                new Plan.Combination(
                        SetOperator.UNION,
                        true,
                        left.under(union.left(), concat(first, nulls(rightKeys))),
                        right.under(union.right(), concat(second, rightKeys))),
                order);
    }

    /** The order of a select from these rows, by new outputs that are added to {@code keys}. */
    private List<SortKey> shownBy(Plan.Select select, List<Projection> keys) {
        List<SortKey> stored = Ties.primaryKeys(rows).map(SortKey::ascending).toList();
        return SortKey.map(concat(select.arrangement().sorted().order(), concat(order, stored)), value -> {
            keys.add(Projection.of(value));
            return keys.getLast().slot();
        });
    }

    private Plan.Select under(Plan.Select select, List<Projection> more) {
        return select.reading(rows).projecting(concat(select.outputs(), more));
    }

    private static List<Projection> nulls(List<Projection> keys) {
        return keys.stream()
                .map(key -> new Projection(key.slot(), Expr.nothing(key.slot().type())))
                .toList();
    }

    private static <T> List<T> concat(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
