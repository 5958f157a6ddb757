package io.tidewater.scan.run;

import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.chunk.ChunkWriter;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.index.Coverage;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.index.PageEntries;
import io.tidewater.scan.index.PageStream;
import io.tidewater.scan.index.Parents;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableCache;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Gathers into chunks the live rows that pass a condition on one column: from the runs of its index, and from all other files. */
public final class Gathering {
    /**
     * What a gathering may take before it gives up.
     *
     * @param bytes of the heap
     * @param storedBytes of the disk cache, for chunks that are to be {@linkplain Chunk#noteKept kept}
     * @param unstoredBytes of the heap, for one tenant's pages that are too large for the disk
     */
    public record Limit(long rows, long bytes, long storedBytes, long unstoredBytes) {
        /** For rows that live only as long as their statement. */
        static Limit ofRows(long rows) {
            return new Limit(rows, Long.MAX_VALUE, 0, Long.MAX_VALUE);
        }

        /** For pages that one tenant fills. */
        public boolean admits(List<IndexReader.Page> pages, ChunkLayout layout) {
            return stores(pages, layout)
                    || RunEntries.entriesOf(pages) * layout.columns().size() * BYTES_PER_VALUE <= unstoredBytes;
        }

        private boolean stores(List<IndexReader.Page> pages, ChunkLayout layout) {
            return IndexReader.bytesOf(pages, layout.columns()) <= storedBytes;
        }
    }

    /**
     * The rows that are sought.
     *
     * @param index on the condition's column; a child table's only if the condition lists its values
     * @param parents whose keys those are, if that is known. It spares most searches of links.
     * @param filter implies the condition, if there is an index
     */
    public record Sought(
            @Nullable TableIndex index,
            Predicate.Within condition,
            @Nullable Parents parents,
            Predicate filter,
            ChunkLayout layout) {
        /** No run has anything to give. */
        public static Sought withoutIndex(Predicate.OnColumn filter, ChunkLayout layout) {
            ValueSet none = ValueSet.of(ValueOrder.of(filter.column().type()), List.of());
            return new Sought(null, new Predicate.Within(filter.column(), none), null, filter, layout);
        }
    }

    private static final class OverLimit extends RuntimeException {
        private static final long serialVersionUID = 1;

        OverLimit() {
            super(null, null, false, false);
        }
    }

    /** More than most decoded values take, so that a load which begins is unlikely to be given up. */
    private static final int BYTES_PER_VALUE = 8;

    private static final int ENTRIES_PER_THREAD = 1 << 17;
    private static final int MOST_THREADS = 4;
    private static final int FIRST_PAGES_OF_TOP = 8;

    private final TableParts parts;
    private final TableCaches caches;
    private final Reading reading;
    private final Sought sought;
    private final long position;
    private final Coverage coverage;
    private final TableView view;
    private final Split rest;
    private final boolean rewritten;
    private @Nullable RunEntries entries;
    private volatile boolean damaged;

    /**
     * @param position files that hold only later changes are left out. The rows of keys that have changed since then may so be
     *     outdated or missing, and the caller must replace them.
     */
    public Gathering(TableParts parts, TableCaches caches, Reading reading, Sought sought, long position) {
        this.parts = parts;
        this.caches = caches;
        this.reading = reading;
        this.sought = sought;
        this.position = position;
        TableAt table = parts.table();
        TableCache cache = caches.of(table.schema().id());
        coverage = cache.coverage(parts, sought.index, position);
        List<Part.Pending> pending = new ArrayList<>();
        boolean rewrites = false;
        long lastBatch = Long.MAX_VALUE;
        for (Part part : parts.pending()) {
            var step = (Part.Pending) part;
            if (step.through() > lastBatch) {
                break;
            }
            if (step.segment().firstPosition().value() > position) {
                lastBatch = step.through();
            } else {
                pending.add(step);
                rewrites |= step.segment().kind() == Segment.Kind.REWRITES;
            }
        }
        rewritten = rewrites;
        view = rewrites ? caches.view(table) : cache.viewOfKeys(table, List.of());
        rest = SplitPlanner.plan(
                new TableParts(table, coverage.uncovered(), pending, Optional.empty()),
                sought.layout.columns(),
                sought.filter);
    }

