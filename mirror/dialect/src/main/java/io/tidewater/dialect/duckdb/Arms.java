package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Query.SetOperator;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Rows with further slots that tell which arm of a UNION ALL each came from. PostgreSQL reads the arms in turn, and
 * queries lean on that for a fallback, so a sort that {@link Ties} adds must follow it.
 *
 * @param order by arm, and then by the arm's own order. It is empty if the rows come from no UNION ALL.
 * @param nesting for a slot, how many of those keys belong to loops around the one that yields it. If absent, all do.
 */
record Arms(Plan rows, List<SortKey> order, Map<Expr, Integer> nesting) {
    Arms(Plan rows, List<SortKey> order) {
        this(rows, order, Map.of());
    }

    /** Numbers the arms within common tables, once for all their readers. */
    static final class Tables {
        private final Map<CommonTable, Arms> numbered = new HashMap<>();

        Arms of(CommonTable table) {
            Arms arms = numbered.get(table);
            if (arms == null) {
                arms = Arms.of(table.plan(), this);
                numbered.put(table, arms);
            }
            return arms;
        }

        /** With the slots that its readers have asked for so far, after its own. */
        Plan planOf(CommonTable table) {
            Arms arms = numbered.get(table);
            return arms == null ? table.plan() : arms.rows;
        }
    }

    /**
     * Sorts where the usual order shows and the engine would lose it. It always does when it flattens a correlated limit, for
     * which it numbers all rows anyway.
     */
    static Plan.Select inTurn(Plan.Select select, boolean withinCorrelated, Tables tables) {
        Plan.Arrangement cut = select.arrangement();
        boolean sorts = cut.order().isEmpty()
                && !select.outputs().isEmpty()
                && ((cut.isCut() && select.isCorrelated()) || Shuffles.decideRowsOf(select));
        select = placed(select, withinCorrelated, tables);
        if (cut.order().stream().anyMatch(Sequence.ARMS::equals)) {
            Arms arms = of(select.from(), tables);
            List<SortKey> order = cut.order().stream()
                    .flatMap(key -> key.equals(Sequence.ARMS) ? arms.order.stream() : Stream.of(key))
                    .toList();
            return select.reading(arms.rows)
                    .arranged(new Plan.Arrangement(cut.distinctOn(), order, cut.limit(), cut.offset()));
        } else if (!sorts) {
            return select;
        }
        select = withinCorrelated ? select : ArmLimits.pushedDown(select);
        Arms arms = of(select.from(), tables);
        return select.reading(arms.rows)
                .arranged(new Plan.Arrangement(cut.distinctOn(), arms.orderOf(cut), cut.limit(), cut.offset()));
    }

    /** With aggregates that take the sets of one arm before those of the next. */
    static Plan.Grouping inTurn(Plan.Grouping grouping, Tables tables) {
        if (!needsArms(grouping.aggregates(), grouping.from())) {
            return grouping;
        }
        Arms from = of(grouping.from(), tables);
        if (from.order.isEmpty()) {
            return grouping;
        }
        List<Projection> aggregates = grouping.aggregates().stream()
                .map(each ->
                        new Projection(each.slot(), Sequence.by(from.order).inAggregates(from.nested(each.value()))))
                .toList();
        return aggregates.equals(grouping.aggregates())
                ? grouping
                : new Plan.Grouping(from.rows, grouping.where(), grouping.keys(), grouping.sets(), aggregates);
    }

    /** Whether aggregates or windows among the values could meet the rows of sets. */
    private static boolean needsArms(List<Projection> values, Plan from) {
        List<Aggregate> calls = values.stream()
                .flatMap(each -> each.value().parts().stream())
                .filter(Aggregate.class::isInstance)
                .map(Aggregate.class::cast)
                .toList();
        return calls.stream().flatMap(call -> call.order().stream()).anyMatch(SortKey::usual)
                || (!calls.isEmpty() && Shuffles.happenIn(from));
    }

    /** A correlated limit that is no constant becomes a test of such a number. */
    private static boolean hasPlace(Expr value) {
        return value.contains(
                part -> part instanceof Aggregate call && call.function() == AggregateFunction.ROW_NUMBER);
    }

    /** With windows that follow the arms. */
    static Plan.Select placed(Plan.Select select, boolean withinCorrelated, Tables tables) {
        boolean numbers = withinCorrelated
                && select.outputs().stream().map(Projection::value).anyMatch(Arms::hasPlace);
        if (!numbers && !needsArms(select.outputs(), select.from())) {
            return select;
        }
        Arms from = of(select.from(), tables);
        return from.order.isEmpty() ? select : from.placing(select);
    }

