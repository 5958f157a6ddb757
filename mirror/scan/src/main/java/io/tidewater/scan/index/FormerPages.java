package io.tidewater.scan.index;

import io.tidewater.table.index.IndexPage;
import io.tidewater.table.index.PageDirectory;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.EncodedPage;
import io.tidewater.table.page.PageEncoder;
import io.tidewater.table.page.PageLayout;
import io.tidewater.table.page.PartEncoder;
import io.tidewater.table.page.PartSource;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.state.Labels;
import java.util.Arrays;
import java.util.List;

/** A part of format 4 or before, whose pages are Parquet files. Each is packed when it is read, until apply has built its run again. */
final class FormerPages {
    private final DataFile part;
    private final PageDirectory pages;

    FormerPages(DataFile part, byte[] directory) {
        this.part = part;
        pages = new PageDirectory(part, directory);
    }

    long retainedBytes() {
        return pages.retainedBytes();
    }

    /** It has the pages' rows and bounds, but not their places. */
    Directory directory() {
        List<DataFile> files = List.copyOf(pages);
        List<Column> bounded = files.getFirst().columns().stream()
                .map(stats -> standIn(stats.columnId()))
                .filter(column -> files.stream().allMatch(file -> file.has(column)))
                .toList();
        return new Directory(
                part.object(),
                Directory.encode(
                        new PageLayout(List.of(), bounded),
                        files.stream()
                                .map(file -> new EncodedPage(
                                        new byte[0],
                                        file.rows(),
                                        file.groupBytes(),
                                        bounded.stream()
                                                .map(column -> statsOf(file, column))
                                                .toList()))
                                .toList()));
    }

    /** The part does not say what type a column has, and bounds of byte strings are kept as they are. */
    private static Column standIn(int columnId) {
        return Labels.LINK_COLUMNS.stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElseGet(() -> new Column(columnId, "", ColumnType.of(ColumnType.Kind.BYTEA), true));
    }

    private static ColumnStats statsOf(DataFile page, Column column) {
        return page.columns().stream()
                .filter(stats -> stats.columnId() == column.id())
                .findFirst()
                .orElseThrow();
    }

    List<ByteRange> ranges(int page, List<Column> columns) {
        return page(page).ranges(columns);
    }

    /** A part that has just these columns of the one page. */
    PartSource repacked(int page, List<Column> columns, ByteSource bytes) {
        var layout = new PageLayout(columns.stream().distinct().toList(), List.of());
        var dictionaries = new Dictionaries();
        var encoder = new PartEncoder(layout);
        encoder.add(new PageEncoder(layout, dictionaries)
                .encode(page(page).open(bytes).readAll(layout.columns())));
        EncodedFile packed = encoder.finish();
        byte[] directory = Arrays.copyOfRange(packed.bytes(), packed.unplaced().indexOffset(), packed.bytes().length);
        return PartSource.of(new Directory(part.object(), directory), dictionaries, packed.bytes(), 0);
    }

    private IndexPage page(int number) {
        return pages.pages(List.of(number)).getFirst();
    }
}
