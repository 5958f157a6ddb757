package io.tidewater.dialect.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query as written: a body, and the clauses that may surround any body. */
public record Query(
        List<CommonTable> with,
        boolean recursive,
        Body body,
        List<SortItem> order,
        @Nullable Node limit,
        @Nullable Node offset,
        boolean withTies) {

    public static Query of(Body body) {
        return new Query(List.of(), false, body, List.of(), null, null, false);
    }

    public record CommonTable(String name, List<String> columns, Query query, Inlining inlining) {}

    /** Whether PostgreSQL writes a common table out where it is read, if nothing in the table's own query prevents that. */
    public enum Inlining {
        ALWAYS,
        IF_READ_ONCE,
        NEVER
    }

    /** @param byOperator whether {@code USING} names the order */
    public record SortItem(Node value, boolean descending, boolean nullsFirst, boolean byOperator) {}

    public sealed interface Body {}

    /** Without GROUP BY, {@code groupingSets} is empty. A plain GROUP BY is one set. */
    public record Select(
            boolean distinct,
            List<Node> distinctOn,
            List<Target> targets,
            List<Source> from,
            @Nullable Node where,
            List<List<Node>> groupingSets,
            @Nullable Node having,
            Map<String, Node.Window> windows)
            implements Body {
        /** One without further clauses. */
        public static Select of(List<Target> targets, List<Source> from) {
            return new Select(false, List.of(), targets, from, null, List.of(), null, Map.of());
        }
    }

    public record Target(Node value, @Nullable String alias) {}

    public record Values(List<List<Node>> rows) implements Body {}

    /** @param arms two, or more for a chain of equal unions, which would otherwise nest as deep as it is long */
    public record Combination(SetOperator operator, boolean all, List<Query> arms) implements Body {
        /** All but the last arm. */
        public Query left() {
            return arms.size() == 2
                    ? arms.getFirst()
                    : of(new Combination(operator, all, arms.subList(0, arms.size() - 1)));
        }

        public Query right() {
            return arms.getLast();
        }
    }

    /** A query in parentheses that has clauses of its own. */
    public record Nested(Query query) implements Body {}

    /** The rows that a statement adds to, or takes from, a table of the mirror's own. It is only ever the outermost body. */
    public sealed interface Written extends Body {}

    /** Those that fill a new table. */
    public record Kept(Query rows) implements Written {}

    /** @param columns empty if the statement lists none */
    public record Inserted(Source.Table table, List<String> columns, Query rows) implements Written {}

    public record Deleted(
            Source.Table table,
            List<Source> using,
            @Nullable Node where) implements Written {}

    public enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }
}
