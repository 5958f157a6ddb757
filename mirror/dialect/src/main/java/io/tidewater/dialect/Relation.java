package io.tidewater.dialect;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SourceFunction;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Something that a query can select from. */
public sealed interface Relation {
    String schema();

    String name();

    /**
     * Rows that a scan delivers: a mirrored table, its change feed or a system table.
     *
     * @param primaryKey the ids of its columns; empty if there is none
     */
    record Table(String schema, String name, List<Attribute> columns, List<Integer> primaryKey) implements Relation {}

    /**
     * A column of a table that no scan delivers. Its {@code id} gives its place among the others.
     *
     * @param expression in PostgreSQL's dialect, over the other columns; null if a query that uses it must fail
     * @param stored whether the source computes it as each row is written, and not as it is read
     */
    record Computed(
            int id,
            String name,
            SqlType type,
            @Nullable String expression,
            List<SourceFunction.Ref> calls,
            boolean stored,
            Standing standing) {
        /** Whether the expression gives the values that the source has stored. */
        public enum Standing {
            SOUND,
            UNCHECKED,
            DIFFERING,
            /** It has no expression, since it is a {@code regclass} or the like. */
            NAMING
        }
    }

    /** A column that the table has at the source alone. Its {@code id} gives its place among the others.
     *
     * @param difference what keeps it from being one column of all shards, if it is not excluded by choice
     */
    record Excluded(int id, String name, Optional<String> difference) {
        public Excluded(int id, String name) {
            this(id, name, Optional.empty());
        }
    }

    /** One of the server's own views, as a query in PostgreSQL's dialect. */
    record View(String schema, String name, String sql) implements Relation {}

    /**
     * A view of the source. Its query can read its {@code inputs} and nothing else, and of the source's functions use its {@code calls}.
     *
     * @param invoker whether its reader needs grants on its inputs
     * @param barrier whether its reader's conditions may see only the rows that it shows
     */
    record SourceView(
            String schema,
            String name,
            String sql,
            List<ResultColumn> columns,
            List<Bound> inputs,
            List<SourceFunction.Ref> calls,
            boolean invoker,
            boolean barrier)
            implements Relation {
        public static PgException refusal(String view, String reason) {
            return new PgException(
                    SqlState.FEATURE_NOT_SUPPORTED, "view \"%s\" cannot be read here: %s".formatted(view, reason));
        }
    }

    /**
     * A view that a user has created in the mirror.
     *
     * @param literals how its quoted literals were read at its creation
     * @param invoker whether its reader needs grants on its inputs
     */
    record OwnView(
            String schema,
            String name,
            String sql,
            List<String> columns,
            List<Mention> inputs,
            Conventions.Times literals,
            boolean invoker,
            boolean barrier)
            implements Relation {}

    /**
     * A relation that a query names.
     *
     * @param written its schema is empty if the search path has found it
     * @param columns those that it had when the query was first analyzed
     */
    record Mention(Name written, Name meant, List<String> columns) {}

    record Name(String schema, String name) {}

    /**
     * The rows of a table that one of its partitions holds.
     *
     * @param condition in PostgreSQL's dialect, over the table's columns
     */
    record Partition(Name table, String schema, String condition, boolean leaf) {}

    /** A relation as a view's query calls it, and as the catalog does now. */
    record Bound(Name then, Name now, List<BoundColumn> columns) {}

    /** @param now empty if the column has been dropped or is not mirrored */
    record BoundColumn(String then, Optional<String> now) {}

    /**
     * A column, which filters know by its {@code id}. Of one that has a {@code domain}, only the type under that is known.
     *
     * @param declared the type that queries see. It differs if the mirror holds only the text of the values.
     * @param number gives its place among the table's stored and computed columns
     */
    record Attribute(int id, String name, SqlType type, long collation, boolean domain, SqlType declared, int number) {
        public Attribute(int id, String name, SqlType type, long collation, boolean domain, SqlType declared) {
            this(id, name, type, collation, domain, declared, Column.place(id));
        }

        public Attribute(int id, String name, SqlType type, long collation) {
            this(id, name, type, collation, false, type);
        }

        public Attribute(int id, String name, SqlType type) {
            this(id, name, type, type.defaultCollation());
        }
    }
}
