package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.Vector;
import java.util.List;

/** Picks a group's first value that is not null. */
record AnyValue() implements Picking {
    @Override
    public int[] pick(List<Vector> inputs, int[] groupOfRow, int groups) {
        Vector values = inputs.getFirst();
        int[] picked = GroupedRows.noRowForEach(groups);
        for (int row = groupOfRow.length - 1; row >= 0; row--) {
            if (!values.isNull(row)) {
                picked[groupOfRow[row]] = row;
            }
        }
        return picked;
    }

    @Override
    public boolean replaces(Vector keys, int row, Vector earlierKeys, int earlier) {
        return false;
    }
}
