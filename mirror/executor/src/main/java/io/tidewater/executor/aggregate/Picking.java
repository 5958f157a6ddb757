package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/** An aggregate that is the first input in one of the group's rows. */
interface Picking extends GroupedFunction {
    /** Whether a row is to be picked instead of an earlier one, going by their last inputs. Neither is null. */
    boolean replaces(Vector keys, int row, Vector earlierKeys, int earlier);

    default Accumulator begin() {
        return new BestRows(this);
    }

    @Override
    default Vector compute(List<Vector> inputs, int[] groupOfRow, int groups) {
        Accumulator state = begin();
        state.add(inputs, new BatchGroups(groupOfRow, groups));
        Work.charge(state.retainedBytes());
        return state.results(groups);
    }
}
