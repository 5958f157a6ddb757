package io.tidewater.table.index;

import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.state.Extent;
import java.util.List;
import java.util.stream.Stream;

/**
 * The columns that every run's entries have, and the parts of format 4 and before. Those are pages, each a small Parquet file that
 * needs no footer, and then their {@link PageDirectory}. Where one value fills several pages, they lie in {@link Band}s.
 */
public final class IndexPages {
    /** The target file that an entry's row is in, by its place among those of the run. */
    public static final Column FILE = new Column(2_000_000_011, "_file", ColumnType.of(ColumnType.Kind.BIGINT), false);

    public static final Column ROW = new Column(2_000_000_012, "_row", ColumnType.of(ColumnType.Kind.INTEGER), false);

    private IndexPages() {}

    /** The columns of a block of entries: these, and then {@link #FILE} and {@link #ROW}. */
    public static List<Column> entryColumns(List<Column> held) {
        return Stream.concat(held.stream(), Stream.of(FILE, ROW)).toList();
    }

    public static Extent directoryOf(DataFile part) {
        return new Extent(part.object(), part.offset() + part.indexOffset(), part.indexLength());
    }

    /** Makes one read. */
    public static List<IndexPage> pages(DataFile part, ByteSource bytes) {
        return new PageDirectory(part, bytes.read(part.indexOffset(), part.indexLength())).pages();
    }
}
