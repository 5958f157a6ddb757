package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.FloatAggregates;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Node.Frame.Exclusion;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Aggregates of floats over windows, such as running totals. DuckDB adds a frame's values in a tree, and PostgreSQL one
 * after another, which rounds otherwise. So each partition is collected and gone through in order, and the results are
 * joined to its rows.
 */
final class WindowFolds {
    /** All that is known of a row for one fold. */
    private record Fold(Expr name, List<Expr> values, List<Expr> frame, Expr partition, Expr place, Slot result) {}

    private final Functions functions;
    private final Map<Expr, Projection> computed = new LinkedHashMap<>();
    private final Map<Aggregate, Fold> folds = new LinkedHashMap<>();
    private final boolean correlated;

    private WindowFolds(Functions functions, boolean correlated) {
        this.functions = functions;
        this.correlated = correlated;
    }

    static boolean isNeededBy(Expr value) {
        return value.contains(part -> part instanceof Aggregate call && ComposedFloats.isFolded(call));
    }

    /** The same select, with all its windows lowered and computed in one step, so that they agree on the order of peers. */
    static Plan.Select apply(Functions functions, Plan.Select select) {
        var folds = new WindowFolds(functions, select.isCorrelated());
        Plan.Select rest = select.filtered(List.of()).mapExpressions(folds::rewrite);
        var windowed = Plan.Select.of(
                select.from(),
                select.where(),
                Stream.concat(
                                select.from().slots().stream().map(slot -> new Projection(slot, slot)),
                                folds.computed.values().stream())
                        .toList());
        return folds.folds.isEmpty()
                ? rest.reading(windowed)
                : folds.inOrder(rest.reading(folds.withResults(windowed)));
    }

    private Expr rewrite(Expr value) {
        return Aggregate.replaceIn(value, call -> {
            Aggregate.Window window = Objects.requireNonNull(call.clauses().window());
            if (correlated || !ComposedFloats.isFolded(call) || window.frame().exclusion() != Exclusion.NO_OTHERS) {
                return Aggregate.replaceIn(
                        ComposedAggregates.of(functions, call), part -> slot(WindowFaults.avoided(functions, part)));
            }
            return Casts.explicit(functions, folds.computeIfAbsent(call, _ -> fold(call, window)).result, call.type());
        });
    }

    /** The joins lose the order that the first window gave the rows. */
    private Plan.Select inOrder(Plan.Select select) {
        if (select.expressions().stream().anyMatch(Core::returnsSet)) {
            return select;
        }
        Fold first = folds.values().iterator().next();
        Plan.Arrangement given = select.arrangement().sorted();
        return select.arranged(
                given.usually(List.of(SortKey.ascending(first.partition), SortKey.ascending(first.place)))
                        .sorted());
    }

    private Plan withResults(Plan.Select windowed) {
        var table = new CommonTable(windowed);
        List<Slot> slots = windowed.slots();
        Plan.Reference all = table.refer();
        // Subqueries know the rows by their first slots.
        Plan joined = Plan.Select.of(
                all,
                List.of(),
                IntStream.range(0, slots.size())
                        .mapToObj(i -> new Projection(slots.get(i), all.slots().get(i)))
                        .toList());
        for (Fold fold : folds.values()) {
            joined = join(joined, fold, table);
        }
        return joined;
    }

    private Plan join(Plan rows, Fold fold, CommonTable table) {
        Plan.Reference again = table.refer();
        UnaryOperator<Expr> moved =
                slot -> again.slots().get(table.plan().slots().indexOf(slot));
        Projection key = Projection.of(moved.apply(fold.partition));
        Map<Expr, Projection> lists = new LinkedHashMap<>();
        Projection array = Projection.of(Aggregate.replaceIn(
                ComposedFloats.foldPartition(
                        functions,
                        fold.name,
                        fold.values.stream().map(moved).toList(),
                        fold.frame.stream().map(moved).toList(),
                        moved.apply(fold.place)),
                part -> lists.computeIfAbsent(part, Projection::of).slot()));
        var groups = new Plan.Grouping(
                again, List.of(), List.of(key), List.of(List.of(key.slot())), List.copyOf(lists.values()));
        Plan arrays = Plan.Select.of(groups, List.of(), List.of(new Projection(key.slot(), key.slot()), array));
        Projection place =
                Projection.of(Call.of(Core.ORDINALS, SqlType.INT8, functions.call("cardinality", array.slot())));
        Projection owner = Projection.of(key.slot());
        Plan elements = Plan.Select.of(
                arrays, List.of(), List.of(owner, place, new Projection(fold.result, Core.unnest(array.slot()))));
        return new Plan.Join(
                Source.JoinType.INNER,
                rows,
                elements,
                List.of(
                        Comparison.EQUAL.apply(fold.partition, owner.slot()),
                        Comparison.EQUAL.apply(fold.place, place.slot())));
    }

    private Fold fold(Aggregate call, Aggregate.Window window) {
        Expr counts = Choices.once(call.clauses().filter());
        List<Expr> values = call.arguments().stream()
                .map(value -> slot(Core.when(
                        counts, Casts.explicit(functions, value, SqlType.FLOAT8), Expr.nothing(SqlType.FLOAT8))))
                .toList();
        var untilEnd = new Aggregate.Window(
                window.partition(), window.order(), window.frame().fromFirstRow());
        return new Fold(
                Expr.text(FloatAggregates.nameInMoments(call)),
                values,
                List.of(slot(count(untilEnd)), slot(count(window))),
                slot(
                        window.partition().isEmpty()
                                ? Expr.integer(0)
                                : Aggregate.numbering(
                                        AggregateFunction.DENSE_RANK,
                                        window.partition().stream()
                                                .map(SortKey::ascending)
                                                .toList())),
                slot(Aggregate.numbering(AggregateFunction.ROW_NUMBER, List.of())
                        .over(new Aggregate.Window(window.partition(), window.order()))),
                new Slot(SqlType.FLOAT8));
    }

    private Expr count(Aggregate.Window window) {
        return WindowFaults.avoided(
                functions,
                Aggregate.numbering(AggregateFunction.COUNT, List.of()).over(window));
    }

    private Expr slot(Expr value) {
        return computed.computeIfAbsent(value, Projection::of).slot();
    }
}
