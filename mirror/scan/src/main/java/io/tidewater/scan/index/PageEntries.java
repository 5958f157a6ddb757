package io.tidewater.scan.index;

import com.google.common.base.Suppliers;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Extent;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The entries of a page for one reader. It reads the page only for a column that is not decoded yet. */
final class PageEntries implements Predicate.Rows {
    /** What a decoded column is cached by. */
    record Name(Extent page, Column column) {}

    private final IndexReader.Page page;
    private final Supplier<ParquetReader> file;
    private final Map<Name, DecodedColumn> decoded;

    /** @param decoded a cache that other readers share, or this one's own */
    PageEntries(IndexReader.Page page, Supplier<byte[]> bytes, Map<Name, DecodedColumn> decoded) {
        this.page = page;
        this.decoded = decoded;
        file = Suppliers.memoize(() -> ParquetReader.open(page.bounds().file(), ByteSource.of(bytes.get(), 0)));
    }

    @Override
    public DecodedColumn column(Column column) {
        var name = new Name(page.extent(), column);
        DecodedColumn values = decoded.get(name);
        if (values == null) {
            values = DecodedColumn.of(file.get().readAll(List.of(column)).column(0), ValueOrder.of(column.type()));
            decoded.put(name, values);
        }
        return values;
    }

    @Override
    public void retain(Column column, ValueSet values, Selection selection) {
        column(column).retain(values, selection);
    }

    @Override
    public int rows() {
        return page.bounds().rows();
    }

    @Override
    public long recency() {
        return 0;
    }

    @Override
    public ColumnStats stats(Column column) {
        return page.bounds().stats(column);
    }
}
