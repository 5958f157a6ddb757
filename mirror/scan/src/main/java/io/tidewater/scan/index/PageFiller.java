package io.tidewater.scan.index;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Cargo;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.index.KeepPlan.Candidate;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One spell of fetching for a {@link PageKeeper}. It starts nothing once its time is up. */
final class PageFiller {
    private static final Logger LOG = LoggerFactory.getLogger(PageFiller.class);

    /** At S3's latency that is about 150 MB/s, which leaves room on the link for queries. */
    private static final int BYTES_UNDER_WAY = 8 << 20;

    /** A node that lacks most of its pages has few queries to leave room for, or else their misses would take half of the store. */
    private static final int COLD_FACTOR = 2;

    private static final int MOST_REQUESTS = 48;
    private static final int MOST_REQUEST_BYTES = 1 << 20;
    /** A request costs about as much as receiving this many bytes that are not wanted. */
    private static final int MOST_GAP_BYTES = 64 << 10;

    /** A range of a part, of which the bytes that are wanted will be kept. */
    private record Request(StoredPart part, ByteRange range, ByteSet wanted) {}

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
        List<List<Request>> stages = Stream.<List<Request>>generate(ArrayList::new)
                .limit(KeepPlan.STAGES)
                .toList();
        long bytes = 0;
        long ownBytes = 0;
        boolean isOverdue = isOverdue();
        for (StoredPart part : whole) {
            ByteSet lacking = ByteSet.of(0, part.file().indexOffset()).without(part.present());
            if (part.isListed()) {
                bytes += lacking.bytes();
                addRequests(part, lacking, lacking, stages.get(1));
            }
        }
        for (Candidate candidate : byTenant) {
            StoredPart part = candidate.part();
            if (!part.isListed() && !plan.hasChosen(part)) {
                ownBytes += isOverdue ? part.file().indexOffset() : 0;
                continue;
            }
            KeepPlan.Wants wants = plan.wants(candidate);
            ByteSet lacking = wants.all().without(part.present());
            if (lacking.bytes() > 0) {
                bytes += lacking.bytes();
                ownBytes += lacking.within(wants.own()).bytes();
                // A small part takes a request or two, so stages would only multiply those.
                if (part.file().indexOffset() <= MOST_REQUEST_BYTES) {
                    addRequests(part, lacking, lacking, stages.getFirst());
                    continue;
                }
                for (int stage = 0; stage < stages.size(); stage++) {
                    addRequests(part, lacking.within(wants.stages().get(stage)), lacking, stages.get(stage));
                }
            }
        }
        return new Needs(stages.stream().flatMap(List::stream).toList(), bytes, ownBytes);
    }

    private static void addRequests(StoredPart part, ByteSet needed, ByteSet wanted, List<Request> requests) {
        for (ByteRange range :
                ByteRange.covering(needed.ranges(MOST_REQUEST_BYTES).stream(), MOST_GAP_BYTES, MOST_REQUEST_BYTES)) {
            requests.add(new Request(part, range, wanted));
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
        long usualLength =
                next.stream().mapToLong(request -> request.range.length()).sum() / next.size();
        int factor = needs.ownBytes > shelf.bytes() ? COLD_FACTOR : 1;
        run(needs.requests, factor * Math.clamp(BYTES_UNDER_WAY / usualLength, 1, MOST_REQUESTS), request -> {
            KeptPages pages = room.get() > 0 ? shelf.open(request.part, request.part.directory()) : null;
            if (pages != null) {
                long bytes = keep(request, pages);
                room.addAndGet(-bytes);
                kept.addAndGet(bytes);
            }
        });
        return kept.get() > 0 && !diskFailed;
    }

    private long keep(Request request, KeptPages pages) throws IOException {
        // A request of an earlier stage may have brought some of it, in its gaps.
        ByteSet lacking = ByteSet.of(request.range.from(), request.range.to())
                .within(request.wanted)
                .without(pages.present());
        List<ByteRange> ranges = lacking.ranges(Integer.MAX_VALUE);
        if (!ranges.isEmpty()) {
            DataFile file = request.part.file();
            int start = ranges.getFirst().from();
            int length = ranges.getLast().to() - start;
            pages.add(lacking, storage.fetch(Cargo.KEPT_PAGES, file.object(), file.offset() + start, length), start);
            pages.note();
        }
        return lacking.bytes();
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
