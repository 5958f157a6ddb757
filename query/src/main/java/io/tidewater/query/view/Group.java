package io.tidewater.query.view;

import io.tidewater.query.column.DecodedColumn;
import io.tidewater.query.column.EqualityIndex;
import io.tidewater.query.column.Selection;
import io.tidewater.query.column.ValueSet;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;

/** One row group of a part: the unit of reading, filtering and masking. */
public final class Group implements Statistics {
    private final Part part;
    private final CachedGroup cached;

    Group(Part part, CachedGroup cached) {
        this.part = part;
        this.cached = cached;
    }

    public Part part() {
        return part;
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

    public DecodedColumn column(Column column) {
        return cached.column(part.resolve(column));
    }

    public boolean isDecoded(Column column) {
        return cached.has(column);
    }

    public void readAhead(Column column) {
        cached.readAhead(column);
    }

    /** Removes from the selection the rows whose value is null or not in the set. */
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
