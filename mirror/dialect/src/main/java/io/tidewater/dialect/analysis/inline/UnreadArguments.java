package io.tidewater.dialect.analysis.inline;

import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Expr;
import java.util.Collections;
import java.util.List;

/**
 * Unless its planner inlines a function in SQL, PostgreSQL computes all the arguments first. So one with a helper's {@code RAISE}
 * in it is computed here too, whatever the body reads.
 */
final class UnreadArguments {
    private UnreadArguments() {}

    static Expr before(Functions functions, Invocation call, Expr body) {
        List<Expr> raising = raising(call);
        if (raising.isEmpty() || isInlinedByPlanner(call, body)) {
            return body;
        }
        Expr checked = body;
        for (Expr argument : raising.reversed()) {
            if (!Checks.surelyComputes(body, argument)) {
                checked = Checks.after(functions, Checks.computing(argument), checked);
            }
        }
        return checked;
    }

    /** Filters for the rows of a set. */
    static List<Expr> ofSet(Invocation call) {
        return raising(call).stream()
                .map(argument -> Checks.ofSet(Checks.computing(argument)))
                .toList();
    }

    /** A body in PL/pgSQL computes its own. */
    private static List<Expr> raising(Invocation call) {
        return call.isProcedural()
                ? List.of()
                : call.arguments().stream().filter(Attempts::canRaise).toList();
    }

    /** It does not inline a body with a subquery, nor write a costly argument out twice. */
    private static boolean isInlinedByPlanner(Invocation call, Expr body) {
        List<Expr> ofArguments =
                call.arguments().stream().flatMap(each -> each.parts().stream()).toList();
        return !call.sql().definer()
                && !call.sql().strict()
                && call.sql().settings().isEmpty()
                && body.parts().stream().filter(Expr.Subquery.class::isInstance).allMatch(ofArguments::contains)
                && raising(call).stream().allMatch(each -> Collections.frequency(body.parts(), each) <= 1);
    }
}
