package io.tidewater.postgres.audit;

import io.tidewater.postgres.schema.SourceColumn;
import io.tidewater.postgres.schema.SourceTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A table as {@code layout} in {@code outline.sql} gives it.
 *
 * @param schema its oid
 * @param key the primary key, even if the mirror cannot use it
 * @param columns by number, those that are not mirrored too
 */
record Layout(long schema, String name, int lastColumnNumber, List<Integer> key, Map<Integer, Column> columns) {
    record Column(String name, long type, int typmod) {}

    /** In what the known table's columns or key would give wrong answers. A name that has only been given up leads to none. */
    Optional<String> damage(SourceTable known) {
        if (lastColumnNumber != known.lastColumnNumber()
                || !known.columns().stream().allMatch(this::keeps)) {
            return Optional.of("its columns");
        }
        return hasKeyOf(known) ? Optional.empty() : Optional.of("its key");
    }

    boolean hasKeyOf(SourceTable known) {
        return known.key().isEmpty() || key.equals(known.key());
    }

    /** @param knownSchema the oid of the known table's, or zero */
    boolean hasNamesOf(SourceTable known, long knownSchema) {
        return name.equals(known.name())
                && (knownSchema == 0 || schema == knownSchema)
                && known.columns().stream().allMatch(column -> {
                    Column now = columns.get(column.number());
                    return now == null || now.name().equals(column.name());
                });
    }

    boolean keeps(SourceColumn known) {
        Column now = columns.get(known.number());
        return now != null
                && now.type() == known.declaredType()
                && now.typmod() == known.declaredTypmod()
                && (now.name().equals(known.name())
                        || columns.values().stream().noneMatch(it -> it.name().equals(known.name())));
    }
}
