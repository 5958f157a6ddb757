package io.tidewater.table.parquet;

import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.vector.Scratch;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The bytes of one Parquet file, with offsets counted from the start of the file. */
@FunctionalInterface
public interface ByteSource {
    byte[] read(int offset, int length);

    /** The same bytes at the start of an array that may be longer, and may be the scratch's. */
    default byte[] read(int offset, int length, Scratch scratch) {
        return read(offset, length);
    }

    /** Bytes in memory, in which the file's first byte is, or would be, at {@code fileStart}. */
    static ByteSource of(byte[] bytes, long fileStart) {
        return new ByteSource() {
            @Override
            public byte[] read(int offset, int length) {
                int start = Math.toIntExact(fileStart + offset);
                return Arrays.copyOfRange(bytes, start, start + length);
            }

            @Override
            public byte[] read(int offset, int length, Scratch scratch) {
                int start = Math.toIntExact(fileStart + offset);
                if (length > bytes.length - start) {
                    return read(offset, length);
                }
                byte[] copy = scratch.atLeastBytes(length);
                System.arraycopy(bytes, start, copy, 0, length);
                return copy;
            }

            @Override
            public ByteSource gathered(List<ColumnChunk> chunks) {
                return this;
            }
        };
    }

    /** Serves reads that lie inside one of the ranges, which ascend, from the source at the same place in its list. */
    static ByteSource of(List<ByteRange> ranges, List<ByteSource> sources) {
        List<Integer> starts = Lists.transform(ranges, ByteRange::from);
        return (offset, length) -> {
            int found = Collections.binarySearch(starts, offset);
            return sources.get(found >= 0 ? found : -found - 2).read(offset, length);
        };
    }

    /** One ranged request for each read. Throws {@link MissingFileException} once cleanup has deleted the object. */
    static ByteSource of(Environment environment, ObjectStore store, DataFile file) {
        return (offset, length) -> StoredRange.read(
                environment, file.object(), () -> store.get(file.object(), file.offset() + offset, length));
    }

    /** Reads the chunks now, those that lie close together at once, and serves them from memory. */
    default ByteSource gathered(List<ColumnChunk> chunks) {
        List<ByteRange> ranges = ByteRange.covering(chunks, ByteRange.CHEAP_GAP_BYTES, Integer.MAX_VALUE);
        return of(
                ranges,
                ranges.stream()
                        .map(range -> fetched(range.from(), range.length()))
                        .toList());
    }

    /** Reads one range now, and serves reads inside it from memory. */
    default ByteSource fetched(int offset, int length) {
        return of(read(offset, length), -offset);
    }
}
