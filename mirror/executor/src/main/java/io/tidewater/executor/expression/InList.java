package io.tidewater.executor.expression;

import io.tidewater.executor.kernel.ListSearch;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;

/** @param candidates gives the whole list, whatever the rows */
record InList(Computation value, Computation candidates) implements Computation {
    @Override
    public Vector compute(Rows rows, Evaluation run) {
        return ListSearch.truths(value.compute(rows, run), candidates.compute(rows, run));
    }

    @Override
    public int[] select(Rows rows, Evaluation run) {
        Vector values = value.compute(rows, run);
        int[] found = ListSearch.select(values, candidates.compute(rows, run));
        return values.size() == 1 && found.length == 1 ? Selections.all(rows.size()) : found;
    }
}
