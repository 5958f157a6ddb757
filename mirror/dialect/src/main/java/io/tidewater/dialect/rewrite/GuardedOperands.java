package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The pass for conditions such as {@code code ~ '^[0-9]+$' AND code::int > 5} and {@code b > 0 AND a / b > 1}. DuckDB tests terms in any
 * order, also those of a subquery among its reader's, and a join computes its keys first. So the operand of a cast, a division or the like
 * is passed only where the earlier terms about its columns leave the row's fate open, and is null elsewhere. So it is with
 * {@code $1 = '' OR id = $1::int}, whose operand is computed before any row.
 */
final class GuardedOperands extends PlanMapper {
    /** A guard is written once more for each operand. */
    private static final int MAX_GUARD_SIZE = 40;

    /** These fail for some values of their last argument. */
    private static final Set<String> PARTIAL = Set.of("/", "%", "#divide", "div", "sqrt", "ln", "log", "#positive");

    private final Plan.Select statement;

    private GuardedOperands(Plan.Select statement) {
        this.statement = statement;
    }

    static Plan.Select apply(Plan.Select plan) {
        return new GuardedOperands(plan).rewrite(plan);
    }

    @Override
    protected Plan replace(Plan step) {
        return switch (within(step)) {
            case Plan.Select select ->
                (step.equals(statement) ? select : withGuardedOutputs(select)).filtered(guarded(select.where()));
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

    private static Plan.Select withGuardedOutputs(Plan.Select select) {
        return select.projecting(select.outputs().stream()
                .map(output -> new Plan.Projection(output.slot(), guarded(output.value(), select.where())))
                .toList());
    }

    private static List<Expr> guarded(List<Expr> conjuncts) {
        return inTurn(conjuncts, List.of(), UnaryOperator.identity());
    }

    /** @param leavesOpen gives the test that a term has not decided its junction */
    private static List<Expr> inTurn(List<Expr> terms, List<Expr> outer, UnaryOperator<Expr> leavesOpen) {
        if (terms.stream().noneMatch(term -> term.contains(GuardedOperands::needsGuard))) {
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
        if (earlier.isEmpty() || !value.contains(GuardedOperands::needsGuard)) {
            return value;
        }
        Optional<Expr> operand = operandOf(value);
        return value.map(child -> operand.equals(Optional.of(child))
                ? passed(guarded(child, earlier), earlier)
                : guarded(child, earlier));
    }

    private static Expr passed(Expr operand, List<Expr> earlier) {
        List<Expr> guards = earlier.stream()
                .filter(guard -> Call.size(guard) <= MAX_GUARD_SIZE && guard.isRepeatable() && canGuard(guard, operand))
                .toList();
        return guards.isEmpty() ? operand : Core.when(Core.and(guards), operand, Expr.nothing(operand.type()));
    }

    private static boolean canGuard(Expr guard, Expr operand) {
        if (operand.isKnownEarly()) {
            return isOfParameters(guard)
                    && guard.contains(part -> part instanceof Expr.Parameter && operand.contains(part::equals));
        }
        return !guard.slots().isEmpty()
                && operand.slots().containsAll(guard.slots())
                && !guard.contains(
                        part -> operandOf(part).filter(it -> !it.isKnownEarly()).isPresent());
    }

    /** PostgreSQL may compute what the session decides while it plans, whatever stands before it. */
    private static boolean isOfParameters(Expr value) {
        return value.isKnownEarly()
                && value.contains(Expr.Parameter.class::isInstance)
                && !value.contains(Expr.Hosted.class::isInstance);
    }

    private static boolean needsGuard(Expr value) {
        return operandOf(value).isPresent();
    }

    /** The argument for some of whose values a call fails, if that depends on the row or the parameters alone. */
    private static Optional<Expr> operandOf(Expr value) {
        if (!(value instanceof Call call)) {
            return Optional.empty();
        }
        String name = FunctionTable.nameOf(call.operation());
        return Optional.ofNullable(
                        name.startsWith("#read_") || name.equals("#label")
                                ? call.argument(0)
                                : PARTIAL.contains(name) ? call.children().getLast() : null)
                .filter(operand -> (!operand.isKnownEarly() || isOfParameters(operand))
                        && !Core.returnsSet(operand)
                        && !operand.contains(Aggregate.class::isInstance));
    }
}
