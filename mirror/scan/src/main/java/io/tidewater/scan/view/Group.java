package io.tidewater.scan.view;

import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.EqualityIndex;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.Scratch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row group of a part: the unit of reading, filtering and masking. */
public final class Group implements Predicate.Rows {
    private final Part part;
    private final CachedGroup cached;
    private final @Nullable Mask passingDeletes;

    Group(Part part, CachedGroup cached) {
        this(part, cached, null);
    }

    Group(Part part, CachedGroup cached, @Nullable Mask passingDeletes) {
        this.passingDeletes = passingDeletes;
        this.part = part;
        this.cached = cached;
    }

    public Part part() {
        return part;
    }

    /** Its place in its file. */
    public int index() {
        return cached.layout().index();
    }

    public KeyRange keys() {
        return cached.layout().keys();
    }

    public Keys keys(TableSchema table) {
        return cached.keys(table);
    }

    CachedGroup cached() {
        return cached;
    }

    @Override
    public long recency() {
        return part.recency();
    }

    @Override
    public int rows() {
        return cached.layout().rows();
    }

    @Override
    public ColumnStats stats(Column column) {
        return part.adjust(column, cached.layout().stats(part.resolve(column)));
    }

    @Override
    public DecodedColumn column(Column column) {
        return cached.column(part.resolve(column));
    }

    /** For a column that is resolved already. */
    public ColumnVector stored(Column column) {
        return cached.column(column).vector();
    }

    /** Decodes a column without caching it. Its numbers or codes are borrowed, and its strings are the caller's to keep. */
    public ColumnVector readOnce(Column column, Scratch numbers) {
        return cached.read(part.resolve(column), numbers, Scratch.NONE);
    }

    /** True only if what is cached shows at once that no row has one of the values. */
    public boolean isKnownToLack(Column column, ValueSet values) {
        return isDecoded(column) && column(column).isKnownToLack(values);
    }

    public boolean isDecoded(Column column) {
        return cached.has(part instanceof Part.Feed ? part.resolve(column) : column);
    }

    public boolean isDecoded(List<Column> columns) {
        for (Column column : columns) {
            if (!isDecoded(column)) {
                return false;
            }
        }
        return true;
    }

    /** Whether reading the columns would not wait for the store. */
    public boolean isAtHand(List<Column> columns) {
        return isDecoded(columns) || cached.hasBytesOf(part.resolve(columns));
    }

    public void readAhead(List<Column> columns) {
        cached.readAhead(part.resolve(columns));
    }

    /** What fetching the columns of many such groups brings of this one. */
    public long bytesFetchedFor(List<Column> columns) {
        return part.file().isInterleaved()
                ? cached.layout().length()
                : cached.lacking(part.resolve(columns)).stream()
                        .mapToLong(ColumnChunk::length)
                        .sum();
    }

    /** Whether it came from {@link TableView#passingGroups}. */
    public boolean isPassing() {
        return passingDeletes != null;
    }

    /**
     * Its reader has done with its columns and keys. If no cache shares them, their arrays go to the next group. What {@link
     * DecodedColumn#take(int[])} gave stays valid.
     */
    public void finish() {
        cached.finish();
    }

    /** Its file's stored deletes, which a passing group holds on to because no cache may. */
    @Nullable
    Mask passingDeletes() {
        return passingDeletes;
    }

    @Override
    public void retain(Column column, ValueSet values, Selection selection) {
        int[] hashes = values.hashes();
        if (hashes != null && selection.count() >= EqualityIndex.MIN_ROWS) {
            EqualityIndex index = cached.index(part.resolve(column));
            if (index != null) {
                index.narrow(hashes, selection);
                if (selection.isEmpty()) {
                    return;
                }
            }
        }
        column(column).retain(values, selection);
    }
}
