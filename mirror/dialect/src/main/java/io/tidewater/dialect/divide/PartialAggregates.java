package io.tidewater.dialect.divide;

import io.tidewater.dialect.duckdb.FloatPieces;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Takes a grouping whose groups span the parts apart: each part groups its own rows, and the rest groups their results. */
final class PartialAggregates {
    private static final Aggregate.Clauses DISTINCT = new Aggregate.Clauses(true, List.of(), Core.TRUE, null);

    /** Values that only one of a group's partial rows can have seen, so that their distinct counts add up. */
    private final List<Expr> seenOnce;

    private final PartialRows rows = new PartialRows();
    private final Map<Expr, Projection> keys = new LinkedHashMap<>();
    private final Map<Expr, Projection> partials = new LinkedHashMap<>();
    private boolean needsAllRows;

    private PartialAggregates(List<Expr> seenOnce) {
        this.seenOnce = seenOnce;
    }

    /**
     * Empty if an aggregate must see all its rows at once, as a percentile must.
     *
     * @param dividedBy rows that agree in these values are in the same part
     */
    static Optional<Cut> of(Plan.Grouping whole, List<Expr> dividedBy) {
        return new PartialAggregates(hasOneRowPerGroup(whole, dividedBy) ? dividedBy : List.of()).cut(whole);
    }

    /** Whether a part gives no group in several rows, which could each count the same distinct value. */
    private static boolean hasOneRowPerGroup(Plan.Grouping whole, List<Expr> dividedBy) {
        List<Slot> keys = whole.keys().stream().map(Projection::slot).toList();
        return whole.sets().stream().allMatch(set -> set.containsAll(keys))
                && Steps.aggregates(whole)
                        .filter(call -> call.clauses().distinct())
                        .allMatch(call -> call.arguments().equals(dividedBy));
    }

    private Optional<Cut> cut(Plan.Grouping whole) {
        List<Projection> mergedKeys = whole.keys().stream()
                .map(key -> new Projection(key.slot(), key(key.value())))
                .toList();
        List<Projection> merged = whole.aggregates().stream()
                .map(each -> new Projection(each.slot(), Aggregate.replaceIn(each.value(), this::merged)))
                .toList();
        var partial = new Plan.Grouping(
                whole.from(),
                whole.where(),
                List.copyOf(keys.values()),
                List.of(keys.values().stream().map(Projection::slot).toList()),
                List.copyOf(partials.values()));
        return needsAllRows
                ? Optional.empty()
                : Optional.of(new Cut(
                        whole,
                        Plan.Select.of(partial, List.of(), List.of()),
                        rows,
                        all -> new Plan.Grouping(all, List.of(), mergedKeys, whole.sets(), merged)));
    }

    private Expr merged(Aggregate call) {
        if (!call.order().isEmpty()) {
            return unmergeable(call);
        } else if (call.clauses().distinct() && !call.arguments().equals(seenOnce)) {
            return ofDistinctValues(call);
        }
        return switch (call.function()) {
            case GROUPING -> call;
            case COUNT ->
                Call.of(
                        Core.COALESCE,
                        call.type(),
                        over(AggregateFunction.SUM, partial(call)),
                        new Expr.Constant(0L, SqlType.INT8));
            case SUM, NUMERIC_SUM, INTERVAL_SUM, MIN, MAX, ANY_VALUE, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR, BIT_XOR ->
                over(call.function(), partial(call));
            case ARG_MIN -> picked(call, AggregateFunction.MIN);
            case ARG_MAX -> picked(call, AggregateFunction.MAX);
            default ->
                call.function().addsFloats()
                        ? FloatPieces.merged(call, this::partial, this::merged)
                        : unmergeable(call);
        };
    }

    /** The parts group by the value too. It is null in the rows that the aggregate leaves out. */
    private Expr ofDistinctValues(Aggregate call) {
        if (call.function() != AggregateFunction.COUNT && call.function() != AggregateFunction.SUM) {
            return unmergeable(call);
        }
        Expr value = call.arguments().getFirst();
        Expr filter = call.clauses().filter();
        Slot values = key(filter.equals(Core.TRUE) ? value : Core.when(filter, value, Expr.nothing(value.type())));
        return new Aggregate(call.function(), call.type(), List.of(values), DISTINCT);
    }

    private Expr picked(Aggregate call, AggregateFunction extreme) {
        Expr rank = call.arguments().getLast();
        return over(
                call.function(),
                partial(call),
                partial(new Aggregate(extreme, rank.type(), List.of(rank), call.clauses())));
    }

    private Expr unmergeable(Aggregate call) {
        needsAllRows = true;
        return call;
    }

    private Slot key(Expr value) {
        return rows.carry(keys.computeIfAbsent(value, Projection::of).slot());
    }

    private Expr partial(Expr aggregated) {
        return rows.carry(partials.computeIfAbsent(aggregated, Projection::of).slot());
    }

    private static Expr over(AggregateFunction function, Expr... results) {
        return new Aggregate(function, results[0].type(), List.of(results), Aggregate.Clauses.NONE);
    }
}
