package io.tidewater.query.table;

import io.tidewater.dialect.Relation.Name;
import io.tidewater.dialect.Translator;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.query.view.StoredTable;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A statement that writes rows of the mirror's own tables. A name's schema is empty where the search path is to supply it. */
public sealed interface TableCommand {
    String tag();

    /** The relations that it changes, and that must exist. */
    List<Name> targets();

    default boolean createsTemporary() {
        return switch (this) {
            case Create create -> create.name.schema().equals(StoredTable.TEMPORARY);
            case Refused refused -> refused.creates && refused.name.schema().equals(StoredTable.TEMPORARY);
            default -> false;
        };
    }

    /** What it writes, for the translator. */
    default Optional<String> rows() {
        return Optional.empty();
    }

    /**
     * Also for a table that lists its columns, whose query then only gives their types.
     *
     * @param columns the names of the first columns
     * @param query stands behind spaces, so that errors point at the right place
     */
    record Create(
            String tag,
            Name name,
            boolean ifNotExists,
            boolean materialized,
            List<String> columns,
            Set<String> notNull,
            String query,
            boolean withData)
            implements TableCommand {
        @Override
        public List<Name> targets() {
            return List.of();
        }

        @Override
        public Optional<String> rows() {
            return Optional.of(Translator.rowsWrittenBy(query));
        }
    }

    sealed interface OfOne extends TableCommand {
        Name name();

        @Override
        default List<Name> targets() {
            return List.of(name());
        }
    }

    /** @param columns empty if it lists none */
    record Insert(String tag, Name name, List<String> columns, String statement, Optional<Constants> constants)
            implements OfOne {
        @Override
        public Optional<String> rows() {
            return Optional.of(Translator.rowsWrittenBy(statement));
        }
    }

    record Delete(String tag, Name name, String statement) implements OfOne {
        @Override
        public Optional<String> rows() {
            return Optional.of(Translator.rowsWrittenBy(statement));
        }
    }

    /** @param columns empty for all */
    record CopyIn(String tag, Name name, List<String> columns, CopyOptions options) implements OfOne {}

    record Refresh(String tag, Name name, boolean withData) implements OfOne {}

    record Truncate(String tag, List<Name> targets) implements TableCommand {}

    /** It has nothing to do, since each file has its statistics. */
    record Analyze(String tag, List<Name> targets) implements TableCommand {}

    /** One that fails with this error, unless it would change the source's objects and so gets 25006. */
    record Refused(String tag, Name name, boolean creates, PgException error) implements TableCommand {
        @Override
        public List<Name> targets() {
            return creates ? List.of() : List.of(name);
        }
    }
}
