package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.Slot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The pass that leaves a plan with only such aggregates and windows as DuckDB has, and computes as PostgreSQL does. After it,
 * an {@link AggregateFunction} stands for DuckDB's function of that name.
 */
final class AggregateLowering extends PlanMapper {
    private final Functions functions = Analysis.builtInFunctions();

    private AggregateLowering() {}

    static Plan.Select apply(Plan.Select plan) {
        return new AggregateLowering().rewrite(plan);
    }

    @Override
    protected Plan replace(Plan step) {
        return switch (step) {
            case Plan.Grouping grouping -> composed((Plan.Grouping) within(grouping));
            case Plan.Select select -> {
                Plan.Select copy = within(select);
                yield withWindows(
                        select.from() instanceof Plan.Grouping && copy.from() instanceof Plan.Select composing
                                ? merged(copy, composing)
                                : copy);
            }
            default -> within(step);
        };
    }

    /** The grouping itself, or a select that composes its aggregates from those of another. */
    private Plan composed(Plan.Grouping grouping) {
        Map<Expr, Slot> slots = new HashMap<>();
        List<Projection> parts = new ArrayList<>();
        Map<Slot, Expr> compositions = new LinkedHashMap<>();
        List<Aggregate> calls = grouping.aggregates().stream()
                .map(Projection::value)
                .filter(Aggregate.class::isInstance)
                .map(Aggregate.class::cast)
                .toList();
        for (Projection each : grouping.aggregates()) {
            Expr value = Aggregate.replaceIn(
                    each.value(),
                    call -> ComposedAggregates.of(functions, ComposedAggregates.sharingParts(call, calls)));
            if (value.equals(each.value())) {
                parts.add(each);
                slots.put(value, each.slot());
            } else {
                compositions.put(each.slot(), value);
            }
        }
        if (compositions.isEmpty()) {
            return grouping;
        }
        compositions.replaceAll((_, value) -> Aggregate.replaceIn(
                value,
                call -> slots.computeIfAbsent(call, _ -> {
                    parts.add(Projection.of(call));
                    return parts.getLast().slot();
                })));
        return Plan.Select.of(
                new Plan.Grouping(grouping.from(), grouping.where(), grouping.keys(), grouping.sets(), parts),
                List.of(),
                grouping.slots().stream()
                        .map(slot -> new Projection(slot, compositions.getOrDefault(slot, slot)))
                        .toList());
    }

    /** A select right above its grouping is known to have one row, and computes a composition only where it is needed. */
    private static Plan.Select merged(Plan.Select reader, Plan.Select composing) {
        Map<Expr, Expr> compositions = composing.outputs().stream()
                .filter(each -> !each.value().equals(each.slot()))
                .collect(Collectors.toMap(Projection::slot, Projection::value));
        boolean readBySubquery = reader.expressions().stream()
                .anyMatch(value -> value.contains(part -> part instanceof Expr.Subquery subquery
                        && !Collections.disjoint(subquery.query().outerSlots(), compositions.keySet())));
        return readBySubquery
                ? reader
                : reader.reading(composing.from()).mapExpressions(value -> substituted(value, compositions));
    }

    private static Expr substituted(Expr value, Map<Expr, Expr> slots) {
        return value instanceof Slot ? slots.getOrDefault(value, value) : value.map(child -> substituted(child, slots));
    }

    private Plan.Select withWindows(Plan.Select given) {
        Plan.Select select = VaryingFrames.steadied(functions, given);
        if (select.expressions().stream().anyMatch(WindowFolds::isNeededBy)) {
            return WindowFolds.apply(functions, select);
        }
        return select.mapExpressions(value -> Aggregate.replaceIn(
                value,
                call -> Aggregate.replaceIn(
                        ComposedAggregates.of(functions, call), part -> WindowFaults.avoided(functions, part))));
    }
}
