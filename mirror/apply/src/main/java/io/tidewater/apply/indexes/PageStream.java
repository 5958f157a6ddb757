package io.tidewater.apply.indexes;

import com.google.common.collect.AbstractIterator;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.state.Extent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Some pages of a run, in order. It fetches neighbours together, one window ahead of its reader. */
final class PageStream extends AbstractIterator<PageStream.Page> {
    record Page(BoundedFile bounds, ByteSource bytes) {
        ParquetReader open() {
            return ParquetReader.open(bounds.file(), bytes);
        }
    }

    private final Workbench bench;
    private final Iterator<List<BoundedFile>> windows;
    private Iterator<Page> current;
    private CompletableFuture<Iterator<Page>> ahead;

    /** It waits for the first window. */
    PageStream(Workbench bench, List<BoundedFile> pages, long windowBytes) {
        this.bench = bench;
        windows = windows(pages, windowBytes).iterator();
        current = fetchNext();
        ahead = CompletableFuture.supplyAsync(
                this::fetchNext, bench.environment().io());
    }

    /** Fetches pages of any runs all at once. */
    static List<Page> fetchAll(Workbench bench, List<BoundedFile> pages, long windowBytes) {
        return bench.request(windows(pages, windowBytes), window -> fetch(bench, window)).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<List<BoundedFile>> windows(List<BoundedFile> pages, long windowBytes) {
        List<List<BoundedFile>> cut = new ArrayList<>();
        for (BoundedFile page : pages) {
            if (cut.isEmpty() || !joins(cut.getLast(), page.file(), windowBytes)) {
                cut.add(new ArrayList<>());
            }
            cut.getLast().add(page);
        }
        return cut;
    }

    private static boolean joins(List<BoundedFile> window, DataFile page, long windowBytes) {
        DataFile first = window.getFirst().file();
        long gap = page.offset() - end(window.getLast().file());
        return page.object().equals(first.object())
                && gap >= 0
                && gap <= ByteRange.CHEAP_GAP_BYTES
                && end(page) - first.offset() <= windowBytes;
    }

    private static long end(DataFile page) {
        return page.offset() + page.length();
    }

    @Override
    protected @Nullable Page computeNext() {
        if (!current.hasNext()) {
            current = bench.join(ahead);
            ahead = CompletableFuture.supplyAsync(
                    this::fetchNext, bench.environment().io());
        }
        return current.hasNext() ? current.next() : endOfData();
    }

    /** Only one runs at a time, so it has the windows to itself. */
    private Iterator<Page> fetchNext() {
        return windows.hasNext() ? fetch(bench, windows.next()).iterator() : Collections.emptyIterator();
    }

    private static List<Page> fetch(Workbench bench, List<BoundedFile> pages) {
        DataFile first = pages.getFirst().file();
        byte[] bytes = new Extent(
                        first.object(),
                        first.offset(),
                        Math.toIntExact(end(pages.getLast().file()) - first.offset()))
                .read(bench.environment(), bench.store());
        return pages.stream()
                .map(page -> new Page(page, ByteSource.of(bytes, page.file().offset() - first.offset())))
                .toList();
    }
}
