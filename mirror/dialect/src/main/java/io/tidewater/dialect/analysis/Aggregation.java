package io.tidewater.dialect.analysis;

import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.function.Comparisons;
import io.tidewater.dialect.function.Decimals;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Groups rows, and rewrites expressions over those rows into expressions over the groups. */
public final class Aggregation {
    private final Functions functions;
    private final Input from;
    private final Set<Slot> inputs;
    private final boolean oneSet;
    private final List<List<Slot>> sets = new ArrayList<>();
    private final Map<Expr, Projection> keys = new LinkedHashMap<>();
    private final Map<Expr, Projection> aggregates = new LinkedHashMap<>();

    /** Values that are the same throughout a group, without being keys. */
    private final Map<Expr, Expr> shared = new HashMap<>();

    /** The key of each expression that the query groups by. */
    private final Map<Expr, Slot> grouped = new HashMap<>();

    public Aggregation(Functions functions, Input from, List<List<Expr>> groupingSets) {
        this.functions = functions;
        this.from = from;
        this.inputs = Set.copyOf(from.plan().slots());
        this.oneSet = groupingSets.size() == 1;
        groupingSets.forEach(
                set -> sets.add(set.stream().map(this::key).distinct().toList()));
    }

    public static boolean isNeededBy(Expr value) {
        return value.contains(part -> part instanceof Aggregate aggregate && !aggregate.isWindowed());
    }

    /** The plan, once every expression has been rewritten. */
    public Plan.Grouping plan(List<Expr> where) {
        return new Plan.Grouping(
                from.plan(), where, List.copyOf(keys.values()), List.copyOf(sets), List.copyOf(aggregates.values()));
    }

    public Expr rewrite(Expr value) {
        if (value.isKnownEarly()) {
            return value;
        } else if (shared.containsKey(value)) {
            return shared.get(value);
        } else if (keys.containsKey(value)) {
            return keys.get(value).slot();
        }
        return switch (value) {
            case Aggregate aggregate when !aggregate.isWindowed() -> aggregate(aggregate);
            case Slot slot when inputs.contains(slot) -> dependent(slot);
            case Expr.Subquery subquery -> {
                subquery.query().walk(step -> step.expressions().forEach(this::requireUnchanged));
                yield subquery.map(this::rewrite);
            }
            default -> value.map(this::rewrite);
        };
    }

    private Slot key(Expr value) {
        if (!oneSet && value.isKnownEarly()) {
            throw PgException.unsupported("a constant in a grouping set");
        }
        Expr key = Comparisons.equalityKey(functions, value);
        Slot slot = keys.computeIfAbsent(key, this::output).slot();
        grouped.put(value, slot);
        if (!key.equals(value) && !value.isKnownEarly()) {
            share(Decimals.isRescaled(value) ? value.children().getLast() : value, slot);
        }
        return slot;
    }

    /** An input keeps its slot, by which subqueries know it, unless grouping sets may put nulls in it. */
    private Projection output(Expr value) {
        return oneSet && value instanceof Slot slot && inputs.contains(slot)
                ? new Projection(slot, slot)
                : Projection.of(value);
    }

    private void share(Expr value, Slot key) {
        var any = new Aggregate(AggregateFunction.ANY_VALUE, value.type(), List.of(value), Aggregate.Clauses.NONE);
        Slot slot = aggregates
                .computeIfAbsent(any, _ -> new Projection(output(value).slot(), any))
                .slot();
        shared.put(
                value,
                oneSet
                        ? slot
                        : Core.when(
                                Comparison.EQUAL.apply(grouping(List.of(key)), Expr.integer(0)),
                                slot,
                                Expr.nothing(slot.type())));
    }

    private Expr aggregate(Aggregate aggregate) {
        if (aggregate.function() == AggregateFunction.GROUPING) {
            return grouping(aggregate.arguments().stream()
                    .map(
                            argument -> Optional.ofNullable(grouped.get(argument))
                                    .orElseThrow(
                                            () -> new PgException(
                                                    SqlState.GROUPING_ERROR,
                                                    "arguments to GROUPING must be grouping expressions of the associated query level")))
                    .toList());
        }
        if (aggregate.contains(Slot.class::isInstance)
                && !aggregate.contains(part -> part instanceof Slot slot && inputs.contains(slot))) {
            throw PgException.unsupported("an aggregate of an outer query's columns");
        }
        return aggregates.computeIfAbsent(aggregate, Projection::of).slot();
    }

    private Expr grouping(List<Slot> of) {
        var bits = new Aggregate(AggregateFunction.GROUPING, SqlType.INT8, List.copyOf(of), Aggregate.Clauses.NONE);
        return Call.of(
                Core.CONVERT,
                SqlType.INT4,
                aggregates.computeIfAbsent(bits, Projection::of).slot());
    }

    /** A column that is not grouped by may still be used if its table's primary key is. */
    private Expr dependent(Slot slot) {
        List<Expr> primaryKey =
                from.names().owner(slot).map(FromNamespace.Table::key).orElse(List.of());
        if (primaryKey.isEmpty()
                || !sets.stream()
                        .allMatch(set -> primaryKey.stream()
                                .map(grouped::get)
                                .allMatch(key -> key != null && set.contains(key)))) {
            throw new PgException(
                    SqlState.GROUPING_ERROR,
                    "column \"" + from.names().describe(slot)
                            + "\" must appear in the GROUP BY clause or be used in an aggregate function");
        }
        share(slot, Objects.requireNonNull(grouped.get(primaryKey.getFirst())));
        return Objects.requireNonNull(shared.get(slot));
    }

    private void requireUnchanged(Expr inSubquery) {
        for (Expr part : inSubquery.parts()) {
            if (part instanceof Slot slot && inputs.contains(slot) && !keepsSlot(slot)) {

                throw PgException.unsupported("a subquery that uses a column of a grouping set");
            }
        }
    }

    /** A column that is decoded from its slot is grouped by its value, and a subquery decodes it again. */
    private boolean keepsSlot(Slot slot) {
        boolean decoded = !grouped.containsKey(slot)
                && from.names().owner(slot).stream()
                        .flatMap(table -> table.columns().stream())
                        .anyMatch(column -> grouped.containsKey(column.value())
                                && column.value().slots().contains(slot));
        if (decoded && oneSet && !keys.containsKey(slot)) {
            share(slot, slot);
        }
        return decoded ? oneSet : rewrite(slot).equals(slot);
    }
}
