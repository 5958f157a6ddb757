package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The expressions that several calls read of the same rows. Equal ones are computed once. It is filled while a plan is compiled. */
public final class SharedInputs {
    private final List<Expr> expressions = new ArrayList<>();
    private final List<CompiledExpression> compiled = new ArrayList<>();

    /** Their places among the results of {@link #evaluate}. */
    public int[] add(List<Expr> inputs, Function<Expr, CompiledExpression> compiler) {
        for (Expr input : inputs) {
            if (!expressions.contains(input)) {
                expressions.add(input);
                compiled.add(compiler.apply(input));
            }
        }
        return inputs.stream().mapToInt(expressions::indexOf).toArray();
    }

    public Vector[] evaluate(Rows rows, Evaluation run) {
        Vector[] values = new Vector[compiled.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = compiled.get(i).evaluate(rows, run);
        }
        return values;
    }

    public static List<Vector> at(Vector[] values, int[] places) {
        List<Vector> chosen = new ArrayList<>(places.length);
        for (int place : places) {
            chosen.add(values[place]);
        }
        return chosen;
    }

    /** The same rows of each vector. It charges for them. */
    public static List<Vector> take(List<Vector> vectors, int[] rows) {
        Work.charge((long) Long.BYTES * rows.length * vectors.size());
        List<Vector> taken = new ArrayList<>(vectors.size());
        for (Vector vector : vectors) {
            taken.add(vector.take(rows));
        }
        return taken;
    }

    /** Charges for what {@link #evaluate} has computed, and gives the bytes to release. Columns are their owner's to charge. */
    public long charge(Vector[] values) {
        long bytes = 0;
        for (int i = 0; i < values.length; i++) {
            bytes += expressions.get(i) instanceof Slot ? 0 : values[i].retainedBytes();
        }
        Work.charge(bytes);
        return bytes;
    }
}
