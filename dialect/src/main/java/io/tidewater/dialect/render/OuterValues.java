package io.tidewater.dialect.render;

import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps apart, in correlated subqueries, values that are equal without being the same: -0 and 0, or a month and 30 days.
 * The engine runs a subquery once for each distinct outer value, so the text of such a value is passed in beside it.
 */
final class OuterValues {
    private final Map<Slot, String> spelled = new HashMap<>();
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
        if (innermost == null || !hasLookalikes(slot.type())) {
            return name;
        }
        if (innerSlots.isEmpty()) {
            innermost.walk(step -> innerSlots.addAll(step.slots()));
        }
        if (innerSlots.contains(slot)) {
            return name;
        }
        spelled.put(slot, name);
        return "CASE WHEN %1$s_text IS NOT NULL THEN %1$s END".formatted(name);
    }

    /** Adds to an item of a FROM clause the texts that were read of its slots. */
    String withTexts(Plan plan, String item) {
        String texts = plan.slots().stream()
                .filter(spelled::containsKey)
                .map(slot -> "CAST(%1$s AS VARCHAR) AS %1$s_text".formatted(spelled.get(slot)))
                .collect(Collectors.joining(", "));
        return texts.isEmpty() ? item : "(SELECT *, " + texts + " FROM " + item + ")";
    }

    private static boolean hasLookalikes(SqlType type) {
        return type.kind().isFloat()
                || type.is(Kind.INTERVAL)
                || type.members().stream().anyMatch(member -> hasLookalikes(member.type()));
    }
}
