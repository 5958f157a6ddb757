package io.tidewater.table.index;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.state.Extent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One part of an index's run: pages, each a small Parquet file that needs no footer, and then their {@link PageDirectory}.
 * Where one value fills several pages, they are stored as {@link Band}s.
 */
public final class IndexPages {
    /** The target file that an entry's row is in, by its place among those of the run. */
    public static final Column FILE = new Column(2_000_000_011, "_file", ColumnType.of(ColumnType.Kind.BIGINT), false);

    public static final Column ROW = new Column(2_000_000_012, "_row", ColumnType.of(ColumnType.Kind.INTEGER), false);

    /** The statistics of the bounded columns take the place of a key range. */
    private static final KeyRange NO_KEYS = new KeyRange(new Key(new byte[0]), new Key(new byte[0]));

    /** Fewer take one request, which costs less than one for each column. */
    private static final int LEAST_BAND_PAGES = 4;

    /** A column then has up to a megabyte. A merge fetches whole bands. */
    private static final int MOST_BAND_BYTES = 8 << 20;

    private final List<Column> bounded;
    private final ByteOutput bytes = new ByteOutput();
    private final List<DataFile> pages = new ArrayList<>();
    private final SortedMap<Integer, Band> bands = new TreeMap<>();

    /** The last pages, which may yet be joined by more. */
    private final List<Band.Member> unstored = new ArrayList<>();

    private int size;

    /** @param bounded the columns whose statistics the directory gives. Pages are sorted by the first. */
    public IndexPages(List<Column> bounded) {
        this.bounded = List.copyOf(bounded);
    }

    /** The columns of a block of entries: these, and then {@link #FILE} and {@link #ROW}. */
    public static List<Column> entryColumns(List<Column> held) {
        return Stream.concat(held.stream(), Stream.of(FILE, ROW)).toList();
    }

    public static Extent directoryOf(DataFile part) {
        return new Extent(part.object(), part.offset() + part.indexOffset(), part.indexLength());
    }

    /** False for a part by 0.3.0, whose pages of strings can be of any size once decoded. */
    public static boolean hasBoundedPages(DataFile part) {
        return part.groupBytes() > 0;
    }

    /** Makes one read. */
    public static List<IndexPage> pages(DataFile part, ByteSource bytes) {
        return new PageDirectory(part, bytes.read(part.indexOffset(), part.indexLength())).pages();
    }

    public int pageCount() {
        return pages.size();
    }

    public int size() {
        return size;
    }

    public void add(EncodedFile page) {
        DataFile file = page.unplaced();
        var member = Band.Member.of(page);
        if (!unstored.isEmpty() && !continuesBand(member)) {
            store();
        }
        pages.add(describe(
                size,
                file.length(),
                file.indexOffset(),
                file.indexLength(),
                file.rows(),
                file.groupBytes(),
                bounded.stream().map(file::stats).toList()));
        unstored.add(member);
        size += file.length();
    }

    private boolean continuesBand(Band.Member next) {
        Band.Member first = unstored.getFirst();
        Column sorted = bounded.getFirst();
        return size - bytes.size() < MOST_BAND_BYTES
                && Objects.equals(
                        first.page().unplaced().stats(sorted).min(),
                        next.page().unplaced().stats(sorted).max())
                && first.columnIds().equals(next.columnIds());
    }

    private void store() {
        if (unstored.size() >= LEAST_BAND_PAGES) {
            bands.put(pages.size() - unstored.size(), Band.write(unstored, bytes));
        } else {
            unstored.forEach(member -> bytes.write(member.page().bytes()));
        }
        unstored.clear();
    }

    /** It needs at least one page. */
    public EncodedFile finish() {
        store();
        int start = bytes.size();
        bytes.write(PageDirectory.encode(pages, bands));
        List<ColumnStats> values = bounded.stream()
                .map(column -> pages.stream()
                        .map(page -> page.stats(column))
                        .reduce((left, right) -> left.merge(right, column.type()))
                        .orElseThrow())
                .toList();
        int rows = pages.stream().mapToInt(DataFile::rows).sum();
        return new EncodedFile(
                bytes.toByteArray(),
                describe(
                        0,
                        bytes.size(),
                        start,
                        bytes.size() - start,
                        rows,
                        pages.stream().mapToInt(DataFile::groupBytes).max().orElseThrow(),
                        values));
    }

    private static DataFile describe(
            int offset,
            int length,
            int indexOffset,
            int indexLength,
            int rows,
            int groupBytes,
            List<ColumnStats> values) {
        return new DataFile("", offset, length, false, indexOffset, indexLength, rows, groupBytes, NO_KEYS, values);
    }
}
