package io.tidewater.scan.index;

import io.tidewater.base.Work;
import io.tidewater.scan.cache.CachedBytes;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Hands out some pages in turn to any number of threads, and fetches ahead of them. Neighbouring pages share their requests. */
public final class PageStream {
    /** Up to so much is asked for at once, and ahead of what scans ask for. */
    static final int SMALL_BYTES = 4 << 20;

    private static final int MOST_REQUEST_BYTES = 2 << 20;
    private static final int BYTES_AHEAD = 16 << 20;
    private static final int REQUESTS_AHEAD = 128;

    /** The pages up to one, and the ranges of their part that hold what is wanted of them. */
    private record Stretch(DataFile part, List<ByteRange> ranges, int endPage) {
        long bytes() {
            return ranges.stream().mapToLong(ByteRange::length).sum();
        }
    }

    private record Started(Stretch stretch, ByteSource bytes) {}

    private final IndexReader reader;
    private final List<IndexReader.Page> pages;
    private final @Nullable DecodedPages shared;
    private final boolean small;
    private final boolean passing;
    private final Queue<Stretch> waiting = new ArrayDeque<>();
    private final Queue<Started> started = new ArrayDeque<>();
    private final Predicate<IndexReader.Page> isDecoded;
    private long startedBytes;
    private int startedPages;
    private int next;

    /** @param passing whether the bytes stay out of the disk cache, unless they are few */
    PageStream(
            IndexReader reader,
            List<IndexReader.Page> pages,
            List<Column> wanted,
            @Nullable DecodedPages shared,
            boolean passing) {
        this.reader = reader;
        this.pages = pages;
        this.shared = shared;
        this.passing = passing;

        isDecoded =
                page -> shared != null && wanted.stream().allMatch(column -> shared.get(page.extent(), column) != null);
        for (int first = 0, end = 1; first < pages.size(); first = end++) {
            IndexReader.Page start = pages.get(first);
            while (end < pages.size() && follows(start, pages.get(end - 1), pages.get(end))) {
                end++;
            }
            waiting.add(new Stretch(
                    start.part(),
                    ByteRange.covering(
                            pages.subList(first, end).stream().flatMap(page -> page.stored().ranges(wanted).stream()),
                            ByteRange.CHEAP_GAP_BYTES,
                            MOST_REQUEST_BYTES),
                    end));
        }
        small = waiting.stream().mapToLong(Stretch::bytes).sum() <= SMALL_BYTES;
    }

    @SuppressWarnings("ReferenceEquality") // A run lists each part once.
    private static boolean follows(IndexReader.Page first, IndexReader.Page last, IndexReader.Page page) {
        ByteRange span = page.stored().span();
        int gap = span.from() - last.stored().span().to();
        return page.part() == first.part()
                && (span.equals(last.stored().span())
                        || (gap >= 0
                                && gap <= ByteRange.CHEAP_GAP_BYTES
                                && span.to() - first.stored().span().from() <= MOST_REQUEST_BYTES));
    }

    /**
     * What the function makes of the next page, or null at the end.
     *
     * @throws IndexReader.Damaged and may then be asked for the pages after that one
     */
    public <T> @Nullable T next(Function<PageEntries, T> function) {
        PageEntries entries = take();
        return entries == null ? null : reader.decoding(entries.page().part(), () -> function.apply(entries));
    }

    public void forEach(Consumer<PageEntries> action) {
        Function<PageEntries, PageEntries> step = entries -> {
            action.accept(entries);
            return entries;
        };
        while (next(step) != null) {
            Work.check();
        }
    }

    /** The heap that its requests take. */
    public synchronized long heldBytes() {
        return passing ? startedBytes : 0;
    }

    synchronized void fetchAhead() {
        while (!waiting.isEmpty() && startedBytes < BYTES_AHEAD && started.size() < REQUESTS_AHEAD) {
            Stretch stretch = waiting.remove();
            boolean atHand =
                    pages.subList(startedPages, stretch.endPage).stream().allMatch(isDecoded);
            started.add(new Started(
                    stretch,
                    atHand ? (from, length) -> reader.bytesOf(stretch.part).read(from, length) : start(stretch)));
            startedBytes += stretch.bytes();
            startedPages = stretch.endPage;
        }
    }

    private ByteSource start(Stretch stretch) {
        CachedBytes bytes = reader.bytesOf(stretch.part);
        if (passing && !small) {
            return bytes.passing(stretch.ranges);
        }
        for (ByteRange range : stretch.ranges) {
            if (small) {
                bytes.readSoon(range.from(), range.length());
            } else if (range.length() >= CachedBytes.BLOCK_BYTES / 2) {
                bytes.readInBulk(range.from(), range.length());
            } else {
                bytes.readAhead(range.from(), range.length());
            }
        }
        return bytes;
    }

    private synchronized @Nullable PageEntries take() {
        if (next == pages.size()) {
            return null;
        }
        fetchAhead();
        IndexReader.Page page = pages.get(next++);
        Started source = started.element();
        if (next == source.stretch.endPage) {
            startedBytes -= started.remove().stretch.bytes();
        }
        return new PageEntries(page, source.bytes, shared);
    }
}
