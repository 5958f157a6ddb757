package io.tidewater.scan.chunk;

import static java.util.Objects.requireNonNull;

import io.tidewater.scan.cache.BoundedCache;
import io.tidewater.scan.cache.LocalBytes;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.RowBlock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A chunk's rows in the disk cache. A column is decoded when it is read, and then stays for as long as the memory cache has room. */
final class StoredPage {
    /** With its block and its two slots. */
    static final int OWN_BYTES = 600;

    private static final class Decoded implements BoundedCache.Weighed {
        final @Nullable DecodedColumn[] columns;

        Decoded(@Nullable DecodedColumn[] columns) {
            this.columns = columns;
        }

        @Override
        public long retainedBytes() {
            return ChunkColumns.bytesOf(columns);
        }
    }

    private final ChunkStore store;
    private final ChunkLayout layout;
    private final DataFile file;
    private final LocalBytes bytes;
    private final BoundedCache.Slot<Decoded> decoded;
    private volatile long keptNanos;

    StoredPage(ChunkStore store, ChunkLayout layout, DataFile file, LocalBytes bytes) {
        this.store = store;
        this.layout = layout;
        this.file = file.with(List.of());
        this.bytes = bytes;
        decoded = store.storage().memory().newSlot();
        keptNanos = store.storage().environment().nanoTime();
    }

    int length() {
        return file.length();
    }

    long keptNanos() {
        return keptNanos;
    }

    void noteKept() {
        keptNanos = store.sweptNanos();
    }

    @Nullable
    DecodedColumn ifDecoded(int place) {
        Decoded known = decoded.getIfPresent();
        return known == null ? null : known.columns[place];
    }

    /** The queries of a page come together, and share the work. */
    synchronized DecodedColumn[] decode(List<Column> wanted) {
        Decoded known = decoded.getIfPresent();
        @Nullable
        DecodedColumn[] all = known == null ? new DecodedColumn[layout.columns().size()] : known.columns.clone();
        List<Column> lacking = wanted.stream()
                .filter(column -> all[layout.placeOf(column.id())] == null)
                .toList();
        if (!lacking.isEmpty()) {
            ByteSource source = length() <= ByteRange.CHEAP_GAP_BYTES ? bytes.fetched(0, length()) : bytes;
            RowBlock block = ParquetReader.open(file, source).readAll(lacking);
            for (int i = 0; i < lacking.size(); i++) {
                Column column = lacking.get(i);
                all[layout.placeOf(column.id())] = DecodedColumn.of(block.column(i), ValueOrder.of(column.type()));
            }
            cache(all);
        }
        return wanted.stream()
                .map(column -> requireNonNull(all[layout.placeOf(column.id())]))
                .toArray(DecodedColumn[]::new);
    }

    void cache(@Nullable DecodedColumn[] columns) {
        decoded.put(new Decoded(columns));
    }

    void release() {
        store.forget(this);
        bytes.release();
        decoded.clear();
    }
}
