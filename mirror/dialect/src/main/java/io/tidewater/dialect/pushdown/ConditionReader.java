package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Drift;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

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
        return test.or(() -> implied(expression, negated)
                        .filter(found -> !found.equals(Condition.All.ALWAYS))
                        .map(Condition.Hint::new))
                .orElse(Condition.All.ALWAYS);
    }

    /** For the forms of which a scan can test only a part. */
    private Optional<Condition> implied(Expr expression, boolean negated) {
        List<Expr> parts = expression.children();
        if (negated) {
            return expression.isCallOf(Core.IS_DISTINCT) ? eitherWay(parts, this::same) : Optional.empty();
        } else if (Comparison.of(expression).equals(Optional.of(Comparison.EQUAL))) {
            return eitherWay(
                    parts,
                    (value, other) -> other.equals(Core.TRUE) ? Optional.of(read(value)) : printed(value, other));
        } else if (expression.isCallOf(Core.COALESCE)) {
            return Optional.of(read(Core.or(parts)));
        }
        return expression.isCallOf(Core.CASE) ? Optional.of(chosen(parts)) : Optional.empty();
    }

    private static Optional<Condition> eitherWay(List<Expr> pair, BiFunction<Expr, Expr, Optional<Condition>> read) {
        return read.apply(pair.getFirst(), pair.getLast()).or(() -> read.apply(pair.getLast(), pair.getFirst()));
    }

    private Optional<Condition> same(Expr value, Expr other) {
        if (other.equals(Core.TRUE)) {
            return Optional.of(read(value));
        }
        return own(value)
                .filter(_ -> other.isKnownEarly())
                .map(slot -> new Condition.Any(List.of(
                        new Condition.Compared(slot, Drift.NONE, Comparison.EQUAL, other),
                        new Condition.All(
                                List.of(new Condition.Given(Core.isNull(other)), new Condition.Missing(slot, true))))));
    }

    private Optional<Condition> printed(Expr value, Expr text) {
        return Origin.unchanged(value) instanceof Call call
                        && FunctionTable.nameOf(call.operation()).equals("#print")
                        && text.isKnownEarly()
                ? own(call.argument(0))
                        .filter(slot -> slot.equals(call.argument(0))
                                && (slot.type().kind().isInteger()
                                        || slot.type().is(Kind.UUID)))
                        .map(slot -> new Condition.Printed(slot, text))
                : Optional.empty();
    }

    /** A CASE holds only where one of its results does, and none before that is chosen for all rows. */
    private Condition chosen(List<Expr> parts) {
        Condition rest = read(parts.getLast());
        for (int i = parts.size() - 3; i >= 0; i -= 2) {
            Expr when = parts.get(i);
            if (!when.isKnownEarly()) {
                return Condition.All.ALWAYS;
            }
            var otherwise = new Condition.Given(Call.of(Core.IS_DISTINCT, SqlType.BOOL, when, Core.TRUE));
            rest = new Condition.Any(List.of(
                    new Condition.All(List.of(new Condition.Given(when), new Condition.Hint(read(parts.get(i + 1))))),
                    new Condition.All(List.of(otherwise, new Condition.Hint(rest)))));
        }
        return rest;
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
