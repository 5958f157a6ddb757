package io.tidewater.scan.view;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.BoundedCache;
import io.tidewater.scan.cache.BoundedCache.Slot;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import io.tidewater.scan.cache.CachedBytes;
import io.tidewater.scan.cache.FileBytes;
import io.tidewater.scan.cache.Pieces;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything cached about one immutable file. All snapshots that hold the file share it, whether to them it is a
 * pending segment or a target file, so its adoption into the target costs nothing.
 */
public final class CachedFile {
    /** @param strings by a column's id, the table that its codes are to be those of, if any */
    record Packing(Pieces pieces, IntFunction<@Nullable StringTable> strings, BooleanSupplier servesLookups) {
        /** Looking up more takes longer than decoding them, which a lookup of one row would wait for. */
        private static final int FEW_ENTRIES = 256;

        @Nullable
        StringTable tableFor(Column column, ColumnVector values) {
            return values instanceof BytesVector entries
                            && (entries.entryCount() <= FEW_ENTRIES || !servesLookups.getAsBoolean())
                    ? strings.apply(column.id())
                    : null;
        }
    }

    /** Fewer rows stay as they are decoded, unless the heap has little room for them. */
    private static final int LEAST_PACKED_ROWS = 512;

    private static final int CACHE_BYTES_PER_UNPACKED_ROW = 256 << 10;
    private static final int LARGE_GROUP_BYTES = 8 << 20;
    private static final int MAX_RANGE_BYTES = 4 << 20;

    /** Where the other columns lie between a column's chunks, fetching them too is the lesser evil. */
    private static final int INTERLEAVED_GAP_BYTES = 512 << 10;

    /** What S3 sends in a tenth of the time that it takes to answer. */
    private static final int BYTES_PER_MISS = 256 << 10;

    private final DataFile description;
    private final Column key;
    private final FileBytes bytes;
    private final BoundedCache memory;

    /** Absent if its columns stay as they are decoded. */
    private final @Nullable Packing packing;

    private final BooleanSupplier recent;
    private final Slot<FileGroups> groups;
    final Slot<KeyBloom> keyBloom;
    private final AtomicInteger misses = new AtomicInteger();

    /** @param key the first column of its table's key */
    CachedFile(
            DataFile description,
            Column key,
            FileBytes bytes,
            BoundedCache memory,
            @Nullable Packing packing,
            BooleanSupplier recent) {
        this.packing = packing;
        this.description = description;
        this.key = key;
        this.bytes = bytes;
        this.memory = memory;
        this.recent = recent;
        this.groups = newSlot();
        keyBloom = newSlot();
    }

    /** A file that was made on this node and is not in the store. */
    static CachedFile inMemory(EncodedFile file, Column key, BoundedCache memory) {
        return new CachedFile(
                file.storedAs("memory"), key, ByteSource.of(file.bytes(), 0)::read, memory, null, () -> true);
    }

    public DataFile description() {
        return description;
    }

    /** Whether one column of a row group may be worth counting before it is decoded. */
    boolean hasLargeGroups() {
        return description.groupBytes() >= LARGE_GROUP_BYTES;
    }

    public FileBytes bytes() {
        return bytes;
    }

    /** Whether {@link #groups} needs no read. */
    public boolean isOpen() {
        return groups.peek() != null;
    }

    public boolean isHeldWhole() {
        return bytes.holds(0, description.length());
    }

    <T extends Weighed> Slot<T> newSlot() {
        return memory.newSlot(recent);
    }

    /** For a row group of so many rows. Null if that is not worth packing. */
    @Nullable
    Packing packing(int rows) {
        return rows >= Math.clamp(memory.capacityBytes() / CACHE_BYTES_PER_UNPACKED_ROW, 1, LEAST_PACKED_ROWS)
                ? packing
                : null;
    }

    <T extends Weighed> Slot<T> newSlot(Packing where) {
        return where.pieces.budget().newSlot(recent);
    }

    /** The same file, with a cache of its own that lives only as long as its reader. */
    CachedFile apart(FileBytes source, Environment environment) {
        return new CachedFile(
                description, key, source, new BoundedCache(Long.MAX_VALUE, environment), null, () -> false);
    }

    /** Its groups, which are not cached unless they were before. */
    FileGroups peekGroups(boolean keepsBytes) {
        FileGroups open = groups.peek();
        if (open != null) {
            return open;
        }
        var index = new ByteRange(description.indexOffset(), description.indexOffset() + description.indexLength());
        FileBytes source = keepsBytes || description.length() <= CachedBytes.BLOCK_BYTES
                ? bytes
                : bytes.passing(List.of(index), 1);
        FileGroups passing = open(source);
        source.finish();
        return passing;
    }

    /** Few ranges that hold the chunks. */
    List<ByteRange> covering(List<ColumnChunk> chunks) {
        return ByteRange.covering(
                chunks,
                description.isInterleaved() ? INTERLEAVED_GAP_BYTES : ByteRange.CHEAP_GAP_BYTES,
                MAX_RANGE_BYTES);
    }

    void readAhead(List<ColumnChunk> chunks) {
        covering(chunks).forEach(range -> bytes.readAhead(range.from(), range.length()));
    }

    /**
     * Starts to fetch the columns of all its groups, once the requests for single ones have cost as much. A file of scattered
     * updates spans every key, so every lookup searches it, each in another group.
     */
    void noteMiss(List<Column> columns) {
        FileGroups all = groups();
        List<ColumnChunk> chunks = IntStream.range(0, all.size())
                .mapToObj(all::peek)
                .flatMap(group -> group.lacking(columns).stream())
                .toList();
        if ((long) misses.incrementAndGet() * BYTES_PER_MISS
                >= covering(chunks).stream().mapToLong(ByteRange::length).sum()) {
            misses.set(0);
            readAhead(chunks);
        }
    }

    void readIndexAhead() {
        if (!isOpen()) {
            bytes.readAhead(description.indexOffset(), description.indexLength());
        }
    }

    FileGroups groups() {
        return groups.get(() -> open(bytes));
    }

    /** Bytes that fail their checksum are dropped from the cache, so that a repaired object is fetched again. */
    <T> T decode(Function<ByteSource, T> decoder) {
        try {
            return decoder.apply(bytes);
        } catch (CorruptDataException e) {
            bytes.release();
            bytes.suspect();
            throw e;
        }
    }

    void release() {
        groups.clear();
        keyBloom.clear();
        bytes.release();
    }

    private FileGroups open(ByteSource source) {
        return decode(_ -> new FileGroups(this, source, key));
    }
}
