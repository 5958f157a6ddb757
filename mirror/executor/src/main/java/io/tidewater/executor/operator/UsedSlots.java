package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.value.Footprint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the slots that a query's answer depends on, so that nothing else is compiled or read. */
final class UsedSlots {
    private final Set<Slot> used = new HashSet<>();
    /** The values of the slots that are not used so far. */
    private final Map<Slot, List<Expr>> unused = new HashMap<>();

    private final Set<Plan> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Map<CommonTable, Integer> readers = new HashMap<>();
    private final Set<CommonTable> entered = new HashSet<>();

    UsedSlots(Plan.Select query) {
        query.slots().forEach(this::use);
        visit(query);
    }

    boolean contains(Slot slot) {
        return used.contains(slot);
    }

    Slot[] of(Plan step) {
        return step.slots().stream().filter(used::contains).toArray(Slot[]::new);
    }

    /** With those that multiply rows, even if nothing reads them. */
    List<Plan.Projection> among(List<Plan.Projection> outputs) {
        return outputs.stream()
                .filter(output -> used.contains(output.slot()) || Core.returnsSet(output.value()))
                .toList();
    }

    boolean hasSeveralReaders(CommonTable table) {
        return readers.getOrDefault(table, 0) > 1;
    }

    /** Rows come in their usual order anyway. */
    static List<SortKey> orderOf(Plan.Select select) {
        return select.arrangement().isMerelyUsual()
                ? List.of()
                : select.arrangement().order();
    }

    /** The expressions that decide which rows a step has, and their order. */
    static List<Expr> deciding(Plan step) {
        List<Expr> values = new ArrayList<>();
        switch (step) {
            case Plan.Select select -> {
                values.addAll(select.where());
                values.addAll(select.arrangement().distinctOn());
                orderOf(select).forEach(key -> values.add(key.value()));
                values.add(select.arrangement().limit());
                values.add(select.arrangement().offset());
                select.outputs().stream()
                        .map(Plan.Projection::value)
                        .filter(Core::returnsSet)
                        .forEach(values::add);
            }
            case Plan.Grouping grouping -> {
                values.addAll(grouping.where());
                grouping.keys().forEach(key -> values.add(key.value()));
            }
            case Plan.Join _, Plan.Values _, Plan.Series _ -> values.addAll(step.expressions());
            case Plan.Scan _, Plan.Combination _, Plan.Reference _ -> {}
        }
        return values;
    }

    /** The values that a step computes only if they are used. */
    static List<Plan.Projection> optional(Plan step) {
        return switch (step) {
            case Plan.Select select -> select.outputs();
            case Plan.Grouping grouping -> grouping.aggregates();
            default -> List.of();
        };
    }

    static boolean appends(Plan step) {
        return step instanceof Plan.Combination both && both.operator() == Query.SetOperator.UNION && both.all();
    }

    private void visit(Plan step) {
        if (!visited.add(step)) {
            return;
        }
        Work.step(Footprint.OBJECT);
        optional(step).forEach(output -> define(output.slot(), output.value()));
        deciding(step).forEach(this::use);
        switch (step) {
            case Plan.Select select -> visit(select.from());
            case Plan.Reference reference -> refer(reference);
            default -> {
                if (step instanceof Plan.Combination && !appends(step)) {
                    step.slots().forEach(this::use);
                }
                step.inputs().forEach(this::visit);
            }
        }
    }

    private void refer(Plan.Reference reference) {
        CommonTable table = reference.table();
        List<Slot> columns = table.plan().slots();
        for (int i = 0; i < reference.slots().size(); i++) {
            define(reference.slots().get(i), columns.get(i));
        }
        if (entered.add(table)) {
            readers.merge(table, 1, Integer::sum);
            visit(table.plan());
            entered.remove(table);
        }
    }

    private void define(Slot slot, Expr value) {
        if (used.contains(slot)) {
            use(value);
        } else {
            unused.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(value);
        }
    }

    private void use(Expr value) {
        if (value instanceof Slot slot) {
            if (used.add(slot)) {
                unused.getOrDefault(slot, List.of()).forEach(this::use);
            }
        } else if (!value.isKnownEarly()) {
            if (value instanceof Expr.Subquery subquery) {
                if (subquery.form() != Expr.Subquery.Form.EXISTS) {
                    use(subquery.query().slots().getFirst());
                }
                visit(subquery.query());
            }
            value.children().forEach(this::use);
        }
    }
}