    /** What no run covers, and its statistics cannot rule out. */
    public Split rest() {
        return rest;
    }

    /** Whether that is large only because the index has yet to cover it. */
    boolean awaitsIndex() {
        return sought.index != null && AwaitedIndexes.readsHistory(rest, parts, caches);
    }

    public boolean foundIndexDamaged() {
        return damaged;
    }

    long coveredRows() {
        return coverage.coveredRows();
    }

    Sought sought() {
        return sought;
    }

    /** What is read of a covering index's pages. */
    List<Column> entryColumns() {
        return IndexPages.entryColumns(sought.layout.columns());
    }

    boolean isCovering() {
        return sought.index != null
                && sought.index
                        .definition()
                        .heldColumnIds()
                        .containsAll(sought.layout.ids().asList());
    }

    /** What {@code EXPLAIN} says of it, if it reads an index. */
    public Optional<String> describe() {
        return coverage.runs().isEmpty()
                ? Optional.empty()
                : Optional.of((isCovering() ? "covering index on " : "index on ")
                        + sought.condition.column().name() + ", in "
                        + coverage.runs().size() + " runs, for "
                        + coverage.covered().size() + " files");
    }

    /**
     * Null if the rows are too many, or if the index is damaged, whose repair it then asks for.
     *
     * @param dated see {@link ChunkWriter#ChunkWriter}
     */
    public @Nullable List<Chunk> read(Limit limit, boolean dated) {
        return unlessStopped(() -> {
            var taken = new Taken(limit);
            List<Chunk> chunks = new ArrayList<>();
            List<Split.Slice> slices = new ArrayList<>(rest.slices());
            if (!coverage.runs().isEmpty() && !entries().pages().isEmpty()) {
                if (!mayHaveAtMost(limit.rows)) {
                    throw new OverLimit();
                }
                if (isCovering()) {
                    chunks.addAll(readEntries(entries(), taken, dated));
                } else {
                    slices.addAll(groupsOf(entries(), new Taken(limit)));
                }
            }
            chunks.addAll(readFiles(rest.with(slices), taken, dated));
            return chunks;
        });
    }

    /** The same for at least the first N rows of a covering index, and those that tie. It reads the most promising pages first. */
    @Nullable
    List<Chunk> readBest(TopN topN, Limit limit) {
        return unlessStopped(() -> {
            var taken = new Taken(limit);
            var writer = new ChunkWriter(sought.layout, true);
            Column column = parts.table().column(topN.columnId());
            var bound = new TopBound(topN, column);
            List<IndexReader.Page> left = entries().pages().stream()
                    .sorted(Comparator.comparingLong(page -> ChunkScan.rankOf(page.bounds(), topN, column)))
                    .toList();
            for (int count = FIRST_PAGES_OF_TOP; !left.isEmpty(); count = IntMath.saturatedMultiply(count, 16)) {
                int end = Math.min(count, left.size());
                RunEntries some = entries().narrowed(bound.filter(), left.subList(0, end));
                Function<PageEntries, LiveEntries> selector = some.selector();
                caches.indexReader().stream(some.pages(), entryColumns(), false).forEach(page -> {
                    reading.check();
                    LiveEntries live = selector.apply(page);
                    if (live.selected().length > 0) {
                        bound.offer(page.column(column), live.selected());
                        live.retain(bound.within(page.column(column), live.selected()));
                        taken.add(writer, () -> writer.add(page, live.selected(), live::writtenBy));
                    }
                });
                left = entries()
                        .narrowed(bound.filter(), left.subList(end, left.size()))
                        .pages();
            }
            List<Chunk> chunks = writer.take();
            chunks.addAll(readFiles(rest.narrowed(bound.filter()), taken, true));
            return chunks;
        });
    }

