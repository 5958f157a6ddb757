package io.tidewater.dialect.render;

import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps -0 apart from 0 in correlated subqueries. The engine runs one once for each distinct outer value, and takes
 * the two for the same, so the sign of an outer float is passed in as a column of its own.
 */
final class OuterFloats {
    private final Map<Slot, String> signed = new HashMap<>();
    private @Nullable Plan innermost;
    private final Set<Slot> innerSlots = new HashSet<>();

    /** Writes a subquery, or the right side of a join. */
    String within(Plan plan, Supplier<String> writer) {
        Plan enclosing = innermost;
        enter(plan);
        String sql = writer.get();
        enter(enclosing);
        return sql;
    }

    private void enter(@Nullable Plan plan) {
        innermost = plan;
        innerSlots.clear();
    }

    String read(Slot slot, String name) {
        if (innermost == null || !(slot.type().is(Kind.FLOAT4) || slot.type().is(Kind.FLOAT8))) {
            return name;
        }
        if (innerSlots.isEmpty()) {
            innermost.walk(step -> innerSlots.addAll(step.slots()));
        }
        if (innerSlots.contains(slot)) {
            return name;
        }
        signed.put(slot, name);
        return "CASE WHEN %1$s_sign THEN -abs(%1$s) ELSE abs(%1$s) END".formatted(name);
    }

    /** Adds to an item of a FROM clause the signs that were read of its slots. */
    String withSigns(Plan plan, String item) {
        String signs = plan.slots().stream()
                .filter(signed::containsKey)
                .map(slot -> "signbit(%1$s) AS %1$s_sign".formatted(signed.get(slot)))
                .collect(Collectors.joining(", "));
        return signs.isEmpty() ? item : "(SELECT *, " + signs + " FROM " + item + ")";
    }
}
