package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.page.PartSource;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Some pages of a run, in order. It fetches stored neighbours together, one window ahead of its reader. */
final class PageStream {
    private final Workbench bench;
    private final List<RunPage> pages;
    private final long windowBytes;
    private int next;
    private int fetchedUntil;
    private int askedUntil;
    private @Nullable PartSource current;
    private CompletableFuture<PartSource> ahead = new CompletableFuture<>();

    /** It asks for the first window, and does not wait. */
    PageStream(Workbench bench, List<RunPage> pages, long windowBytes) {
        this.bench = bench;
        this.pages = pages;
        this.windowBytes = windowBytes;
        askAhead();
    }

    boolean hasNext() {
        return next < pages.size();
    }

    RunPage peek() {
        return pages.get(next);
    }

    void openNext(PageReader reader) {
        if (next == fetchedUntil) {
            current = bench.join(ahead);
            fetchedUntil = askedUntil;
            askAhead();
        }
        reader.open(requireNonNull(current), pages.get(next++).number());
    }

    private void askAhead() {
        if (askedUntil == pages.size()) {
            return;
        }
        RunPage first = pages.get(askedUntil++);
        while (askedUntil < pages.size() && joins(first, pages.get(askedUntil - 1), pages.get(askedUntil))) {
            askedUntil++;
        }
        int length = pages.get(askedUntil - 1).to() - first.from();
        ahead = switch (first.part()) {
            case RunPage.Held(PartSource source) -> CompletableFuture.completedFuture(source);
            case RunPage.Stored(Directory directory, Dictionaries dictionaries, ByteSource bytes) ->
                CompletableFuture.supplyAsync(
                        () -> PartSource.of(directory, dictionaries, bytes.read(first.from(), length), -first.from()),
                        bench.environment().io());
        };
    }

    private boolean joins(RunPage first, RunPage last, RunPage page) {
        return page.part().directory().equals(first.part().directory())
                && page.from() - last.to() <= ByteRange.CHEAP_GAP_BYTES
                && page.to() - first.from() <= windowBytes;
    }
}
