package io.tidewater.scan.index;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.index.KeepPlan.Candidate;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.page.Directory;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One spell of fetching for a {@link PageKeeper}. It starts nothing once its time is up. */
final class PageFiller {
    private static final Logger LOG = LoggerFactory.getLogger(PageFiller.class);

    /** At S3's latency that is about 150 MB/s, which leaves room on the link for queries. */
    private static final int BYTES_UNDER_WAY = 8 << 20;

    private static final int MOST_REQUESTS = 48;
    private static final int MOST_REQUEST_BYTES = 1 << 20;
    /** A request costs about as much as receiving this many bytes that are not wanted. */
    private static final int MOST_GAP_BYTES = 64 << 10;

    /** The pages of a part from one up to another, of which those that are wanted will be kept. */
    private record Request(StoredPart part, Directory directory, int first, int end, BitSet wanted) {
        int length() {
            return directory.offset(end) - directory.offset(first);
        }
    }

    /**
     * What a node lacks, with the requests that come first at the front.
     *
     * @param ownBytes of the buckets that it owns
     */
    record Needs(List<Request> requests, long bytes, long ownBytes) {}

    @FunctionalInterface
    private interface Task<T> {
        void run(T item) throws IOException;
    }

    private final Storage storage;
    private final Environment environment;
    private final PageShelf shelf;
    private final long deadlineNanos;
    private volatile boolean hasWorked;
    private volatile boolean diskFailed;

    PageFiller(Storage storage, PageShelf shelf, Duration limit) {
        this.storage = storage;
        this.shelf = shelf;
        environment = storage.environment();
        deadlineNanos = environment.nanoTime() + limit.toNanos();
    }

    boolean isOverdue() {
        return environment.nanoTime() - deadlineNanos > 0;
    }

    /** Whether any of its requests has succeeded. */
    boolean hasWorked() {
        return hasWorked;
    }

    /** Opens the files that an earlier process has left for these parts, and deletes all others. Returns false if it needs more time. */
    boolean adopt(List<StoredPart> parts) {
        run(parts, MOST_REQUESTS, part -> shelf.open(part, part.directory()));
        if (isOverdue()) {
            return false;
        }
        shelf.deleteLeft();
        return true;
    }

    /** Fetches the parts' directories and dictionaries. */
    void list(List<StoredPart> parts) {
        run(
                parts.stream()
                        .filter(part -> !part.isListed() || !part.hasDictionariesAtHand())
                        .toList(),
                MOST_REQUESTS,
                part -> {
                    var _ = part.directory();
                    var _ = part.dictionaries();
                });
    }

    /** A part that could not be listed counts as lacking all its bytes, unless there was time for it. */
    Needs needs(List<Candidate> byTenant, List<StoredPart> whole, KeepPlan plan) {
        List<Request> first = new ArrayList<>();
        List<Request> later = new ArrayList<>();
        long bytes = 0;
        long ownBytes = 0;
        boolean isOverdue = isOverdue();
        for (Candidate candidate : byTenant) {
            StoredPart part = candidate.part();
            KeptPages kept = part.kept();
            long keptBytes = kept == null ? 0 : kept.bytes();
            if (!plan.concerns(candidate) || hasAll(part) || plan.isFulfilledBy(part, keptBytes)) {
                continue;
            }
            if (!part.isListed()) {
                ownBytes += isOverdue ? part.file().indexOffset() : 0;
                continue;
            }
            Directory directory = part.directory();
            BoundsOfPages.Integers labels = KeepPlan.labelsOf(directory);
            var firstPages = new BitSet();
            var laterPages = new BitSet();
            for (int page = 0; page < directory.pageCount(); page++) {
                long least = labels.least(page);
                long greatest = labels.greatest(page);
                int length = directory.length(page);
                if (!part.keeps(page) && plan.wants(least, greatest, length)) {
                    (plan.wantsFirst(least, greatest, length) ? firstPages : laterPages).set(page);
                    bytes += length;
                    ownBytes += plan.ranks().of(least, greatest) == BucketRanks.OWN ? length : 0;
                }
            }
            if (firstPages.isEmpty() && laterPages.isEmpty()) {
                plan.noteFulfilled(part, keptBytes);
            }
            addRequests(part, directory, firstPages, first);
            addRequests(part, directory, laterPages, later);
        }
        for (StoredPart part : whole) {
            if (part.isListed() && !hasAll(part)) {
                Directory directory = part.directory();
                var pages = new BitSet();
                for (int page = 0; page < directory.pageCount(); page++) {
                    pages.set(page, !part.keeps(page));
                    bytes += pages.get(page) ? directory.length(page) : 0;
                }
                addRequests(part, directory, pages, later);
            }
        }
        first.addAll(later);
        return new Needs(first, bytes, ownBytes);
    }

