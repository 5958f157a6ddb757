package io.tidewater.executor.aggregate;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.executor.key.DistinctValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import java.util.List;

/** {@code count(DISTINCT value)}. */
final class DistinctCounts implements Accumulator {
    private DistinctValues seen = new DistinctValues();

    /** For each group, how many values it has had that no other rows can have. */
    private long[] settled = {};

    static boolean suit(Aggregate call) {
        return call.order().isEmpty() && call.clauses().distinct() && call.function() == AggregateFunction.COUNT;
    }

    /** The fields of a row value, which need then never be made, or else the call's argument. */
    static List<Expr> inputsOf(Aggregate call) {
        Expr counted = call.arguments().getFirst();
        return counted.isCallOf(Core.ROW) && counted.children().size() > 1 ? counted.children() : List.of(counted);
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        seen.add(inputs, groups.ofRows, groups.count);
    }

    @Override
    public void merge(Accumulator accumulator, int[] groupOf, int groups) {
        var other = (DistinctCounts) accumulator;
        seen.addAll(other.seen, groupOf, groups);
        if (other.settled.length > 0) {
            settled = Arrays.copyOf(settled, groups);
            Totals.mergeLongs(other.settled, settled, groupOf);
        }
    }

    /** Keeps only the counts, since no rows that it will still hear of have any of its values. */
    void settle(int groups) {
        settled = counts(groups);
        seen = new DistinctValues();
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        StateCodec.writeLongs(out, settled, settled.length);
        seen.writeTo(out, groups);
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        settled = StateCodec.readLongs(in);
        seen.readFrom(in);
    }

    private long[] counts(int groups) {
        long[] counts = seen.counts(groups);
        for (int group = 0; group < settled.length; group++) {
            counts[group] += settled[group];
        }
        return counts;
    }

    @Override
    public Vector results(int groups) {
        return new LongValues(Representation.INTEGER, groups, counts(groups), null);
    }

    @Override
    public long retainedBytes() {
        return seen.retainedBytes() + (long) Long.BYTES * settled.length;
    }
}
