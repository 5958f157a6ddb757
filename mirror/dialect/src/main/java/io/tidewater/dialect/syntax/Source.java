package io.tidewater.dialect.syntax;

import io.tidewater.pgsql.lexer.TypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface Source {
    /** The {@code types} are those of a column definition list; otherwise there are none. */
    record Alias(String name, List<String> columns, List<TypeName> types) {}

    record Table(
            @Nullable String database,
            @Nullable String schema,
            String name,
            boolean only,
            @Nullable Alias alias,
            int offset)
            implements Source {}

    record Derived(Query query, boolean lateral, @Nullable Alias alias) implements Source {}

    record Function(Node call, boolean ordinality, @Nullable Alias alias) implements Source {}

    /** {@code TABLESAMPLE}, which keeps each row by a chance in percent. */
    record Sampled(Table table, Node percent) implements Source {}

    /** A join in parentheses, whose tables an alias hides. */
    record Renamed(Source join, Alias alias) implements Source {}

    record Join(JoinType type, Source left, Source right, Condition condition) implements Source {}

    enum JoinType {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }

    sealed interface Condition {}

    record On(Node condition) implements Condition {}

    /** @param alias a name for just these columns */
    record Using(List<String> columns, @Nullable String alias) implements Condition {}

    record Natural() implements Condition {}
}
