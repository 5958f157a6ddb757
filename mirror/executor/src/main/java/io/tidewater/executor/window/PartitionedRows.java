package io.tidewater.executor.window;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.executor.aggregate.GroupedFunction;
import io.tidewater.executor.aggregate.SharedInputs;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.key.RowOrder;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one run, under the PARTITION BY and ORDER BY of some windows. They are sorted only if that is needed. */
final class PartitionedRows {
    private final Aggregate.Window window;
    private final List<Vector> partitionKeys;
    private final List<Vector> orderKeys;
    private final Groups partitions;
    private @Nullable SortedRows sorted;

    /** @param keys those of the partition, and then those of the order */
    PartitionedRows(Aggregate.Window window, List<Vector> keys, int size) {
        this.window = window;
        partitionKeys = keys.subList(0, window.partition().size());
        orderKeys = keys.subList(partitionKeys.size(), keys.size());
        partitions = Groups.of(partitionKeys, size);
    }

    /** For each row, the aggregate of its whole partition. */
    Vector ofPartitions(GroupedFunction function, List<Vector> arguments, @Nullable Vector filter) {
        int[] ids = partitions.ofRows();
        if (filter == null) {
            return function.compute(arguments, ids, partitions.count()).take(ids);
        }
        int[] passed = Selections.whereTrue(filter);
        return function.compute(
                        SharedInputs.take(arguments, passed), Selections.compose(ids, passed), partitions.count())
                .take(ids);
    }

    SortedRows sorted() {
        if (sorted == null) {
            sorted = new SortedRows(
                    partitions.count() == 1 ? partitions.ofRows() : inOrderOfKeys(),
                    partitions.count(),
                    List.copyOf(orderKeys),
                    window.order());
        }
        return sorted;
    }

    private int[] inOrderOfKeys() {

        int[] inOrder = RowOrder.ascending(SharedInputs.take(partitionKeys, partitions.firstRows()))
                .sorted(partitions.count());
        return Selections.compose(SortedRows.placesIn(inOrder), partitions.ofRows());
    }
}
