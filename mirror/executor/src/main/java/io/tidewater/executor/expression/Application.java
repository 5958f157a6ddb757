package io.tidewater.executor.expression;

import io.tidewater.executor.kernel.Operands;
import io.tidewater.executor.kernel.VectorFunction;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/** A function whose operands are all computed first. */
record Application(VectorFunction function, List<Computation> operands) implements Computation {
    @Override
    public Vector compute(Rows rows, Evaluation run) {
        long held = run.temporaryBytes();
        Vector result = function.apply(computeOperands(rows, run));
        run.holdTemporaries(held + result.retainedBytes());
        return result;
    }

    @Override
    public int[] select(Rows rows, Evaluation run) {
        long held = run.temporaryBytes();
        int[] selected = function.select(computeOperands(rows, run));
        run.holdTemporaries(held);
        return selected;
    }

    private Operands computeOperands(Rows rows, Evaluation run) {
        Vector[] values = new Vector[operands.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = operands.get(i).compute(rows, run);
        }
        return new Operands(rows.size(), values);
    }
}
