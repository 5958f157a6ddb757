package io.tidewater.executor.expression;

import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;

/** An expression with one value for all the rows of a batch, such as a constant or a column of an outer query's row. */
public interface Uniform extends CompiledExpression {
    /** The value, as a vector of one row. */
    Vector single(Evaluation run);

    @Override
    default Vector evaluate(Rows rows, Evaluation run) {
        return single(run).repeat(0, rows.size());
    }
}
