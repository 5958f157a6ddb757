package io.tidewater.apply.indexes;

import com.google.common.collect.AbstractIterator;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.index.IndexPage;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.ParquetReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Some pages of a run, in order. It fetches neighbours together, one window ahead of its reader. */
final class PageStream extends AbstractIterator<PageStream.Page> {
    record Page(BoundedFile bounds, IndexPage stored, ByteSource part) {
        ParquetReader open() {
            return stored.open(part);
        }
    }

    private final Workbench bench;
    private final Iterator<List<BoundedPage>> windows;
    private Iterator<Page> current;
    private CompletableFuture<Iterator<Page>> ahead;

    /** It waits for the first window. */
    PageStream(Workbench bench, List<BoundedPage> pages, long windowBytes) {
        this.bench = bench;
        windows = windows(pages, windowBytes).iterator();
        current = fetchNext();
        ahead = CompletableFuture.supplyAsync(
                this::fetchNext, bench.environment().io());
    }

    /** Fetches pages of any runs all at once. */
    static List<Page> fetchAll(Workbench bench, List<BoundedPage> pages, long windowBytes) {
        return bench.request(windows(pages, windowBytes), window -> fetch(bench, window)).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<List<BoundedPage>> windows(List<BoundedPage> pages, long windowBytes) {
        List<List<BoundedPage>> cut = new ArrayList<>();
        for (BoundedPage page : pages) {
            if (cut.isEmpty() || !joins(cut.getLast(), page, windowBytes)) {
                cut.add(new ArrayList<>());
            }
            cut.getLast().add(page);
        }
        return cut;
    }

    private static boolean joins(List<BoundedPage> window, BoundedPage page, long windowBytes) {
        ByteRange last = window.getLast().stored().span();
        ByteRange span = page.stored().span();
        int gap = span.from() - last.to();
        return Inputs.extent(page.part()).equals(Inputs.extent(window.getFirst().part()))
                && (span.equals(last)
                        || (gap >= 0
                                && gap <= ByteRange.CHEAP_GAP_BYTES
                                && span.to() - window.getFirst().stored().span().from() <= windowBytes));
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

    private static List<Page> fetch(Workbench bench, List<BoundedPage> pages) {
        DataFile part = pages.getFirst().part();
        int from = pages.getFirst().stored().span().from();
        ByteSource bytes = ByteSource.of(bench.environment(), bench.store(), part)
                .fetched(from, pages.getLast().stored().span().to() - from);
        return pages.stream()
                .map(page -> new Page(page.bounds(), page.stored(), bytes))
                .toList();
    }
}
