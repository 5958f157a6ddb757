package io.tidewater.table.access;

import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ExcludedColumn;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** The tables that are mirrored now. What has been excluded since an earlier position is closed there too, to everybody. */
public final class PresentTables {
    private final Attributes database;
    private final Map<Integer, TableSchema> byFirstId = new HashMap<>();
    private final Map<List<String>, TableSchema> byName = new HashMap<>();

    PresentTables(List<TableSchema> tables, Attributes database) {
        this.database = database;
        for (TableSchema table : tables) {
            byFirstId.put(Grants.firstId(table), table);
            byName.put(List.of(table.namespace(), table.name()), table);
        }
    }

    /**
     * Names the table, or a column that is used, if it may have been excluded by a setting or a migration. After a new exclusion,
     * nothing tells that from being dropped.
     *
     * @param then the database's attributes at the table's position
     */
    public Optional<String> leftOut(TableSchema table, Attributes then, IntPredicate usesColumn) {
        return lacking(table, then, usesColumn, () -> ChoiceMarks.mayHaveExcluded(then, database))
                .or(() -> ChoiceMarks.isAhead(database)
                        ? SourceView.oidOf(table).flatMap(oid -> excludedAhead(table, oid, usesColumn))
                        : Optional.empty());
    }

    private Optional<String> excludedAhead(TableSchema table, long oid, IntPredicate usesColumn) {
        return ChoiceMarks.excludesAhead(database, oid, 0)
                ? Optional.of(nameOf(table))
                : firstUsed(
                        table,
                        usesColumn,
                        column -> ChoiceMarks.excludesAhead(database, oid, Column.place(column.id())));
    }

    /** The same, also if it has been dropped. */
    public Optional<String> gone(TableSchema table, Attributes then, IntPredicate usesColumn) {
        return lacking(table, then, usesColumn, () -> true);
    }

    private Optional<String> lacking(
            TableSchema table, Attributes then, IntPredicate usesColumn, BooleanSupplier countsDropped) {
        TableSchema same = byFirstId.get(Grants.firstId(table));
        if (same != null && same.id() == table.id() && same.version() == table.version()) {
            return Optional.empty();
        }
        // Another history may have given its oid and its columns' numbers to others.
        int source = SourceScope.ofId(table.id());
        boolean byNumbers = SourceAccess.identityIn(then, source).equals(SourceAccess.identityIn(database, source));
        TableSchema now = same != null || byNumbers ? same : byName.get(List.of(table.namespace(), table.name()));
        if (now == null) {
            return Optional.of(nameOf(table))
                    .filter(_ -> countsDropped.getAsBoolean() || (byNumbers && isAtSource(table)));
        }
        Predicate<Column> isKept = column -> now.columns().stream()
                .anyMatch(kept -> byNumbers
                        ? Column.place(kept.id()) == Column.place(column.id())
                        : kept.name().equals(column.name()));
        List<ExcludedColumn> excluded = ExcludedColumn.of(now);
        Predicate<Column> isExcluded = column -> excluded.stream()
                .anyMatch(it -> byNumbers
                        ? it.id() == Column.place(column.id())
                        : it.name().equals(column.name()));
        return firstUsed(table, usesColumn, countsDropped.getAsBoolean() ? isKept.negate() : isExcluded);
    }

    private static String nameOf(TableSchema table) {
        return "table \"%s\"".formatted(table.name());
    }

    private static Optional<String> firstUsed(TableSchema table, IntPredicate usesColumn, Predicate<Column> test) {
        return table.sourceColumns().stream()
                .filter(column -> usesColumn.test(column.id()))
                .filter(test)
                .findFirst()
                .map(column -> "column \"%s\" of table \"%s\"".formatted(column.name(), table.name()));
    }

    private boolean isAtSource(TableSchema table) {
        return SourceView.oidOf(table)
                .flatMap(oid -> database.get(SourceAccess.TOPIC + "." + SourceAccess.Kind.RELATION_OUTLINE.entry(oid)))
                .isPresent();
    }
}
