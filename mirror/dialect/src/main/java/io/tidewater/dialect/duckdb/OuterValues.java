package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps {@link Lookalikes} apart in correlated subqueries. The engine runs one once for each distinct outer value, so
 * the text of such a value is passed in beside it. A subquery with a volatile function must run for every row, so it
 * gets a random value too. Outer values become keys of the subquery's joins, which lose rows on an array, so there an
 * array is passed in as its text alone.
 */
final class OuterValues {
    private final Map<Slot, String> spelled = new HashMap<>();
    private final Map<Slot, String> salted = new HashMap<>();
    private Set<Slot> outer = Set.of();
    private boolean isVolatile;
    private boolean hasJoins;
    private int correlatedDepth;

    /** Writes a subquery, or the right side of a join. */
    String within(Plan plan, Supplier<String> writer) {
        Set<Slot> enclosing = outer;
        boolean wasVolatile = isVolatile;
        outer = plan.outerSlots();
        isVolatile = !outer.isEmpty() && plan.isVolatile();
        boolean hadJoins = hasJoins;
        hasJoins = !outer.isEmpty() && (hadJoins || joins(plan));
        int correlated = outer.isEmpty() ? 0 : 1;
        correlatedDepth += correlated;
        String sql = writer.get();
        correlatedDepth -= correlated;
        outer = enclosing;
        isVolatile = wasVolatile;
        hasJoins = hadJoins;
        return sql;
    }

    /** Writes a step that will stand at the head of the statement. */
    String apart(Supplier<String> writer) {
        int depth = correlatedDepth;
        correlatedDepth = 0;
        String sql = writer.get();
        correlatedDepth = depth;
        return sql;
    }

    private static boolean joins(Plan plan) {
        List<Plan> steps = new ArrayList<>();
        plan.walk(steps::add);
        return steps.stream()
                .anyMatch(step -> step instanceof Plan.Join
                        || step instanceof Plan.Reference
                        || step.expressions().stream()
                                .anyMatch(each -> each.contains(Expr.Subquery.class::isInstance)));
    }

    boolean isWithinCorrelated() {
        return correlatedDepth > 0;
    }

    boolean isOuter(Slot slot) {
        return outer.contains(slot);
    }

    String read(Slot slot, String name) {
        if (!isOuter(slot)) {
            return name;
        }
        String value = name;
        if (hasJoins && slot.type().holds(Kind.ARRAY::equals)) {
            spelled.put(slot, name);
            value = Carriers.cast(name + "_text", slot.type().engineName());
        }
        if (!isVolatile && !Lookalikes.existIn(slot.type())) {
            return value;
        }
        (isVolatile ? salted : spelled).put(slot, name);
        return "CASE WHEN %s_%s IS NOT NULL THEN %s END".formatted(name, isVolatile ? "salt" : "text", value);
    }

    /** Adds to an item of a FROM clause the texts that were read of its slots. */
    String withTexts(Plan plan, String item) {
        String texts = Stream.concat(
                        plan.slots().stream()
                                .filter(spelled::containsKey)
                                .map(slot -> "CAST(%1$s AS VARCHAR) AS %1$s_text".formatted(spelled.get(slot))),
                        plan.slots().stream()
                                .filter(salted::containsKey)
                                .map(slot -> "random() AS %s_salt".formatted(salted.get(slot))))
                .collect(Collectors.joining(", "));
        return texts.isEmpty() ? item : "(SELECT *, " + texts + " FROM " + item + ")";
    }

    /** The slot's column, and those that stand beside it. */
    Stream<String> columnsOf(Slot slot, String name) {
        return Stream.of(
                        name,
                        spelled.containsKey(slot) ? name + "_text" : "",
                        salted.containsKey(slot) ? name + "_salt" : "")
                .filter(column -> !column.isEmpty());
    }
}
