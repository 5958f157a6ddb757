package io.tidewater.executor.aggregate;

import io.tidewater.dialect.function.FloatAggregates;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A {@link FloatStatistic} keeps each group's sums, and its rows too for as long as it may prove small. */
final class GrowingStatistic implements Accumulator {
    private static final int BYTES_PER_GROUP = 350;

    private final FloatStatistic statistic;
    private final KeptRows early = new KeptRows();
    private FineSums[] sums = {};

    GrowingStatistic(FloatStatistic statistic) {
        this.statistic = statistic;
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        reserve(groups.count);
        var y = (LongValues) inputs.getFirst();
        var x = (LongValues) inputs.getLast();
        int[] groupOfRow = groups.exactly();
        IntStream.Builder kept = IntStream.builder();
        for (int row = 0; row < groupOfRow.length; row++) {
            if (!y.isNull(row) && !x.isNull(row)) {
                FineSums own = sums[groupOfRow[row]];
                own.add(y.getDouble(row), x.getDouble(row));
                if (own.count() <= FloatAggregates.SMALL_GROUP) {
                    kept.add(row);
                }
            }
        }
        early.add(inputs, kept.build().toArray(), groupOfRow);
    }

    @Override
    public void merge(Accumulator accumulator, int[] groupOf, int groups) {
        var other = (GrowingStatistic) accumulator;
        reserve(groups);
        for (int group = 0; group < Math.min(groupOf.length, other.sums.length); group++) {
            sums[groupOf[group]].addAll(other.sums[group]);
        }
        int[] groupOfRow = Selections.compose(groupOf, other.early.groupOfRow());
        early.add(other.early.inputs(), ofSmallGroups(groupOfRow), groupOfRow);
    }

    private void reserve(int groups) {
        int before = sums.length;
        if (groups > before) {
            sums = Arrays.copyOf(sums, Math.max(groups, 2 * before));
            for (int group = before; group < sums.length; group++) {
                sums[group] = statistic.newSums();
            }
        }
    }

    private boolean isSmall(int group) {
        return sums[group].count() <= FloatAggregates.SMALL_GROUP;
    }

    private int[] ofSmallGroups(int[] groupOfRow) {
        return IntStream.range(0, groupOfRow.length)
                .filter(row -> isSmall(groupOfRow[row]))
                .toArray();
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        reserve(groups);
        for (int group = 0; group < groups; group++) {
            sums[group].writeTo(out);
        }
        early.writeTo(out);
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        reserve(groups);
        for (int group = 0; group < groups; group++) {
            sums[group].readFrom(in);
        }
        early.readFrom(in);
    }

    @Override
    public Vector results(int groups) {
        reserve(groups);
        int[] groupOfRow = early.groupOfRow();
        int[] rows = ofSmallGroups(groupOfRow);
        Vector small = statistic.compute(
                SharedInputs.take(early.inputs(), rows), Selections.compose(groupOfRow, rows), groups);
        var results = Appender.of(SqlType.FLOAT8, groups);
        for (int group = 0; group < groups; group++) {
            results.add(isSmall(group) ? small.get(group) : statistic.result(sums[group]));
        }
        return results.vector();
    }

    @Override
    public long retainedBytes() {
        return early.retainedBytes() + (long) BYTES_PER_GROUP * sums.length;
    }
}
