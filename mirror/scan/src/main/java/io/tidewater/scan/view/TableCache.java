package io.tidewater.scan.view;

import com.google.common.collect.Collections2;
import io.tidewater.base.Environment;
import io.tidewater.scan.cache.BoundedCache.Slot;
import io.tidewater.scan.cache.CachedBytes;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.page.Coverage;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.PartTree;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.FeedPage;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The files of one table that this node has met, and the trees of its last few versions. */
public final class TableCache {
    /** A table is kept warm for this long after its last query. */
    private static final long IN_USE_NANOS = Duration.ofMinutes(10).toNanos();

    private static final long SMALL_ROWS = 16_000_000;
    private static final int COVERAGES_KEPT = 24;
    private static final long LOOKUPS_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long FEED_IN_USE_NANOS = Duration.ofMinutes(1).toNanos();

    /** A file is recent if it has a row from this long before the table's newest. */
    private static final long RECENT_MICROS = TimeUnit.MINUTES.toMicros(20);

    /** Files of inserts keep their key ranges tight only if those of rewrites are kept apart. */
    private static final Comparator<TargetFile> ALIKE_TOGETHER = Comparator.comparing(
                    (TargetFile target) -> target.lineage().kind())
            .thenComparingLong(target -> target.lineage().lastPosition().value());

    private static final class Known {
        final CachedFile file;
        volatile boolean wanted = true;

        Known(CachedFile file) {
            this.file = file;
        }
    }

    /** The parts made from the last few states of a version's collection, which stays the same object until it changes. */
    private static final class Recent {
        /** The version that live serves, the one being warmed, and the newest. */
        private static final int KEPT = 3;

        private record Made(Object source, PartTree parts) {}

        private final List<Made> made = new ArrayList<>();

        @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost as much as making the parts.
        PartTree get(Object source, Supplier<List<Part>> maker) {
            for (Made earlier : made) {
                if (earlier.source == source) {
                    return earlier.parts;
                }
            }
            PartTree previous = made.isEmpty() ? PartTree.EMPTY : made.getLast().parts;
            if (made.size() == KEPT) {
                made.removeFirst();
            }
            made.add(new Made(source, previous.next(maker.get())));
            return made.getLast().parts;
        }

        List<Part> newest() {
            return made.isEmpty() ? List.of() : made.getLast().parts.matching(_ -> true);
        }
    }

    /** A coverage, and what it was made from. */
    private record Covered(PartTree targets, Map<Long, IndexRun> runs, long position, Coverage coverage) {}

    private final Deque<Covered> coverages = new ArrayDeque<>();
    private final Set<Long> readIndexIds = ConcurrentHashMap.newKeySet();
    private final Storage storage;
    private final CachedFile.Packing packing;
    private final CachedDeletes deletes;
    private final CachedPages pages;
    private final Usage usage;
    private final Slot<RewriteSieve> rewriteSieve;
    private final Map<Part.Identity, Known> files = new ConcurrentHashMap<>();
    private Recent targets = new Recent();
    private Recent feeds = new Recent();
    private volatile @Nullable PendingKeys pendingKeys;
    private volatile PartTree lastRead = PartTree.EMPTY;
    private volatile long lookedUpNanos;
    private volatile long usedNanos;
    private volatile long leastRecency;
    private volatile boolean isSmall = true;
    private long feedUsedNanos;

    TableCache(Storage storage, DeleteVectors vectors, IntFunction<@Nullable StringTable> strings) {

        this.storage = storage;
        this.deletes = new CachedDeletes(storage, vectors);
        pages = new CachedPages(storage);
        usage = new Usage(storage.environment());
        rewriteSieve = storage.memory().newSlot();
        packing = new CachedFile.Packing(storage.pieces(), strings, usage::hasFrequentLookups);
        noteQuery();
    }

    /** Reading history says nothing about what the table's own scans need, so a feed's view keeps its usage apart. */
    TableView view(TableAt table) {
        return new TableView(table, this, table.feed() ? new Usage(storage.environment()) : usage);
    }

