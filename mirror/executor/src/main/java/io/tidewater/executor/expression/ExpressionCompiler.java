package io.tidewater.executor.expression;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import java.util.function.ToIntFunction;

/** Compiles the expressions of one plan. Each run of that plan gives them all one {@link Evaluation}. */
public final class ExpressionCompiler {
    private int places;

    /**
     * @param layout each slot's column in the rows
     * @throws NotCompilable if Java cannot compute it, or it has a subquery or an aggregate in place of a slot
     */
    public CompiledExpression compile(Expr expression, ToIntFunction<Slot> layout) {
        CompiledExpression compiled = part(expression, layout);
        Vector none = Vector.of(expression.type(), List.of());
        return (rows, run) -> rows.size() == 0 ? none : Work.briefly(() -> compiled.evaluate(rows, run));
    }

    private CompiledExpression part(Expr expression, ToIntFunction<Slot> layout) {
        SqlType type = expression.type();
        if (expression.isKnownEarly()) {
            int place = places++;
            return (Uniform) run -> {
                if (run.recall(place) instanceof Vector known) {
                    return known;
                }
                Vector value = Vector.repeat(type, run.evaluator().value(expression), 1);
                run.remember(place, value);
                return value;
            };
        } else if (expression instanceof Slot slot) {
            int index = layout.applyAsInt(slot);
            return (rows, _) -> rows.column(index);
        } else if (expression instanceof Expr.Each) {
            throw new NotCompilable("a function of each element");
        } else if (expression instanceof Call call) {
            if (!call.operation().canCompute()) {
                throw new NotCompilable(call.operation().name());
            }
            return rowByRow(
                    call,
                    call.children().stream().map(child -> part(child, layout)).toList());
        }
        throw new NotCompilable(expression.getClass().getSimpleName());
    }

    private static CompiledExpression rowByRow(Call call, List<CompiledExpression> arguments) {
        boolean lenient = call.operation().has(Trait.LENIENT);
        return (rows, run) -> {
            List<Vector> given = lenient
                    ? List.of()
                    : arguments.stream().map(each -> each.evaluate(rows, run)).toList();
            var results = Appender.of(call.type(), rows.size());
            for (int i = 0; i < rows.size(); i++) {
                int row = i;
                var values = new Operation.Arguments(
                        arguments.size(),
                        at -> lenient
                                ? arguments
                                        .get(at)
                                        .evaluate(rows.take(new int[] {row}), run)
                                        .get(0)
                                : given.get(at).get(row));
                results.add(
                        given.stream().anyMatch(each -> each.isNull(row))
                                ? null
                                : Evaluator.run(call.operation(), values, call.type()));
            }
            return results.vector();
        };
    }
}
