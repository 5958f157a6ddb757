package io.tidewater.dialect.analysis.inline;

import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.shape.Harmless;
import io.tidewater.dialect.type.Kind;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@code STRICT} function gives null, or no rows, for any null argument. A test of that is left out wherever it is needless. */
final class Strictness {
    private Strictness() {}

    /** What must hold for the body to run. */
    static List<Expr> conditions(Invocation call) {
        return present(nullable(call));
    }

    static Expr of(Analysis analysis, Invocation call, Expr body) {
        Functions functions = analysis.functions;
        boolean mayRefuseNull = !call.sql().checkedTypes().isEmpty();
        List<Expr> tests = present(nullable(call).filter(argument -> mayRefuseNull || !isNullWithout(argument, body)));
        if (tests.isEmpty()) {
            return body;
        } else if (nullable(call).anyMatch(Expr::isNull)) {
            return Expr.nothing(body.type());
        }
        Expr all = Core.and(tests);
        if (mayRefuseNull && mayCheckNull(analysis, call, body)) {
            var refusal = Attempts.Fault.of(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a null argument of the STRICT function \"%s\", whose domain allows no null, is not supported"
                            .formatted(call.function().name()));
            return Choices.when(functions, List.of(all), List.of(body, refusal.raised(functions, body.type())));
        }
        if (body.type().is(Kind.BOOL) && body.isRepeatable() && !body.isKnownEarly() && Harmless.cannotFail(body)) {
            // In this form a scan can still test the body's conditions. The body is then computed for nulls too.
            return Call.of(
                    Core.TRUE_OR_UNKNOWN,
                    body.type(),
                    Core.and(List.of(all, body)),
                    Core.or(List.of(Core.not(all), Core.isNull(body))));
        }
        return body.type().is(Kind.NUMERIC)
                ? Choices.when(functions, List.of(all), List.of(body, Expr.nothing(body.type())))
                : Core.when(all, body, Expr.nothing(body.type()));
    }

    /** If PostgreSQL's planner inlines the call, the result's domain gets to refuse the null. Whether it does is not known. */
    private static boolean mayCheckNull(Analysis analysis, Invocation call, Expr body) {
        return !call.isProcedural()
                && !call.returnsRows()
                && !call.sql().definer()
                && call.sql().settings().isEmpty()
                && Evaluator.alwaysFails(new DeclaredTypes(analysis).checkedResult(call, 0, Expr.nothing(body.type())));
    }

    private static Stream<Expr> nullable(Invocation call) {
        return call.arguments().stream()
                .filter(argument -> call.sql().strict() && argument.constant() == null && !argument.isCallOf(Core.ROW));
    }

    private static List<Expr> present(Stream<Expr> arguments) {
        return arguments.distinct().map(value -> Core.not(Core.isNull(value))).toList();
    }

    /** Whether the value is surely null if the argument is. */
    private static boolean isNullWithout(Expr argument, Expr value) {
        if (value.equals(argument) || value.isNull()) {
            return true;
        }
        if (!(value instanceof Call call)) {
            return false;
        }
        List<Expr> parts = call.children();
        if (call.isCallOf(Core.CASE)) {
            return IntStream.range(0, parts.size())
                    .filter(i -> i % 2 == 1 || i == parts.size() - 1)
                    .allMatch(i -> isNullWithout(argument, parts.get(i))
                            || (i % 2 == 1 && isNullWithout(argument, parts.get(i - 1))));
        } else if (call.isCallOf(Core.AND) || call.isCallOf(Core.OR)) {
            return parts.stream().allMatch(part -> isNullWithout(argument, part));
        }
        return call.operation().canCompute()
                && !call.operation().has(Operation.Trait.LENIENT)
                && parts.stream().anyMatch(part -> isNullWithout(argument, part));
    }
}
