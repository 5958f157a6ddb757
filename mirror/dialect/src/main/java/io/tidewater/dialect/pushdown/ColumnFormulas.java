package io.tidewater.dialect.pushdown;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.tidewater.base.Work;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.value.Footprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Writes an expression in terms of the one chosen column that it depends on, through the levels of a query. */
final class ColumnFormulas {
    record Formula(Expr value, Plan.Scan scan, Slot slot) {
        Relation.Attribute column() {
            return scan.column(slot);
        }

        /** For a row with this number or time in the column. */
        Expr at(long given) {
            return replaced(value, slot, new Expr.Constant(given, slot.type()));
        }
    }

    private final SetMultimap<Slot, Expr> definitions = LinkedHashMultimap.create();
    private final Map<Slot, List<Formula>> known = new HashMap<>();

    ColumnFormulas(List<Plan> steps, ChosenColumns chosen) {
        for (Plan step : steps) {
            switch (step) {
                case Plan.Scan scan ->
                    scan.slots().stream()
                            .filter(chosen::has)
                            .forEach(slot -> known.put(slot, List.of(new Formula(slot, scan, slot))));
                case Plan.Select select -> select.outputs().forEach(it -> define(it.slot(), it.value()));
                case Plan.Grouping grouping -> grouping.keys().forEach(it -> define(it.slot(), it.value()));
                case Plan.Reference reference ->
                    Streams.forEachPair(
                            reference.slots().stream(), reference.table().plan().slots().stream(), this::define);
                default -> {}
            }
        }
    }

    /** A union can give several. */
    Stream<Formula> of(Expr value) {
        List<Slot> read = value.slots().stream()
                .distinct()
                .filter(slot -> !ofSlot(slot).isEmpty())
                .toList();
        return read.size() != 1
                ? Stream.empty()
                : ofSlot(read.getFirst()).stream()
                        .map(inner ->
                                new Formula(replaced(value, read.getFirst(), inner.value), inner.scan, inner.slot));
    }

    private List<Formula> ofSlot(Slot slot) {
        List<Formula> found = known.putIfAbsent(slot, List.of()); // A recursive query comes back to it.
        if (found == null) {
            found = definitions.get(slot).stream().flatMap(this::of).distinct().toList();
            known.put(slot, found);
        }
        return found;
    }

    private void define(Slot slot, Expr value) {
        if (!value.contains(Aggregate.class::isInstance) && !Core.returnsSet(value)) {
            definitions.put(slot, value);
        }
    }

    private static Expr replaced(Expr value, Slot slot, Expr by) {
        Work.step(Footprint.OBJECT);
        return value.equals(slot) ? by : value.map(part -> replaced(part, slot, by));
    }
}
