package io.tidewater.executor.aggregate;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;

/** {@link Totals} with room for more groups than there are yet. */
final class GrowingTotals implements Accumulator {
    private static final int BYTES_PER_GROUP = 32;
    private static final int GROWTH = 3;

    private final Aggregate call;
    private Totals totals;

    /** While each group has had plain terms of a sum, nothing need count those. It is then the number of groups, and otherwise -1. */
    private int uncounted;

    GrowingTotals(Aggregate call) {
        this.call = call;
        totals = Totals.of(call, 1);
        uncounted = totals instanceof NumberSums ? 0 : -1;
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        reserve(groups.count);
        if (uncounted >= 0
                && groups.fillsNewGroups
                && ((NumberSums) totals).addUncounted(inputs.getFirst(), groups, uncounted == 0)) {
            uncounted = groups.count;
        } else {
            count();
            totals.add(inputs, groups);
        }
    }

    @Override
    public void merge(Accumulator other, int[] groupOf, int groups) {
        reserve(groups);
        var more = (GrowingTotals) other;
        if (uncounted > 0 && more.uncounted > 0 && ((NumberSums) totals).canTakeUncounted((NumberSums) more.totals)) {
            uncounted = groups;
        } else {
            count();
            more.count();
        }
        totals.merge(more.totals, groupOf);
    }

    private void count() {
        if (uncounted > 0) {
            ((NumberSums) totals).countOnce(uncounted);
        }
        uncounted = -1;
    }

    private void reserve(int groups) {
        if (groups > totals.groups) {
            Totals larger = Totals.of(call, Math.max(groups, GROWTH * totals.groups));
            larger.merge(totals, Selections.all(totals.groups));
            totals = larger;
        }
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        reserve(groups);
        count();
        totals.writeTo(out, groups);
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        totals = Totals.of(call, groups);
        totals.readFrom(in);
        uncounted = -1;
    }

    @Override
    public Vector results(int groups) {
        reserve(groups);
        if (uncounted == groups) {
            return ((NumberSums) totals).uncountedResults(groups);
        }
        count();
        return totals.results(groups);
    }

    @Override
    public long retainedBytes() {
        return (long) BYTES_PER_GROUP * totals.groups;
    }
}