    private static boolean hasAll(StoredPart part) {
        KeptPages kept = part.kept();
        return kept != null && kept.bytes() == part.file().indexOffset();
    }

    private static void addRequests(StoredPart part, Directory directory, BitSet wanted, List<Request> requests) {
        for (int first = wanted.nextSetBit(0), next; first >= 0; first = next) {
            int end = first + 1;
            while ((next = wanted.nextSetBit(end)) >= 0
                    && directory.offset(next) - directory.offset(end) <= MOST_GAP_BYTES
                    && directory.offset(next + 1) - directory.offset(first) <= MOST_REQUEST_BYTES) {
                end = next + 1;
            }
            requests.add(new Request(part, directory, first, end, wanted));
        }
    }

    /** Returns whether it has kept any more, which it does only while all that is kept stays within so many bytes. */
    boolean fetch(Needs needs, long mostBytes) {
        if (needs.requests.isEmpty() || storage.diskProblem().isPresent()) {
            return false;
        }
        long before = mostBytes - shelf.bytes();
        var room = new AtomicLong(before);
        var kept = new AtomicLong();
        List<Request> next = needs.requests.subList(0, Math.min(needs.requests.size(), 4 * MOST_REQUESTS));
        long usualLength = next.stream().mapToLong(Request::length).sum() / next.size();
        run(needs.requests, Math.clamp(BYTES_UNDER_WAY / usualLength, 1, MOST_REQUESTS), request -> {
            KeptPages pages = room.get() > 0 ? shelf.open(request.part, request.directory) : null;
            if (pages != null) {
                long bytes = keep(request, pages);
                room.addAndGet(-bytes);
                kept.addAndGet(bytes);
            }
        });
        return kept.get() > 0 && !diskFailed;
    }

    private long keep(Request request, KeptPages pages) throws IOException {
        DataFile file = request.part.file();
        Directory directory = request.directory;
        int start = directory.offset(request.first);
        byte[] bytes = storage.fetch(file.object(), file.offset() + start, request.length());
        long kept = 0;
        for (int first = request.first, end;
                first >= 0 && first < request.end;
                first = request.wanted.nextSetBit(end)) {
            end = Math.min(request.end, request.wanted.nextClearBit(first));
            pages.add(first, end, bytes, directory.offset(first) - start);
            kept += directory.offset(end) - directory.offset(first);
        }
        pages.note();
        return kept;
    }

    private <T> void run(List<T> items, int threads, Task<T> task) {
        Queue<T> queue = new ConcurrentLinkedQueue<>(items);
        var _ = environment.inParallel(Collections.nCopies(Math.min(items.size(), threads), queue), shared -> {
            for (T item; !isOverdue() && !diskFailed && (item = shared.poll()) != null; ) {
                try {
                    task.run(item);
                    hasWorked = true;
                } catch (MissingFileException | CorruptDataException e) {
                    LOG.debug("A query that needs this run of an index will ask for its repair", e);
                } catch (IOException e) {
                    LOG.debug("The disk has refused some pages, so queries read those from the store", e);
                    diskFailed = true;
                }
            }
            return shared;
        });
    }
}