    private Plan.Select placing(Plan.Select select) {
        boolean replaces =
                rows instanceof Plan.Select input && input.arrangement().isMerelyUsual();
        return select.reading(rows)
                .projecting(select.outputs().stream()
                        .map(output -> new Projection(output.slot(), placing(output.value(), replaces)))
                        .toList());
    }

    private Expr placing(Expr value, boolean replaces) {
        if (!value.contains(Aggregate.class::isInstance)) {
            return value;
        }
        return replaces && hasPlace(value) && value instanceof Aggregate
                ? Aggregate.numbering(AggregateFunction.ROW_NUMBER, order)
                : Sequence.by(order).inWindows(nested(value));
    }

    /** Puts the arms in their places among the usual keys of aggregates and windows. */
    private Expr nested(Expr value) {
        if (!(value instanceof Aggregate call)) {
            return value.contains(Aggregate.class::isInstance) ? value.map(this::nested) : value;
        }
        List<SortKey> own = call.order().stream().takeWhile(key -> !key.usual()).toList();
        List<SortKey> usual = call.order().subList(own.size(), call.order().size());
        return usual.isEmpty()
                ? call
                : call.ordered(orderOf(Plan.Arrangement.ordered(own).usually(usual)));
    }

    /** The whole order of a select from these rows: its own, and then its usual one with the arms in their places. */
    List<SortKey> orderOf(Plan.Arrangement arrangement) {
        List<SortKey> keys = new ArrayList<>(arrangement.isMerelyUsual() ? List.of() : arrangement.order());
        int taken = 0;
        for (SortKey key : arrangement.usual()) {
            int around = Math.max(taken, nestingOf(key.value()));
            keys.addAll(order.subList(taken, around));
            keys.add(key);
            taken = around;
        }
        return concat(keys, order.subList(taken, order.size()));
    }

    private int nestingOf(Expr value) {
        return nesting.getOrDefault(value, order.size());
    }

    static Arms of(Plan plan, Tables tables) {
        Arms arms = switch (plan) {
            case Plan.Combination union
            when union.operator() == SetOperator.UNION && union.all() -> numbered(union, tables);
            case Plan.Select select -> through(select, tables);
            case Plan.Join join -> {
                Arms left = of(join.left(), tables);
                Arms right = of(join.right(), tables);
                Map<Expr, Integer> nesting = new HashMap<>();
                join.left().slots().forEach(slot -> nesting.put(slot, left.nestingOf(slot)));
                join.right().slots().forEach(slot -> nesting.put(slot, left.order.size() + right.nestingOf(slot)));
                yield new Arms(
                        new Plan.Join(join.type(), left.rows, right.rows, join.on()),
                        concat(left.order, right.order),
                        nesting);
            }
            case Plan.Reference reference
            when !reference.table().isRecursive() ->
                tables.of(reference.table()).readBy(reference);
            default -> new Arms(plan, List.of());
        };
        return arms.order.isEmpty() ? new Arms(plan, List.of()) : arms;
    }

    private static Arms through(Plan.Select select, Tables tables) {
        Arms from = of(select.from(), tables);
        if (from.order.isEmpty()) {
            return new Arms(select, List.of());
        }
        List<Projection> keys = new ArrayList<>();
        List<SortKey> order = from.shownBy(select, keys);
        Map<Expr, Integer> nesting = new HashMap<>();
        if (select.arrangement().sorted().order().isEmpty()) {
            select.outputs().stream()
                    .filter(output -> from.nesting.containsKey(output.value()))
                    .forEach(output -> nesting.put(output.slot(), from.nestingOf(output.value())));
        }
        return new Arms(from.under(from.placing(select), keys), order, nesting);
    }

    private static Arms numbered(Plan.Combination union, Tables tables) {
        var number = new Slot(SqlType.INT4);
        Arms left = of(union.left().from(), tables);
        Arms right = of(union.right().from(), tables);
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

    /** These rows of a common table, in the slots of a reader. */
    private Arms readBy(Plan.Reference reference) {
        List<Slot> own = rows.slots();
        List<Slot> slots = concat(
                reference.slots(),
                own.stream()
                        .skip(reference.slots().size())
                        .map(slot -> Slot.holding(slot.type(), List.of(slot)))
                        .toList());
        Map<Expr, Integer> moved = new HashMap<>();
        nesting.forEach((slot, around) -> moved.put(slots.get(own.indexOf(slot)), around));
        return new Arms(
                new Plan.Reference(reference.table(), slots),
                SortKey.map(order, key -> slots.get(own.indexOf(key))),
                moved);
    }

    /** The order of a select from these rows, by new outputs that are added to {@code keys}. */
    private List<SortKey> shownBy(Plan.Select select, List<Projection> keys) {
        List<SortKey> stored = Ties.primaryKeys(rows).map(SortKey::ascending).toList();
        return SortKey.map(concat(orderOf(select.arrangement()), stored), value -> {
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
