package io.tidewater.executor.window;

import io.tidewater.base.Work;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.executor.aggregate.GroupedFunction;
import io.tidewater.executor.aggregate.SharedInputs;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.RowBatch;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The window functions of one select, ready to be computed. Any number of runs may share them. */
public final class Windows {
    private final SharedInputs inputs = new SharedInputs();

    /** The calls' windows without their frames. Those that are equal share a sort, and so agree on the order of peers. */
    private final List<Aggregate.Window> sorts = new ArrayList<>();

    private final List<int[]> keyPlaces = new ArrayList<>();
    private final List<CompiledCall> calls = new ArrayList<>();

    /** Those that are known early, which fail even if there are no rows. */
    private final List<CompiledExpression> earlyOffsets = new ArrayList<>();

    /** The index of the sort that PostgreSQL does last, or -1 if it does none. */
    private final int lastSort;

    /** The values of the calls, for the rows in the order in which they came. */
    public static final class Result {
        private final List<Vector> values;
        private final @Nullable PartitionedRows last;

        private Result(List<Vector> values, @Nullable PartitionedRows last) {
            this.values = values;
            this.last = last;
        }

        public List<Vector> values() {
            return values;
        }

        /** The rows in the order that PostgreSQL leaves them in, or null if that is as they came. It may cost a sort. */
        public int @Nullable [] order() {
            return last == null ? null : last.sorted().rows;
        }
    }

    private Windows(List<Aggregate> windowed, Function<Expr, CompiledExpression> compiler) {
        for (Aggregate call : windowed) {
            Aggregate.Window window = Objects.requireNonNull(call.clauses().window());
            var sort = new Aggregate.Window(window.partition(), window.order());
            if (!sorts.contains(sort)) {
                sorts.add(sort);
                keyPlaces.add(
                        inputs.add(sort.keys().stream().map(SortKey::value).toList(), compiler));
            }
            window.frame().offsets().stream()
                    .filter(Expr::isKnownEarly)
                    .map(compiler)
                    .forEach(earlyOffsets::add);
            calls.add(new CompiledCall(call, window, sorts.indexOf(sort), inputs, compiler));
        }
        List<SortKey> last = Sequence.sortOfWindows(windowed.stream().map(Expr.class::cast));
        lastSort = last.isEmpty()
                ? -1
                : sorts.stream().map(Aggregate.Window::keys).toList().indexOf(last);
    }

    public static Windows compile(List<Aggregate> calls, Function<Expr, CompiledExpression> compiler) {
        return new Windows(calls, compiler);
    }

    /** The results stay charged. */
    public Result compute(Rows rows, Evaluation run) {
        if (rows.size() == 0) {
            earlyOffsets.forEach(offset -> offset.evaluate(RowBatch.ONE_EMPTY_ROW, run));
            return new Result(
                    calls.stream()
                            .map(each -> Vector.of(each.call.type(), List.of()))
                            .toList(),
                    null);
        }
        Vector[] values = inputs.evaluate(rows, run);
        long inputBytes = inputs.charge(values);
        var partitioned = new PartitionedRows[sorts.size()];
        for (int i = 0; i < partitioned.length; i++) {
            partitioned[i] = new PartitionedRows(sorts.get(i), SharedInputs.at(values, keyPlaces.get(i)), rows.size());
        }
        List<Vector> results = new ArrayList<>(calls.size());
        for (CompiledCall call : calls) {
            results.add(call.compute(values, partitioned[call.sort]));
            Work.charge(results.getLast().retainedBytes());
        }
        Work.release(inputBytes);
        return new Result(results, lastSort < 0 ? null : partitioned[lastSort]);
    }

    private static final class CompiledCall {
        final Aggregate call;
        final int sort;
        private final WindowFrame frame;
        private final boolean ofWholePartitions;
        private final int[] argumentPlaces;
        private final int[] offsetPlaces;
        private final int filterPlace;

        CompiledCall(
                Aggregate call,
                Aggregate.Window window,
                int sort,
                SharedInputs inputs,
                Function<Expr, CompiledExpression> compiler) {
            this.call = call;
            this.sort = sort;
            argumentPlaces = inputs.add(GroupedFunction.inputsOf(call), compiler);
            offsetPlaces = inputs.add(window.frame().offsets(), compiler);
            Expr filter = call.clauses().filter();
            filterPlace = filter.equals(Core.TRUE) ? -1 : inputs.add(List.of(filter), compiler)[0];
            frame = window.frame();
            ofWholePartitions = !call.function().needsWindow() && window.order().isEmpty() && frame.isDefault();
        }

        Vector compute(Vector[] values, PartitionedRows rows) {
            List<Vector> arguments = SharedInputs.at(values, argumentPlaces);
            Vector filter = filterPlace < 0 ? null : values[filterPlace];
            if (ofWholePartitions) {
                return Work.briefly(() -> rows.ofPartitions(GroupedFunction.of(call), arguments, filter));
            }
            SortedRows sorted = rows.sorted();
            return Work.briefly(() -> switch (call.function()) {
                case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> Rankings.rank(call.function(), sorted);
                case NTILE -> Rankings.ntile(sorted, (LongValues) arguments.getFirst());
                case LAG, LEAD -> PickedValues.shifted(call, arguments, sorted);
                case FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
                    PickedValues.inFrame(call.function(), arguments, sorted, frames(values, sorted));
                default ->
                    FramedAggregates.compute(
                                    call,
                                    SharedInputs.take(arguments, sorted.rows),
                                    filter == null ? null : (LongValues) filter.take(sorted.rows),
                                    frames(values, sorted))
                            .take(SortedRows.placesIn(sorted.rows));
            });
        }

        private RowFrames frames(Vector[] values, SortedRows sorted) {
            return new RowFrames(sorted, frame, SharedInputs.at(values, offsetPlaces));
        }
    }
}
