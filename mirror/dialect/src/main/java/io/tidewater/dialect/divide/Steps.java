package io.tidewater.dialect.divide;

import com.google.common.collect.Sets;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What dividing a plan must know of its steps. */
final class Steps {
    private Steps() {}

    /** The step and all that it reads, each once. */
    static List<Plan> of(Plan plan) {
        List<Plan> steps = new ArrayList<>();
        plan.walk(steps::add);
        plan.commonTables().forEach(table -> table.plan().walk(steps::add));
        Set<Plan> seen = Sets.newIdentityHashSet();
        return steps.stream().filter(seen::add).toList();
    }

    /** All that a step reads apart from one of its inputs: the other side of a join, and subqueries. */
    @SuppressWarnings("ReferenceEquality") // The input is one of the step's own.
    static List<Plan> beside(Plan step, Plan input) {
        Stream<Plan> sides =
                step instanceof Plan.Join ? step.inputs().stream().filter(side -> side != input) : Stream.empty();
        Stream<Plan> subqueries = parts(List.of(step))
                .filter(Expr.Subquery.class::isInstance)
                .map(part -> ((Expr.Subquery) part).query());
        return Stream.concat(sides, subqueries)
                .flatMap(other -> of(other).stream())
                .toList();
    }

    /** The subqueries of IN and ANY that stand nowhere else, so that it does not matter how often they have a row. */
    static List<Plan.Select> readAsSets(Plan query) {
        List<Plan> steps = of(query);
        Set<Plan> counted = Sets.newIdentityHashSet();
        steps.forEach(step -> counted.addAll(step.inputs()));
        Map<Boolean, List<Plan.Select>> asSet = parts(steps)
                .filter(Expr.Subquery.class::isInstance)
                .map(Expr.Subquery.class::cast)
                .collect(Collectors.partitioningBy(
                        subquery -> subquery.form() == Expr.Subquery.Form.ANY,
                        Collectors.mapping(Expr.Subquery::query, Collectors.toList())));
        counted.addAll(asSet.getOrDefault(false, List.of()));
        return asSet.getOrDefault(true, List.of()).stream().filter(counted::add).toList();
    }

    static Stream<Expr> parts(List<Plan> steps) {
        return steps.stream().flatMap(step -> step.expressions().stream()).flatMap(value -> value.parts().stream());
    }

    static Stream<Aggregate> aggregates(Plan step) {
        return parts(List.of(step)).filter(Aggregate.class::isInstance).map(Aggregate.class::cast);
    }

    /** For each window, and for DISTINCT ON, the values by which it looks at rows together. */
    static List<List<Expr>> partitions(Plan.Select select) {
        return Stream.concat(
                        aggregates(select)
                                .flatMap(
                                        call -> Stream.ofNullable(call.clauses().window()))
                                .map(Aggregate.Window::partition),
                        Stream.of(select.arrangement().distinctOn()).filter(values -> !values.isEmpty()))
                .toList();
    }

    /** Whether its rows can depend on the order in which it meets its input, so that two nodes might disagree on them. */
    static boolean mayChoose(Plan step) {
        return aggregates(step).anyMatch(Steps::mayChoose)
                || (step instanceof Plan.Select select
                        && (Barrier.cutsRows(select)
                                || !select.arrangement().distinctOn().isEmpty()));
    }

    private static boolean mayChoose(Aggregate call) {
        AggregateFunction function = call.function();
        return (call.isWindowed() && !function.ranks())
                || function.collects()
                || function == AggregateFunction.ANY_VALUE
                || call.takesFloatsInTurn();
    }
}