    /** For a lookup, which it notes. Not for a feed. */
    public PendingKeys pendingKeys(TableParts parts) {
        usage.noteLookup();
        PendingKeys known = pendingKeys;
        if (known == null || !known.isOf(parts)) {
            known = new PendingKeys(parts, known);
            pendingKeys = known;
            lookedUpNanos = storage.environment().nanoTime();
        }
        return known;
    }

    boolean hasLookups() {
        return pendingKeys != null && storage.environment().nanoTime() - lookedUpNanos < LOOKUPS_NANOS;
    }

    /** A view that is right only for keys which none but these of the pending segments have. */
    public TableView viewOfKeys(TableAt table, List<Part.Pending> holding) {
        List<Part.Pending> rewrites = new ArrayList<>();
        for (Part.Pending part : holding) {
            if (part.segment().kind() == Segment.Kind.REWRITES) {
                rewrites.add(part);
            }
        }
        return new TableView(table, rewrites, true, this, usage);
    }

    Slot<RewriteSieve> rewriteSieve() {
        return rewriteSieve;
    }

    /** Making one takes a few times as much. */
    long mostSieveBytes() {
        return storage.memory().roomBytes() / 16;
    }

    /** The old files of a large table have too many row groups, and too few changes in each. */
    boolean keepsMasksOf(Part part) {
        return isSmall || isRecent(part.recency());
    }

    CachedDeletes deletes() {
        return deletes;
    }

    /** The indexes that queries have read with the tail. */
    public Set<Long> readIndexIds() {
        return readIndexIds;
    }

    public void noteQuery() {
        usedNanos = storage.environment().nanoTime();
    }

    /** For a table that no log holds, whose current files only its queries can tell. */
    public void noteQuery(TableParts read) {
        noteQuery();
        lastRead = read.settled();
    }

    List<Part> lastRead() {
        return lastRead.matching(_ -> true);
    }

    public boolean isInUse() {
        return storage.environment().nanoTime() - usedNanos < IN_USE_NANOS;
    }

    public synchronized PartTree targetParts(Map<Long, TargetFile> targetFiles) {
        return targets.get(targetFiles, () -> {
            isSmall = targetFiles.values().stream()
                            .mapToLong(target -> target.file().rows())
                            .sum()
                    <= SMALL_ROWS;
            noteRecent(Collections2.transform(targetFiles.values(), TargetFile::lineage));
            return targetFiles.values().stream()
                    .sorted(ALIKE_TOGETHER)
                    .<Part>map(target -> new Part.Target(
                            target.file(),
                            target.deletes(),
                            target.lineage().lastPosition().value()))
                    .toList();
        });
    }

    /** See {@link Coverage#of}. It is worked out once for each version. */
    @SuppressWarnings("ReferenceEquality") // A version shares with the one before it whatever it leaves alone.
    public synchronized Coverage coverage(TableParts parts, @Nullable TableIndex index, long position) {
        Map<Long, IndexRun> runs = index == null ? Map.of() : index.runs();
        for (Covered known : coverages) {
            if (known.targets == parts.settled() && known.runs == runs && known.position == position) {
                return known.coverage;
            }
        }
        if (coverages.size() == COVERAGES_KEPT) {
            coverages.removeLast();
        }
        Map<Long, TargetFile> targetFiles =
                parts.version().<Map<Long, TargetFile>>map(TableState::files).orElse(Map.of());
        coverages.addFirst(new Covered(
                parts.settled(), runs, position, Coverage.of(parts.settled(), targetFiles, runs, position)));
        return coverages.getFirst().coverage;
    }

    private void noteRecent(Collection<Lineage> lineages) {
        long newest =
                lineages.stream().mapToLong(Lineage::lastCommitMicros).max().orElse(0);
        leastRecency = lineages.stream()
                .filter(lineage -> newest - lineage.lastCommitMicros() <= RECENT_MICROS)
                .mapToLong(lineage -> lineage.lastPosition().value())
                .min()
                .orElse(0);
    }

