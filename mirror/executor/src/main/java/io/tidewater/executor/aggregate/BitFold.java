package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** Combines the bits of integers. */
public record BitFold(long identity, LongBinaryOperator operator) implements GroupedFunction {
    @Override
    public Vector compute(List<Vector> inputs, int[] groupOfRow, int groups) {
        var values = (LongValues) inputs.getFirst();
        int[] present = GroupedRows.noRowForEach(groups);
        Work.charge((long) Long.BYTES * groups);
        long[] bits = new long[groups];
        Arrays.fill(bits, identity);
        for (int row = 0; row < groupOfRow.length; row++) {
            if (!values.isNull(row)) {
                int group = groupOfRow[row];
                bits[group] = operator.applyAsLong(bits[group], values.values()[row]);
                present[group] = group;
            }
        }
        return new LongValues(Representation.INTEGER, groups, bits, null).takeOrNull(present);
    }
}
