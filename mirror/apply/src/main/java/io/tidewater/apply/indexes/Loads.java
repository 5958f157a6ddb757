package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Tiers;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Measures the files that an index is to cover. A load is as many as one node sorts in a few seconds. */
final class Loads {
    /** One of some equal shares of a file's row groups. */
    record Share(int place, TargetFile file, int index, int count, long bytes) {
        List<RowGroup> of(List<RowGroup> groups) {
            return groups.subList(groups.size() * index / count, groups.size() * (index + 1) / count);
        }
    }

    /** An entry's file, row and label, and what sorting it takes. */
    private static final int BYTES_PER_ENTRY = 64;

    /** A thread opens so many small files at once. */
    private static final int MOST_FILES = 64;

    private final Limits limits;
    private final long rowBytes;
    private final int copiesOfStrings;
    private final Column indexed;

    Loads(Limits limits, TableSchema table, IndexDefinition index) {
        this.limits = limits;
        indexed = table.column(index.columnId()).orElseThrow();
        List<Column> held = index.heldColumns(table);
        rowBytes = BYTES_PER_ENTRY + (long) Long.BYTES * held.size();
        copiesOfStrings = held.stream()
                .filter(column -> !column.type().isLong())
                .mapToInt(column -> column.id() == index.columnId() ? 2 : 1)
                .max()
                .orElse(0);
    }

    /** About the heap that sorting the file's entries takes. */
    long bytes(TargetFile file) {
        return bytes(file, fullGroups(file.file()));
    }

    /** Whether one row group may take much of a load. */
    boolean isHeavy(TargetFile file) {
        return copiesOfStrings > 0
                && file.file().groupBytes() + defaultBytes(file.file()) / fullGroups(file.file())
                        > limits.lightGroupBytes();
    }

    /** Neighbours that make one load together, or single files that make more. */
    List<List<TargetFile>> group(List<TargetFile> files) {
        return Tiers.within(limits.loadBytes(), files, this::bytes);
    }

    /**
     * Groups of shares, each of which one thread reads at a time.
     *
     * @param countGroups is asked only about files whose row groups may have ended early
     */
    List<List<Share>> cut(List<TargetFile> files, int threads, ToIntFunction<TargetFile> countGroups) {
        List<Share> shares = new ArrayList<>();
        // Each thread gets some, unless that would leave them tiny.
        long most = Math.clamp(
                files.stream().mapToLong(this::bytes).sum() / threads + 1,
                limits.sortedBytes() / 4,
                limits.sortedBytes());
        for (int place = 0; place < files.size(); place++) {
            TargetFile file = files.get(place);
            int groups = file.file().groupBytes() < ParquetWriter.ROW_GROUP_STRING_BYTES
                    ? fullGroups(file.file())
                    : countGroups.applyAsInt(file);
            long live = bytes(file, groups);
            // The live rows may all lie in one share.
            long bytes = live <= most ? live : wholeBytes(file.file(), groups);
            int count = Math.clamp(Math.ceilDiv(bytes, most), 1, groups);
            for (int index = 0; index < count; index++) {
                shares.add(new Share(place, file, index, count, bytes / count));
            }
        }
        return Tiers.within(most, shares, share -> Math.max(share.bytes, most / MOST_FILES));
    }

    private long bytes(TargetFile file, int groups) {
        return (long) ((double) wholeBytes(file.file(), groups)
                * file.liveRows()
                / file.file().rows());
    }

    private long wholeBytes(DataFile file, int groups) {
        long numbers = (long) Long.BYTES * file.columns().size() * file.rows();
        long strings = Math.clamp((long) groups * file.groupBytes() - numbers, 0, groups * limits.indexedGroupBytes());
        return rowBytes * file.rows()
                + copiesOfStrings * strings
                + Math.min(defaultBytes(file), groups * limits.indexedGroupBytes());
    }

    /** A file from before the column stores none of its values, but each row's key spells the default out. */
    private long defaultBytes(DataFile file) {
        return !file.has(indexed) && indexed.initialDefault().orElse(null) instanceof Value.OfBytes(byte[] bytes)
                ? (long) bytes.length * file.rows()
                : 0;
    }

    private static int fullGroups(DataFile file) {
        return Math.ceilDiv(file.rows(), ParquetWriter.ROW_GROUP_ROWS);
    }
}
