package io.tidewater.dialect.analysis.plpgsql;

import io.tidewater.dialect.analysis.inline.Attempts;
import io.tidewater.dialect.analysis.inline.Checks;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.rewrite.Junctions;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a body in PL/pgSQL does, in order, once its variables have been replaced by their values. */
record Course(List<Event> events) {
    static final Course EMPTY = new Course(List.of());

    sealed interface Event {}

    /** @param condition never null */
    record Branch(Expr condition, Course then, Course otherwise) implements Event {}

    /**
     * PostgreSQL computes a value there and then, so that can fail even if nothing reads it.
     *
     * @param risks the parts of it that can fail
     */
    record Computation(Expr value, List<Expr> risks) implements Event {}

    sealed interface Exit extends Event {}

    record Return(Expr value) implements Exit {}

    /** @param variables as a handler would find them */
    record Raise(Attempts.Fault fault, Variables variables) implements Exit {}

    static Course of(Event only) {
        return new Course(List.of(only));
    }

    boolean canReachItsEnd() {
        return events.stream()
                .allMatch(event -> event instanceof Branch branch
                        ? branch.then.canReachItsEnd() || branch.otherwise.canReachItsEnd()
                        : !(event instanceof Exit));
    }

    Stream<Exit> exits() {
        return events.stream().flatMap(event -> switch (event) {
            case Branch branch -> Stream.concat(branch.then.exits(), branch.otherwise.exits());
            case Exit exit -> Stream.of(exit);
            case Computation _ -> Stream.empty();
        });
    }

    /** For where all of them are known to have succeeded. */
    Course withoutComputations() {
        return new Course(events.stream()
                .filter(event -> !(event instanceof Computation))
                .map(event -> event instanceof Branch(var condition, var then, var otherwise)
                        ? new Branch(condition, then.withoutComputations(), otherwise.withoutComputations())
                        : event)
                .toList());
    }

    /** One expression that computes what lies on the way, and has the value of the exit that is taken, or else that of the end. */
    Expr value(Functions functions, Function<Exit, Expr> ofExit, Expr ofEnd) {
        Expr rest = ofEnd;
        for (Event event : events.reversed()) {
            rest = switch (event) {
                case Exit exit -> ofExit.apply(exit);
                case Computation computation -> after(functions, computation, rest);
                case Branch branch -> after(functions, branch, ofExit, rest);
            };
        }
        return rest;
    }

    private static Expr after(Functions functions, Computation computation, Expr rest) {
        if (Checks.surelyComputes(rest, computation.value)) {
            return rest;
        }
        Expr checked = rest;
        for (Expr risk : computation.risks.reversed()) {
            checked = Checks.after(functions, Checks.computing(risk), checked);
        }
        return checked;
    }

    /** What follows is written once, or the expression would double with each branch. */
    private static Expr after(Functions functions, Branch branch, Function<Exit, Expr> ofExit, Expr rest) {
        if (rest instanceof Expr.Constant || !branch.then.canReachItsEnd() || !branch.otherwise.canReachItsEnd()) {
            return either(
                    functions,
                    branch.condition,
                    branch.then.value(functions, ofExit, rest),
                    branch.otherwise.value(functions, ofExit, rest));
        }
        Course alone = of(branch);
        Expr some = alone.exits()
                .map(ofExit)
                .filter(Expr.Constant.class::isInstance)
                .findFirst()
                .orElse(Expr.nothing(rest.type()));
        Expr leaves = alone.value(functions, _ -> Core.TRUE, Expr.bool(false));
        Expr result = alone.withoutComputations().value(functions, ofExit, some);
        return choice(functions, leaves, result, rest);
    }

    /** @param condition never null, and computed before */
    static Expr either(Functions functions, Expr condition, Expr then, Expr otherwise) {
        return then.equals(otherwise) ? then : choice(functions, condition, then, otherwise);
    }

    private static Expr choice(Functions functions, Expr condition, Expr then, Expr otherwise) {
        if (condition.constant() instanceof Boolean holds) {
            return holds ? then : otherwise;
        }
        return Junctions.of(condition, then, otherwise)
                .orElseGet(() -> Choices.when(functions, List.of(condition), List.of(then, otherwise)));
    }
}
