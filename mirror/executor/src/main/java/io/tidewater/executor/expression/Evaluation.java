package io.tidewater.executor.expression;

import io.tidewater.dialect.Execution;
import io.tidewater.dialect.plan.Evaluator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What the expressions of one {@link ExpressionCompiler} share during one run, on one thread. Operators extend it. */
public class Evaluation {
    private final Evaluator evaluator;
    private @Nullable Object[] remembered = new Object[8];

    public Evaluation(Execution execution) {
        evaluator = Evaluator.of(execution);
    }

    public final Evaluator evaluator() {
        return evaluator;
    }

    final @Nullable Object recall(int place) {
        return place < remembered.length ? remembered[place] : null;
    }

    final void remember(int place, Object value) {
        if (place >= remembered.length) {
            remembered = Arrays.copyOf(remembered, 2 * place);
        }
        remembered[place] = value;
    }
}
