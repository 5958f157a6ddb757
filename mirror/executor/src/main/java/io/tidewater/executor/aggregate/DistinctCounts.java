package io.tidewater.executor.aggregate;

import io.tidewater.executor.key.DistinctValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/** {@code count(DISTINCT value)}. */
record DistinctCounts(DistinctValues seen) implements Accumulator {
    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        seen.add(inputs.getFirst(), groups.ofRows, groups.count);
    }

    @Override
    public void merge(Accumulator other, int[] groupOf, int groups) {
        seen.addAll(((DistinctCounts) other).seen, groupOf, groups);
    }

    @Override
    public Vector results(int groups) {
        return new LongValues(Representation.INTEGER, groups, seen.counts(groups), null);
    }

    @Override
    public long retainedBytes() {
        return seen.retainedBytes();
    }
}
