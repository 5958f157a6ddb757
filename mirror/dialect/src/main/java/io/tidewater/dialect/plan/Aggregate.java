package io.tidewater.dialect.plan;

import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A call of an aggregate or, with a window, of a window function. */
public record Aggregate(AggregateFunction function, SqlType type, List<Expr> arguments, Clauses clauses)
        implements Expr {
    /**
     * Which rows the function sees, and in what order.
     *
     * @param distinct whether it sees one row for each value of the one sort key or, without an order, of the argument
     */
    public record Clauses(
            boolean distinct,
            List<SortKey> order,
            Expr filter,
            @Nullable Window window) {
        public static final Clauses NONE = new Clauses(false, List.of(), Core.TRUE, null);

        public Clauses ordered(List<SortKey> keys) {
            return new Clauses(distinct, keys, filter, window);
        }

        /** Without DISTINCT and ORDER BY. */
        public Clauses plain() {
            return new Clauses(false, List.of(), filter, window);
        }
    }

    public record Window(List<Expr> partition, List<SortKey> order, WindowFrame frame) {
        public Window(List<Expr> partition, List<SortKey> order) {
            this(partition, order, WindowFrame.DEFAULT);
        }

        /** What its rows are sorted by. */
        public List<SortKey> keys() {
            return Stream.concat(partition.stream().map(SortKey::ascending), order.stream())
                    .toList();
        }
    }

    /** A window function without arguments, such as {@code rank}, over all rows. */
    public static Aggregate numbering(AggregateFunction function, List<SortKey> order) {
        return new Aggregate(function, SqlType.INT8, List.of(), Clauses.NONE).over(new Window(List.of(), order));
    }

    /** The expression with each of its outermost aggregates replaced. */
    public static Expr replaceIn(Expr value, Function<Aggregate, Expr> change) {
        if (value instanceof Aggregate call) {
            return change.apply(call);
        }
        return value.contains(Aggregate.class::isInstance) ? value.map(child -> replaceIn(child, change)) : value;
    }

    public Aggregate over(Window window) {
        return new Aggregate(
                function, type, arguments, new Clauses(clauses.distinct, clauses.order, clauses.filter, window));
    }

    /** That of its window, if it has one. */
    public List<SortKey> order() {
        return clauses.window == null ? clauses.order : clauses.window.order;
    }

    /** With another {@link #order}. */
    public Aggregate ordered(List<SortKey> keys) {
        Window window = clauses.window;
        return window == null
                ? new Aggregate(function, type, arguments, clauses.ordered(keys))
                : over(new Window(window.partition, keys, window.frame));
    }

    /** Whether it rounds after each row as PostgreSQL does, because the query gives the rows an order or a frame. */
    public boolean takesFloatsInTurn() {
        Window window = clauses.window;
        return function.addsFloats() && (!order().isEmpty() || (window != null && !window.frame.isDefault()));
    }

    /** Another function under the same clauses. */
    public Aggregate calling(AggregateFunction other, List<Expr> others) {
        return new Aggregate(other, type, others, clauses);
    }

    public boolean isWindowed() {
        return clauses.window != null;
    }

    @Override
    public Expr map(UnaryOperator<Expr> change) {
        Window window = clauses.window;
        if (window != null) {
            window = new Window(
                    window.partition.stream().map(change).toList(),
                    SortKey.map(window.order, change),
                    window.frame.map(change));
        }
        var changed =
                new Clauses(clauses.distinct, SortKey.map(clauses.order, change), change.apply(clauses.filter), window);
        return new Aggregate(function, type, arguments.stream().map(change).toList(), changed);
    }

    @Override
    public List<Expr> children() {
        List<Expr> children = new ArrayList<>();
        var _ = map(child -> {
            children.add(child);
            return child;
        });
        return children;
    }
}
