package io.tidewater.dialect.pushdown;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.tidewater.base.Work;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ChosenColumns.Column;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells which chosen columns a value is computed from, through the levels of a query, and writes it in terms of one. */
final class ColumnFormulas {
    /** The operations whose result only rises, or only falls, with any one argument. */
    private static final Set<String> MONOTONIC = Set.of(
            "+",
            "-",
            "*",
            "($0 + $1)",
            "($0 - $1)",
            "(- $0)",
            "CAST($0 * $1 AS $T)",
            "<",
            "<=",
            ">",
            ">=",
            "convert",
            "relabel",
            "coalesce",
            "date_bin",
            "#date",
            "#to_local",
            "#plus",
            "#span",
            "#epoch",
            "#year");

    /** A monotonic function of the {@code variable} within it, which has the column's values. */
    record Formula(Expr value, Column column, Expr variable) {
        /** @param part what this formula stands for in the whole */
        Formula within(Expr whole, Expr part) {
            return new Formula(replaced(whole, part, value), column, variable);
        }

        /** For a row with this number or time in the column. */
        Expr at(long given) {
            return replaced(value, variable, new Expr.Constant(given, variable.type()));
        }
    }

    private final ChosenColumns chosen;
    private final SetMultimap<Slot, Expr> definitions = LinkedHashMultimap.create();
    private final SetMultimap<Slot, Column> origins = LinkedHashMultimap.create();
    private final Map<Slot, Optional<List<Formula>>> known = new HashMap<>();

    ColumnFormulas(List<Plan> steps, ChosenColumns chosen) {
        this.chosen = chosen;
        steps.reversed().forEach(this::define);
        for (int before = -1; before < origins.size(); ) {
            before = origins.size();
            definitions.forEach((slot, value) -> origins.putAll(slot, origins(value)));
        }
    }

    private void define(Plan step) {
        switch (step) {
            case Plan.Scan scan -> scan.slots().forEach(slot -> origins.putAll(slot, chosen.of(slot)));
            case Plan.Select select -> select.outputs().forEach(this::define);
            case Plan.Grouping grouping ->
                Iterables.concat(grouping.keys(), grouping.aggregates()).forEach(this::define);
            case Plan.Reference reference ->
                Streams.forEachPair(
                        reference.slots().stream(), reference.table().plan().slots().stream(), definitions::put);
            case Plan.Values values ->
                values.rows()
                        .forEach(row -> Streams.forEachPair(values.slots().stream(), row.stream(), definitions::put));
            case Plan.Series series ->
                definitions.put(series.slot(), Call.of(Core.ARRAY, SqlType.INT8.array(), series.expressions()));
            case Plan.Join _, Plan.Combination _ -> {}
        }
    }

    private void define(Plan.Projection output) {
        if (!output.slot().equals(output.value())) {
            definitions.put(output.slot(), output.value());
        }
    }

    /** A truth value has none, since it is judged where it is made. Nor have a count and the distance between two rows. */
    Set<Column> origins(Expr value) {
        Work.step(Footprint.OBJECT);
        if (value.type().is(Kind.BOOL)) {
            return Set.of();
        }
        return switch (value) {
            case Slot slot -> Set.copyOf(origins.get(slot));
            case Expr.Subquery subquery -> origins(subquery.query().slots().getFirst());
            case Aggregate call -> call.function() == AggregateFunction.COUNT ? Set.of() : origins(call.arguments());
            case Call call
            when name(call).equals("-") && call.children().size() == 2 && areOneColumn(call.children()) -> Set.of();
            default -> origins(value.children());
        };
    }

    Set<Column> origins(List<? extends Expr> values) {
        return values.stream().flatMap(value -> origins(value).stream()).collect(Collectors.toSet());
    }

    /** Whether all are values of the same chosen column of one table, though from different rows. */
    boolean areOneColumn(List<Expr> values) {
        return values.stream().allMatch(chosen::has)
                && values.stream()
                                .flatMap(value -> chosen.of(value).stream())
                                .map(it -> List.of(it.scan().table(), it.attribute()))
                                .distinct()
                                .count()
                        == 1;
    }

    /** Nothing, unless it is known to be monotonic. A union can give several, and a value without origins gives none. */
    Optional<List<Formula>> of(Expr value) {
        if (origins(value).isEmpty()) {
            return Optional.of(List.of());
        }
        return switch (value) {
            case Call call -> ofCall(call);
            case Slot slot when definitions.containsKey(slot) -> ofSlot(slot);
            default ->
                Optional.of(chosen.of(value))
                        .filter(origins(value)::equals)
                        .map(columns -> columns.stream()
                                .map(column -> new Formula(value, column, value))
                                .toList());
        };
    }

    Optional<List<Formula>> ofCall(Call call) {
        List<Expr> varying = call.children().stream()
                .filter(child -> !origins(child).isEmpty())
                .toList();
        if (varying.size() != 1 || !isMonotonic(call, varying.getFirst())) {
            return Optional.empty();
        }
        Expr argument = varying.getFirst();
        return of(argument)
                .map(formulas -> formulas.stream()
                        .map(inner -> new Formula(
                                call.map(child -> child.equals(argument) ? inner.value : child),
                                inner.column,
                                inner.variable))
                        .toList());
    }

    private static boolean isMonotonic(Call call, Expr argument) {
        String name = name(call);
        return MONOTONIC.contains(name)
                || name.startsWith("#trunc_")
                || (name.equals("/") && call.argument(0).equals(argument));
    }

    static String name(Call call) {
        String defined = FunctionTable.nameOf(call.operation());
        return defined.isEmpty() ? call.operation().name() : defined;
    }

    private Optional<List<Formula>> ofSlot(Slot slot) {
        if (!known.containsKey(slot)) {
            known.put(slot, Optional.empty()); // A recursive query comes back to it.
            var ofEach = definitions.get(slot).stream().map(this::of).toList();
            if (ofEach.stream().allMatch(Optional::isPresent)) {
                known.put(
                        slot,
                        Optional.of(ofEach.stream()
                                .flatMap(it -> it.orElseThrow().stream())
                                .distinct()
                                .toList()));
            }
        }
        return requireNonNull(known.get(slot));
    }

    private static Expr replaced(Expr value, Expr variable, Expr by) {
        Work.step(Footprint.OBJECT);
        return value.equals(variable) ? by : value.map(part -> replaced(part, variable, by));
    }
}
