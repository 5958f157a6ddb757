package io.tidewater.query.system;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.util.List;

/** A mirrored table, or its change feed. */
public record Mirrored(TableSchema schema, boolean feed) {
    static final String FEED_SUFFIX = "$changes";

    String name() {
        return feed ? schema.name() + FEED_SUFFIX : schema.name();
    }

    List<Column> columns() {
        return feed ? ChangeColumns.of(schema) : schema.sourceColumns();
    }

    Relation.Table relation() {
        return new Relation.Table(
                schema.namespace(),
                name(),
                columns().stream()
                        .map(column -> new Relation.Attribute(column.id(), column.name(), SqlType.of(column.type())))
                        .toList(),
                feed || schema.hasRowId() ? List.of() : schema.keyColumnIds());
    }
}
