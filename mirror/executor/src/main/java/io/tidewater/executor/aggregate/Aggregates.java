package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The aggregates of one grouping, ready to be computed. Any number of runs may share them. */
public final class Aggregates {
    private final List<Filtered> byFilter;
    private final int count;

    /** The calls that have one FILTER. Their arguments are computed only for the rows that pass it. */
    private record Filtered(@Nullable CompiledExpression filter, SharedInputs inputs, List<CompiledCall> calls) {}

    private Aggregates(List<Filtered> byFilter, int count) {
        this.byFilter = byFilter;
        this.count = count;
    }

    /** @param calls without windows, and not of {@link AggregateFunction#GROUPING} */
    public static Aggregates compile(List<Aggregate> calls, Function<Expr, CompiledExpression> compiler) {
        Map<Expr, Filtered> byFilter = new LinkedHashMap<>();
        for (int i = 0; i < calls.size(); i++) {
            Filtered filtered = byFilter.computeIfAbsent(
                    calls.get(i).clauses().filter(),
                    filter -> new Filtered(
                            filter.equals(Core.TRUE) ? null : compiler.apply(filter),
                            new SharedInputs(),
                            new ArrayList<>()));
            filtered.calls.add(new CompiledCall(i, calls.get(i), filtered.inputs, compiler));
        }
        return new Aggregates(List.copyOf(byFilter.values()), calls.size());
    }

    /**
     * For each call, its value in each group. A group may have no rows. The results stay charged.
     *
     * @param groupOfRow exactly as long as there are rows
     */
    public List<Vector> compute(Rows rows, int[] groupOfRow, int groups, Evaluation run) {
        Vector[] results = new Vector[count];
        for (Filtered each : byFilter) {
            int[] passed = each.filter == null ? null : each.filter.select(rows, run);
            if (passed == null || passed.length == rows.size()) {
                compute(each, each.inputs.evaluate(rows, run), groupOfRow, groups, results);
            } else {
                compute(
                        each,
                        each.inputs.evaluate(rows.take(passed), run),
                        Selections.compose(groupOfRow, passed),
                        groups,
                        results);
            }
        }
        return Arrays.asList(results);
    }

    private static void compute(Filtered filtered, Vector[] values, int[] groupOfRow, int groups, Vector[] results) {
        long inputBytes = filtered.inputs.charge(values);
        for (CompiledCall call : filtered.calls) {
            Work.step(groupOfRow.length);
            results[call.index] = Work.briefly(() -> call.compute(values, groupOfRow, groups));
            Work.charge(results[call.index].retainedBytes());
        }
        Work.release(inputBytes);
    }

    /** Whether {@link #accumulate} can take all calls. */
    public boolean canAccumulate() {
        return byFilter.stream()
                .flatMap(each -> each.calls.stream())
                .allMatch(call -> call.accumulator().isPresent());
    }

    public Accumulated accumulate() {
        return new Accumulated();
    }

    /** The same results for rows that come in batches, in any order. It leaves its {@link #retainedBytes} to its owner to charge. */
    public final class Accumulated {
        private final Accumulator[] states = new Accumulator[count];

        private Accumulated() {
            byFilter.forEach(each -> each.calls.forEach(call ->
                    states[call.index] = call.accumulator().orElseThrow().get()));
        }

        public void add(Rows rows, BatchGroups groups, Evaluation run) {
            for (Filtered each : byFilter) {
                int[] passed = each.filter == null ? null : each.filter.select(rows, run);
                Vector[] values = each.inputs.evaluate(passed == null ? rows : rows.keep(passed), run);
                BatchGroups ofValues = passed == null ? groups : groups.take(passed);
                var _ = each.inputs.charge(values);
                for (CompiledCall call : each.calls) {
                    states[call.index].add(SharedInputs.at(values, call.inputPlaces), ofValues);
                }
            }
        }

        /** @param groupOf for each of the other's groups, the one here */
        public void merge(Accumulated other, int[] groupOf, int groups) {
            for (int i = 0; i < count; i++) {
                states[i].merge(other.states[i], groupOf, groups);
            }
        }

        /** At least one batch must have been added, if only an empty one. The results stay charged. */
        public List<Vector> results(int groups) {
            List<Vector> results = new ArrayList<>(count);
            for (Accumulator state : states) {
                results.add(Work.briefly(() -> state.results(groups)));
                Work.charge(results.getLast().retainedBytes());
            }
            return results;
        }

        public long retainedBytes() {
            return Arrays.stream(states).mapToLong(Accumulator::retainedBytes).sum();
        }

        /** The most distinct values that any call keeps. */
        public int keptRows() {
            return Arrays.stream(states).mapToInt(Accumulator::keptRows).max().orElse(0);
        }
    }

    /** Applies a call's DISTINCT and ORDER BY, and then its function. */
    private static final class CompiledCall {
        final int index;
        private final Aggregate call;
        private final GroupedFunction function;
        private final boolean distinct;
        private final List<SortKey> order;
        private final int[] inputPlaces;
        private final int[] keyPlaces;

        CompiledCall(int index, Aggregate call, SharedInputs shared, Function<Expr, CompiledExpression> compiler) {
            this.index = index;
            this.call = call;
            function = GroupedFunction.of(call);
            distinct = call.clauses().distinct();
            order = GroupedFunction.findsItsOrder(call) ? List.of() : call.order();
            inputPlaces = shared.add(GroupedFunction.inputsOf(call), compiler);
            keyPlaces = shared.add(order.stream().map(SortKey::value).toList(), compiler);
        }

        Optional<Supplier<Accumulator>> accumulator() {
            return Accumulator.of(call, function);
        }

        Vector compute(Vector[] values, int[] groupOfRow, int groups) {
            List<Vector> inputs = SharedInputs.at(values, inputPlaces);
            List<Vector> keys = SharedInputs.at(values, keyPlaces);
            if (!distinct) {
                return inOrder(inputs, keys, groupOfRow, groups);
            }
            int[] rows =
                    new GroupedRows(groupOfRow, groups, null).firstOfEach((order.isEmpty() ? inputs : keys).getFirst());
            return inOrder(
                    SharedInputs.take(inputs, rows),
                    SharedInputs.take(keys, rows),
                    Selections.compose(groupOfRow, rows),
                    groups);
        }

        private Vector inOrder(List<Vector> inputs, List<Vector> keys, int[] groupOfRow, int groups) {
            if (order.isEmpty()) {
                return function.compute(inputs, groupOfRow, groups);
            }
            int[] rows = new GroupedRows(groupOfRow, groups, null).sorted(groupOfRow, keys, order);
            return function.compute(SharedInputs.take(inputs, rows), Selections.compose(groupOfRow, rows), groups);
        }
    }
}
