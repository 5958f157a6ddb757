package io.tidewater.executor.window;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/** The window functions that give the value of another row. Arguments and results are in the order of the rows. */
final class PickedValues {
    private PickedValues() {}

    /** Of lag and lead, whose arguments are the value and then, optionally, a distance and a default. */
    static Vector shifted(Aggregate call, List<Vector> arguments, SortedRows sorted) {
        int direction = call.function() == AggregateFunction.LAG ? -1 : 1;
        LongValues distances = arguments.size() > 1 ? (LongValues) arguments.get(1) : null;
        boolean hasDefault = arguments.size() > 2;
        int[] picked = new int[sorted.size()];
        for (int partition = 0; partition < sorted.partitions(); partition++) {
            int from = sorted.partitionStarts[partition];
            int to = sorted.partitionStarts[partition + 1];
            for (int place = from; place < to; place++) {
                int row = sorted.rows[place];
                long other =
                        place + direction * (distances == null ? 1 : distances.values()[row]);
                if (distances != null && distances.isNull(row)) {
                    picked[row] = -1;
                } else if (other >= from && other < to) {
                    picked[row] = sorted.rows[(int) other];
                } else {
                    picked[row] = hasDefault ? picked.length + row : -1;
                }
            }
        }
        Vector values = hasDefault
                ? Vector.concat(call.type(), List.of(arguments.getFirst(), arguments.getLast()))
                : arguments.getFirst();
        return values.takeOrNull(picked);
    }

    /** Of first_value, last_value and nth_value. */
    static Vector inFrame(AggregateFunction function, List<Vector> arguments, SortedRows sorted, RowFrames frames) {
        int[] picked = new int[sorted.size()];
        for (int place = 0; place < picked.length; place++) {
            int row = sorted.rows[place];
            long number = switch (function) {
                case FIRST_VALUE -> 1;
                case LAST_VALUE -> frames.rowCount(place);
                default -> arguments.getLast().get(row) instanceof Long nth ? nth : 0;
            };
            int other = frames.placeAt(place, number - 1);
            picked[row] = other < 0 ? -1 : sorted.rows[other];
        }
        return arguments.getFirst().takeOrNull(picked);
    }
}
