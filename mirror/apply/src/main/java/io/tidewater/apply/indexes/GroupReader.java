package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import java.util.List;

/** Reads some columns of a target file, a row group at a time, unless their strings are too long for an index. */
final class GroupReader {
    interface Sink {
        /** Returns whether to go on. */
        boolean accept(RowGroup group, RowBlock rows, int[] live);
    }

    /** Opening a file costs about as much as reading so many rows. */
    static final int ROWS_PER_FILE = 4096;

    private static final int MOST_RANGE_BYTES = 4 << 20;

    private final Workbench bench;
    private final ParquetReader reader;
    private final Mask deleted;
    private final boolean mayBeTooLong;

    GroupReader(Workbench bench, DeleteVectors vectors, TargetFile file) {
        this.bench = bench;
        ByteSource remote = ByteSource.of(bench.environment(), bench.store(), file.file());
        int length = file.file().length();
        reader = ParquetReader.open(
                file.file(), length <= ByteRange.CHEAP_GAP_BYTES ? remote.fetched(0, length) : remote);
        deleted = vectors.mask(file.deletes());
        mayBeTooLong = file.file().groupBytes() > bench.limits().indexedGroupBytes();
    }

    List<RowGroup> groups() {
        return reader.index().rowGroups();
    }

    /** Returns false if the sink has stopped it, or it has met strings that are too long, before they took memory. */
    boolean read(List<RowGroup> groups, List<Column> columns, Sink sink) {
        long most = bench.limits().indexedGroupBytes();
        List<Column> strings = columns.stream()
                .filter(column -> mayBeTooLong && !column.type().isLong())
                .toList();
        if (groups.stream().anyMatch(group -> storedBytes(group, strings) > most)) {
            return false;
        }
        for (List<RowGroup> window :
                Tiers.within(bench.limits().taskBytes() / 16, groups, group -> storedBytes(group, columns))) {
            ByteSource source = fetch(window, columns);
            for (RowGroup group : window) {
                if (strings.stream()
                                .mapToLong(column -> group.decodedBytes(source, column))
                                .sum()
                        > most) {
                    return false;
                }
                var rows = new RowBlock(columns.stream()
                        .map(column -> group.read(source, column))
                        .toList());
                if (!sink.accept(group, rows, deleted.visibleRows(group.firstRow(), group.endRow()))) {
                    return false;
                }
                Entries.letOthersRun();
            }
        }
        return true;
    }

    private static long storedBytes(RowGroup group, List<Column> columns) {
        return group.chunks(columns).stream().mapToLong(ColumnChunk::length).sum();
    }

    /** All at once: a build spends its time waiting for the store otherwise. */
    private ByteSource fetch(List<RowGroup> groups, List<Column> columns) {
        List<ByteRange> ranges = ByteRange.covering(
                groups.stream().flatMap(group -> group.chunks(columns).stream()).toList(),
                ByteRange.CHEAP_GAP_BYTES,
                MOST_RANGE_BYTES);
        return ByteSource.of(
                ranges, bench.request(ranges, range -> reader.source().fetched(range.from(), range.length())));
    }
}
