package io.tidewater.scan.index;

import com.google.common.base.Suppliers;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.PageSplicer;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The entries of a page for one reader. It reads the page only for a column that is not decoded yet. */
public final class PageEntries implements Predicate.Rows {
    private final IndexReader.Page page;

    private final Supplier<ParquetReader> file;
    private final @Nullable DecodedPages shared;
    private final Map<Integer, DecodedColumn> own = new HashMap<>();

    /** @param shared absent if no other reader is likely to need the page */
    PageEntries(IndexReader.Page page, ByteSource part, @Nullable DecodedPages shared) {
        this.page = page;
        this.shared = shared;

        file = Suppliers.memoize(() -> page.stored().open(part));
    }

    public IndexReader.Page page() {
        return page;
    }

    /** A page of these columns, made without decoding them. Empty if it has several row groups. */
    public Optional<EncodedFile> encoded(List<Column> columns) {
        return Optional.of(file.get())
                .filter(reader -> reader.index().rowGroups().size() == 1)
                .map(reader -> PageSplicer.withOnly(page.bounds().file(), reader, columns));
    }

    @Override
    public DecodedColumn column(Column column) {
        return own.computeIfAbsent(column.id(), _ -> decoded(column));
    }

    private DecodedColumn decoded(Column column) {
        DecodedColumn values = shared == null ? null : shared.get(page.extent(), column);
        if (values == null) {
            ColumnVector vector = file.get().readAll(List.of(column)).column(0);
            if (shared == null) {
                return DecodedColumn.forOneUse(vector, ValueOrder.of(column.type()));
            }
            values = DecodedColumn.of(vector, ValueOrder.of(column.type()));
            shared.put(page.extent(), column, values);
        }
        return values;
    }

    @Override
    public void retain(Column column, ValueSet values, Selection selection) {
        DecodedColumn tested = column(column);
        if (shared != null
                || values.listed() <= 1
                || tested.nulls() != null
                || !column.type().isLong()) {
            tested.retain(values, selection);
            return;
        }
        // A parent's children are neighbours, and only the first of them is looked up.
        long[] all = ((LongVector) tested.vector()).values();
        long[] repeats = Bits.allocate(all.length);
        for (int row = 1; row < all.length; row++) {
            repeats[row >>> 6] |= (all[row] == all[row - 1] ? 1L : 0) << row;
        }
        Selection firsts = Selection.all(all.length);
        firsts.remove(repeats);
        tested.retain(values, firsts);
        BitSet repeated = BitSet.valueOf(repeats);
        var passing = new BitSet(all.length);
        for (int first : firsts.rows()) {
            passing.set(first, repeated.nextClearBit(first + 1));
        }
        selection.retain(Arrays.copyOf(passing.toLongArray(), repeats.length));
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
