package io.tidewater.executor.aggregate;

import io.tidewater.executor.key.Groups;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/** The most frequent value, and of several the first in the call's order. */
record Mode(boolean descending) implements GroupedFunction {
    @Override
    public Vector compute(List<Vector> inputs, int[] groupOfRow, int groups) {
        Vector keys = inputs.getLast();
        Groups values = GroupedRows.byValue(groupOfRow, groups, keys);
        int[] valueOfRow = values.ofRows();
        int[] counts = new int[values.count()];
        for (int row = 0; row < groupOfRow.length; row++) {
            counts[valueOfRow[row]]++;
        }
        int[] picked = GroupedRows.noRowForEach(groups);
        for (int row : values.firstRows()) {
            int rival = picked[groupOfRow[row]];
            int lead = rival < 0 ? 1 : counts[valueOfRow[row]] - counts[valueOfRow[rival]];
            if (!keys.isNull(row)
                    && (lead > 0 || (lead == 0 && keys.compare(row, keys, rival, descending, false) < 0))) {
                picked[groupOfRow[row]] = row;
            }
        }
        return inputs.getFirst().takeOrNull(picked);
    }
}