    /** What is in its runs. It may read their directories and links, and throw {@link IndexReader.Damaged}. */
    RunEntries entries() {
        if (entries == null) {
            IndexReader reader = caches.indexReader();
            IndexDefinition index = requireNonNull(sought.index).definition();
            List<IndexReader.Page> pages = index.isChild()
                    ? reader.pagesOfChildren(
                            coverage.runs(),
                            sought.condition,
                            sought.parents != null && index.ancestors().equals(List.of(sought.parents.table()))
                                    ? sought.parents
                                    : null)
                    : reader.pages(coverage.runs(), sought.condition);
            entries = new RunEntries(index, caches, view, rewritten, coverage, sought.filter, pages);
        }
        return entries;
    }

    Gathering narrowed(Predicate term) {
        var narrower = new Sought(
                sought.index,
                sought.condition,
                sought.parents,
                Predicate.All.of(Stream.of(sought.filter, term)),
                sought.layout);
        var narrowed = new Gathering(parts, caches, reading, narrower, position);
        narrowed.entries = entries().narrowed(term, entries().pages());
        return narrowed;
    }

    SplitScan scanOfRest(List<Column> output) {
        var scan = new SplitScan(
                new Split(rest.table(), rest.filter(), output, rest.slices()), view, reading, ScanCounts.NONE);
        if (awaitsIndex()) {
            scan.startAt(reading.storage().environment().nanoTime());
        }
        return scan;
    }

    void awaitTurn() {
        if (awaitsIndex()) {
            AwaitedIndexes.awaitTurn(rest, parts, caches, reading);
        }
    }

    <T> @Nullable T unlessStopped(Supplier<T> work) {
        try {
            return work.get();
        } catch (OverLimit _) {
            return null;
        } catch (IndexReader.Damaged e) {
            noteDamage(e);
            return null;
        }
    }

    void noteDamage(IndexReader.Damaged damage) {
        damaged = true;
        caches.indexDemand()
                .insist(IndexRequest.repair(
                        parts.table().schema().id(), sought.condition.column().id(), damage.object()));
    }

