package io.tidewater.executor.expression;

import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;

/** A part of a {@link CompiledExpression}. It is given only the rows that reach it, and at least one. */
interface Computation {
    /** A value for each row, or just one that stands for them all. */
    Vector compute(Rows rows, Evaluation run);

    /** The rows of which it is true, in ascending order. */
    default int[] select(Rows rows, Evaluation run) {
        return Selections.whereTrue(compute(rows, run), rows.size());
    }
}
