package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The aggregates of one grouping, ready to be computed. Any number of runs may share them. */
public final class Aggregates {
    private final List<Filtered> byFilter;
    private final List<Aggregate> calls;
    private final int count;

    /** The calls that have one FILTER. Their arguments are computed only for the rows that pass it. */
    private record Filtered(@Nullable CompiledExpression filter, SharedInputs inputs, List<CompiledCall> calls) {}

    private Aggregates(List<Filtered> byFilter, List<Aggregate> calls) {
        this.byFilter = byFilter;
        this.calls = calls;
        count = calls.size();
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
        return new Aggregates(List.copyOf(byFilter.values()), calls);
    }

    /** Whether the rows may come in several batches, and in any order. */
    public boolean takeBatches() {
        return byFilter.stream()
                .flatMap(each -> each.calls.stream())
                .allMatch(call -> call.folding.isPresent() || call.keeping.isPresent());
    }

    /** @param inBatches false if all rows will come at once, so that none need be kept */
    public Accumulated accumulate(boolean inBatches) {
        return new Accumulated(inBatches);
    }

    /** The calls' states for some groups. It leaves its {@link #retainedBytes} to its owner to charge. */
    public final class Accumulated {
        /** Null for a call that is computed at once. */
        private final @Nullable Accumulator[] states = new Accumulator[count];

        private final @Nullable Vector[] computed = new Vector[count];

        private Accumulated(boolean inBatches) {
            for (Filtered each : byFilter) {
                for (CompiledCall call : each.calls) {
                    states[call.index] = call.folding.isPresent() || inBatches
                            ? call.folding.orElseGet(call.keeping::orElseThrow).get()
                            : null;
                    if (states[call.index] instanceof RankedValues ranked) {
                        shareRanks(ranked, call, each);
                    }
                }
            }
        }

        /** Several percentiles of one value keep it once. */
        private void shareRanks(RankedValues ranked, CompiledCall call, Filtered others) {
            for (CompiledCall earlier : others.calls) {
                if (earlier.index < call.index
                        && states[earlier.index] instanceof RankedValues same
                        && earlier.inputPlaces[0] == call.inputPlaces[0]
                        && ranked.tryToShare(same)) {
                    return;
                }
            }
        }

        public void add(Rows rows, BatchGroups groups, Evaluation run) {
            for (Filtered each : byFilter) {
                int[] passed = each.filter == null ? null : each.filter.select(rows, run);
                Vector[] values = each.inputs.evaluate(passed == null ? rows : rows.keep(passed), run);
                BatchGroups ofValues = passed == null ? groups : groups.take(passed);
                long inputBytes = each.inputs.charge(values);
                for (CompiledCall call : each.calls) {
                    Work.step(ofValues.size);
                    Accumulator state = states[call.index];
                    if (state != null) {
                        state.add(SharedInputs.at(values, call.inputPlaces), ofValues);
                    } else {
                        computed[call.index] = charged(() -> call.compute(values, ofValues.exactly(), ofValues.count));
                    }
                }
                Work.release(inputBytes);
            }
        }

        /** @param groupOf for each of the other's groups, the one here */
        public void merge(Accumulated other, int[] groupOf, int groups) {
            for (int i = 0; i < count; i++) {
                Objects.requireNonNull(states[i]).merge(Objects.requireNonNull(other.states[i]), groupOf, groups);
            }
        }

        /** @param apart values that no other state, with which this one is ever merged, can have seen too */
        public void writeTo(ByteOutput out, int groups, Set<? extends Expr> apart) {
            for (int i = 0; i < count; i++) {
                if (states[i] instanceof DistinctCounts distinct
                        && apart.containsAll(calls.get(i).arguments())) {
                    distinct.settle(groups);
                }
                Objects.requireNonNull(states[i]).writeTo(out, groups);
            }
        }

        /** Merges a state that was written. */
        public void mergeFrom(ByteInput in, int[] groupOf, int groups) {
            var other = new Accumulated(true);
            for (Accumulator state : other.states) {
                Objects.requireNonNull(state).readFrom(in, groupOf.length);
            }
            merge(other, groupOf, groups);
        }

        /** At least one batch must have been added, if only an empty one. The results stay charged. */
        public List<Vector> results(int groups) {
            List<Vector> results = new ArrayList<>(count);
            for (Accumulator state : states) {
                results.add(
                        state == null
                                ? Objects.requireNonNull(computed[results.size()])
                                : charged(() -> state.results(groups)));
            }
            return results;
        }

        public long retainedBytes() {
            long bytes = 0;
            for (Accumulator state : states) {
                bytes += state == null ? 0 : state.retainedBytes();
            }
            return bytes;
        }
    }

    private static Vector charged(Supplier<Vector> computation) {
        Vector results = Work.briefly(computation);
        Work.charge(results.retainedBytes());
        return results;
    }

    /** Applies a call's DISTINCT and ORDER BY, and then its function. */
    private static final class CompiledCall {
        final int index;
        final Optional<Supplier<Accumulator>> folding;
        final Optional<Supplier<Accumulator>> keeping;
        private final GroupedFunction function;
        private final boolean distinct;
        private final List<SortKey> order;
        private final int[] inputPlaces;
        private final int[] keyPlaces;

        CompiledCall(int index, Aggregate call, SharedInputs shared, Function<Expr, CompiledExpression> compiler) {
            this.index = index;
            function = GroupedFunction.of(call);
            folding = Accumulator.folding(call, function);
            keeping = Accumulator.keeping(call, function);
            distinct = call.clauses().distinct();
            order = GroupedFunction.findsItsOrder(call) ? List.of() : call.order();
            inputPlaces = shared.add(
                    DistinctCounts.suit(call) ? DistinctCounts.inputsOf(call) : GroupedFunction.inputsOf(call),
                    compiler);
            keyPlaces = shared.add(order.stream().map(SortKey::value).toList(), compiler);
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
