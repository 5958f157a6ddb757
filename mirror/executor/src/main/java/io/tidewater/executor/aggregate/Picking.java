package io.tidewater.executor.aggregate;

import io.tidewater.executor.vector.Vector;
import java.util.List;

/** An aggregate that is the first input in one of the group's rows. */
interface Picking extends GroupedFunction {
    /** That row for each group, or -1. */
    int[] pick(List<Vector> inputs, int[] groupOfRow, int groups);

    /** Whether a row is to be picked instead of an earlier one, going by their last inputs. Neither is null. */
    boolean replaces(Vector keys, int row, Vector earlierKeys, int earlier);

    @Override
    default Vector compute(List<Vector> inputs, int[] groupOfRow, int groups) {
        return inputs.getFirst().takeOrNull(pick(inputs, groupOfRow, groups));
    }
}
