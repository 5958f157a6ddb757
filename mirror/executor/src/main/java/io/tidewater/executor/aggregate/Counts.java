package io.tidewater.executor.aggregate;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/** Counts rows, or the values that are not null. */
final class Counts extends Totals {
    private final long[] counts = longForEachGroup();

    Counts(int groups) {
        super(SqlType.INT8, groups);
    }

    @Override
    public void add(List<Vector> arguments, int[] groupOfRow) {
        long[] nulls = arguments.isEmpty() ? null : arguments.getFirst().nulls();
        if (nulls != null) {
            for (int row = 0; row < groupOfRow.length; row++) {
                counts[groupOfRow[row]] += (~nulls[row / Long.SIZE] >>> row) & 1;
            }
        } else if (groups == 1) {
            counts[0] += groupOfRow.length;
        } else {
            for (int group : groupOfRow) {
                counts[group]++;
            }
        }
    }

    @Override
    void add(List<Vector> arguments, BatchGroups batch) {
        if (!arguments.isEmpty() && arguments.getFirst().nulls() != null) {
            super.add(arguments, batch);
            return;
        }
        int[] sizes = batch.sizes();
        for (int group = 0; group < sizes.length; group++) {
            counts[batch.overallOf[group]] += sizes[group];
        }
    }

    @Override
    public void change(int group, List<Vector> arguments, int row, int sign) {
        if (arguments.isEmpty() || !arguments.getFirst().isNull(row)) {
            counts[group] += sign;
        }
    }

    @Override
    public void merge(Totals other, int[] groupOf) {
        mergeLongs(((Counts) other).counts, counts, groupOf);
    }

    @Override
    public void appendResult(int group, Appender results) {
        results.add(counts[group]);
    }

    @Override
    public Vector results() {
        return new LongValues(Representation.INTEGER, groups, counts.clone(), null);
    }
}
