package io.tidewater.scan.chunk;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** The columns that some chunks hold. The table's key is always among them, since replaced rows are found by it. */
public final class ChunkLayout {
    private final List<Column> keyColumns;
    private final List<Column> columns;
    private final ImmutableIntArray ids;
    private final KeyEncoding keys;
    private final int firstKeyPlace;

    public ChunkLayout(TableSchema table, IntPredicate holds) {
        keyColumns = table.keyColumns();
        columns = table.columns().stream()
                .filter(column ->
                        holds.test(column.id()) || table.keyColumnIds().contains(column.id()))
                .toList();
        ids = ImmutableIntArray.copyOf(columns.stream().mapToInt(Column::id));
        keys = new KeyEncoding(columns, table.keyColumnIds());
        firstKeyPlace = placeOf(table.keyColumnIds().getFirst());
    }

    public List<Column> columns() {
        return columns;
    }

    public ImmutableIntArray ids() {
        return ids;
    }

    public boolean holds(int columnId) {
        return placeOf(columnId) >= 0;
    }

    public boolean holdsAll(ImmutableIntArray columnIds) {
        for (int i = 0; i < columnIds.length(); i++) {
            if (!holds(columnIds.get(i))) {
                return false;
            }
        }
        return true;
    }

    public List<Column> keyColumns() {
        return keyColumns;
    }

    int placeOf(int columnId) {
        return ids.indexOf(columnId);
    }

    int firstKeyPlace() {
        return firstKeyPlace;
    }

    Keys keysOf(DecodedColumn[] ofKey) {
        return keys.keys(Arrays.stream(ofKey).map(DecodedColumn::vector).toList());
    }

    public KeyEncoding keys() {
        return keys;
    }
}
