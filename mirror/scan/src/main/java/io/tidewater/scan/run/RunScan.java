package io.tidewater.scan.run;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.index.PageEntries;
import io.tidewater.scan.index.PageStream;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Column;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A scan of many rows of a covering index, such as a large tenant's. It reads their pages as they are asked for, and holds none of them. */
final class RunScan implements TableScan {
    /** Up to so many are gathered at once, so that their number is known. */
    private static final int FEW_ENTRIES = 1 << 16;
    /** Up to one row is gathered for so many bytes of the memory cache. */
    private static final int CACHE_BYTES_PER_ROW = 512;

    private static final long LEAST_GATHERED = 500_000;

    private final Gathering gathering;
    private final RunEntries entries;
    private final List<Column> output;
    private final ChunkScan.Source source;
    private final TableCaches caches;
    private final Reading reading;
    private final Supplier<SplitScan> rest;
    private final long estimatedRows;
    private final LongAdder yielded = new LongAdder();

    RunScan(Gathering gathering, List<Column> output, ChunkScan.Source source, TableCaches caches, Reading reading) {
        this.gathering = gathering;
        this.output = output;
        this.source = source;
        this.caches = caches;
        this.reading = reading;
        entries = gathering.entries();
        rest = Suppliers.memoize(() -> gathering.scanOfRest(output));
        Gathering.Sought sought = gathering.sought();
        // Nearly all entries of its pages pass the condition, and the other files are taken to have the same share of
        // such rows.
        Predicate others = sought.filter() instanceof Predicate.All(List<Predicate> terms)
                ? Predicate.All.of(terms.stream().filter(term -> !term.equals(sought.condition())))
                : Predicate.All.TRUE;
        double inRuns = entries.pages().stream()
                .mapToDouble(page -> page.bounds().rows() * others.selectivity(page.bounds()))
                .sum();
        estimatedRows = (long) Math.ceil(inRuns * (1 + (double) gathering.rest().rows() / gathering.coveredRows()));
    }

    /** Its rows in memory if they are few. */
    TableScan settled() {
        return entries.entries() <= Math.min(FEW_ENTRIES, affordableRows()) ? found() : this;
    }

    TableScan narrowed(Predicate term) {
        return new RunScan(gathering.narrowed(term), output, source, caches, reading).settled();
    }

    /** Its rows in memory, unless there is no room for them. */
    TableScan found() {
        return gathered(() -> gathering.read(limit(), true))
                .<TableScan>map(scan -> scan)
                .orElse(this);
    }

    TableScan findBest(TopN topN, Column column) {
        return gathered(() -> gathering.readBest(topN, limit()))
                .<TableScan>map(scan -> scan.best(topN, column))
                .orElse(this);
    }

    void awaitTurn() {
        gathering.awaitTurn();
    }

    boolean foundIndexDamaged() {
        return gathering.foundIndexDamaged();
    }

    private Optional<ChunkScan> gathered(Supplier<@Nullable List<Chunk>> read) {
        return Work.ifAffordable(read).map(chunks -> ChunkScan.of(chunks, Predicate.All.TRUE, output, source, reading));
    }

    private Gathering.Limit limit() {
        return Gathering.Limit.ofRows(Math.max(LEAST_GATHERED, affordableRows()));
    }

    private long affordableRows() {
        return caches.storage().memory().capacityBytes() / CACHE_BYTES_PER_ROW;
    }

    @Override
    public Optional<ValueSet> values(Column column) {
        return Optional.empty();
    }

    @Override
    public long estimatedRows() {
        return estimatedRows;
    }

    @Override
    public boolean awaitsIndex() {
        return gathering.awaitsIndex();
    }

    @Override
    public boolean sweeps() {
        return caches.indexReader().passesCaches(entries.pages(), gathering.entryColumns()) || gathering.awaitsIndex();
    }

    @Override
    public ScanCounts counts() {
        ScanCounts unread = source.counts().get();
        return unread.plus(
                0, Math.min(entries.entries() + gathering.rest().rows(), unread.rowsSkipped()), 0, yielded.sum());
    }

