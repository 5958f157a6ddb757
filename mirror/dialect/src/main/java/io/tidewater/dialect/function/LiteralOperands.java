package io.tidewater.dialect.function;

import com.google.common.base.Predicates;
import io.tidewater.dialect.Execution;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The parameters that stand for a statement's literals, and whether it still means the same with them.
 *
 * <p>Each use of one is typed as its literal would be. What differs is that constants are computed beforehand, which raises
 * errors and finds dead branches. So the analysis notes each <em>operand</em> that it would have computed. Nothing shows if all
 * those have values, and none decides a branch. It is not changed once the analysis has ended.
 */
public final class LiteralOperands {
    private static final Predicate<Object> ANY = Predicates.alwaysTrue();

    private final int first;
    private final List<SqlType> types;
    private final Map<Expr, Predicate<Object>> operands = new HashMap<>();
    private final BitSet pinned = new BitSet();

    /** @param first the index of the first such parameter. They follow the client's own. */
    public LiteralOperands(int first, List<SqlType> types) {
        this.first = first;
        this.types = types;
    }

    public static LiteralOperands none() {
        return new LiteralOperands(0, List.of());
    }

    boolean has(int parameter) {
        return parameter >= first && parameter < first + types.size();
    }

    Expr refer(Functions functions, int parameter) {
        SqlType type = types.get(parameter - first);
        return type.is(Kind.UNKNOWN)
                ? new Expr.Parameter(parameter, type)
                : Casts.explicit(functions, use(functions, parameter, type), type);
    }

    Expr use(Functions functions, int parameter, SqlType type) {
        Expr value = TextForms.read(functions, new Expr.Parameter(parameter, SqlType.TEXT), type.plain());
        if (isOperand(value)) {
            note(value);
        } else {
            pin(parameter);
        }
        return value;
    }

    /** For every expression of the statement. */
    public void note(Expr value) {
        expect(value, ANY);
    }

    /** For a condition, which rules something out if it has this value. */
    public void noteCondition(Expr condition, boolean decisive) {
        expect(condition, value -> !value.equals(decisive));
    }

    /** For an expression that rules something out whatever its value, if that is known. */
    public void noteDeciding(Expr value) {
        if (isOperand(value)) {
            pinAllIn(value);
        }
    }

    /** Says that the statement means something else without these literals. */
    public void pinAllIn(Expr value) {
        if (!types.isEmpty()) {
            mark(value, pinned);
        }
    }

    public void pin(int parameter) {
        if (has(parameter)) {
            pinned.set(parameter - first);
        }
    }

    public void pinAll() {
        pinned.set(0, types.size());
    }

    /** Those of the values, by index, that must be constants of the statement. */
    public BitSet rejected(List<String> values) {
        var rejected = new BitSet();
        rejected.or(pinned);
        Evaluator evaluator = Evaluator.of(new Literals(first, values));
        operands.forEach((operand, accepted) -> {
            if (!isAccepted(evaluator, operand, accepted)) {
                mark(operand, rejected);
            }
        });
        return rejected;
    }

    private static boolean isAccepted(Evaluator evaluator, Expr operand, Predicate<Object> accepted) {
        try {
            Object value = evaluator.value(operand);
            // DuckDB takes two parameters for one if they are equal, as the zeros are.
            return value != null && !value.equals(-0.0) && accepted.test(value);
        } catch (PgException _) {
            return false;
        }
    }

    private void expect(Expr value, Predicate<Object> accepted) {
        if (isOperand(value) && !(value instanceof Expr.Parameter)) {
            forgetArguments(value);
            operands.merge(value, accepted, (earlier, later) -> later.equals(ANY) ? earlier : earlier.and(later));
        }
    }

    /** A strict call has a value only if its arguments do. */
    private void forgetArguments(Expr value) {
        if (value instanceof Call call && !call.operation().has(Operation.Trait.LENIENT)) {
            for (Expr argument : call.children()) {
                operands.remove(argument, ANY);
                forgetArguments(argument);
            }
        }
    }

    private boolean isOperand(Expr value) {
        return !types.isEmpty()
                && value.isKnownEarly()
                && value.contains(Expr.Parameter.class::isInstance)
                && !value.contains(part -> part instanceof Expr.Clock
                        || part instanceof Expr.Hosted
                        || (part instanceof Expr.Parameter parameter && !has(parameter.index())));
    }

    private void mark(Expr value, BitSet marks) {
        for (Expr part : value.parts()) {
            if (part instanceof Expr.Parameter parameter && has(parameter.index())) {
                marks.set(parameter.index() - first);
            }
        }
    }

    private record Literals(int first, List<String> values) implements Execution {
        @Override
        public String parameter(int index) {
            return values.get(index - first);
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
