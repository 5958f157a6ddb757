package io.tidewater.scan.index;

import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import java.util.HashMap;
import java.util.Map;

/** The entries of a page for one reader. Only the columns that it asks for are decoded. */
final class PageEntries implements Predicate.Rows {
    private final RowGroup group;
    private final ByteSource bytes;
    private final Map<Integer, DecodedColumn> decoded = new HashMap<>();

    PageEntries(RowGroup group, ByteSource bytes) {
        this.group = group;
        this.bytes = bytes;
    }

    @Override
    public DecodedColumn column(Column column) {
        return decoded.computeIfAbsent(
                column.id(), _ -> DecodedColumn.forOneUse(group.read(bytes, column), ValueOrder.of(column.type())));
    }

    @Override
    public void retain(Column column, ValueSet values, Selection selection) {
        column(column).retain(values, selection);
    }

    @Override
    public int rows() {
        return group.rows();
    }

    @Override
    public long recency() {
        return 0;
    }

    @Override
    public ColumnStats stats(Column column) {
        return group.stats(column);
    }
}
