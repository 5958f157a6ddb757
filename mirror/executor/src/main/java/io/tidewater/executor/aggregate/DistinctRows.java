package io.tidewater.executor.aggregate;

import io.tidewater.executor.key.Groups;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;

/** For a call with DISTINCT, one row for each value in each group. */
final class DistinctRows implements Accumulator {
    private static final int FEW_ROWS = 1024;

    private final GroupedFunction function;
    private KeptRows kept = new KeptRows();
    private int lastChosen;

    DistinctRows(GroupedFunction function) {
        this.function = function;
    }

    private static int[] firstOfEach(List<Vector> inputs, int[] groupOfRow, int groups) {
        return GroupedRows.byValue(groupOfRow, groups, inputs.getFirst()).firstRows();
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        // Numbered anew, so that a batch costs nothing for the groups that it lacks.
        Groups own = Groups.of(List.of(GroupedRows.asKey(groups.exactly())), groups.size);
        int[] rows = firstOfEach(inputs, own.ofRows(), own.count());
        lastChosen = Math.max(lastChosen, rows.length);
        kept.add(inputs, rows, groups.ofRows);
        if (kept.size() > 2 * lastChosen + Math.max(FEW_ROWS, groups.count)) {
            chooseAgain(groups.count);
        }
    }

    @Override
    public void merge(Accumulator other, int[] groupOf, int groups) {
        kept.addAll(((DistinctRows) other).kept, groupOf);
        chooseAgain(groups);
    }

    private void chooseAgain(int groups) {
        List<Vector> inputs = kept.inputs();
        int[] groupOfRow = kept.groupOfRow();
        kept = new KeptRows();
        kept.add(inputs, firstOfEach(inputs, groupOfRow, groups), groupOfRow);
        lastChosen = kept.size();
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        chooseAgain(groups);
        kept.writeTo(out);
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        kept.readFrom(in);
    }

    @Override
    public Vector results(int groups) {
        chooseAgain(groups);
        return function.compute(kept.inputs(), kept.groupOfRow(), groups);
    }

    @Override
    public long retainedBytes() {
        return kept.retainedBytes();
    }
}
