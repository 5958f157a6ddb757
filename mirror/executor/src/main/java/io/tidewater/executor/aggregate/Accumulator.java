package io.tidewater.executor.aggregate;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** What one call has made of the batches so far, for groups whose number grows. It keeps none of the arrays that it is given. */
interface Accumulator {
    /** One whose state is small beside its rows, if the call has such. */
    static Optional<Supplier<Accumulator>> folding(Aggregate call, GroupedFunction function) {
        if (!call.order().isEmpty()) {
            return Optional.empty();
        } else if (DistinctCounts.suit(call)) {
            return Optional.of(DistinctCounts::new);
        } else if (Totals.canKeep(call)) {
            return call.clauses().distinct() ? Optional.empty() : Optional.of(() -> new GrowingTotals(call));
        }
        return function instanceof Extreme extreme && extreme.isOfLongs()
                ? Optional.of(extreme::begin)
                : Optional.empty();
    }

    /** One that keeps copies of the rows that may matter. Empty if the call needs its rows in an order, or all of them as they are. */
    static Optional<Supplier<Accumulator>> keeping(Aggregate call, GroupedFunction function) {
        if (function instanceof Percentile percentile && RankedValues.suits(call)) {
            return Optional.of(() -> new RankedValues(percentile));
        } else if (GroupedFunction.findsItsOrder(call)) {
            return Optional.of(() -> new AllRows(function));
        } else if (call.clauses().distinct()) {
            return Optional.<Supplier<Accumulator>>of(() -> new DistinctRows(function))
                    .filter(_ -> Totals.canKeep(call) && call.order().isEmpty());
        } else if (!call.order().isEmpty()) {
            return Optional.empty();
        }
        return switch (function) {
            case FloatStatistic statistic -> Optional.of(() -> new GrowingStatistic(statistic));
            case Picking picking -> Optional.of(picking::begin);
            default -> Optional.empty();
        };
    }

    void add(List<Vector> inputs, BatchGroups groups);

    /**
     * Both have had a batch, if only an empty one.
     *
     * @param other of the same call. It is of no use afterwards.
     * @param groupOf for each of the other's groups, the one here
     */
    void merge(Accumulator other, int[] groupOf, int groups);

    /** For {@link #readFrom} on another node. It has had a batch, and is of no use afterwards. */
    void writeTo(ByteOutput out, int groups);

    /** Makes a new one stand for the one that was written. It can then only be {@linkplain #merge merged} into another. */
    void readFrom(ByteInput in, int groups);

    /** At least one batch must have been added, if only an empty one. It is of no use afterwards. */
    Vector results(int groups);

    long retainedBytes();
}
