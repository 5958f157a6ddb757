package io.tidewater.table.parquet;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.Predecessor;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A stored Parquet file with at least one row: a whole object, or a range of a pack.
 *
 * @param byColumn whether it has several row groups, with all chunks of a column together
 * @param indexOffset where its {@link FileIndex} starts, counted from the start of the file
 * @param groupBytes roughly the heap that its largest row group takes once decoded
 * @param columns one for each column that the file has
 */
public record DataFile(
        String object,
        long offset,
        int length,
        boolean byColumn,
        int indexOffset,
        int indexLength,
        int rows,
        int groupBytes,
        KeyRange keys,
        List<ColumnStats> columns) {
    public DataFile {
        columns = columns instanceof StoredStats ? columns : List.copyOf(columns);
    }

    public boolean has(Column column) {
        return hasId(column.id());
    }

    private boolean hasId(int columnId) {
        return withColumnId(columns, columnId, ColumnStats::columnId) != null;
    }

    /** What {@link #groupBytes()} would be if the file had all of these columns. */
    public long groupBytesWith(List<Column> wanted) {
        return groupBytes + lackingBytes(wanted);
    }

    /** Roughly the heap that a row group's vectors take for those of the columns that the file lacks. */
    public long lackingBytes(List<Column> wanted) {
        long lacking = wanted.stream().filter(column -> !has(column)).count();
        return lacking * Long.BYTES * Math.min(rows, ParquetWriter.ROW_GROUP_ROWS);
    }

    /** What the file has in the place of a column that it lacks. */
    public Optional<FormerColumn> former(Column column) {
        return FormerColumn.storedIn(this::hasId, column);
    }

    /** The column under the id and type that the file has it by, or as it is if the file has none of its values. */
    public Column asStored(Column column) {
        return has(column)
                ? column
                : former(column).map(former -> asStored(former.column())).orElse(column);
    }

    /** Whether it has values of the column under an earlier id that nothing converts, as format 3 left some changes of type. */
    public boolean strands(Column column) {
        if (has(column)) {
            return false;
        }
        return FormerColumn.of(column)
                .map(former -> strands(former.column()))
                .orElseGet(() -> column.id() >= Column.ID_STEP
                        && !Predecessor.isUnstored(column)
                        && columns.stream()
                                .anyMatch(stats -> stats.columnId() < column.id()
                                        && Column.place(stats.columnId()) == Column.place(column.id())
                                        && stats.nullCount() < rows));
    }

    /** The statistics of what reading the column gives, also where the file lacks it or has a narrower type. */
    public ColumnStats stats(Column column) {
        ColumnStats stats = withColumnId(columns, column.id(), ColumnStats::columnId);
        return stats == null
                ? former(column)
                        .map(former -> stats(former.column()).converted(column))
                        .orElseGet(() -> ColumnStats.ofDefault(column, rows))
                : stats.widenedTo(column.type());
    }

    /** Searches backward from where the column would be if none had been dropped, since each step may miss the cache. */
    static <T> @Nullable T withColumnId(List<T> items, int columnId, ToIntFunction<T> idOf) {
        int size = items.size();
        int likeliest = Math.clamp(columnId - 1L, 0, Math.max(0, size - 1));
        for (int step = 0; step < size; step++) {
            T item = items.get(step <= likeliest ? likeliest - step : step);
            if (idOf.applyAsInt(item) == columnId) {
                return item;
            }
        }
        return null;
    }

    /** Whether a column cannot be fetched without the others in a few requests. */
    public boolean isInterleaved() {
        return !byColumn && rows > ParquetWriter.ROW_GROUP_ROWS;
    }

    public DataFile with(List<ColumnStats> stats) {
        return new DataFile(object, offset, length, byColumn, indexOffset, indexLength, rows, groupBytes, keys, stats);
    }

    /** The same bytes in another place. */
    public DataFile at(String newObject, long newOffset) {
        return new DataFile(
                newObject, newOffset, length, byColumn, indexOffset, indexLength, rows, groupBytes, keys, columns);
    }

    public void writeWithoutObject(ByteOutput out) {
        out.writeVarLong(offset);
        if (byColumn) {
            // No file is empty, so this cannot be taken for a length.
            out.writeVarLong(0);
        }
        out.writeVarLong(length);
        out.writeVarLong(indexOffset);
        out.writeVarLong(indexLength);
        out.writeVarLong(rows);
        out.writeVarLong(groupBytes);
        keys.writeTo(out);
        out.writeSized(StoredStats.encode(columns));
    }

    public static DataFile readFrom(ByteInput in, String object) {
        long offset = in.readVarLong();
        int length = in.readVarInt();
        boolean byColumn = length == 0;
        return new DataFile(
                object,
                offset,
                byColumn ? in.readVarInt() : length,
                byColumn,
                in.readVarInt(),
                in.readVarInt(),
                in.readVarInt(),
                in.readVarInt(),
                KeyRange.readFrom(in),
                new StoredStats(in.readSized()));
    }

    /** Where its standard footer begins. */
    public int footerOffset() {
        return indexOffset + indexLength;
    }
}
