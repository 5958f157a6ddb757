package io.tidewater.executor.operator;

import com.google.common.collect.Lists;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.aggregate.Aggregates;
import io.tidewater.executor.aggregate.BatchGroups;
import io.tidewater.executor.aggregate.SharedInputs;
import io.tidewater.executor.key.GroupTable;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One row for each group of each grouping set. In a correlated step, each owner has groups of its own. */
final class GroupBy implements Operator {
    /**
     * @param keys the places of its keys among all
     * @param marks the value of each call of {@code grouping}
     */
    private record GroupingSet(List<Integer> keys, List<Long> marks) {}

    private final Operator input;
    private final boolean correlated;
    private final List<Formula> keys;
    private final Aggregates aggregates;
    private final List<GroupingSet> sets;
    /** Of the keys, the aggregates and the marks. */
    private final Slot[] slots;

    /** @param calls those of the grouping's aggregates that are used */
    GroupBy(
            Operator input,
            boolean correlated,
            Plan.Grouping grouping,
            List<Plan.Projection> calls,
            PlanCompiler compiler) {
        this.input = input;
        this.correlated = correlated;
        List<Plan.Projection> marks = calls.stream().filter(GroupBy::isMark).toList();
        List<Plan.Projection> totals =
                calls.stream().filter(call -> !isMark(call)).toList();
        keys = compiler.formulas(Lists.transform(grouping.keys(), Plan.Projection::value));
        aggregates = Aggregates.compile(
                totals.stream().map(call -> (Aggregate) call.value()).toList(), compiler::expression);
        List<Slot> keySlots = Lists.transform(grouping.keys(), Plan.Projection::slot);
        sets = grouping.sets().stream()
                .map(set -> new GroupingSet(
                        set.stream().map(keySlots::indexOf).toList(),
                        marks.stream()
                                .map(call -> mark((Aggregate) call.value(), set))
                                .toList()))
                .toList();
        slots = Project.slotsOf(
                Stream.of(grouping.keys(), totals, marks).flatMap(List::stream).toList());
    }

    private static boolean isMark(Plan.Projection call) {
        return ((Aggregate) call.value()).function() == AggregateFunction.GROUPING;
    }

    private static long mark(Aggregate call, List<? extends Expr> set) {
        long bits = 0;
        for (Expr key : call.arguments()) {
            bits = 2 * bits + (set.contains(key) ? 0 : 1);
        }
        return bits;
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        StreamedGrouping streamed = run.streamed(this);
        if (streamed != null) {
            return streamed.rows(run);
        }
        RowSet rows = input.run(run, outer, null);
        List<Vector> values = Formula.evaluate(keys, rows, run);
        List<RowSet> parts = new ArrayList<>(sets.size());
        for (GroupingSet set : sets) {
            run.handle(rows.size());
            parts.add(set.keys.isEmpty() ? totals(set, rows, outer, run) : groups(set, rows, values, outer, run));
        }
        return Append.all(parts, slots, outer);
    }

    /** Whether it can be computed as {@link Partial}s. */
    boolean canAccumulate() {
        return !correlated
                && sets.size() == 1
                && sets.getFirst().keys.size() == keys.size()
                && sets.getFirst().marks.isEmpty()
                && aggregates.canAccumulate();
    }

    /** The groups of some of its input's rows. */
    final class Partial {
        private final GroupTable groups = new GroupTable();
        private final Aggregates.Accumulated totals = aggregates.accumulate();

        /** Adds all rows that the input has in this run. */
        void add(QueryRun run) {
            RowSet rows = input.run(run, RowSet.ONE_ROW, null);
            if (!rows.isEmpty()) {
                run.handle(rows.size());
                List<Vector> values = Formula.evaluate(keys, rows, run);
                Groups own = Groups.of(values, rows.size());
                int[] numbers = groups.add(SharedInputs.take(values, own.firstRows()), own.count());
                totals.add(new OperandRows(rows, run), new BatchGroups(own.ofRows(), numbers, groups.count()), run);
            }
        }

        void merge(Partial other) {
            if (other.groups.count() > 0) {
                int[] numbers = groups.add(other.groups.keys(), other.groups.count());
                totals.merge(other.totals, numbers, groups.count());
            }
        }

        RowSet rows(QueryRun run) {
            if (groups.count() == 0) {
                return keys.isEmpty() ? totals(sets.getFirst(), RowSet.EMPTY, RowSet.ONE_ROW, run) : RowSet.EMPTY;
            }
            run.handle(groups.count());
            List<Vector> columns = new ArrayList<>(groups.keys());
            columns.addAll(totals.results(groups.count()));
            return RowSet.of(groups.count(), slots, columns.toArray(Vector[]::new));
        }

        /** Its groups, or the distinct values within them. */
        int entries() {
            return Math.max(groups.count(), totals.keptRows());
        }

        long retainedBytes() {
            return groups.retainedBytes() + totals.retainedBytes();
        }
    }

    /** Also for an owner without rows. */
    private RowSet totals(GroupingSet set, RowSet rows, RowSet outer, QueryRun run) {
        RowSet owners = correlated ? outer : RowSet.ONE_ROW;
        return owners.with(slots, columns(set, new Vector[slots.length], rows, rows.owners(), owners.size(), run));
    }

    private RowSet groups(GroupingSet set, RowSet rows, List<Vector> values, RowSet outer, QueryRun run) {
        if (rows.isEmpty()) {
            return rows;
        }
        List<Vector> by = rows.ownerKeys();
        set.keys.forEach(key -> by.add(values.get(key)));
        Groups groups = Groups.of(by, rows.size());
        Vector[] columns = new Vector[slots.length];
        for (int key : set.keys) {
            columns[key] = values.get(key).take(groups.firstRows());
        }
        RowSet grouped =
                RowSet.of(groups.count(), slots, columns(set, columns, rows, groups.ofRows(), groups.count(), run));
        return correlated ? grouped.ownedBy(outer, Selections.compose(rows.owners(), groups.firstRows())) : grouped;
    }

    /** Fills in all but the set's own keys. */
    private Vector[] columns(
            GroupingSet set, Vector[] columns, RowSet rows, int[] groupOfRows, int groups, QueryRun run) {
        int next = 0;
        for (; next < keys.size(); next++) {
            columns[next] = columns[next] != null ? columns[next] : Vector.repeat(slots[next].type(), null, groups);
        }
        for (Vector total : aggregates.compute(new OperandRows(rows, run), groupOfRows, groups, run)) {
            columns[next++] = total;
        }
        for (Long mark : set.marks) {
            columns[next++] = Vector.repeat(SqlType.INT8, mark, groups);
        }
        return columns;
    }
}
