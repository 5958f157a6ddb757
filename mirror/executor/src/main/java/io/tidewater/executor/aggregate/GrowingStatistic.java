package io.tidewater.executor.aggregate;

import io.tidewater.dialect.function.FloatAggregates;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link FloatStatistic} keeps each group's first rows, which are all if it proves small, and the sums of its later ones. */
final class GrowingStatistic implements Accumulator {
    private static final int BYTES_PER_SUMS = 350;

    private final FloatStatistic statistic;
    private final KeptRows early = new KeptRows();
    private int[] earlyCounts = {};
    private @Nullable FineSums[] sums = {};
    private int largeGroups;

    GrowingStatistic(FloatStatistic statistic) {
        this.statistic = statistic;
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        if (groups.count > earlyCounts.length) {
            earlyCounts = Arrays.copyOf(earlyCounts, Math.max(groups.count, 2 * earlyCounts.length));
            sums = Arrays.copyOf(sums, earlyCounts.length);
        }
        var y = (LongValues) inputs.getFirst();
        var x = (LongValues) inputs.getLast();
        int[] kept = Arena.atLeastInts(groups.size);
        int count = 0;
        for (int row = 0; row < groups.size; row++) {
            int group = groups.ofRows[row];
            if (y.isNull(row) || x.isNull(row)) {
                continue;
            }
            if (earlyCounts[group] < FloatAggregates.SMALL_GROUP) {
                earlyCounts[group]++;
                kept[count++] = row;
            } else {
                sumsOf(group).add(y.getDouble(row), x.getDouble(row));
            }
        }
        early.add(inputs, Selections.first(kept, count), groups.ofRows);
    }

    private FineSums sumsOf(int group) {
        FineSums own = sums[group];
        if (own == null) {
            own = statistic.newSums();
            sums[group] = own;
            largeGroups++;
        }
        return own;
    }

    @Override
    public void merge(Accumulator accumulator, int[] groupOf, int groups) {
        var other = (GrowingStatistic) accumulator;
        add(other.early.inputs(), new BatchGroups(Selections.compose(groupOf, other.early.groupOfRow()), groups));
        for (int group = 0; group < other.sums.length; group++) {
            if (other.sums[group] != null) {
                sumsOf(groupOf[group]).addAll(other.sumsOf(group));
            }
        }
    }

    private boolean isSmall(int group) {
        return group >= sums.length || sums[group] == null;
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        int[] large = Selections.where(group -> !isSmall(group), groups);
        StateCodec.writeInts(out, large, large.length);
        for (int group : large) {
            sumsOf(group).writeTo(out);
        }
        early.writeTo(out);
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        sums = new FineSums[groups];
        for (int group : StateCodec.readInts(in)) {
            sumsOf(group).readFrom(in);
        }
        early.readFrom(in);
    }

    @Override
    public Vector results(int groups) {
        int[] groupOfRow = early.groupOfRow();
        List<Vector> inputs = early.inputs();
        var y = (LongValues) inputs.getFirst();
        var x = (LongValues) inputs.getLast();
        for (int row : Selections.where(row -> !isSmall(groupOfRow[row]), groupOfRow.length)) {
            sumsOf(groupOfRow[row]).add(y.getDouble(row), x.getDouble(row));
        }
        int[] rows = Selections.where(row -> isSmall(groupOfRow[row]), groupOfRow.length);
        Vector small = statistic.compute(SharedInputs.take(inputs, rows), Selections.compose(groupOfRow, rows), groups);
        var results = Appender.of(SqlType.FLOAT8, groups);
        for (int group = 0; group < groups; group++) {
            results.add(isSmall(group) ? small.get(group) : statistic.result(sumsOf(group)));
        }
        return results.vector();
    }

    @Override
    public long retainedBytes() {
        return early.retainedBytes() + 2L * Integer.BYTES * sums.length + (long) BYTES_PER_SUMS * largeGroups;
    }
}
