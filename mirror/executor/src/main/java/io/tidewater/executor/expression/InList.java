package io.tidewater.executor.expression;

import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;

/** @param candidates gives the whole list, whatever the rows */
record InList(Computation value, Computation candidates) implements Computation {
    @Override
    public Vector compute(Rows rows, Evaluation run) {
        Vector values = value.compute(rows, run);
        return run.searchOf(candidates, rows).truths(values);
    }

    @Override
    public int[] select(Rows rows, Evaluation run) {
        Vector values = value.compute(rows, run);
        int[] found = run.searchOf(candidates, rows).select(values);
        return values.size() == 1 && found.length == 1 ? Selections.all(rows.size()) : found;
    }
}
