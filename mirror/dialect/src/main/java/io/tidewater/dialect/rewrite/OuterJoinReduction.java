package io.tidewater.dialect.rewrite;

import com.google.common.collect.Streams;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.value.Footprint;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes {@code a LEFT JOIN b WHERE b.x = 5} an inner join, since the condition drops every row that the join pads with
 * nulls. What is known of {@code b} can then narrow the scan of {@code a}. The condition may stand in a later join, or
 * outside the subquery, view or grouping that holds this one.
 */
final class OuterJoinReduction extends PlanMapper {
    /** What the steps that come later do to the rows of a step. */
    private interface Fate {
        Fate ALL_MATTER = _ -> false;

        /** Whether the rows in which all these slots are null make no difference to the answer. */
        boolean drops(Set<Slot> nulls);

        default Fate after(List<Expr> conjuncts) {
            return nulls -> conjuncts.stream().anyMatch(test -> isNeverTrue(test, nulls)) || drops(nulls);
        }

        default Fate through(List<Plan.Projection> outputs) {
            return nulls -> drops(outputs.stream()
                    .filter(output -> isNull(output.value(), nulls))
                    .map(Plan.Projection::slot)
                    .collect(Collectors.toSet()));
        }
    }

    private final IdentityHashMap<Plan.Join, Source.JoinType> types = new IdentityHashMap<>();
    private final Set<Plan> visitedAlone = Collections.newSetFromMap(new IdentityHashMap<>());

    private OuterJoinReduction() {}

    static Plan.Select apply(Plan.Select plan) {
        var pass = new OuterJoinReduction();
        pass.visitAlone(plan);
        return pass.types.entrySet().stream().allMatch(each -> each.getKey().type() == each.getValue())
                ? plan
                : pass.rewrite(plan);
    }

    @Override
    protected Plan replace(Plan step) {
        Plan copy = within(step);
        return step instanceof Plan.Join original && copy instanceof Plan.Join join
                ? new Plan.Join(types.getOrDefault(original, join.type()), join.left(), join.right(), join.on())
                : copy;
    }

    private void visitAlone(Plan query) {
        if (visitedAlone.add(query)) {
            visit(query, Fate.ALL_MATTER);
        }
    }

    private void visit(Plan step, Fate fate) {
        Work.step(Footprint.OBJECT);
        switch (step) {
            case Plan.Select select ->
                visit(
                        select.from(),
                        (takesRowsSingly(select) ? fate.through(select.outputs()) : Fate.ALL_MATTER)
                                .after(select.where()));
            case Plan.Grouping grouping ->
                visit(
                        grouping.from(),
                        (grouping.sets().size() == 1 ? fate.through(grouping.keys()) : Fate.ALL_MATTER)
                                .after(grouping.where()));
            case Plan.Join join -> visitJoin(join, fate);
            case Plan.Combination both ->
                both.inputs()
                        .forEach(
                                arm -> visit(arm, both.operator() == Query.SetOperator.UNION ? fate : Fate.ALL_MATTER));
            case Plan.Reference(CommonTable table, var _)
            when table.isShared() || table.isRecursive() -> visitAlone(table.plan());
            case Plan.Reference(CommonTable table, List<Slot> slots) ->
                visit(
                        table.plan(),
                        fate.through(Streams.zip(slots.stream(), table.plan().slots().stream(), Plan.Projection::new)
                                .toList()));
            case Plan.Scan _, Plan.Values _, Plan.Series _ -> {}
        }
        for (Expr expression : step.expressions()) {
            for (Expr part : expression.parts()) {
                if (part instanceof Expr.Subquery subquery) {
                    visitAlone(subquery.query());
                }
            }
        }
    }

    private void visitJoin(Plan.Join join, Fate fate) {
        boolean keepsLeft =
                join.keepsLeft() && !fate.drops(Set.copyOf(join.right().slots()));
        boolean keepsRight =
                join.keepsRight() && !fate.drops(Set.copyOf(join.left().slots()));
        Source.JoinType reduced = keepsLeft
                ? (keepsRight ? Source.JoinType.FULL : Source.JoinType.LEFT)
                : (keepsRight ? Source.JoinType.RIGHT : Source.JoinType.INNER);
        // A join that stands in two places must suit both.
        types.merge(join, reduced, (one, other) -> one == other ? one : join.type());
        visit(join.left(), keepsLeft ? fate : fate.after(join.on()));
        visit(join.right(), keepsRight ? fate : fate.after(join.on()));
    }

    /** Whether no row of its input decides what becomes of another. */
    private static boolean takesRowsSingly(Plan.Select select) {
        return !select.arrangement().isCut()
                && select.arrangement().distinctOn().isEmpty()
                && select.expressions().stream().noneMatch(value -> value.contains(Aggregate.class::isInstance));
    }

    private static boolean isNeverTrue(Expr test, Set<Slot> nulls) {
        if (test.isCallOf(Core.AND)) {
            return test.children().stream().anyMatch(term -> isNeverTrue(term, nulls));
        } else if (test.isCallOf(Core.OR)) {
            return test.children().stream().allMatch(term -> isNeverTrue(term, nulls));
        } else if (test.isCallOf(Core.NOT) && test.children().getFirst().isCallOf(Core.IS_NULL)) {
            return isNull(test.children().getFirst().children().getFirst(), nulls);
        }
        // These are false, and not null, if there is nothing to compare with.
        boolean searches = test.isCallOf(Core.IN_ARRAY)
                || (test instanceof Expr.Subquery subquery && subquery.form() == Expr.Subquery.Form.ANY);
        return isNull(searches ? test.children().getFirst() : test, nulls);
    }

    private static boolean isNull(Expr value, Set<Slot> nulls) {
        return switch (value) {
            case Slot slot -> nulls.contains(slot);
            case Call call when call.isCallOf(Core.IN) -> isNull(call.argument(0), nulls);
            case Call call ->
                call.operation().canCompute()
                        && !call.operation().has(Operation.Trait.LENIENT)
                        && call.children().stream().anyMatch(argument -> isNull(argument, nulls));
            default -> false;
        };
    }
}
