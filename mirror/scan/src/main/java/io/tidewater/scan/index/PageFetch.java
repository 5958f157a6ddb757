package io.tidewater.scan.index;

import io.tidewater.scan.cache.CachedBytes;
import io.tidewater.scan.cache.Storage;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.schema.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens some pages for any number of threads, and fetches ahead of them those that the node does not keep. A few are asked for at
 * once, so that a miss costs one round of requests. For more, it stays as far ahead as its readers have come, up to a limit.
 * It starts only when they need the first, since a list often ends among the newest pages, which even a huge tenant's owner keeps.
 */
public final class PageFetch {
    /** Up to so much is asked for at once, and ahead of what scans ask for. */
    private static final int SMALL_BYTES = 4 << 20;

    /** A tenant with no more in a run has all its columns fetched, since a dashboard's other panels need them. */
    private static final int MOST_WHOLE_BYTES = 1 << 20;

    private static final int MOST_REQUEST_BYTES = 2 << 20;
    private static final int MOST_BYTES_AHEAD = 16 << 20;
    private static final int MOST_REQUESTS_AHEAD = 128;
    /** Other threads may still have to open pages of so many stretches before the newest. */
    private static final int STRETCHES_BEHIND = 4;
    /** A read that would take more of the disk cache leaves nothing there. */
    private static final int CACHE_SHARE = 32;

    /** The list's pages up to one, which follow each other in a part, and the ranges that hold what is wanted of them. */
    private static final class Stretch {
        final StoredPart part;
        final int first;
        final int end;
        final List<ByteRange> ranges;
        final long bytes;

        @Nullable
        ByteSource passing;

        Stretch(StoredPart part, int first, int end, List<ByteRange> ranges) {
            this.part = part;
            this.first = first;
            this.end = end;
            this.ranges = ranges;
            bytes = ranges.stream().mapToLong(ByteRange::length).sum();
        }
    }

    private final PageList pages;
    private final List<Column> columns;
    private final List<Stretch> stretches;
    private final boolean small;
    private final boolean passes;
    private final @Nullable IndexUse use;
    private volatile int oldestAge = -1;
    private int reached;
    private int started;
    private long reachedBytes;
    private long bytesAhead;
    private int requestsAhead;

    PageFetch(Storage storage, PageList pages, List<Column> columns) {
        this(storage, pages, columns, 1, null);
    }

    /** @param weight how many times their size they count */
    PageFetch(Storage storage, PageList pages, List<Column> columns, int weight, @Nullable IndexUse use) {
        this.use = use;
        this.pages = pages;
        this.columns = columns;
        stretches = lacking();
        long bytes = 0;
        for (int i = 0; i < stretches.size(); i++) {
            bytes += stretches.get(i).bytes;
        }
        small = bytes <= SMALL_BYTES;
        passes = !small && passes(weight * bytes, storage);
        if (small || (!passes && stretches.getFirst().first == 0)) {
            fetchAhead();
        }
    }

    static boolean passes(long bytes, Storage storage) {
        return bytes > SMALL_BYTES && bytes > storage.disk().roomBytes() / CACHE_SHARE;
    }

    private List<Stretch> lacking() {
        List<Stretch> found = List.of();
        for (int first = 0, end = 1; first < pages.size(); first = end++) {
            if (!pages.part(first).hasDictionariesAtHand()) {
                pages.part(first).fetchDictionariesSoon();
            }
            if (!pages.isLocal(first, columns)) {
                while (end < pages.size() && continues(first, end)) {
                    end++;
                }
                found = found.isEmpty() ? new ArrayList<>() : found;
                found.add(new Stretch(pages.part(first), first, end, ranges(first, end)));
            }
        }
        return found;
    }

    private boolean continues(int first, int next) {
        Directory directory = pages.directory(first);
        return pages.part(next).equals(pages.part(first))
                && Math.abs(pages.page(next) - pages.page(next - 1)) == 1
                && !pages.isLocal(next, columns)
                && next - first < MOST_REQUESTS_AHEAD
                && Math.abs(directory.offset(pages.page(next)) - directory.offset(pages.page(first)))
                        <= MOST_REQUEST_BYTES;
    }

    private List<ByteRange> ranges(int first, int end) {
        Directory directory = pages.directory(first);
        int from = directory.offset(Math.min(pages.page(first), pages.page(end - 1)));
        int to = directory.offset(Math.max(pages.page(first), pages.page(end - 1)) + 1);
        boolean isAllOfRun =
                (first == 0 || pages.run(first - 1).id() != pages.run(first).id())
                        && (end == pages.size()
                                || pages.run(end).id() != pages.run(first).id());
        if (pages.run(first).packed() && isAllOfRun && to - from <= MOST_WHOLE_BYTES) {
            return List.of(new ByteRange(from, to));
        }
        return ByteRange.covering(
                IntStream.range(first, end).boxed().flatMap(i -> pages.lacking(i, columns)),
                ByteRange.CHEAP_GAP_BYTES,
                MOST_REQUEST_BYTES);
    }

    /** Whether it reads more than the caches should hold, and so leaves nothing in them. */
    public boolean passesCaches() {
        return passes;
    }

    /** The heap that its requests take. */
    public synchronized long heldBytes() {
        return passes ? bytesAhead : 0;
    }

    /** Opens the list's page for reading the columns that were named. Pages should be asked for in about their order. */
    public void open(int i, PageReader reader) {
        if (use != null && oldestAge < IndexUse.AGES - 1) {
            int age = use.scale().ageOf(pages.directory(i), pages.page(i));
            if (age > oldestAge) {
                note(use, age);
            }
        }
        pages.part(i).open(pages.page(i), columns, small || i < stretches.getFirst().first ? null : reach(i), reader);
    }

    private synchronized void note(IndexUse counts, int age) {
        counts.note(columns, oldestAge, age);
        oldestAge = Math.max(oldestAge, age);
    }

    private synchronized @Nullable ByteSource reach(int i) {
        while (reached < stretches.size() && stretches.get(reached).end <= i) {
            Stretch passed = stretches.get(reached);
            if (reached++ < started) {
                reachedBytes += passed.bytes;
                bytesAhead -= passed.bytes;
                requestsAhead -= passed.ranges.size();
            }
            if (reached > STRETCHES_BEHIND) {
                stretches.get(reached - STRETCHES_BEHIND - 1).passing = null;
            }
        }
        started = Math.max(started, reached);
        fetchAhead();
        for (int at = Math.min(reached, stretches.size() - 1); at >= Math.max(0, reached - STRETCHES_BEHIND); at--) {
            if (stretches.get(at).first <= i && i < stretches.get(at).end) {
                return stretches.get(at).passing;
            }
        }
        return null;
    }

    private void fetchAhead() {
        long window = Math.min(MOST_BYTES_AHEAD, SMALL_BYTES + reachedBytes);
        while (started < stretches.size() && (small || (bytesAhead < window && requestsAhead < MOST_REQUESTS_AHEAD))) {
            Stretch next = stretches.get(started++);
            bytesAhead += next.bytes;
            requestsAhead += next.ranges.size();
            start(next);
        }
    }

    private void start(Stretch stretch) {
        CachedBytes bytes = stretch.part.cached();
        if (passes) {
            stretch.passing = bytes.passing(stretch.ranges);
            return;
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
    }
}
