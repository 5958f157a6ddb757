package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The pass for conditions such as {@code code ~ '^[0-9]+$' AND code::int > 5}. DuckDB tests terms in any order, and a join
 * computes its keys first. So a text is read only where the earlier terms about its columns leave the row's fate open, and is null elsewhere.
 */
final class GuardedCasts extends PlanMapper {
    /** A guard is written once more for each cast. */
    private static final int MAX_GUARD_SIZE = 40;

    private GuardedCasts() {}

    static Plan.Select apply(Plan.Select plan) {
        return new GuardedCasts().rewrite(plan);
    }

    @Override
    protected Plan replace(Plan step) {
        return switch (within(step)) {
            case Plan.Select select -> select.filtered(guarded(select.where()));
            case Plan.Grouping grouping ->
                new Plan.Grouping(
                        grouping.from(),
                        guarded(grouping.where()),
                        grouping.keys(),
                        grouping.sets(),
                        grouping.aggregates());
            case Plan.Join join -> new Plan.Join(join.type(), join.left(), join.right(), guarded(join.on()));
            case Plan other -> other;
        };
    }

    private static List<Expr> guarded(List<Expr> conjuncts) {
        return inTurn(conjuncts, List.of(), UnaryOperator.identity());
    }

    /** @param leavesOpen gives the test that a term has not decided its junction */
    private static List<Expr> inTurn(List<Expr> terms, List<Expr> outer, UnaryOperator<Expr> leavesOpen) {
        if (terms.stream().noneMatch(term -> term.contains(GuardedCasts::isCast))) {
            return terms;
        }
        List<Expr> earlier = new ArrayList<>(outer);
        List<Expr> done = new ArrayList<>();
        for (Expr term : terms) {
            done.add(filter(term, earlier));
            earlier.add(leavesOpen.apply(term));
        }
        return done;
    }

    /** A test for which null is as good as false. */
    private static Expr filter(Expr test, List<Expr> earlier) {
        if (!test.isCallOf(Core.AND) && !test.isCallOf(Core.OR)) {
            return guarded(test, earlier);
        }
        Iterator<Expr> terms = inTurn(
                        test.children(),
                        earlier,
                        term -> test.isCallOf(Core.AND) ? term : Core.when(term, Expr.bool(false), Expr.bool(true)))
                .iterator();
        return test.map(_ -> terms.next());
    }

    private static Expr guarded(Expr value, List<Expr> earlier) {
        if (!isCast(value)) {
            return value.contains(GuardedCasts::isCast) ? value.map(child -> guarded(child, earlier)) : value;
        }
        Expr text = value.children().getFirst();
        List<Slot> columns = text.slots();
        List<Expr> guards = earlier.stream()
                .filter(guard -> Call.size(guard) <= MAX_GUARD_SIZE
                        && guard.isRepeatable()
                        && !guard.contains(GuardedCasts::isCast))
                .filter(guard -> !guard.slots().isEmpty() && columns.containsAll(guard.slots()))
                .toList();
        return guards.isEmpty()
                ? value
                : value.map(child ->
                        child.equals(text) ? Core.when(Core.and(guards), text, Expr.nothing(text.type())) : child);
    }

    private static boolean isCast(Expr value) {
        return value instanceof Call call
                && !call.isKnownEarly()
                && FunctionTable.nameOf(call.operation()).startsWith("#read_");
    }
}
