package io.tidewater.executor.aggregate;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/** {@link Totals} with room for more groups than there are yet. */
final class GrowingTotals implements Accumulator {
    private static final int BYTES_PER_GROUP = 32;

    private final Aggregate call;
    private Totals totals;

    GrowingTotals(Aggregate call) {
        this.call = call;
        totals = Totals.of(call, 1);
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        reserve(groups.overallCount);
        totals.add(inputs, groups);
    }

    @Override
    public void merge(Accumulator other, int[] groupOf, int groups) {
        reserve(groups);
        totals.merge(((GrowingTotals) other).totals, groupOf);
    }

    private void reserve(int groups) {
        if (groups > totals.groups) {
            Totals larger = Totals.of(call, Math.max(groups, 2 * totals.groups));
            larger.merge(totals, Selections.all(totals.groups));
            totals = larger;
        }
    }

    @Override
    public Vector results(int groups) {
        reserve(groups);
        var results = Appender.of(call.type(), groups);
        for (int group = 0; group < groups; group++) {
            totals.appendResult(group, results);
        }
        return results.vector();
    }

    @Override
    public long retainedBytes() {
        return (long) BYTES_PER_GROUP * totals.groups;
    }
}
