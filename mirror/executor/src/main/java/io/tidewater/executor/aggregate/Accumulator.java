package io.tidewater.executor.aggregate;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** What one call has made of the batches so far, for groups whose number grows. It keeps none of the arrays that it is given. */
interface Accumulator {
    /** Empty if the call needs its rows in an order, or all of them as they are. */
    static Optional<Supplier<Accumulator>> of(Aggregate call, GroupedFunction function) {
        if (function instanceof Percentile percentile) {
            return Optional.<Supplier<Accumulator>>of(() -> new RankedValues(percentile))
                    .filter(_ -> RankedValues.suits(call));
        } else if (call.clauses().distinct()) {
            return Optional.<Supplier<Accumulator>>of(() -> DecidingRows.distinct(function))
                    .filter(_ -> Totals.canKeep(call) && call.order().isEmpty());
        } else if (!call.order().isEmpty()) {
            return Optional.empty();
        } else if (Totals.canKeep(call)) {
            return Optional.of(() -> new GrowingTotals(call));
        }
        return switch (function) {
            case FloatStatistic statistic -> Optional.of(() -> new GrowingStatistic(statistic));
            case Picking picking -> Optional.of(() -> DecidingRows.picked(picking));
            default -> Optional.empty();
        };
    }

    void add(List<Vector> inputs, BatchGroups groups);

    /**
     * @param other of the same call. It is of no use afterwards.
     * @param groupOf for each of the other's groups, the one here
     */
    void merge(Accumulator other, int[] groupOf, int groups);

    /** At least one batch must have been added, if only an empty one. */
    Vector results(int groups);

    long retainedBytes();

    /** The rows that it keeps apart, and that merging must look at one by one. */
    default int keptRows() {
        return 0;
    }
}
