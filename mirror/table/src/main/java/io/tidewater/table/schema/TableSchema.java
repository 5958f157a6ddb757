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
        return keyColumnIds.size() == 1 && keyColumnIds.getFirst() == ROW_ID.id();
    }

    /** The columns that the table has in the source. */
    public List<Column> sourceColumns() {
        return hasRowId() ? columns.subList(0, columns.size() - 1) : columns;
    }

    public List<Column> keyColumns() {
        return keyColumnIds.stream().map(id -> columns.get(indexOf(id))).toList();
    }
}