    @Override
    public Pass open() {
        yielded.reset();
        return new PagePass();
    }

    /** If a page proves damaged, the last cursor reads the files of its run for the rows that have not come yet. */
    private final class PagePass implements Pass {
        private final PageStream pages = caches.indexReader().stream(entries.pages(), gathering.entryColumns(), false);
        private final Pass others = rest.get().open();
        private final RowsByFile given = new RowsByFile();
        private final Set<String> damaged = new LinkedHashSet<>();
        /** What a cursor holds of the page that it is in. */
        private final long pageBytes = entries.pages().stream()
                .mapToLong(page -> page.bounds().file().groupBytes())
                .max()
                .orElse(0);

        private final AtomicInteger openCursors = new AtomicInteger();
        private int pagesBeingRead;

        @Override
        public int parallelism() {
            return Math.max(HitPass.threadsFor(entries.entries()), others.parallelism());
        }

        @Override
        public long heldBytes() {
            return pages.heldBytes() + others.heldBytes() + given.retainedBytes() + openCursors.get() * pageBytes;
        }

        @Override
        public Cursor cursor() {
            return cursor(BATCH_ROWS);
        }

        @Override
        public Cursor cursor(int maxRows) {
            openCursors.incrementAndGet();
            Function<PageEntries, LiveEntries> selector = entries.selector();
            List<Supplier<Iterator<Batch>>> stages =
                    List.of(() -> until(() -> nextPage(selector)), this::recover, () -> until(others.cursor(maxRows)));
            Iterator<Batch> batches = Iterators.concat(Iterators.transform(
                    Iterators.concat(Iterators.transform(stages.iterator(), Supplier::get)),
                    batch -> cut(batch, maxRows)));
            return () -> reading.run(batches::hasNext) ? batches.next() : null;
        }

        private @Nullable Batch nextPage(Function<PageEntries, LiveEntries> selector) {
            noteReading(1);
            try {
                return pages.next(page -> {
                    LiveEntries live = selector.apply(page);
                    Batch batch = RunEntries.batchOf(page, live.selected(), output);
                    given.add(live);
                    return batch;
                });
            } catch (IndexReader.Damaged e) {
                gathering.noteDamage(e);
                synchronized (this) {
                    damaged.add(e.object());
                }
                return new Batch(0, List.of());
            } finally {
                noteReading(-1);
            }
        }

        private synchronized void noteReading(int change) {
            pagesBeingRead += change;
        }

        /** For a cursor that has found no page left. */
        private synchronized Iterator<Batch> recover() {
            openCursors.decrementAndGet();
            if (pagesBeingRead > 0 || damaged.isEmpty()) {
                return Collections.emptyIterator();
            }
            Map<Part.Identity, Part.Target> files = new LinkedHashMap<>();
            damaged.forEach(object -> entries.filesOf(object).forEach(file -> files.put(file.identity(), file)));
            damaged.clear();
            Map<Part.Identity, RoaringBitmap> skipped = new HashMap<>();
            given.files().forEach(some -> skipped.put(some.file().identity(), some.rows()));
            return Iterators.concat(Iterators.transform(
                    files.values().iterator(),
                    file -> entries.readFile(
                            file, skipped.getOrDefault(file.identity(), new RoaringBitmap()), output)));
        }
    }

    private static Iterator<Batch> until(Cursor cursor) {
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Batch computeNext() {
                Batch batch = cursor.next();
                return batch == null ? endOfData() : batch;
            }
        };
    }

    private Iterator<Batch> cut(Batch batch, int maxRows) {
        reading.check();
        yielded.add(batch.size());
        if (batch.size() <= maxRows) {
            return batch.size() == 0 ? Collections.emptyIterator() : Iterators.singletonIterator(batch);
        }
        return IntStream.iterate(0, from -> from < batch.size(), from -> from + maxRows)
                .mapToObj(from -> {
                    int to = Math.min(batch.size(), from + maxRows);
                    return new Batch(
                            to - from,
                            batch.columns().stream()
                                    .map(vector -> vector.slice(from, to))
                                    .toList());
                })
                .iterator();
    }
}
