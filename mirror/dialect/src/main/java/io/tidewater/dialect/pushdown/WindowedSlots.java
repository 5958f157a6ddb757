package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A select may pass its input's slots on beside windows. Those need all of its rows, so what holds of such a slot after
 * the select does not hold before it. This gives the slot a stand-in for all the steps that come after.
 */
final class WindowedSlots {
    private record Passed(Slot standIn, Set<Plan> before) {}

    private final Map<Slot, Passed> passed = new HashMap<>();

    WindowedSlots(Plan plan) {
        walkAll(plan, step -> {
            if (step instanceof Plan.Select select) {
                note(select);
            }
        });
    }

    static List<Aggregate.Window> windows(Plan.Select select) {
        return select.expressions().stream()
                .flatMap(expression -> expression.parts().stream())
                .flatMap(part -> Stream.ofNullable(
                        part instanceof Aggregate aggregate
                                ? aggregate.clauses().window()
                                : null))
                .toList();
    }

    /** The slot as one step sees it. */
    Slot at(Plan step, Slot slot) {
        Passed it = passed.get(slot);
        return it == null || it.before.contains(step) ? slot : it.standIn;
    }

    /** Gives each slot with its stand-in. */
    void forEach(BiConsumer<Slot, Slot> action) {
        passed.forEach((slot, it) -> action.accept(slot, it.standIn));
    }

    private void note(Plan.Select select) {
        List<Slot> kept = select.outputs().stream()
                .filter(output -> output.slot().equals(output.value()))
                .map(Plan.Projection::slot)
                .toList();
        if (!kept.isEmpty() && !windows(select).isEmpty()) {
            Set<Plan> before = Collections.newSetFromMap(new IdentityHashMap<>());
            walkAll(select, before::add);
            kept.forEach(slot -> passed.merge(
                    slot,
                    new Passed(new Slot(slot.type()), before),
                    (one, other) -> one.before.size() <= other.before.size() ? one : other));
        }
    }

    private static void walkAll(Plan plan, Consumer<Plan> visitor) {
        plan.walk(visitor);
        plan.commonTables().forEach(table -> table.plan().walk(visitor));
    }
}
