package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.ColumnVector;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** What one row group of a table's largest file says about an index that is yet to be built. */
record IndexSample(long tableRows, RowGroup group, ByteSource source, Column column) {
    /** With fewer values than one in so many rows, most row groups hold each, and a query returns much of what it reads. */
    private static final int ROWS_PER_VALUE = 16;

    /** A file id and a row number. */
    private static final int POINTER_BYTES = 4;

    /** Sorting by another column spoils the order that makes keys and times small. */
    private static final int DISORDER_BYTES = 2;

    /** The table has at least one file. */
    static IndexSample take(Workbench bench, TableState table, Column column) {
        DataFile file = table.files().values().stream()
                .map(TargetFile::file)
                .max(Comparator.comparing((DataFile candidate) -> candidate.has(column))
                        .thenComparingInt(DataFile::rows))
                .orElseThrow();
        ByteSource source = ByteSource.of(bench.environment(), bench.store(), file);
        List<RowGroup> groups = FileIndex.read(file, source).rowGroups();
        RowGroup group = groups.get((groups.size() - 1) / 2);
        return new IndexSample(table.liveRows(), group, source, column);
    }

    /** False too if the values take more than so many bytes. */
    boolean isSelective(long mostBytes) {
        List<ColumnChunk> chunks = group.chunks(List.of(column));
        if (chunks.stream().anyMatch(chunk -> chunk.length() > mostBytes)) {
            return false;
        }
        ByteSource fetched = source.gathered(chunks);
        if (group.decodedBytes(fetched, column) > mostBytes) {
            return false;
        }
        ColumnVector values = group.read(fetched, column);
        long distinct = IntStream.range(0, values.size())
                .mapToObj(values::value)
                .filter(Objects::nonNull)
                .distinct()
                .count();
        return distinct * ROWS_PER_VALUE >= values.size() - values.nullCount();
    }

    long estimatedBytes(Collection<Integer> heldColumnIds) {
        double stored = heldColumnIds.stream()
                .map(group::chunk)
                .filter(Objects::nonNull)
                .mapToLong(ColumnChunk::length)
                .sum();
        return (long) (tableRows * (stored / group.rows() + DISORDER_BYTES * heldColumnIds.size() + POINTER_BYTES));
    }
}
