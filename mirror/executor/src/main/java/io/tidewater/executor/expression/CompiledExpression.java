package io.tidewater.executor.expression;

import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;

/** An expression that is ready to be computed. It never changes, so any number of runs may share it. */
public interface CompiledExpression {
    /** A value for each row. Of no rows, nothing is computed that could fail. */
    Vector evaluate(Rows rows, Evaluation run);

    /** The rows of which a condition is true, in ascending order. */
    default int[] select(Rows rows, Evaluation run) {
        return Selections.whereTrue(evaluate(rows, run));
    }
}
