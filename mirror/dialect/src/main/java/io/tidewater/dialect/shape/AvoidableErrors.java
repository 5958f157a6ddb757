package io.tidewater.dialect.shape;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Tells the queries that can fail here on a value which PostgreSQL never computes. The engine reorders conditions, and joins subqueries whole. */
public final class AvoidableErrors {
    private AvoidableErrors() {}

    public static boolean canAriseIn(Plan.Select query) {
        List<Plan> steps = new ArrayList<>();
        query.walk(steps::add);
        return steps.stream().anyMatch(AvoidableErrors::hasSubquery)
                || canFail(query.where())
                || steps.stream().skip(1).anyMatch(step -> canFail(movable(step)));
    }

    private static boolean hasSubquery(Plan step) {
        return (step instanceof Plan.Join join && join.isLateral())
                || step.expressions().stream().anyMatch(each -> each.contains(Expr.Subquery.class::isInstance));
    }

    /** The same for the values that are computed before any row. A test that needs no row either can spare PostgreSQL those. */
    public static boolean canAriseEarlyIn(Plan.Select query) {
        List<Plan> steps = new ArrayList<>();
        query.walk(steps::add);
        return steps.stream().anyMatch(AvoidableErrors::hasEarlyTest);
    }

    private static boolean hasEarlyTest(Plan step) {
        Stream<Expr> conjuncts = switch (step) {
            case Plan.Select select -> select.where().stream();
            case Plan.Grouping grouping -> grouping.where().stream();
            default -> Stream.empty();
        };
        Stream<Expr> terms = step.expressions().stream()
                .flatMap(value -> value.parts().stream())
                .filter(part -> part.isCallOf(Core.AND) || part.isCallOf(Core.OR))
                .flatMap(junction -> junction.children().stream());
        return Stream.concat(conjuncts, terms).anyMatch(Expr::isKnownEarly);
    }

    private static List<Expr> movable(Plan step) {
        return step instanceof Plan.Grouping grouping ? grouping.where() : step.expressions();
    }

    private static boolean canFail(List<Expr> values) {
        return values.stream()
                .anyMatch(value -> value.contains(
                        part -> part instanceof Call call && !call.isKnownEarly() && !Harmless.isHarmless(call)));
    }
}
