package io.tidewater.source.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.tidewater.source.storage.KeyRange;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.util.List;
import java.util.Map;

/**
 * A table and where its rows are. No DDL rewrites rows: each row names the layout that it was written in.
 *
 * @param storageId the prefix of its keys; TRUNCATE moves on to a fresh one
 * @param layouts every layout that a row may have, the current one last
 * @param writtenDefaults by column id, a default as it was before its column's type rounded or cut it. Once the column is
 *     widened, new rows get more of it than old rows have. It is kept only where that can matter.
 */
public record Table(
        TableSchema schema,
        int storageId,
        List<List<Slot>> layouts,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, String> writtenDefaults) {
    private static final int TABLE_BYTES = 300;
    private static final int COLUMN_BYTES = 150;
    private static final int SLOT_BYTES = 40;

    /** One column's place in a stored row. */
    public record Slot(int columnId, boolean longValued) {}

    public static Table empty(TableSchema schema, int storageId) {
        return new Table(schema, storageId, List.of(layoutOf(schema)), Map.of());
    }

    public static KeyRange rangeOf(int storageId) {
        return KeyRange.prefixed(Ints.toByteArray(storageId));
    }

    public String name() {
        return schema.name();
    }

    public List<Column> columns() {
        return schema.columns();
    }

    /** An id that no column of this table has had. */
    public int nextColumnId() {
        return layouts.stream()
                        .flatMap(List::stream)
                        .mapToInt(Slot::columnId)
                        .max()
                        .orElse(0)
                + 1;
    }

    public Table altered(String newName, List<Column> newColumns) {
        TableSchema next = new TableSchema(
                schema.id(), schema.version() + 1, schema.namespace(), newName, newColumns, schema.keyColumnIds());
        List<Slot> layout = layoutOf(next);
        return new Table(
                next,
                storageId,
                layout.equals(layouts.getLast())
                        ? layouts
                        : ImmutableList.<List<Slot>>builder()
                                .addAll(layouts)
                                .add(layout)
                                .build(),
                ImmutableMap.copyOf(Maps.filterKeys(
                        writtenDefaults, id -> newColumns.stream().anyMatch(column -> column.id() == id))));
    }

    /** Without the layouts that came and went since an earlier version, for changes between which no row was written. */
    public Table withLayoutsSince(Table earlier) {
        return layouts.size() <= earlier.layouts.size() + 1
                ? this
                : new Table(
                        schema,
                        storageId,
                        ImmutableList.<List<Slot>>builder()
                                .addAll(earlier.layouts)
                                .add(layouts.getLast())
                                .build(),
                        writtenDefaults);
    }

    public Table withWrittenDefaults(Map<Integer, String> more) {
        return new Table(
                schema,
                storageId,
                layouts,
                ImmutableMap.<Integer, String>builder()
                        .putAll(writtenDefaults)
                        .putAll(more)
                        .buildOrThrow());
    }

    /** All that capture needs. The layouts would make the log of many changes to one table grow as their square. */
    public Table withoutLayouts() {
        return new Table(schema, storageId, List.of(), Map.of());
    }

    /** About what it takes in the heap, or as JSON. */
    public long bytes() {
        long bytes = TABLE_BYTES;
        for (Column column : columns()) {
            bytes += COLUMN_BYTES + column.name().length();
            if (column.initialDefault().orElse(null) instanceof Value.OfBytes(byte[] text)) {
                bytes += 2L * text.length;
            }
        }
        for (List<Slot> layout : layouts) {
            bytes += (long) SLOT_BYTES * layout.size();
        }
        for (String written : writtenDefaults.values()) {
            bytes += written.length();
        }
        return bytes;
    }

    public Table truncated(int newStorageId) {
        return new Table(schema, newStorageId, layouts, writtenDefaults);
    }

    private static List<Slot> layoutOf(TableSchema schema) {
        return schema.columns().stream()
                .map(column -> new Slot(column.id(), column.type().isLong()))
                .toList();
    }
}
