package io.tidewater.dialect.render;

import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Lookalikes} apart in correlated subqueries. The engine runs one once for each distinct outer value, so
 * the text of such a value is passed in beside it.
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
        if (innermost == null || !Lookalikes.existIn(slot.type())) {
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
}
