package io.tidewater.table.schema;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A table's shape at one position.
 *
 * @param id survives renames, and is never used for another table
 * @param version rises with each change to this table's shape
 * @param namespace the table's SQL schema, such as {@code public}
 * @param keyColumnIds the primary key, in its own order
 */
public record TableSchema(
        int id,
        int version,
        String namespace,
        String name,
        List<Column> columns,
        List<Integer> keyColumnIds,
        Attributes attributes) {
    /** The key that capture adds, as the last column, to a table that has none. Only the change feed shows it. */
    public static final Column ROW_ID =
            new Column(2_000_000_000, "_row_id", ColumnType.of(ColumnType.Kind.BIGINT), false);

    /** The last column of a table that unites those of several shards, and the last of its key. It names a row's shard. */
    public static final Column SHARD =
            new Column(Column.ID_STEP - 1, "_shard", ColumnType.of(ColumnType.Kind.TEXT), false);

    public TableSchema {
        columns = List.copyOf(columns);
        keyColumnIds = List.copyOf(keyColumnIds);
    }

    public TableSchema(
            int id, int version, String namespace, String name, List<Column> columns, List<Integer> keyColumnIds) {
        this(id, version, namespace, name, columns, keyColumnIds, Attributes.NONE);
    }

    /** Where the column stands in {@link #columns}. */
    public int indexOf(int columnId) {
        for (int i = 0; i < columns.size(); i++) {
            if (columns.get(i).id() == columnId) {
                return i;
            }
        }
        throw new IllegalArgumentException("Table %s has no column with id %d".formatted(name, columnId));
    }

    public Optional<Column> column(String columnName) {
        return columns.stream()
                .filter(column -> column.name().equals(columnName))
                .findFirst();
    }

    public Optional<Column> column(int columnId) {
        return columns.stream().filter(column -> column.id() == columnId).findFirst();
    }

    /** Its key and those columns, under version 0, so that DDL on the other columns leaves it equal. */
    public TableSchema reducedTo(Set<Integer> columnIds) {
        List<Column> kept = columns.stream()
                .filter(column -> columnIds.contains(column.id()) || keyColumnIds.contains(column.id()))
                .toList();
        return new TableSchema(id, 0, namespace, name, kept, keyColumnIds, attributes);
    }

    public boolean hasNameOf(TableSchema other) {
        return name.equals(other.name) && namespace.equals(other.namespace);
    }

    public boolean hasRowId() {
        return !keyColumnIds.isEmpty() && keyColumnIds.getFirst() == ROW_ID.id();
    }

    public boolean isSharded() {
        return !keyColumnIds.isEmpty() && keyColumnIds.getLast() == SHARD.id();
    }

    /** Its key, without the shard. */
    public List<Integer> sourceKeyIds() {
        return isSharded() ? keyColumnIds.subList(0, keyColumnIds.size() - 1) : keyColumnIds;
    }

    /** Whether the source has a key that no two of these rows share. */
    public boolean hasSourceKey() {
        return !hasRowId() && !isSharded();
    }

    public TableSchema with(int newVersion, Attributes newAttributes) {
        return new TableSchema(id, newVersion, namespace, name, columns, keyColumnIds, newAttributes);
    }

    /** The columns that the table has in the source, or alike in all shards. */
    public List<Column> sourceColumns() {
        if (isSharded()) {
            return columns.stream()
                    .filter(it -> it.id() < SHARD.id() && !it.isUnshared())
                    .toList();
        }
        return hasRowId() ? columns.subList(0, columns.size() - 1) : columns;
    }

    public List<Column> keyColumns() {
        return keyColumnIds.stream().map(id -> columns.get(indexOf(id))).toList();
    }
}
