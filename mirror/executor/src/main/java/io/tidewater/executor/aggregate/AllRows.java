package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;

/** Keeps a call's inputs, and no other column, for a function that needs them all but in no order. */
final class AllRows implements Accumulator {
    private final GroupedFunction function;
    private final KeptRows kept = new KeptRows();

    AllRows(GroupedFunction function) {
        this.function = function;
    }

    @Override
    public void add(List<Vector> inputs, BatchGroups groups) {
        kept.add(inputs, Selections.all(groups.size), groups.ofRows);
    }

    @Override
    public void merge(Accumulator other, int[] groupOf, int groups) {
        kept.addAll(((AllRows) other).kept, groupOf);
    }

    @Override
    public void writeTo(ByteOutput out, int groups) {
        kept.writeTo(out);
    }

    @Override
    public void readFrom(ByteInput in, int groups) {
        kept.readFrom(in);
    }

    @Override
    public Vector results(int groups) {
        return function.compute(kept.inputs(), kept.groupOfRow(), groups);
    }

    @Override
    public long retainedBytes() {
        return kept.retainedBytes();
    }
}
