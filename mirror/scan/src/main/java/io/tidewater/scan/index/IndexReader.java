package io.tidewater.scan.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.cache.Waits;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Statistics;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds entries in runs of indexes. Each run costs a request for a directory and one for a page, unless they are cached. */
public final class IndexReader {
    /** An object of an index is missing or fails its checksum. */
    public static final class Damaged extends RuntimeException {
        private static final long serialVersionUID = 1;
        private final String object;

        Damaged(String object, RuntimeException cause) {
            super(cause);
            this.object = object;
        }

        public String object() {
            return object;
        }
    }

    private static final int MOST_REQUESTS = 64;

    /** A lookup that would read more parts of one run than this is not selective. */
    private static final int MOST_PARTS = 128;

    /** Their entries are held decoded all at once. */
    private static final int PAGES_PER_BUNDLE = 64;

    /** They are joined, sifted, sorted and written. */
    private static final int COPIES_OF_A_BUNDLE = 4;

    private final Storage storage;
    private final Cache<Extent, byte[]> cache;

    public IndexReader(Storage storage) {
        this.storage = storage;
        cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(storage.memory().capacityBytes() / 16)
                .weigher((Extent _, byte[] bytes) -> 200 + bytes.length)
                .build();
    }

    /** How many entries the memory for one lookup holds, at about 32 bytes each. */
    public long affordableEntries() {
        return storage.memory().capacityBytes() / 16 / 32;
    }

    /**
     * Hands the entries that pass a condition on the indexed column to {@code use}, in bundles of the given columns, none of
     * them empty. Gives up if they are more than {@code limit}, or the pages to read hold many more than that.
     *
     * @param columns among them the indexed one and {@link IndexPages#FILE}, which comes back as the id of the file
     * @return whether it has handed over all
     */
    public boolean find(
            List<IndexRun> runs, Predicate.Within condition, List<Column> columns, long limit, Consumer<RowBlock> use) {
        List<Piece> parts = new ArrayList<>();
        for (IndexRun run : runs) {
            List<Piece> matching = matching(run, run.parts(), condition);
            if (matching.size() > MOST_PARTS) {
                return false;
            }
            parts.addAll(matching);
        }
        if (certainEntries(parts, condition) > limit) {
            return false;
        }
        List<Piece> pages = each(
                        parts,
                        part -> matching(
                                part.run,
                                read(IndexPages.directoryOf(part.file), bytes -> IndexPages.pages(part.file, bytes)),
                                condition))
                .stream()
                .flatMap(List::stream)
                .toList();
        // The pages at both ends of a run's matches may hold any number of other values.
        long edges =
                2L * runs.size() * pages.stream().mapToInt(Piece::rows).max().orElse(0);
        if (certainEntries(pages, condition) > limit
                || pages.stream().mapToLong(Piece::rows).sum() > edges + 4 * limit) {
            return false;
        }
        long found = 0;
        for (List<Piece> bundle : Lists.partition(pages, PAGES_PER_BUNDLE)) {
            long bundleBytes = COPIES_OF_A_BUNDLE
                    * bundle.stream().mapToLong(page -> page.file.groupBytes()).sum();
            Work.charge(bundleBytes);
            RowBlock entries = RowBlock.concat(each(bundle, page -> entries(page, condition, columns)));
            found += entries.size();
            if (found > limit) {
                return false;
            }
            if (entries.size() > 0) {
                use.accept(entries);
            }
            Work.release(bundleBytes);
        }
        return true;
    }

    private RowBlock entries(Piece page, Predicate.Within condition, List<Column> columns) {
        DataFile file = page.file;
        RowBlock all = read(
                new Extent(file.object(), file.offset(), file.length()),
                bytes -> IndexPages.read(file, bytes, 0, columns));
        return withFileIds(passing(all, columns, condition), columns.indexOf(IndexPages.FILE), page.run);
    }

    private static RowBlock passing(RowBlock entries, List<Column> columns, Predicate.Within condition) {
        Selection selection = Selection.all(entries.size());
        DecodedColumn.forOneUse(
                        entries.column(columns.indexOf(condition.column())),
                        ValueOrder.of(condition.column().type()))
                .retain(condition.values(), selection);
        return entries.take(selection.rows());
    }

    private static RowBlock withFileIds(RowBlock entries, int column, IndexRun run) {
        List<ColumnVector> vectors = new ArrayList<>(entries.columns());
        vectors.set(
                column,
                LongVector.of(Arrays.stream(((LongVector) entries.column(column)).values())
                        .map(place -> run.fileIds().get((int) place))
                        .toArray()));
        return new RowBlock(vectors);
    }

    private static List<Piece> matching(IndexRun run, List<DataFile> files, Predicate.Within condition) {
        return files.stream()
                .map(file -> new Piece(run, file))
                .filter(piece -> condition.verdict(piece) != Verdict.NONE)
                .toList();
    }

    private static long certainEntries(List<Piece> pieces, Predicate.Within condition) {
        return pieces.stream()
                .filter(piece -> condition.verdict(piece) == Verdict.ALL)
                .mapToLong(Piece::rows)
                .sum();
    }

    private <T> T read(Extent extent, Function<byte[], T> decoder) {
        try {
            byte[] cached = cache.getIfPresent(extent);
            byte[] bytes = cached != null ? cached : storage.fetch(extent.object(), extent.offset(), extent.length());
            T decoded = decoder.apply(bytes);
            cache.put(extent, bytes);
            return decoded;
        } catch (MissingFileException | CorruptDataException e) {
            cache.invalidate(extent);
            throw new Damaged(extent.object(), e);
        }
    }

    /** Runs a task that may wait for the store for each item, many at once, so that the caller can stop waiting. */
    public <T, R> List<R> each(List<T> items, Function<T, R> task) {
        if (items.isEmpty()) {
            return List.of();
        }
        AtomicInteger next = new AtomicInteger();
        AtomicReferenceArray<R> results = new AtomicReferenceArray<>(items.size());
        Waits.forStore(() -> storage.environment()
                .inParallel(Collections.nCopies(Math.min(items.size(), MOST_REQUESTS), next), shared -> {
                    for (int i; (i = shared.getAndIncrement()) < items.size(); ) {
                        results.set(i, task.apply(items.get(i)));
                    }
                    return shared;
                }));
        return IntStream.range(0, items.size()).mapToObj(results::get).toList();
    }

    /** A part or a page. */
    private record Piece(IndexRun run, DataFile file) implements Statistics {
        @Override
        public int rows() {
            return file.rows();
        }

        @Override
        public long recency() {
            return 0;
        }

        @Override
        public ColumnStats stats(Column column) {
            return file.stats(column);
        }
    }
}
