package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import java.util.ArrayList;
import java.util.List;

/**
 * The pass for conditions such as {@code code ~ '^[0-9]+$' AND code::int > 5}. DuckDB tests conjuncts in any order. So a text is
 * read only where the earlier conjuncts about its columns hold, and is null elsewhere. The row is then dropped either way.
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
        List<Expr> done = new ArrayList<>();
        conjuncts.forEach(conjunct -> done.add(guarded(conjunct, done)));
        return done;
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
