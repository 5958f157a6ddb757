package io.tidewater.executor.expression;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;

/** An expression that is ready to be computed. It never changes, so any number of runs may share it. */
public final class CompiledExpression {
    private final Computation computation;
    private final SqlType type;

    CompiledExpression(Computation computation, SqlType type) {
        this.computation = computation;
        this.type = type;
    }

    /** A value for each row, which the caller charges if it keeps them. Of no rows, nothing is computed. */
    public Vector evaluate(Rows rows, Evaluation run) {
        if (rows.size() == 0) {
            return Appender.of(type, 0).vector();
        }
        long held = run.temporaryBytes();
        try {
            Vector values = computation.compute(rows, run);
            return values.size() == rows.size() ? values : values.repeat(0, rows.size());
        } finally {
            run.holdTemporaries(held);
        }
    }

    /** The rows of which a condition is true, in ascending order. A term of an AND sees only rows that met those before it. */
    public int[] select(Rows rows, Evaluation run) {
        long held = run.temporaryBytes();
        try {
            return rows.size() == 0 ? Selections.none() : computation.select(rows, run);
        } finally {
            run.holdTemporaries(held);
        }
    }
}
