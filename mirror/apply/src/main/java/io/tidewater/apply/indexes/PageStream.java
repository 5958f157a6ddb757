package io.tidewater.apply.indexes;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Extent;
import io.tidewater.table.vector.RowBlock;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The pages of a run, in order. It fetches several at a time, one window ahead of its reader. */
final class PageStream extends AbstractIterator<RowBlock> {
    private final Workbench bench;
    private final List<Column> columns;
    private final Iterator<List<DataFile>> windows;
    private Iterator<RowBlock> current = Collections.emptyIterator();
    private CompletableFuture<Iterator<RowBlock>> ahead;

    PageStream(Workbench bench, List<DataFile> parts, List<Column> columns) {
        this.bench = bench;
        this.columns = columns;
        windows = Iterators.concat(Iterators.transform(
                parts.iterator(),
                part -> Tiers.within(
                                bench.limits().taskBytes()
                                        / (4L * bench.limits().mergedAtOnce()),
                                IndexPages.pages(
                                        part, IndexPages.directoryOf(part).read(bench.environment(), bench.store())),
                                DataFile::length)
                        .iterator()));
        ahead = fetchNext();
    }

    @Override
    protected @Nullable RowBlock computeNext() {
        if (!current.hasNext()) {
            current = bench.join(ahead);
            ahead = fetchNext();
        }
        return current.hasNext() ? current.next() : endOfData();
    }

    /** Only one runs at a time, so it has the windows to itself. */
    private CompletableFuture<Iterator<RowBlock>> fetchNext() {
        return CompletableFuture.supplyAsync(
                () -> windows.hasNext() ? fetch(windows.next()) : Collections.emptyIterator(),
                bench.environment().io());
    }

    private Iterator<RowBlock> fetch(List<DataFile> pages) {
        long start = pages.getFirst().offset();
        Extent window = new Extent(
                pages.getFirst().object(),
                start,
                Math.toIntExact(pages.getLast().offset() + pages.getLast().length() - start));
        byte[] bytes = window.read(bench.environment(), bench.store());
        return pages.stream()
                .map(page -> IndexPages.read(page, bytes, page.offset() - start, columns))
                .iterator();
    }
}
