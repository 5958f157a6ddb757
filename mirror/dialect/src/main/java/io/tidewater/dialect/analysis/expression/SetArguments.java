package io.tidewater.dialect.analysis.expression;

import io.tidewater.dialect.analysis.scope.Folding;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How many rows a call makes whose arguments return sets. PostgreSQL replaces a strict call that has a constant null by null,
 * before it looks for sets. Otherwise they count, even if the call ignores their values. A null that may or may not be a
 * constant there is refused.
 */
final class SetArguments {
    private SetArguments() {}

    /** The result of the function or operator of this name, so that it makes as many rows as in PostgreSQL. */
    static Expr apply(
            Functions functions,
            ConstantFolder folder,
            String name,
            List<Node> written,
            Expr result,
            Runnable onCancel) {
        List<Expr> arguments =
                written.stream().map(folder::meaning).filter(Objects::nonNull).toList();
        Set<Expr> given = sets(arguments);
        if (given.isEmpty() || !given.containsAll(sets(List.of(result)))) {
            return result;
        }
        Expr whole = arguments.stream()
                .filter(argument -> !sets(List.of(result)).containsAll(sets(List.of(argument))))
                .reduce(result, (kept, ignored) -> Core.after(ignored, kept));
        if (!ConstantFolder.isStrict(name, written.size(), result.type())) {
            return whole;
        } else if (written.stream().map(folder::of).anyMatch(Folding::isNull)) {
            onCancel.run();
            return Expr.nothing(result.type());
        }
        List<Expr> doubts = written.stream()
                .filter(argument -> folder.of(argument).mayBeNull())
                .map(folder::meaning)
                .filter(Objects::nonNull)
                .map(Core::isNull)
                .toList();
        return doubts.isEmpty() ? whole : refusing(functions, Core.or(doubts), whole);
    }

    static boolean areForbiddenIn(Node node) {
        return switch (node) {
            case Node.And _, Node.Or _, Node.Not _, Node.IsTruth _, Node.Case _ -> true;
            case Node.Quantified test -> test.set() instanceof Node.Subquery;
            case Node.Call call -> call.bareName().equals("coalesce");
            default -> false;
        };
    }

    /** The same value, whose sets fail for a row that meets the condition, even if they are empty. */
    private static Expr refusing(Functions functions, Expr condition, Expr value) {
        if (!value.isCallOf(Core.UNNEST) || Core.returnsSet(value.children().getFirst())) {
            return Core.returnsSet(value) ? value.map(part -> refusing(functions, condition, part)) : value;
        }
        Expr failure = functions.call(
                "#fail",
                Expr.text(SqlState.FEATURE_NOT_SUPPORTED.code()),
                Expr.text("a set-returning function beside this null is not supported; call the function in FROM"));
        return value.map(array -> Core.when(condition, Core.ifPresent(failure, Expr.nothing(array.type())), array));
    }

    private static Set<Expr> sets(List<Expr> values) {
        return values.stream()
                .flatMap(value -> value.parts().stream())
                .filter(part -> part.isCallOf(Core.UNNEST))
                .collect(Collectors.toSet());
    }
}
