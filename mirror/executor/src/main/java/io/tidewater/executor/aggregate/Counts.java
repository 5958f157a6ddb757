package io.tidewater.executor.aggregate;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import java.util.List;

/** Counts rows, or the values that are not null. */
final class Counts extends Totals {
    private final long[] counts = longForEachGroup();

    Counts(int groups) {
        super(SqlType.INT8, groups);
    }

    @Override
    void add(List<Vector> arguments, BatchGroups batch) {
        long[] nulls = arguments.isEmpty() ? null : arguments.getFirst().nulls();
        if (nulls == null) {
            batch.countInto(counts);
            return;
        }
        int[] groupOfRow = batch.ofRows;
        for (int row = 0; row < batch.size; row++) {
            counts[groupOfRow[row]] += (~nulls[row / Long.SIZE] >>> row) & 1;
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
    public void writeTo(ByteOutput out, int count) {
        StateCodec.writeLongs(out, counts, count);
    }

    @Override
    public void readFrom(ByteInput in) {
        StateCodec.readLongs(in, counts);
    }

    @Override
    public void appendResult(int group, Appender results) {
        results.add(counts[group]);
    }

    @Override
    Vector results(int count) {
        return new LongValues(Representation.INTEGER, count, Arrays.copyOf(counts, count), null);
    }
}
