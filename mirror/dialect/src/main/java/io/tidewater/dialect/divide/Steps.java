package io.tidewater.dialect.divide;

import com.google.common.collect.Sets;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
        return Stream.concat(sides, subqueries(step.expressions()).stream())
                .flatMap(other -> of(other).stream())
                .toList();
    }

    /** Its inputs, its subqueries, or the common table that it stands for. */
    static List<Plan> readBy(Plan step) {
        return step instanceof Plan.Reference reference
                ? List.of(reference.table().plan())
                : Stream.concat(step.inputs().stream(), subqueries(step.expressions()).stream())
                        .toList();
    }

    static List<Plan> subqueries(List<Expr> values) {
        return values.stream()
                .flatMap(value -> value.parts().stream())
                .filter(Expr.Subquery.class::isInstance)
                .<Plan>map(part -> ((Expr.Subquery) part).query())
                .toList();
    }

    /** All its expressions but its conditions. */
    static List<Expr> afterFilter(Plan.Select select) {
        return select.filtered(List.of()).expressions();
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
