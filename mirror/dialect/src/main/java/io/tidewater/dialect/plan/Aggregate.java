package io.tidewater.dialect.plan;

import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A call of one of the engine's aggregates or, with a window, window functions. */
public record Aggregate(String function, SqlType type, List<Expr> arguments, Clauses clauses) implements Expr {
    /** The function that tells which keys a row is not grouped by. */
    public static final String GROUPING = "grouping";

    /** Which rows the function sees, and in what order. */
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

    /** The {@code frame} is SQL in which each {@code ?} stands for the next of the {@code offsets}. */
    public record Window(List<Expr> partition, List<SortKey> order, String frame, List<Expr> offsets) {}

    /** A window function without arguments, such as {@code rank}, over all rows. */
    public static Aggregate numbering(String function, List<SortKey> order) {
        return new Aggregate(function, SqlType.INT8, List.of(), Clauses.NONE)
                .over(new Window(List.of(), order, "", List.of()));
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
                : over(new Window(window.partition, keys, window.frame, window.offsets));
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
                    window.frame,
                    window.offsets.stream().map(change).toList());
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
