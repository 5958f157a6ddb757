package io.tidewater.query.system;

import com.google.common.collect.Maps;
import io.tidewater.companion.TemporaryRelation;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.collation.CollationAttributes;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.table.schema.CatalogFacts;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.Generation;
import io.tidewater.table.schema.NamingColumn;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A column as {@code pg_attribute} shows it.
 *
 * @param type the one under its domain, if it has one
 * @param generation the expression of a column that is not stored here
 * @param facts see {@link CatalogFacts}
 */
record CatalogColumn(
        String name,
        SqlType type,
        int modifier,
        boolean notNull,
        long collation,
        @Nullable String generation,
        Map<String, String> facts) {
    CatalogColumn(String name, SqlType type, int modifier) {
        this(name, type, modifier, false, TypeRows.collation(type), null, Map.of());
    }

    static CatalogColumn of(Column column) {
        SqlType type = SqlType.of(column.type());
        return new CatalogColumn(
                column.name(),
                type,
                column.attributes().get("modifier").map(Integer::valueOf).orElse(type.modifier()),
                !column.nullable(),
                CollationAttributes.of(column).orElse(TypeRows.collation(type)),
                null,
                CatalogFacts.of(column.attributes()));
    }

    /**
     * By their numbers at the source. A column of which the mirror has neither the values nor the expression is left out,
     * like an excluded one, so that pg_dump does not ask for it.
     */
    static NavigableMap<Integer, CatalogColumn> of(TableSchema table) {
        NavigableMap<Integer, CatalogColumn> columns = new TreeMap<>();
        table.sourceColumns().forEach(column -> columns.put(column.number(), of(column)));
        for (NamingColumn column : NamingColumn.of(table)) {
            SqlType type = SqlType.parse(column.type());
            columns.put(column.id(), new CatalogColumn(column.name(), type, -1, column.notNull(), 0, null, Map.of()));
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
                                    column.name(),
                                    type,
                                    generatedModifier(table, column),
                                    false,
                                    generation.collation(),
                                    expression,
                                    Map.of())));
        }
        return columns;
    }

    /** Of such a column the mirror has only the text of its type. */
    private static int generatedModifier(TableSchema table, Relation.Computed column) {
        try {
            return GeneratedColumn.of(table.attributes()).stream()
                    .filter(declared ->
                            declared.id() == column.id() && column.type().modifier() < 0)
                    .map(declared -> TypeName.parse(TokenCursor.of(declared.type()))
                            .resolve()
                            .typmod())
                    .findFirst()
                    .orElse(column.type().modifier());
        } catch (PgException _) {
            return -1; // The codecs lack its type.
        }
    }

    /** By their numbers at the source. */
    static NavigableMap<Integer, CatalogColumn> of(SourceView view) {
        return ofView(MirroredViews.columns(view));
    }

    static NavigableMap<Integer, CatalogColumn> ofView(List<ResultColumn> columns) {
        return numbered(
                columns.stream().map(column -> new CatalogColumn(column.name(), column.type(), column.modifier())));
    }

    /** The same, with the expressions of the generated columns that are stored here. A dump holds their values instead. */
    static NavigableMap<Integer, CatalogColumn> of(TableSchema table, boolean forDump) {
        NavigableMap<Integer, CatalogColumn> columns = of(table);
        if (!forDump) {
            Generation.of(table)
                    .forEach(declared -> declared.expression()
                            .ifPresent(expression -> columns.computeIfPresent(
                                    declared.id(),
                                    (_, it) -> new CatalogColumn(
                                            it.name,
                                            it.type,
                                            it.modifier,
                                            it.notNull,
                                            it.collation,
                                            expression,
                                            it.facts))));
        }
        return columns;
    }

    CatalogColumn asPlain() {
        return new CatalogColumn(name, type, modifier, notNull, collation, null, facts);
    }

    /** Numbered from 1. */
    static NavigableMap<Integer, CatalogColumn> numbered(Stream<CatalogColumn> columns) {
        NavigableMap<Integer, CatalogColumn> numbered = new TreeMap<>();
        columns.forEach(column -> numbered.put(numbered.size() + 1, column));
        return numbered;
    }

    /** Those of a feed or an index, which have no constraints. */
    static NavigableMap<Integer, CatalogColumn> of(List<Column> columns) {
        return ofIndex(columns.stream().map(column -> of(column)));
    }

    static NavigableMap<Integer, CatalogColumn> ofIndex(Stream<CatalogColumn> columns) {
        return numbered(columns.map(
                it -> new CatalogColumn(it.name, it.type, it.modifier, false, it.collation, null, Map.of())));
    }

    static NavigableMap<Integer, CatalogColumn> of(TemporaryRelation relation) {
        return new TreeMap<>(Maps.transformValues(
                relation.columns(),
                column -> new CatalogColumn(
                        column.declared().name(),
                        column.declared().type(),
                        column.declared().modifier(),
                        column.notNull(),
                        TypeRows.collation(column.declared().type()),
                        null,
                        Map.of("atthasdef", String.valueOf(column.hasDefault())))));
    }

    static NavigableMap<Integer, CatalogColumn> ofSystem(SystemSchema schema, Relation relation) {
        return numbered(schema.columns(relation).stream()
                .map(column -> new CatalogColumn(
                        column.name(), column.type(), column.type().modifier())));
    }
}
