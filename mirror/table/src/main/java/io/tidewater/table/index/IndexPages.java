package io.tidewater.table.index;

import com.google.common.primitives.Ints;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.state.Extent;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** One part of an index's run: pages, each a small Parquet file that needs no footer, and then their directory. */
public final class IndexPages {
    /** The target file that an entry's row is in, by its place among those of the run. */
    public static final Column FILE = new Column(2_000_000_011, "_file", ColumnType.of(ColumnType.Kind.BIGINT), false);

    public static final Column ROW = new Column(2_000_000_012, "_row", ColumnType.of(ColumnType.Kind.INTEGER), false);

    /** The statistics of the bounded columns take the place of a key range. */
    private static final KeyRange NO_KEYS = new KeyRange(new Key(new byte[0]), new Key(new byte[0]));

    private final List<Column> bounded;
    private final ByteOutput bytes = new ByteOutput();
    private final List<DataFile> pages = new ArrayList<>();

    /** @param bounded the columns whose statistics the directory gives */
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

    /** The pages that a part's directory lists, each with the statistics of a few columns alone: ask {@link DataFile#has} first, as of a part. */
    public static List<DataFile> pages(DataFile part, byte[] directory) {
        return Arrays.stream(starts(part, directory))
                .mapToObj(start -> page(part, directory, start))
                .toList();
    }

    /** Verifies a directory, and gives where it describes each page. */
    public static int[] starts(DataFile part, byte[] directory) {
        ByteInput in = ByteInput.ofChecksummed("The directory of an index in " + part.object(), directory);
        return Ints.toArray(in.readList(() -> {
            int start = in.position();
            var _ = DataFile.readFrom(in, part.object());
            return start;
        }));
    }

    public static DataFile page(DataFile part, byte[] directory, int start) {
        DataFile page = DataFile.readFrom(
                new ByteInput("The directory of an index", directory, start, directory.length), part.object());
        return page.at(part.object(), part.offset() + page.offset());
    }

    /** From bytes in which the page starts at {@code start}. */
    public static RowBlock read(DataFile page, byte[] bytes, long start, List<Column> columns) {
        return ParquetReader.open(page, ByteSource.of(bytes, start)).readAll(columns);
    }

    public int pageCount() {
        return pages.size();
    }

    public int size() {
        return bytes.size();
    }

    public void add(EncodedFile page) {
        DataFile file = page.unplaced();
        pages.add(describe(
                bytes.size(),
                file.length(),
                file.indexOffset(),
                file.indexLength(),
                file.rows(),
                file.groupBytes(),
                bounded.stream().map(file::stats).toList()));
        bytes.write(page.bytes());
    }

    /** It needs at least one page. */
    public EncodedFile finish() {
        ByteOutput directory = new ByteOutput();
        directory.writeList(pages, page -> page.writeWithoutObject(directory));
        int start = bytes.size();
        bytes.write(directory.toChecksummedBytes());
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
