package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.value.Footprint;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What each step and expression of a query reads and does, with all that lies within it and is used. */
final class PlanFacts {
    enum Trait {
        VOLATILE,
        /** Its rows have an order that can show without ORDER BY. */
        ORDERED,
        UNION_ALL,
        RECURSION,
        /** It reads rows that no expression of its own makes. */
        TABLE
    }

    /**
     * @param outer the slots that it reads and does not give itself
     * @param rounds the recursions around it, whose last round it reads
     * @param depth how many steps and expressions nest in it
     */
    record Facts(Set<Slot> outer, Set<Trait> traits, Set<CommonTable> rounds, int depth) {
        boolean has(Trait trait) {
            return traits.contains(trait);
        }

        boolean isCorrelated() {
            return !outer.isEmpty();
        }
    }

    private final UsedSlots used;
    private IdentityHashMap<Plan, Facts> known = new IdentityHashMap<>();
    /** The recursions that are being looked into, with the outer slots that each is taken to read. */
    private final Map<CommonTable, Set<Slot>> entered = new HashMap<>();

    PlanFacts(Plan.Select query, UsedSlots used) {
        this.used = used;
        var _ = of(query);
    }

    Facts of(Plan step) {
        Facts facts = known.get(step);
        if (facts == null) {
            facts = new Collector().of(step);
            known.put(step, facts);
        }
        return facts;
    }

    Facts of(List<Expr> values) {
        var collector = new Collector();
        values.forEach(value -> collector.add(value, 0));
        return collector.facts();
    }

    Set<Slot> slotsOf(Expr value) {
        return of(List.of(value)).outer;
    }

    boolean isVolatile(Expr value) {
        return of(List.of(value)).has(Trait.VOLATILE);
    }

    /** What a step and some conditions on it read of enclosing queries. */
    Set<Slot> outerSlots(Plan step, List<Expr> conditions) {
        Set<Slot> outer = of(conditions).outer;
        step.slots().forEach(outer::remove);
        outer.addAll(of(step).outer);
        return outer;
    }

    private final class Collector {
        private final Set<Slot> outer = new LinkedHashSet<>();
        private final Set<Trait> traits = EnumSet.noneOf(Trait.class);
        private final Set<CommonTable> rounds = new HashSet<>();
        private int depth;

        Facts facts() {
            return new Facts(outer, traits, rounds, depth + 1);
        }

        Facts of(Plan step) {
            Work.step(Footprint.OBJECT);
            UsedSlots.deciding(step).forEach(value -> add(value, 0));
            for (Plan.Projection output : UsedSlots.optional(step)) {
                if (used.contains(output.slot())) {
                    add(output.value(), 0);
                }
            }
            List<Plan> inputs = step instanceof Plan.Select select ? List.of(select.from()) : step.inputs();
            if (step instanceof Plan.Join join) {
                add(PlanFacts.this.of(join.right()), 0);
            }
            if (step instanceof Plan.Grouping grouping) {
                // A call of grouping() reads the keys.
                grouping.keys().forEach(key -> outer.remove(key.slot()));
            }
            inputs.forEach(input -> input.slots().forEach(outer::remove));
            (step instanceof Plan.Join join ? List.of(join.left()) : inputs)
                    .forEach(input -> add(PlanFacts.this.of(input), 0));
            switch (step) {
                case Plan.Reference reference -> refer(reference.table());
                case Plan.Scan _ -> traits.add(Trait.TABLE);
                case Plan.Series _ -> Collections.addAll(traits, Trait.TABLE, Trait.ORDERED);
                case Plan.Values values when values.rows().size() > 1 -> traits.add(Trait.ORDERED);
                case Plan.Select select when !select.arrangement().order().isEmpty() -> traits.add(Trait.ORDERED);
                case Plan.Combination _
                when UsedSlots.appends(step) -> Collections.addAll(traits, Trait.UNION_ALL, Trait.ORDERED);
                default -> {}
            }
            return facts();
        }

        private void refer(CommonTable table) {
            if (!table.isRecursive()) {
                add(PlanFacts.this.of(table.plan()), 0);
                return;
            }
            Collections.addAll(traits, Trait.RECURSION, Trait.ORDERED, Trait.TABLE);
            Set<Slot> assumed = entered.get(table);
            if (assumed != null) {
                outer.addAll(assumed);
                rounds.add(table);
            } else {
                add(known.containsKey(table.plan()) ? PlanFacts.this.of(table.plan()) : ofRecursion(table), 0);
                rounds.remove(table);
            }
        }

        /** If it turns out to be correlated, so is each step that reads its rounds. */
        private Facts ofRecursion(CommonTable table) {
            var before = new IdentityHashMap<>(known);
            entered.put(table, Set.of());
            Facts whole = PlanFacts.this.of(table.plan());
            if (whole.isCorrelated()) {
                known = before;
                entered.put(table, whole.outer);
                whole = PlanFacts.this.of(table.plan());
            }
            entered.remove(table);
            return whole;
        }

        private void add(Facts inner, int level) {
            outer.addAll(inner.outer);
            traits.addAll(inner.traits);
            rounds.addAll(inner.rounds);
            depth = Math.max(depth, level + inner.depth);
        }

        void add(Expr value, int level) {
            depth = Math.max(depth, level);
            switch (value) {
                case Slot slot -> outer.add(slot);
                case Expr.Subquery subquery -> add(PlanFacts.this.of(subquery.query()), level);
                case Call call when call.operation().isVolatile() -> traits.add(Trait.VOLATILE);
                case Call call when call.isCallOf(Core.UNNEST) -> traits.add(Trait.ORDERED);
                default -> {}
            }
            if (!value.isKnownEarly()) {
                value.children().forEach(child -> add(child, level + 1));
            }
        }
    }
}
