package io.tidewater.table.source;

import io.tidewater.base.Json;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.Generation;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Gives a further source's tables the mirror's names and oids, and takes those away again for the source's own readers. */
public final class TableRenaming {
    /** The topic that keeps what a table's or a column's attributes were, and a column's type. */
    private static final String ORIGINAL = "at_source";

    private static final String TYPE = "type_name";

    /** Those of {@code default}, {@code C} and {@code POSIX} are the same in every database. */
    private static final Set<Long> COMMON_COLLATIONS = Set.of(0L, 100L, 950L, 951L);

    private final SourceScope source;
    private final SqlNames names;

    public TableRenaming(SourceScope source) {
        this.source = source;
        names = new SqlNames(source);
    }

    public TableSchema inMirror(TableSchema table) {
        Attributes own = table.attributes();
        Attributes renamed = replaced(own, "oid", oid -> Long.toString(source.oid(Long.parseLong(oid))));
        renamed = replaced(renamed, "generated", _ -> json(GeneratedColumn.of(own), this::generated));
        renamed = replaced(renamed, "generations", _ -> json(Generation.of(table), this::generation));
        return with(table, source.schema(table.namespace()), this::column, renamed);
    }

    public TableSchema atSource(TableSchema table) {
        return source.isFirst()
                ? table
                : with(
                        table,
                        source.schemaAtSource(table.namespace()).orElseThrow(),
                        column -> with(
                                column,
                                column.attributes()
                                        .get(ORIGINAL + "." + TYPE)
                                        .orElse(column.type().sourceName()),
                                restored(column.attributes()).with(TYPE, Optional.empty())),
                        restored(table.attributes()));
    }

    public static boolean isCommonCollation(long id) {
        return COMMON_COLLATIONS.contains(id);
    }

    /** The mirror's id for one of a source's collations. */
    public static long collation(SourceScope source, long id) {
        return isCommonCollation(id) ? id : source.oid(id);
    }

    private Column column(Column column) {
        String type = names.inType(column.type().sourceName());
        return with(
                column,
                type,
                replaced(column.attributes(), "collation", id -> Long.toString(collation(source, Long.parseLong(id))))
                        .with(
                                ORIGINAL + "." + TYPE,
                                Optional.of(column.type().sourceName()).filter(own -> !own.equals(type))));
    }

    private GeneratedColumn generated(GeneratedColumn column) {
        return new GeneratedColumn(
                column.id(),
                column.name(),
                names.inType(column.type()),
                expression(column.expression()),
                column.calls().stream()
                        .map(call -> new SourceFunction.Ref(
                                source.oid(call.oid()), source.schema(call.namespace()), call.name()))
                        .toList(),
                column.stored());
    }

    private Generation generation(Generation column) {
        return new Generation(column.id(), expression(column.expression()), collation(source, column.collation()));
    }

    private Optional<String> expression(Optional<String> printed) {
        return printed.filter(sql -> names.obstacle(sql).isEmpty()).map(names::inType);
    }

    private static <T> String json(List<T> items, UnaryOperator<T> renaming) {
        return Json.text(items.stream().map(renaming).toList());
    }

    private static Attributes replaced(Attributes attributes, String name, UnaryOperator<String> renaming) {
        Optional<String> own = attributes.get(name);
        return own.isEmpty()
                ? attributes
                : attributes.with(ORIGINAL + "." + name, own).with(name, own.map(renaming));
    }

    private static Attributes restored(Attributes attributes) {
        Map<String, String> all =
                new HashMap<>(attributes.withTopic(ORIGINAL, Attributes.NONE).values());
        all.putAll(attributes.topic(ORIGINAL).values());
        return Attributes.of(all);
    }

    private static TableSchema with(
            TableSchema table, String namespace, UnaryOperator<Column> columns, Attributes attributes) {
        return new TableSchema(
                table.id(),
                table.version(),
                namespace,
                table.name(),
                table.columns().stream().map(columns).toList(),
                table.keyColumnIds(),
                attributes);
    }

    private static Column with(Column column, String typeName, Attributes attributes) {
        ColumnType type = column.type();
        return new Column(
                column.id(),
                column.name(),
                new ColumnType(type.kind(), type.precision(), type.scale(), typeName),
                column.nullable(),
                column.initialDefault(),
                attributes);
    }
}
