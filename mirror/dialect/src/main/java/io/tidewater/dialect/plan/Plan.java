package io.tidewater.dialect.plan;

import com.google.common.collect.Iterables;
import io.tidewater.base.Work;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Rows, as an item of a FROM clause or as a whole query. */
public sealed interface Plan {

    List<Slot> slots();

    default List<Plan> inputs() {
        return List.of();
    }

    /** The expressions of this step alone. */
    default List<Expr> expressions() {
        return List.of();
    }

    /** Visits this step and all within it, those of subqueries included. */
    default void walk(Consumer<Plan> visitor) {
        Work.step(Footprint.OBJECT);
        visitor.accept(this);
        for (Plan input : inputs()) {
            input.walk(visitor);
        }
        List<Expr> values = expressions();
        if (!Iterables.any(values, Expr::hasSubquery)) {
            return;
        }
        values.stream()
                .flatMap(expression -> expression.parts().stream())
                .filter(Expr.Subquery.class::isInstance)
                .map(part -> ((Expr.Subquery) part).query())
                .distinct()
                .forEach(query -> query.walk(visitor));
    }

    /** The common tables that it reads, itself or through others. Each comes after those that it reads. */
    default List<CommonTable> commonTables() {
        List<CommonTable> ordered = new ArrayList<>();
        addCommonTables(ordered, new HashSet<>());
        return ordered;
    }

    private void addCommonTables(List<CommonTable> ordered, Set<CommonTable> seen) {
        walk(step -> {
            if (step instanceof Reference reference && seen.add(reference.table())) {
                reference.table().plan().addCommonTables(ordered, seen);
                ordered.add(reference.table());
            }
        });
    }

    /** The slots of enclosing queries that it reads, itself or through common tables. */
    default Set<Slot> outerSlots() {
        Set<Slot> read = new HashSet<>();
        Set<Slot> own = new HashSet<>();
        Consumer<Plan> note = step -> {
            own.addAll(step.slots());
            step.expressions().forEach(each -> read.addAll(each.slots()));
        };
        walk(note);
        commonTables().forEach(table -> table.plan().walk(note));
        read.removeAll(own);
        return read;
    }

    /** The slots that expressions read, also within their subqueries. */
    static Set<Slot> slotsReadBy(List<Expr> values) {
        return Select.of(Values.ONE_ROW, values, List.of()).outerSlots();
    }

    default boolean isVolatile() {
        List<Plan> steps = new ArrayList<>();
        walk(steps::add);
        return steps.stream()
                .flatMap(step -> step.expressions().stream())
                .anyMatch(each -> each.contains(
                        part -> part instanceof Call call && call.operation().isVolatile()));
    }

    default boolean isCorrelated() {
        return !outerSlots().isEmpty();
    }

    /**
     * Its slots are the table's columns as a scan delivers them.
     *
     * @param filter conditions that the scan tests itself, exactly. Only the last pass before a plan runs puts any here.
     */
    record Scan(Relation.Table table, List<Slot> slots, List<Expr> filter) implements Plan {
        public Scan(Relation.Table table, List<Slot> slots) {
            this(table, slots, List.of());
        }

        public Scan filtered(List<Expr> conditions) {
            return new Scan(table, slots, conditions);
        }

        @Override
        public List<Expr> expressions() {
            return filter;
        }

        public Relation.Attribute column(Slot slot) {
            return table.columns().get(slots.indexOf(slot));
        }
    }

    /** The right side may use the slots of the left. */
    record Join(Source.JoinType type, Plan left, Plan right, List<Expr> on) implements Plan {
        @Override
        public List<Slot> slots() {
            return Stream.concat(left.slots().stream(), right.slots().stream()).toList();
        }

        @Override
        public List<Plan> inputs() {
            return List.of(left, right);
        }

        @Override
        public List<Expr> expressions() {
            return on;
        }

        public boolean isLateral() {
            return !Collections.disjoint(right.outerSlots(), left.slots());
        }

        public boolean keepsLeft() {
            return type == Source.JoinType.LEFT || type == Source.JoinType.FULL;
        }

        public boolean keepsRight() {
            return type == Source.JoinType.RIGHT || type == Source.JoinType.FULL;
        }
    }

    record Values(List<Slot> slots, List<List<Expr>> rows) implements Plan {
        public static final Plan ONE_ROW = new Values(List.of(), List.of(List.of()));

        @Override
        public List<Expr> expressions() {
            return rows.stream().flatMap(List::stream).toList();
        }
    }

    /** The bigints from a first to a last, by a step: the three {@code expressions}. */
    record Series(Slot slot, List<Expr> expressions) implements Plan {
        @Override
        public List<Slot> slots() {
            return List.of(slot);
        }
    }

    /** Both sides fill the same slots. */
    record Combination(Query.SetOperator operator, boolean all, Select left, Select right) implements Plan {
        @Override
        public List<Slot> slots() {
            return left.slots();
        }

        @Override
        public List<Plan> inputs() {
            return List.of(left, right);
        }
    }

    /** Its slots stand for those of the common table, in order. */
    record Reference(CommonTable table, List<Slot> slots) implements Plan {}

