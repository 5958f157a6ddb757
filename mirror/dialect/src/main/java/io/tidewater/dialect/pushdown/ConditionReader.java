package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Drift;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads the strongest {@link Condition} on some slots that an expression implies. */
final class ConditionReader {
    private final Set<Slot> slots;
    private boolean exact = true;

    ConditionReader(Collection<Slot> slots) {
        this.slots = Set.copyOf(slots);
    }

    /** A slot, seen through operations that keep its value or move it by a bounded amount. */
    record Origin(Slot slot, Drift drift) {
        static Optional<Origin> of(Expr expression) {
            if (expression instanceof Slot slot) {
                return Optional.of(new Origin(slot, Drift.NONE));
            }
            Drift drift = expression instanceof Call call ? call.operation().drift() : null;
            // Another argument that comes from the row may fail, and pruning would hide that.
            if (drift != null && expression.children().stream().skip(1).allMatch(Expr::isKnownEarly)) {
                return of(expression.children().getFirst())
                        .map(inner -> new Origin(inner.slot, inner.drift.plus(drift)));
            }
            return Optional.empty();
        }

        /** The expression without the operations around it that keep its value. */
        static Expr unchanged(Expr expression) {
            return expression instanceof Call call
                            && call.children().size() == 1
                            && Drift.NONE.equals(call.operation().drift())
                    ? unchanged(call.argument(0))
                    : expression;
        }

        /** The slot whose very value the expression has. */
        static Optional<Slot> exactly(Expr expression) {
            return of(expression)
                    .filter(origin -> origin.drift.equals(Drift.NONE))
                    .map(Origin::slot);
        }
    }

    /** Whether every condition read so far says all that its expression does. */
    boolean isExact() {
        return exact;
    }

    Condition read(Expr expression) {
        return read(expression, false);
    }

    private Condition read(Expr expression, boolean negated) {
        if (expression.isKnownEarly()) {
            return new Condition.Given(negated ? Core.not(expression) : expression);
        }
        if (expression.isCallOf(Core.NOT)) {
            return read(expression.children().getFirst(), !negated);
        }
        if (expression.isCallOf(Core.AND) || expression.isCallOf(Core.OR)) {
            List<Condition> terms = expression.children().stream()
                    .map(term -> read(term, negated))
                    .toList();
            if (expression.isCallOf(Core.AND) != negated) {
                return new Condition.All(terms.stream()
                        .filter(term -> !term.equals(Condition.All.ALWAYS))
                        .toList());
            }
            return terms.contains(Condition.All.ALWAYS) ? Condition.All.ALWAYS : new Condition.Any(terms);
        }
        Optional<Condition> test = test(expression, negated);
        exact &= test.isPresent();
        return test.orElse(Condition.All.ALWAYS);
    }

    private Optional<Condition> test(Expr expression, boolean negated) {
        if (!(expression instanceof Call call)) {
            return own(expression)
                    .map(slot -> new Condition.Compared(
                            slot, Drift.NONE, negated ? Comparison.NOT_EQUAL : Comparison.EQUAL, Core.TRUE));
        }
        Optional<Comparison> comparison = Comparison.of(call).map(found -> negated ? found.negated() : found);
        if (comparison.isPresent()) {
            return compared(call.argument(0), comparison.get(), call.argument(1))
                    .or(() -> compared(call.argument(1), comparison.get().mirrored(), call.argument(0)));
        }
        if (call.children().isEmpty()) {
            return Optional.empty();
        }
        List<Expr> operands = call.children().subList(1, call.children().size());
        return own(call.argument(0))
                .filter(_ -> operands.stream().allMatch(Expr::isKnownEarly))
                .map(slot -> {
                    if (call.isCallOf(Core.IS_NULL)) {
                        return new Condition.Missing(slot, !negated);
                    } else if (call.isCallOf(Core.IN)) {
                        return new Condition.Among(
                                slot, negated, Core.array(call.argument(0).type(), operands));
                    } else if (call.isCallOf(Core.IN_ARRAY)) {
                        // A null is not in an empty array, which no filter can say.
                        exact &= !negated;
                        return negated ? null : new Condition.Among(slot, false, operands.getFirst());
                    }
                    return call.isCallOf(Core.STARTS_WITH) && !negated
                            ? new Condition.Prefixed(slot, operands.getFirst())
                            : null;
                });
    }

    private Optional<Condition> compared(Expr value, Comparison comparison, Expr operand) {
        return Origin.of(value)
                .filter(origin -> slots.contains(origin.slot) && operand.isKnownEarly())
                .map(origin -> {
                    exact &= origin.drift.equals(Drift.NONE);
                    return new Condition.Compared(origin.slot, origin.drift, comparison, operand);
                });
    }

    private Optional<Slot> own(Expr value) {
        return Origin.exactly(value).filter(slots::contains);
    }
}
