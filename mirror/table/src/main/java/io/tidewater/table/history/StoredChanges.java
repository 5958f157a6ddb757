package io.tidewater.table.history;

import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.RowBlock;
import java.util.List;

/** A row group of a segment, read from the store whenever it is asked for. */
public record StoredChanges(TableSchema table, RowGroup group, ByteSource bytes) implements Endings.Changes {
    /** Makes one request. */
    public static List<Endings.Changes> of(TableSchema table, DataFile segment, ByteSource bytes) {
        return FileIndex.read(segment, bytes).rowGroups().stream()
                .<Endings.Changes>map(group -> new StoredChanges(table, group, bytes))
                .toList();
    }

    @Override
    public KeyRange range() {
        return group.keys();
    }

    @Override
    public Keys keys() {
        return group.readKeys(bytes, table);
    }

    @Override
    public RowBlock take(int[] rows) {
        return group.read(bytes, HistoryColumns.OF_CHANGE).take(rows);
    }
}