    boolean isRecent(long recency) {
        return recency >= leastRecency;
    }

    Environment environment() {
        return storage.environment();
    }

    /** The feed's steps, less those of the pages that are not wanted. It may read the store. */
    public PartTree feedParts(Feed feed, List<FeedPage> wanted) {
        PartTree unpaged = unpagedParts(feed);
        if (feed.pages().isEmpty()) {
            return unpaged;
        }
        List<PartTree> trees = new ArrayList<>(pages.read(wanted));
        trees.add(unpaged);
        return PartTree.over(
                trees,
                sum(feed.pages(), FeedPage::steps) - sum(wanted, FeedPage::steps),
                sum(feed.pages(), FeedPage::rows) - sum(wanted, FeedPage::rows));
    }

    private static long sum(List<FeedPage> pages, ToLongFunction<FeedPage> figure) {
        return pages.stream().mapToLong(figure).sum();
    }

    private synchronized PartTree unpagedParts(Feed feed) {
        feedUsedNanos = storage.environment().nanoTime();
        return feeds.get(
                feed, () -> feed.unpagedSteps().<Part>map(Part.Feed::of).toList());
    }

    CachedFile file(Part part, TableSchema table) {
        Part.Identity identity = part.identity();
        Known known = files.get(identity);
        if (known == null) {
            // Making one may read the store, so it is not done under the map's lock.
            var made = new Known(make(part, table));
            known = Objects.requireNonNullElse(files.putIfAbsent(identity, made), made);
        } else if (!known.wanted) {
            known.wanted = true;
        }
        return known.file;
    }

    private CachedFile make(Part part, TableSchema table) {
        Column key = table.keyColumns().getFirst();
        if (part instanceof Part.Feed feed && feed.step() instanceof Truncation truncation) {
            return CachedFile.inMemory(Part.Feed.fileOf(truncation), key, storage.memory());
        }
        if (part instanceof Part.Pending cut && cut.cutAfter() != Part.Pending.UNCUT) {
            CachedFile whole = file(Part.Feed.of(cut.segment()), table);
            return CachedFile.inMemory(CutSegment.upTo(cut.cutAfter(), whole, table), key, storage.memory());
        }
        DataFile file = part.file();
        long recency = part.recency();
        BooleanSupplier recent = () -> isRecent(recency) && isInUse();
        // Every query needs the pending changes, so scans of recent files must not push them out.
        CachedBytes bytes = part instanceof Part.Pending
                ? CachedBytes.sheltered(storage, file, recent)
                : new CachedBytes(storage, file, recent);
        return new CachedFile(file, part.resolve(key), bytes, storage.memory(), packing, recent);
    }

    /**
     * Frees the files that no view has wanted since the sweep before, which leaves running queries time to end. One
     * that outlasts it merely fetches them again.
     */
    public void sweep(Iterable<Part> current) {
        if (!hasLookups()) {
            pendingKeys = null;
        }
        List<CachedFile> unwanted = new ArrayList<>();
        synchronized (this) {
            current.forEach(this::keep);
            boolean feedInUse = storage.environment().nanoTime() - feedUsedNanos < FEED_IN_USE_NANOS;
            pages.sweep(!feedInUse);
            if (feedInUse) {
                feeds.newest().forEach(this::keep);
            } else {
                feeds = new Recent();
            }
            files.values().removeIf(known -> !known.wanted && unwanted.add(known.file));
            files.values().forEach(known -> known.wanted = false);
        }
        unwanted.forEach(CachedFile::release);
    }

    public void release() {
        List<Known> all;
        synchronized (this) {
            all = List.copyOf(files.values());
            files.clear();
            targets = new Recent();
            feeds = new Recent();
        }
        pages.sweep(true);
        rewriteSieve.clear();
        all.forEach(known -> known.file.release());
    }

    private void keep(Part part) {
        Known known = files.get(part.identity());
        if (known != null) {
            known.wanted = true;
        }
    }
}
