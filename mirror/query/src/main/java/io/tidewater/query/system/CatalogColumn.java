package io.tidewater.query.system;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.collation.CollationAttributes;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Generation;
import io.tidewater.table.schema.NamingColumn;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A column as {@code pg_attribute} shows it.
 *
 * @param type the one under its domain, if it has one
 * @param generation the expression of a column that is not stored here
 */
record CatalogColumn(
        String name,
        SqlType type,
        int modifier,
        boolean notNull,
        long collation,
        @Nullable String generation) {
    CatalogColumn(String name, SqlType type, int modifier) {
        this(name, type, modifier, false, TypeRows.collation(type), null);
    }

    static CatalogColumn of(Column column, boolean constrained) {
        SqlType type = SqlType.of(column.type());
        return new CatalogColumn(
                column.name(),
                type,
                column.attributes().get("modifier").map(Integer::valueOf).orElse(type.modifier()),
                constrained && !column.nullable(),
                CollationAttributes.of(column).orElse(TypeRows.collation(type)),
                null);
    }

    /**
     * By their numbers at the source. A column of which the mirror has neither the values nor the expression is left out,
     * like an excluded one, so that pg_dump does not ask for it.
     */
    static NavigableMap<Integer, CatalogColumn> of(TableSchema table) {
        NavigableMap<Integer, CatalogColumn> columns = new TreeMap<>();
        table.sourceColumns().forEach(column -> columns.put(Column.place(column.id()), of(column, true)));
        for (NamingColumn column : NamingColumn.of(table)) {
            SqlType type = SqlType.parse(column.type());
            columns.put(column.id(), new CatalogColumn(column.name(), type, -1, column.notNull(), 0, null));
        }
        Map<Integer, Generation> declared = new HashMap<>();
        Generation.of(table).forEach(generation -> declared.put(generation.id(), generation));
        for (Relation.Computed column : new Mirrored(table, false).unloggedGenerations()) {
            SqlType type = column.type();
            Generation generation = declared.getOrDefault(
                    column.id(),
                    new Generation(column.id(), Optional.ofNullable(column.expression()), TypeRows.collation(type)));
            generation
                    .expression()
                    .ifPresent(expression -> columns.put(
                            column.id(),
                            new CatalogColumn(
                                    column.name(), type, type.modifier(), false, generation.collation(), expression)));
        }
        return columns;
    }

    /** By their numbers at the source. */
    static NavigableMap<Integer, CatalogColumn> of(SourceView view) {
        NavigableMap<Integer, CatalogColumn> columns = new TreeMap<>();
        MirroredViews.columns(view)
                .forEach(column -> columns.put(
                        columns.size() + 1, new CatalogColumn(column.name(), column.type(), column.modifier())));
        return columns;
    }
}
