package io.tidewater.scan.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import io.tidewater.base.Work;
import io.tidewater.scan.cache.CachedBytes;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.index.IndexPage;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.index.PageDirectory;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.vector.LongVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds entries in runs of indexes. A run costs a request for its pages, and before that one for its directory unless that is cached. */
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

    /** A page of one of a run's parts. */
    public record Page(IndexRun run, DataFile part, IndexPage stored, PageBounds bounds) {
        /** Whether it is large, and has only one value of the column that it is sorted by. */
        public boolean isOfOneTenant(Column sorted) {
            ColumnStats tenants = bounds.stats(sorted);
            return bounds.rows() >= Chunk.SETTLED_ROWS && Objects.equals(tenants.min(), tenants.max());
        }

        Extent extent() {
            return new Extent(
                    part.object(), bounds.file().offset(), bounds.file().length());
        }
    }

    /** What is asked of one run: the pages of these parts that may hold such values of the column that they are sorted by, and of a child's that refers to its parents. */
    private record Search(
            IndexRun run, List<DataFile> parts, Predicate.Within condition, Predicate.@Nullable Within referring) {
        Search(IndexRun run, List<DataFile> parts, Predicate.Within condition) {
            this(run, parts, condition, null);
        }

        /** One parent that has left a large tenant leads to all of that one's pages, so those are ruled out before they are decoded. */
        void narrow(PageDirectory directory, List<Integer> numbers) {
            if (referring != null
                    && numbers.size() > MOST_SHARED_PAGES
                    && ValueOrder.of(referring.column().type()) == ValueOrder.INTEGERS) {
                ValueSet values = referring.values();
                long[] bounds = directory.bounds(referring.column());
                numbers.removeIf(number ->
                        values.covers(new Value.OfLong(bounds[2 * number]), new Value.OfLong(bounds[2 * number + 1]))
                                == Verdict.NONE);
            }
        }
    }

    /** One of a list of files. */
    private record Numbered(int number, PageBounds bounds) {
        Numbered other(List<DataFile> files, int wanted) {
            return wanted == number ? this : new Numbered(wanted, new PageBounds(files.get(wanted)));
        }
    }

    /** Directories take at most this share of the memory cache's size. */
    private static final int CACHE_SHARE = 32;

    /** A search that reads more pages has them to itself, so they are not kept decoded. */
    private static final int MOST_SHARED_PAGES = 16;

    /** About what a page's decoded description takes. */
    private static final int DESCRIPTION_BYTES = 768;

    private final Storage storage;
    private final Map<Extent, CachedBytes> parts = new ConcurrentHashMap<>();
    private final Cache<Extent, PageDirectory> directories;
    private final DecodedPages decoded;

    public IndexReader(Storage storage) {
        this.storage = storage;
        long room = storage.memory().capacityBytes() / CACHE_SHARE;
        directories = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(room)
                .weigher((Extent _, PageDirectory pages) -> pages.retainedBytes())
                .build();
        decoded = new DecodedPages(storage.memory());
    }

    /** The pages that may hold entries whose value of the index's column passes the condition. */
    public List<Page> pages(List<IndexRun> runs, Predicate.Within condition) {
        return pages(runs.stream()
                .map(run -> new Search(run, run.parts(), condition))
                .toList());
    }

    List<Page> pages(IndexRun run, DataFile part, Predicate.Within condition) {
        return pages(List.of(new Search(run, List.of(part), condition)));
    }

    /** The pages of a child table's runs that may hold the children of these values, under whichever tenants they lie. */
    public List<Page> pagesOfChildren(List<IndexRun> runs, Predicate.Within referring, @Nullable Parents parents) {
        Map<Long, Predicate.Within> soughtSince = new HashMap<>();
        Function<IndexRun, Predicate.Within> sought = run -> soughtSince.computeIfAbsent(
                parents == null ? 0 : run.labelled().position(),
                since -> new Predicate.Within(
                        Labels.LINK,
                        (parents == null || since == 0
                                        ? referring.values()
                                        : parents.writtenAfter().apply(since))
                                .codes()));
        List<Page> linkPages = pages(runs.stream()
                .map(run -> new Search(run, run.links(), sought.apply(run)))
                .filter(search -> search.condition.values().listed() > 0)
                .toList());
        SetMultimap<Long, Long> labelsByRun = HashMultimap.create();
        if (parents != null) {
            runs.forEach(run -> labelsByRun.putAll(run.id(), List.of(Labels.NONE, Labels.code(parents.tenant()))));
        }
        new PageStream(this, linkPages, Labels.LINK_COLUMNS, decoded, false).forEach(links -> {
            IndexRun run = links.page().run;
            Selection selection = Selection.all(links.rows());
            sought.apply(run).retain(links, selection);
            if (!selection.isEmpty()) {
                labelsByRun.putAll(
                        run.id(),
                        Longs.asList(((LongVector) links.column(Labels.LABEL).take(selection.rows())).values()));
            }
        });
        return pages(runs.stream()
                .filter(run -> labelsByRun.containsKey(run.id()))
                .map(run -> new Search(run, run.parts(), labelled(labelsByRun.get(run.id())), referring))
                .toList());
    }

    /** The pages on which an index has placed a tenant. */
    public List<Page> pagesOf(TableSchema table, IndexDefinition index, List<IndexRun> runs, Value tenant) {
        Column sorted = index.sortColumn(table);
        Predicate.Within condition = index.isChild()
                ? labelled(Set.of(Labels.code(tenant)))
                : new Predicate.Within(sorted, ValueSet.of(ValueOrder.of(sorted.type()), List.of(tenant)));
        return pages(runs, condition);
    }

    /** Starts to fetch the pages, unless they are large. */
    public void fetchSoon(List<Page> pages, List<Column> wanted) {
        if (bytesOf(pages) <= PageStream.SMALL_BYTES) {
            new PageStream(this, pages, IndexPages.entryColumns(wanted), null, false).fetchAhead();
        }
    }

    public static long bytesOf(List<Page> pages) {
        return pages.stream().mapToLong(page -> page.bounds.file().length()).sum();
    }

    public static long bytesOf(List<Page> pages, List<Column> wanted) {
        return pages.stream()
                .flatMap(page -> page.stored.ranges(wanted).stream())
                .mapToLong(ByteRange::length)
                .sum();
    }

    private static Predicate.Within labelled(Set<Long> labels) {
        return new Predicate.Within(
                Labels.LABEL,
                ValueSet.of(
                        ValueOrder.INTEGERS,
                        labels.stream().<Value>map(Value.OfLong::new).toList()));
    }

    /** @param passing whether their bytes, if they are many, stay out of the disk cache */
    public PageStream stream(List<Page> pages, List<Column> wanted, boolean passing) {
        return new PageStream(
                this,
                pages,
                wanted,
                pages.size() <= MOST_SHARED_PAGES && fitMemory(pages) ? decoded : null,
                passing || passesCaches(pages, wanted));
    }

    /** Whether these columns of them would push too much out of the disk cache. */
    public boolean passesCaches(List<Page> pages, List<Column> wanted) {
        long most = Math.max(
                PageStream.SMALL_BYTES,
                Math.min(
                        storage.disk().capacityBytes() / CACHE_SHARE,
                        storage.disk().unshelteredBytes() / 8));
        return bytesOf(pages) > most && bytesOf(pages, wanted) > most;
    }

    /** Otherwise a decoded page would be evicted before its next reader came. */
    private boolean fitMemory(List<Page> pages) {
        return pages.stream()
                .allMatch(page -> (long) page.part.length() * page.run.parts().size()
                        <= storage.memory().capacityBytes() / 8);
    }

    /** The part's bytes, which stay cached until it is {@linkplain #sweep swept}. */
    public CachedBytes bytesOf(DataFile part) {
        // Any cold tenant needs directories and links before it can ask for its pages.
        return parts.computeIfAbsent(
                IndexPages.directoryOf(part),
                _ -> CachedBytes.shelteredFrom(part.has(Labels.LINK) ? 0 : part.indexOffset(), storage, part));
    }

    /** Frees what belongs to none of the runs. */
    public void sweep(Stream<IndexRun> current) {
        if (!parts.isEmpty()) {
            Set<Extent> kept = current.flatMap(IndexRun::stored)
                    .map(IndexPages::directoryOf)
                    .collect(Collectors.toSet());
            if (!kept.containsAll(parts.keySet())) {
                decoded.retain(kept.stream().map(Extent::object).collect(Collectors.toSet()));
            }
            parts.forEach((directory, bytes) -> {
                if (!kept.contains(directory)) {
                    parts.remove(directory);
                    directories.invalidate(directory);
                    bytes.release();
                }
            });
        }
    }

    private List<Page> pages(List<Search> searches) {
        List<Search> narrowed = new ArrayList<>();
        for (Search search : searches) {
            List<DataFile> matching = new ArrayList<>();
            addMatching(search.parts, search.condition, part -> matching.add(search.parts.get(part)));
            for (DataFile part : matching) {
                if (!directories.asMap().containsKey(IndexPages.directoryOf(part))) {
                    bytesOf(part).readAhead(part.indexOffset(), part.indexLength());
                }
            }
            narrowed.add(new Search(search.run, matching, search.condition, search.referring));
        }
        return Work.briefly(() -> describe(narrowed));
    }

    /** Ends the statement if the descriptions alone would not fit the node's memory for statements. */
    private List<Page> describe(List<Search> searches) {
        List<Page> pages = new ArrayList<>();
        for (Search search : searches) {
            for (DataFile part : search.parts) {
                PageDirectory directory = directoryOf(part);
                List<Integer> numbers = new ArrayList<>();
                addMatching(directory, search.condition, numbers::add);
                search.narrow(directory, numbers);
                Work.charge((long) DESCRIPTION_BYTES * numbers.size());
                for (IndexPage page : directory.pages(numbers)) {
                    pages.add(new Page(search.run, part, page, new PageBounds(page.file())));
                }
            }
        }
        return pages;
    }

    /** Halves the files, which are in the order of the condition's column, until their bounds decide. */
    private static void addMatching(List<DataFile> files, Predicate.Within condition, IntConsumer matching) {
        if (!files.isEmpty()) {
            var first = new Numbered(0, new PageBounds(files.getFirst()));
            addMatching(files, first, first.other(files, files.size() - 1), condition, matching);
        }
    }

    private static void addMatching(
            List<DataFile> files, Numbered first, Numbered last, Predicate.Within condition, IntConsumer matching) {
        if (first.number == last.number) {
            if (condition.verdict(first.bounds) != Verdict.NONE) {
                matching.accept(first.number);
            }
        } else if (areOfOneSoughtValue(first.bounds, last.bounds, condition)) {
            IntStream.rangeClosed(first.number, last.number).forEach(matching);
        } else if (mayMatch(first.bounds, last.bounds, condition)) {
            int middle = (first.number + last.number) / 2;
            addMatching(files, first, first.other(files, middle), condition, matching);
            addMatching(files, last.other(files, middle + 1), last, condition, matching);
        }
    }

    private static boolean areOfOneSoughtValue(PageBounds first, PageBounds last, Predicate.Within condition) {
        return Objects.equals(
                        first.stats(condition.column()).min(),
                        last.stats(condition.column()).max())
                && condition.verdict(first) == Verdict.ALL;
    }

    private static boolean mayMatch(PageBounds first, PageBounds last, Predicate.Within condition) {
        Value min = first.stats(condition.column()).min();
        ColumnStats top = last.stats(condition.column());
        Value max = top.max();
        return min == null
                || max == null
                || top.nanCount() > 0
                || condition.values().covers(min, max) != Verdict.NONE;
    }

    private PageDirectory directoryOf(DataFile part) {
        Extent extent = IndexPages.directoryOf(part);
        PageDirectory pages = directories.getIfPresent(extent);
        if (pages == null) {
            pages = decoding(
                    part, () -> new PageDirectory(part, bytesOf(part).read(part.indexOffset(), part.indexLength())));
            directories.put(extent, pages);
        }
        return pages;
    }

    <T> T decoding(DataFile part, Supplier<T> work) {
        try {
            return work.get();
        } catch (MissingFileException | CorruptDataException e) {
            bytesOf(part).release();
            throw new Damaged(part.object(), e);
        }
    }
}
