package io.tidewater.executor.aggregate;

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
    private final Representation representation;
    private DistinctValues seen;
    private boolean hasSeen;

    /** For each group, how many values it has had that no other rows can have. */
    private long[] settled = {};

    DistinctCounts(Representation representation) {
        this.representation = representation;
        seen = new DistinctValues(representation);
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        seen.add(inputs.getFirst(), groups.ofRows, groups.count);
        hasSeen = true;
    }

    @Override
    public void merge(Accumulator accumulator, int[] groupOf, int groups) {
        var other = (DistinctCounts) accumulator;
        if (other.hasSeen) {
            seen.addAll(other.seen, groupOf, groups);
            hasSeen = true;
        }
        if (other.settled.length > 0) {
            settled = Arrays.copyOf(settled, groups);
            Totals.mergeLongs(other.settled, settled, groupOf);
        }
    }

    /** Keeps only the counts, since no rows that it will still hear of have any of its values. */
    void settle(int groups) {
        settled = counts(groups);
        seen = new DistinctValues(representation);
        hasSeen = false;
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        StateCodec.writeLongs(out, settled, settled.length);
        out.writeBoolean(hasSeen);
        if (hasSeen) {
            seen.writeTo(out);
        }
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        settled = StateCodec.readLongs(in);
        hasSeen = in.readBoolean();
        if (hasSeen) {
            seen.readFrom(in, groups);
        }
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
