package io.tidewater.table.parquet;

import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.Scratch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A run of a file's rows, one column of which is the unit of reading. Columns are found by id and returned under the
 * type asked for. One that the file lacks reads as its {@link FormerColumn}, or else as its initial default.
 * The rows of one key may straddle two groups.
 *
 * @param object the one that holds its file, to be named if that is damaged; empty before it is stored
 * @param chunks in the order of the file's columns
 */
public record RowGroup(String object, int index, int firstRow, int rows, KeyRange keys, List<ColumnChunk> chunks) {
    private record Constant(ColumnType type, Optional<Value> value) {}

    public RowGroup {
        chunks = List.copyOf(chunks);
    }

    public int endRow() {
        return firstRow + rows;
    }

    /** Roughly the heap that it keeps alive. */
    public long retainedBytes() {
        return 200 + 160L * chunks.size();
    }

    /** The size of its chunks together. */
    public int length() {
        return chunks.stream().mapToInt(ColumnChunk::length).sum();
    }

    public @Nullable ColumnChunk chunk(int columnId) {
        return DataFile.withColumnId(chunks, columnId, chunk -> chunk.stats().columnId());
    }

    public ColumnStats stats(Column column) {
        ColumnChunk chunk = chunk(column.id());
        return chunk == null
                ? former(column)
                        .map(former -> stats(former.column()).converted(column))
                        .orElseGet(() -> ColumnStats.ofDefault(column, rows))
                : chunk.stats().widenedTo(column.type());
    }

    /** Reads exactly the column's chunk, or nothing if there is none, and verifies its checksum. */
    public ColumnVector read(ByteSource source, Column column) {
        return read(source, column, Scratch.NONE, Scratch.NONE);
    }

    /**
     * The same into borrowed arrays. NULLs and the offsets of a dictionary's entries are never borrowed.
     *
     * @param numbers lends those for longs and for a dictionary's codes
     * @param strings lends those for byte strings
     */
    public ColumnVector read(ByteSource source, Column column, Scratch numbers, Scratch strings) {
        ColumnChunk chunk = chunk(column.id());
        if (chunk == null) {
            return former(column)
                    .map(former -> ColumnVector.converted(read(source, former.column()), former))
                    .orElseGet(() -> ColumnVector.repeat(
                            column.type(), column.initialDefault().orElse(null), rows));
        }
        try {
            return ChunkDecoder.decode(chunk, source, rows, column, numbers, strings);
        } catch (CorruptDataException e) {
            throw e.in(object);
        }
    }

    private Optional<FormerColumn> former(Column column) {
        return FormerColumn.storedIn(id -> chunk(id) != null, column);
    }

    /** The chunk that a read of the column decodes. */
    private @Nullable ColumnChunk chunkFor(Column column) {
        ColumnChunk chunk = chunk(column.id());
        return chunk != null
                ? chunk
                : former(column).map(former -> chunkFor(former.column())).orElse(null);
    }

    /** About the heap that the column's strings take once read. It reads the chunk, and decodes nothing. */
    public long decodedBytes(ByteSource source, Column column) {
        ColumnChunk chunk = chunkFor(column);
        try {
            return chunk == null || column.type().isLong() ? 0 : ChunkDecoder.pageBytes(chunk, source, column);
        } catch (CorruptDataException e) {
            throw e.in(object);
        }
    }

    /** Those of the columns that the file has. */
    public List<ColumnChunk> chunks(List<Column> columns) {
        return columns.stream().map(this::chunkFor).filter(Objects::nonNull).toList();
    }

    /** Chunks that lie close together take one read. Columns that the file lacks share a vector if they read alike. */
    public RowBlock read(ByteSource source, List<Column> columns) {
        ByteSource fetched = source.gathered(chunks(columns));
        Map<Constant, ColumnVector> constants = new HashMap<>();
        return new RowBlock(columns.stream()
                .map(column -> chunkFor(column) == null
                        ? constants.computeIfAbsent(
                                new Constant(column.type(), column.initialDefault()), _ -> read(fetched, column))
                        : read(fetched, column))
                .toList());
    }

    public Keys readKeys(ByteSource source, TableSchema table) {
        return KeyEncoding.of(table).keys(read(source, table.keyColumns()).columns());
    }
}
