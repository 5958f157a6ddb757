package io.tidewater.dialect.analysis;

import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.FloatAggregates;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Aggregates of floats over windows, such as running totals. The engine adds a frame's values in a tree, and PostgreSQL one
 * after another, which rounds otherwise. So each partition is collected and gone through in order, and the results are
 * joined to its rows.
 */
final class WindowFolds {
    private static final Pattern START = Pattern.compile("BETWEEN (.*?) AND ");

    /** All that is known of a row for one fold. */
    private record Fold(Expr name, List<Expr> values, List<Expr> frame, Expr partition, Expr place, Slot result) {}

    private final Functions functions;
    private final Map<Expr, Projection> computed = new LinkedHashMap<>();
    private final Map<Aggregate, Fold> folds = new LinkedHashMap<>();
    private final Input from;
    private final List<Expr> where;
    private final boolean correlated;

    WindowFolds(Functions functions, Input from, List<Expr> where, List<Expr> values) {
        this.functions = functions;
        this.from = from;
        this.where = where;
        correlated = Plan.Select.of(
                        from.plan(), where, values.stream().map(Projection::of).toList())
                .isCorrelated();
    }

    static boolean isNeededBy(Expr value) {
        return value.contains(
                part -> part instanceof Aggregate call && call.function().equals(FloatAggregates.FOLD));
    }

    /** The same value over {@link #rows}. All windows are computed in one step, so that they agree on the order of peers. */
    Expr rewrite(Expr value) {
        if (!(value instanceof Aggregate call)) {
            return value.map(this::rewrite);
        } else if (!call.function().equals(FloatAggregates.FOLD)) {
            return slot(call);
        }
        Aggregate.Window window = Objects.requireNonNull(call.clauses().window());
        if (correlated || !(window.frame().isEmpty() || window.frame().endsWith("NO OTHERS"))) {
            return rewrite(FloatAggregates.foldEachFrame(functions, call));
        }
        return Casts.explicit(functions, folds.computeIfAbsent(call, _ -> fold(call, window)).result, call.type());
    }

    /** The rows, in the order of the first window that is folded. */
    Input rows() {
        Input windowed = from.beside(where, List.copyOf(computed.values()));
        if (folds.isEmpty()) {
            return new Input(windowed.plan(), FromNamespace.EMPTY);
        }
        var table = new CommonTable(windowed.plan());
        List<Slot> slots = windowed.plan().slots();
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
        Fold first = folds.values().iterator().next();
        return new Input(
                joined,
                FromNamespace.EMPTY,
                List.of(),
                Sequence.by(List.of(SortKey.ascending(first.partition), SortKey.ascending(first.place))));
    }

    private Plan join(Plan rows, Fold fold, CommonTable table) {
        Plan.Reference again = table.refer();
        UnaryOperator<Expr> moved =
                slot -> again.slots().get(table.plan().slots().indexOf(slot));
        Expr partition = moved.apply(fold.partition);
        var groups = new Aggregation(functions, new Input(again, FromNamespace.EMPTY), List.of(List.of(partition)));
        Expr results = groups.rewrite(FloatAggregates.foldPartition(
                functions,
                fold.name,
                fold.values.stream().map(moved).toList(),
                fold.frame.stream().map(moved).toList(),
                moved.apply(fold.place)));
        Projection key = Projection.of(groups.rewrite(partition));
        Projection array = Projection.of(results);
        Plan arrays = Plan.Select.of(groups.plan(List.of()), List.of(), List.of(key, array));
        var element = new NamedValue("", Core.unnest(array.slot()));
        Projection place = Projection.of(Rows.ordinality(functions, List.of(element)));
        Projection owner = Projection.of(key.slot());
        Plan elements =
                Plan.Select.of(arrays, List.of(), List.of(owner, place, new Projection(fold.result, element.value())));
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
                .skip(1)
                .map(value -> slot(Core.when(
                        counts, Casts.explicit(functions, value, SqlType.FLOAT8), Expr.nothing(SqlType.FLOAT8))))
                .toList();
        Matcher start = START.matcher(window.frame());
        boolean startsAtOffset = start.find() && start.group(1).contains("?");
        var untilEnd = new Aggregate.Window(
                window.partition(),
                window.order(),
                start.replaceFirst("BETWEEN UNBOUNDED PRECEDING AND "),
                window.offsets()
                        .subList(startsAtOffset ? 1 : 0, window.offsets().size()));
        return new Fold(
                call.arguments().getFirst(),
                values,
                List.of(slot(count(untilEnd)), slot(count(window))),
                slot(
                        window.partition().isEmpty()
                                ? Expr.integer(0)
                                : Aggregate.numbering(
                                        "dense_rank",
                                        window.partition().stream()
                                                .map(SortKey::ascending)
                                                .toList())),
                slot(Aggregate.numbering("row_number", List.of())
                        .over(new Aggregate.Window(window.partition(), window.order(), "", List.of()))),
                new Slot(SqlType.FLOAT8));
    }

    private Expr count(Aggregate.Window window) {
        return functions.resolve("count", List.of()).build(new Aggregate.Clauses(false, List.of(), Core.TRUE, window));
    }

    private Expr slot(Expr value) {
        return computed.computeIfAbsent(value, Projection::of).slot();
    }
}