    /**
     * One row for each group. A key that is a slot of the input keeps that slot.
     *
     * @param sets by the slots of their keys
     */
    record Grouping(
            Plan from, List<Expr> where, List<Projection> keys, List<List<Slot>> sets, List<Projection> aggregates)
            implements Plan {
        @Override
        public List<Slot> slots() {
            return Stream.concat(keys.stream(), aggregates.stream())
                    .map(Projection::slot)
                    .toList();
        }

        @Override
        public List<Plan> inputs() {
            return List.of(from);
        }

        @Override
        public List<Expr> expressions() {
            List<Expr> all = new ArrayList<>(where);
            keys.forEach(key -> all.add(key.value()));
            aggregates.forEach(call -> all.add(call.value()));
            return all;
        }
    }

    record Select(
            List<CommonTable> with, Plan from, List<Expr> where, List<Projection> outputs, Arrangement arrangement)
            implements Plan {
        /** Up to this many operands, the engine tests an IN by comparisons. */
        private static final int SHORT_LIST = 5;

        public static Select of(Plan from, List<Expr> where, List<Projection> outputs) {
            return new Select(List.of(), from, where, outputs, Arrangement.NONE);
        }

        /** By its form alone. */
        public boolean hasAtMostOneRow() {
            boolean oneInput = from.equals(Values.ONE_ROW)
                    || (from instanceof Grouping grouping && grouping.sets().equals(List.of(List.of())));
            return Objects.equals(arrangement.limit().constant(), 1L)
                    || (oneInput && outputs.stream().map(Projection::value).noneMatch(Core::returnsSet));
        }

        /** Whether the engine passes its rows on as they come. It makes joins of subqueries and long lists. */
        public boolean keepsOrder() {
            return !isCorrelated()
                    && expressions().stream()
                            .noneMatch(value -> value.contains(part -> part instanceof Expr.Subquery
                                    || part instanceof Aggregate
                                    || (part.isCallOf(Core.IN)
                                            && part.children().size() > SHORT_LIST)));
        }

        public Select arranged(Arrangement other) {
            return new Select(with, from, where, outputs, other);
        }

        public Select reading(Plan other) {
            return new Select(with, other, where, outputs, arrangement);
        }

        public Select filtered(List<Expr> conditions) {
            return new Select(with, from, conditions, outputs, arrangement);
        }

        /** With each of its own expressions replaced. */
        public Select mapExpressions(UnaryOperator<Expr> change) {
            return new Select(
                    with,
                    from,
                    where.stream().map(change).toList(),
                    outputs.stream()
                            .map(each -> new Projection(each.slot(), change.apply(each.value())))
                            .toList(),
                    new Arrangement(
                            arrangement.distinctOn().stream().map(change).toList(),
                            SortKey.map(arrangement.order(), change),
                            change.apply(arrangement.limit()),
                            change.apply(arrangement.offset()),
                            SortKey.map(arrangement.usual(), change)));
        }

        public Select projecting(List<Projection> others) {
            return new Select(with, from, where, others, arrangement);
        }

        @Override
        public List<Slot> slots() {
            return outputs.stream().map(Projection::slot).toList();
        }

        @Override
        public List<Plan> inputs() {
            return with.isEmpty()
                    ? List.of(from)
                    : Stream.concat(with.stream().map(CommonTable::plan), Stream.of(from))
                            .toList();
        }

        @Override
        public List<Expr> expressions() {
            List<Expr> all = new ArrayList<>(where);
            outputs.forEach(output -> all.add(output.value()));
            all.addAll(arrangement.distinctOn());
            arrangement.order().forEach(key -> all.add(key.value()));
            all.add(arrangement.limit());
            all.add(arrangement.offset());
            return all;
        }
    }

    /**
     * Which rows a select keeps, and in what order. A limit or offset of NULL is none.
     *
     * @param usual what is known of the order in which PostgreSQL meets the rows. It is not worth a sort, but one that is
     *     added must follow it.
     */
    record Arrangement(List<Expr> distinctOn, List<SortKey> order, Expr limit, Expr offset, List<SortKey> usual) {
        public static final Arrangement NONE = ordered(List.of());

        public Arrangement(List<Expr> distinctOn, List<SortKey> order, Expr limit, Expr offset) {
            this(distinctOn, order, limit, offset, List.of());
        }

        public static Arrangement ordered(List<SortKey> order) {
            return new Arrangement(List.of(), order, Expr.nothing(SqlType.INT8), Expr.nothing(SqlType.INT8));
        }

        public Arrangement uncut() {
            return new Arrangement(distinctOn, order, NONE.limit, NONE.offset);
        }

        public Arrangement usually(List<SortKey> keys) {
            return new Arrangement(distinctOn, order, limit, offset, keys);
        }

        /** The same, sorted in its usual order too. */
        public Arrangement sorted() {
            return new Arrangement(
                    distinctOn, Stream.concat(order.stream(), usual.stream()).toList(), limit, offset);
        }

        /** Whether it sorts only to keep the usual order, so that more which is known of that may come between its keys. */
        public boolean isMerelyUsual() {
            return !usual.isEmpty() && usual.equals(order);
        }

        public boolean isCut() {
            return !limit.isNull() || !offset.isNull();
        }
    }

    record Projection(Slot slot, Expr value) {
        public static Projection of(Expr value) {
            return new Projection(new Slot(value.type(), Derivation.of(value)), value);
        }
    }
}
