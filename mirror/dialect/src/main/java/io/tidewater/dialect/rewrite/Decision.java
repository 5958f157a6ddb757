package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A test that is the same for all rows, under an {@code OR} or in a {@code CASE} with a subquery, as in
 * {@code org IN (SELECT …) OR is_admin()}. No scan can be narrowed by that condition until the test's outcome is known.
 */
public record Decision(Plan.Select plan, Expr test) {
    private static final Expr FALSE = Core.not(Core.TRUE);

    public static Optional<Decision> firstIn(Plan.Select plan) {
        return Conjuncts.withSubqueries(plan).stream()
                .flatMap(conjunct -> tests(conjunct, true))
                .findFirst()
                .map(test -> new Decision(plan, test));
    }

    /** It has a row if the test holds. */
    public Plan.Select query() {
        return Plan.Select.of(Plan.Values.ONE_ROW, List.of(test), List.of(Plan.Projection.of(Core.TRUE)));
    }

    /** The plan for one outcome. */
    public Plan.Select given(boolean holds) {
        return Conjuncts.replaced(plan, conjunct -> decided(conjunct, true, holds));
    }

    /** @param isCondition whether it matters only if the value is true, so that unknown is as good as false */
    private static Stream<Expr> tests(Expr value, boolean isCondition) {
        List<Expr> parts = value instanceof Call ? value.children() : List.of();
        return IntStream.range(0, parts.size()).boxed().flatMap(place -> {
            Expr part = parts.get(place);
            if (!Conjuncts.isUniform(part)) {
                return tests(part, passesOn(value, place, isCondition));
            } else if (chooses(value, place, isCondition)) {
                return part instanceof Expr.Constant ? Stream.empty() : Stream.of(part);
            }
            // As in org = CASE WHEN … THEN (SELECT …) END.
            return part.contains(Expr.Subquery.class::isInstance) ? tests(part, false) : Stream.empty();
        });
    }

    private static boolean chooses(Expr value, int place, boolean isCondition) {
        return value.isCallOf(Core.CASE)
                ? place % 2 == 0 && place < value.children().size() - 1
                : isCondition && (value.isCallOf(Core.AND) || value.isCallOf(Core.OR));
    }

    private static boolean passesOn(Expr value, int place, boolean isCondition) {
        return chooses(value, place, isCondition) || (isCondition && value.isCallOf(Core.CASE));
    }

    private Expr decided(Expr value, boolean isCondition, boolean holds) {
        if (isCondition && value.equals(test)) {
            return holds ? Core.TRUE : FALSE;
        }
        if (!(value instanceof Call call) || !value.contains(test::equals)) {
            return value;
        }
        List<Expr> parts = IntStream.range(0, call.children().size())
                .mapToObj(place -> decided(call.argument(place), passesOn(call, place, isCondition), holds))
                .toList();
        if (call.isCallOf(Core.CASE)) {
            return choice(call, parts);
        } else if (call.isCallOf(Core.AND)) {
            return parts.contains(FALSE) ? FALSE : Core.and(parts);
        } else if (call.isCallOf(Core.OR)) {
            // PostgreSQL computes the terms before a true one, and they may fail.
            List<Expr> open =
                    parts.subList(0, parts.contains(Core.TRUE) ? parts.indexOf(Core.TRUE) + 1 : parts.size()).stream()
                            .filter(part -> !part.equals(FALSE))
                            .toList();
            return open.isEmpty() ? FALSE : Core.or(open);
        }
        return Call.of(call.operation(), call.type(), parts);
    }

    private static Expr choice(Call call, List<Expr> parts) {
        List<Expr> open = new ArrayList<>();
        int place = 0;
        for (; place < parts.size() - 1 && !parts.get(place).equals(Core.TRUE); place += 2) {
            if (!parts.get(place).equals(FALSE)) {
                open.addAll(parts.subList(place, place + 2));
            }
        }
        Expr last = parts.get(Math.min(place + 1, parts.size() - 1));
        if (open.isEmpty()) {
            return last.type().equals(call.type()) ? last : Call.of(Core.CASE, call.type(), parts);
        }
        open.add(last);
        return (open.size() == 3 ? Junctions.of(open.getFirst(), open.get(1), last) : Optional.<Expr>empty())
                .orElseGet(() -> Call.of(Core.CASE, call.type(), open));
    }
}
