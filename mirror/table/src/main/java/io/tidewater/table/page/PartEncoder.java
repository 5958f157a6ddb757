package io.tidewater.table.page;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Joins pages into one part of a run, which ends with their {@link Directory}. */
public final class PartEncoder {
    /** The statistics of the bounded columns take the place of a key range. */
    private static final KeyRange NO_KEYS = new KeyRange(new Key(new byte[0]), new Key(new byte[0]));

    private final PageLayout layout;
    private final List<EncodedPage> pages = new ArrayList<>();
    private int size;

    public PartEncoder(PageLayout layout) {
        this.layout = layout;
    }

    public int pageCount() {
        return pages.size();
    }

    /** The bytes of its pages. */
    public int size() {
        return size;
    }

    public void add(EncodedPage page) {
        pages.add(page);
        size = Math.addExact(size, page.bytes().length);
    }

    /** It needs at least one page. The description has the directory in the place of an index, and the bounds of all pages. */
    public EncodedFile finish() {
        byte[] directory = Directory.encode(layout, pages);
        var out = new ByteOutput(size + directory.length);
        pages.forEach(page -> out.write(page.bytes()));
        out.write(directory);
        List<ColumnStats> bounds = IntStream.range(0, layout.bounded().size())
                .mapToObj(place -> pages.stream()
                        .map(page -> page.bounds().get(place))
                        .reduce((left, right) ->
                                left.merge(right, layout.bounded().get(place).type()))
                        .orElseThrow())
                .toList();
        return new EncodedFile(
                out.array(),
                new DataFile(
                        "",
                        0,
                        out.size(),
                        false,
                        size,
                        directory.length,
                        pages.stream().mapToInt(EncodedPage::rows).sum(),
                        pages.stream().mapToInt(EncodedPage::decodedBytes).max().orElseThrow(),
                        NO_KEYS,
                        bounds));
    }
}
