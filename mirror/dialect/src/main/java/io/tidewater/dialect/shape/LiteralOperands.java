package io.tidewater.dialect.shape;

import io.tidewater.dialect.Execution;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.pgsql.PgException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Tells whether a statement whose literals have become parameters still means the same.
 *
 * <p>PostgreSQL types a parameter as it types a literal. What differs is when errors arise, and which branches are found
 * to be dead beforehand. Neither shows if each parameter is only part of a value that something of a row is compared with,
 * and that value is computed without an error and is not null.
 */
public final class LiteralOperands {
    private final List<Expr> operands = new ArrayList<>();
    private final BitSet met = new BitSet();
    private boolean onlyCompared = true;

    private LiteralOperands() {}

    /** Empty if a parameter is used in any other way, or not at all. */
    public static Optional<LiteralOperands> of(Translation translation) {
        var found = new LiteralOperands();
        translation.plan().walk(step -> step.expressions().forEach(found::visit));
        return Optional.of(found)
                .filter(_ -> found.onlyCompared
                        && found.met.cardinality()
                                == translation.parameterTypes().size());
    }

    public boolean accepts(List<String> values) {
        Evaluator evaluator = Evaluator.of(new Literals(values));
        try {
            return operands.stream().allMatch(operand -> evaluator.value(operand) != null);
        } catch (PgException _) {
            return false;
        }
    }

    private void visit(Expr expression) {
        onlyCompared &= !(expression instanceof Expr.Parameter);
        boolean comparesRows = (expression.isCallOf(Core.IN)
                        ? !expression.children().getFirst().slots().isEmpty()
                        : Comparison.of(expression).isPresent() || comparesTexts(expression))
                && !expression.slots().isEmpty();
        for (Expr child : expression.children()) {
            if (comparesRows && child.isKnownEarly() && !child.contains(LiteralOperands::isUnsure)) {
                note(child);
            } else {
                visit(child);
            }
        }
    }

    private static boolean comparesTexts(Expr expression) {
        return expression instanceof Call call
                && FunctionTable.nameOf(call.operation()).equals("#compare_texts");
    }

    private void note(Expr operand) {
        if (operand.contains(Expr.Parameter.class::isInstance)) {
            operands.add(operand);
            operand.parts().stream()
                    .filter(Expr.Parameter.class::isInstance)
                    .forEach(part -> met.set(((Expr.Parameter) part).index()));
        }
    }

    /** It may be computed otherwise at the run, or may pass over some of its arguments. */
    private static boolean isUnsure(Expr part) {
        return part instanceof Expr.Clock
                || part instanceof Expr.Hosted
                || (part instanceof Call call && call.operation().has(Operation.Trait.LENIENT));
    }

    private record Literals(List<String> values) implements Execution {
        @Override
        public String parameter(int index) {
            return values.get(index);
        }

        @Override
        public long transactionTime() {
            throw new IllegalStateException("An operand asked for the time");
        }

        @Override
        public long statementTime() {
            return transactionTime();
        }

        @Override
        public String call(String function, List<String> arguments) {
            throw new IllegalStateException("An operand called " + function);
        }
    }
}
