package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the scalar subqueries that must meet a row for a condition to hold, as in {@code (SELECT role FROM members WHERE …) = 'owner'}
 * or {@code (SELECT count(*) FROM members WHERE …) > 0}. They narrow the outer scan as an {@code EXISTS} does.
 */
final class NeededMatches {
    private NeededMatches() {}

    /** What some row of each such subquery meets wherever the conjunct is true. */
    static List<Expr> of(Expr conjunct) {
        return conjunct.parts().stream()
                .flatMap(part -> part instanceof Expr.Subquery scalar && scalar.form() == Expr.Subquery.Form.SCALAR
                        ? of(conjunct, scalar).stream()
                        : Stream.<Expr>empty())
                .toList();
    }

    private static List<Expr> of(Expr conjunct, Expr.Subquery scalar) {
        Plan.Select query = scalar.query();
        if (!failsWith(conjunct, scalar, Expr.nothing(scalar.type()))) {
            return List.of();
        }
        return query.from() instanceof Plan.Grouping total
                        && total.sets().equals(List.of(List.of()))
                        && failsWith(
                                conjunct,
                                scalar,
                                ofNoRows(query.outputs().getFirst().value(), total))
                ? total.where()
                : query.where();
    }

    /** It keeps the slot of any aggregate that is not known to be zero or null then. */
    private static Expr ofNoRows(Expr output, Plan.Grouping total) {
        Map<Expr, Expr> values = new HashMap<>();
        for (Plan.Projection each : total.aggregates()) {
            Slot slot = each.slot();
            if (each.value() instanceof Aggregate call) {
                switch (call.function()) {
                    case AggregateFunction.COUNT -> values.put(slot, new Expr.Constant(0L, slot.type()));
                    case AggregateFunction.MIN, AggregateFunction.MAX, AggregateFunction.BOOL_OR ->
                        values.put(slot, Expr.nothing(slot.type()));
                    default -> {}
                }
            }
        }
        return given(output, values);
    }

    private static boolean failsWith(Expr conjunct, Expr.Subquery scalar, Expr value) {
        return isNeverTrue(given(conjunct, Map.of(scalar, value)));
    }

    private static Expr given(Expr value, Map<Expr, Expr> values) {
        if (!(value instanceof Call call)) {
            return values.getOrDefault(value, value);
        }
        Expr result = Call.of(
                call.operation(),
                call.type(),
                call.children().stream().map(part -> given(part, values)).toList());
        return result instanceof Call rest
                        && (rest.isAlwaysNull()
                                || (rest.isCallOf(Core.IN) && rest.argument(0).isNull()))
                ? Expr.nothing(rest.type())
                : result;
    }

    private static boolean isNeverTrue(Expr test) {
        List<Expr> parts = test.children();
        if (test.isCallOf(Core.AND)) {
            return parts.stream().anyMatch(NeededMatches::isNeverTrue);
        } else if (test.isCallOf(Core.OR) || test.isCallOf(Core.COALESCE)) {
            return parts.stream().allMatch(NeededMatches::isNeverTrue);
        } else if (test.isCallOf(Core.CASE)) {
            return IntStream.range(0, parts.size())
                    .filter(i -> i % 2 == 1 ? !isNeverTrue(parts.get(i - 1)) : i == parts.size() - 1)
                    .allMatch(i -> isNeverTrue(parts.get(i)));
        } else if (test.isCallOf(Core.IN_ARRAY)) {
            return parts.getFirst().isNull();
        }
        return test instanceof Expr.Constant && !test.equals(Core.TRUE);
    }
}