    private List<Chunk> readEntries(RunEntries all, Taken taken, boolean dated) {
        List<Column> columns = sought.layout.columns();
        List<IndexReader.Page> own =
                all.pages().stream().filter(all::isOfOneTenant).toList();
        boolean adopts = !own.isEmpty() && taken.limit.stores(own, sought.layout);
        if (!taken.limit.admits(own, sought.layout)) {
            throw new OverLimit();
        }
        PageStream stream = caches.indexReader().stream(all.pages(), entryColumns(), adopts);
        Supplier<List<Chunk>> share = () -> {
            var writer = new ChunkWriter(sought.layout, dated);
            Function<PageEntries, LiveEntries> selector = all.selector();
            stream.forEach(page -> {
                reading.check();
                LiveEntries live = selector.apply(page);
                int count = live.selected().length;
                Optional<EncodedFile> whole = adopts
                                && all.isOfOneTenant(page.page())
                                && count >= Chunk.SETTLED_ROWS
                                && 2 * count > page.rows()
                        ? page.encoded(columns)
                        : Optional.empty();
                taken.add(
                        writer,
                        () -> whole.ifPresentOrElse(
                                encoded -> writer.adopt(
                                        page, encoded, live.selected(), live::writtenBy, caches.chunkStore()),
                                () -> writer.add(page, live.selected(), live::writtenBy)));
            });
            return writer.take();
        };
        int threads = Math.clamp(all.entries() / ENTRIES_PER_THREAD, 1, MOST_THREADS);
        if (threads == 1) {
            return share.get();
        }
        // Each thread's charges end with it, so they are made again here.
        List<Chunk> chunks = reading
                .storage()
                .environment()
                .inParallel(
                        Collections.nCopies(threads, share),
                        work -> Work.run(reading::check, () -> Work.ifAffordable(() -> reading.run(work)))
                                .orElseThrow(OverLimit::new))
                .stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(chunk -> chunk.storedBytes() == 0))
                .toList();
        chunks.forEach(chunk -> Work.charge(chunk.retainedBytes()));
        return chunks;
    }

    /** For an index that lacks some of the columns. */
    private List<Split.Slice> groupsOf(RunEntries all, Taken taken) {
        var rows = new RowsByFile();
        Function<PageEntries, LiveEntries> selector = all.selector(sought.condition);
        caches.indexReader().stream(all.pages(), IndexPages.entryColumns(List.of(sought.condition.column())), false)
                .forEach(page -> {
                    reading.check();
                    LiveEntries live = selector.apply(page);
                    Work.charge((long) Long.BYTES * live.selected().length);
                    rows.add(live);
                    taken.add(live.selected().length, 0);
                });
        List<RowsByFile.OfFile> files = rows.files();
        files.forEach(some -> view.readIndexAhead(some.file()));
        return files.stream()
                .flatMap(some -> groupsOf(some.file(), some.rows()).stream())
                .toList();
    }

    /** By what the directories of its runs say. */
    boolean mayHaveAtMost(long rows) {
        List<IndexReader.Page> pages = entries().pages();
        long certain = 0;
        int largest = 0;
        for (IndexReader.Page page : pages) {
            certain += sought.filter.verdict(page.bounds()) == Verdict.ALL
                    ? page.bounds().rows()
                    : 0;
            largest = Math.max(largest, page.bounds().rows());
        }
        // The pages at both ends of a run's matches may hold any number of other values.
        return certain <= rows
                && RunEntries.entriesOf(pages) <= 2L * coverage.runs().size() * largest + 4 * rows;
    }

    private List<Split.Slice> groupsOf(Part.Target file, RoaringBitmap rows) {
        List<Split.Slice> slices = new ArrayList<>();
        long start = 0;
        for (Group group : view.groups(file)) {
            if (rows.intersects(start, start + group.rows())) {
                boolean follows = !slices.isEmpty() && slices.getLast().endGroup() == group.index();
                int first = follows ? slices.removeLast().firstGroup() : group.index();
                slices.add(new Split.Slice(file, first, group.index() + 1));
            }
            start += group.rows();
        }
        return slices;
    }

    private List<Chunk> readFiles(Split split, Taken taken, boolean dated) {
        if (split.slices().isEmpty()) {
            return List.of();
        }
        awaitTurn();
        var writer = new ChunkWriter(sought.layout, dated);
        long written = split.slices().stream()
                .mapToLong(slice -> slice.part().recency())
                .max()
                .orElseThrow();
        Scan.Cursor cursor =
                new SplitScan(split, view, reading, ScanCounts.NONE).open().cursor();
        for (Batch next; (next = cursor.next()) != null; ) {
            var block = new RowBlock(next.columns());
            taken.add(writer, () -> writer.add(block, _ -> written));
        }
        return writer.take();
    }

    /** What all its threads have gathered. */
    private static final class Taken {
        private final Limit limit;
        private long rows;
        private long bytes;

        Taken(Limit limit) {
            this.limit = limit;
        }

        void add(ChunkWriter writer, Runnable write) {
            long rowsBefore = writer.rows();
            long bytesBefore = writer.bytes();
            write.run();
            add(writer.rows() - rowsBefore, writer.bytes() - bytesBefore);
        }

        synchronized void add(long moreRows, long moreBytes) {
            rows += moreRows;
            bytes += moreBytes;
            if (rows > limit.rows || bytes > limit.bytes) {
                throw new OverLimit();
            }
        }
    }
}
