package io.tidewater.scan.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import io.tidewater.scan.cache.CachedBytes;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.index.IndexPages;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
    public record Page(IndexRun run, DataFile part, PageBounds bounds) {
        private ByteRange range() {
            int from = Math.toIntExact(bounds.file().offset() - part.offset());
            return new ByteRange(from, from + bounds.file().length());
        }

        Extent extent() {
            return new Extent(
                    part.object(), bounds.file().offset(), bounds.file().length());
        }
    }

    /** What is asked of one run: the pages of these parts that may hold such values of the column that they are sorted by. */
    private record Search(IndexRun run, List<DataFile> parts, Predicate.Within condition) {}

    /** Directories take at most this share of the memory cache's size. */
    private static final int CACHE_SHARE = 32;

    private static final int BYTES_PER_LISTED_PAGE = 600;

    /** A search that reads more pages has them to itself, so they are not kept decoded. */
    private static final int MOST_SHARED_PAGES = 16;

    private static final int PAGES_AHEAD = 64;

    private final Storage storage;
    private final Map<Extent, CachedBytes> parts = new ConcurrentHashMap<>();
    private final Cache<Extent, List<PageBounds>> directories;
    private final DecodedPages decoded;

    public IndexReader(Storage storage) {
        this.storage = storage;
        long room = storage.memory().capacityBytes() / CACHE_SHARE;
        directories = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(room)
                .weigher((Extent _, List<PageBounds> pages) -> BYTES_PER_LISTED_PAGE * pages.size())
                .build();
        decoded = new DecodedPages(storage.memory());
    }

    /** The pages that may hold entries whose value of the index's column passes the condition. */
    public List<Page> pages(List<IndexRun> runs, Predicate.Within condition) {
        return pages(runs.stream()
                .map(run -> new Search(run, run.parts(), condition))
                .toList());
    }

    /** The pages of a child table's runs that may hold the children of these values, under whichever tenants they lie. */
    public List<Page> pagesOfChildren(List<IndexRun> runs, ValueSet parents) {
        var sought = new Predicate.Within(Labels.LINK, parents.codes());
        List<Page> linkPages = pages(
                runs.stream().map(run -> new Search(run, run.links(), sought)).toList());
        Map<Long, Set<Long>> labelsByRun = new HashMap<>();
        read(linkPages, Labels.LINK_COLUMNS, true, (run, links) -> {
            Selection selection = Selection.all(links.rows());
            sought.retain(links, selection);
            long[] labels = ((LongVector) links.column(Labels.LABEL).take(selection.rows())).values();
            for (int i = 0; i < labels.length; i++) {
                if (i == 0 || labels[i] != labels[i - 1]) {
                    labelsByRun.computeIfAbsent(run.id(), _ -> new HashSet<>()).add(labels[i]);
                }
            }
        });
        List<Search> searches = new ArrayList<>();
        for (IndexRun run : runs) {
            Set<Long> labels = labelsByRun.get(run.id());
            if (labels != null) {
                searches.add(new Search(run, run.parts(), labelled(labels)));
            }
        }
        return pages(searches);
    }

    /** Fetches what a search for one tenant's rows will probably need. */
    public void fetchTenant(TableSchema table, IndexDefinition index, List<IndexRun> runs, Value tenant) {
        Column sorted = index.sortColumn(table);
        readAhead(pages(
                runs,
                index.isChild()
                        ? labelled(Set.of(Labels.code(tenant)))
                        : new Predicate.Within(sorted, ValueSet.of(ValueOrder.of(sorted.type()), List.of(tenant)))));
    }

    private static Predicate.Within labelled(Set<Long> labels) {
        return new Predicate.Within(
                Labels.LABEL,
                ValueSet.of(
                        ValueOrder.INTEGERS,
                        labels.stream().<Value>map(Value.OfLong::new).toList()));
    }

    /** Hands over the entries of each page in turn, and fetches ahead of that. */
    public void read(List<Page> pages, List<Column> wanted, BiConsumer<IndexRun, Predicate.Rows> reader) {
        read(pages, wanted, pages.size() <= MOST_SHARED_PAGES, reader);
    }

    private void read(
            List<Page> pages, List<Column> wanted, boolean shared, BiConsumer<IndexRun, Predicate.Rows> reader) {
        for (int i = 0; i < pages.size(); i++) {
            if (i % (PAGES_AHEAD / 2) == 0 && pages.size() > 1) {
                List<Page> ahead = new ArrayList<>(pages.subList(i, Math.min(pages.size(), i + PAGES_AHEAD)));
                ahead.removeIf(page -> shared && isDecoded(page, wanted));
                readAhead(ahead);
            }
            Page page = pages.get(i);
            var _ = decoding(page.part, () -> {
                reader.accept(page.run, new PageEntries(page, () -> bytesOf(page), shared ? decoded : null));
                return page;
            });
        }
    }

    private boolean isDecoded(Page page, List<Column> wanted) {
        for (Column column : wanted) {
            if (decoded.get(page.extent(), column) == null) {
                return false;
            }
        }
        return true;
    }

    /** The part's bytes, which stay cached until it is {@linkplain #sweep swept}. */
    public CachedBytes bytesOf(DataFile part) {
        return parts.computeIfAbsent(IndexPages.directoryOf(part), _ -> new CachedBytes(storage, part));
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
            addMatching(
                    Lists.transform(search.parts, PageBounds::new),
                    search.condition,
                    part -> matching.add(part.file()));
            for (DataFile part : matching) {
                if (!directories.asMap().containsKey(IndexPages.directoryOf(part))) {
                    bytesOf(part).readAhead(part.indexOffset(), part.indexLength());
                }
            }
            narrowed.add(new Search(search.run, matching, search.condition));
        }
        List<Page> pages = new ArrayList<>();
        for (Search search : narrowed) {
            for (DataFile part : search.parts) {
                addMatching(directoryOf(part), search.condition, file -> pages.add(new Page(search.run, part, file)));
            }
        }
        return pages;
    }

    /** Halves the files, which are in the order of the condition's column, until their bounds decide. */
    private static void addMatching(List<PageBounds> files, Predicate.Within condition, Consumer<PageBounds> matching) {
        if (files.size() == 1) {
            if (condition.verdict(files.getFirst()) != Verdict.NONE) {
                matching.accept(files.getFirst());
            }
        } else if (!files.isEmpty() && mayMatch(files.getFirst(), files.getLast(), condition)) {
            addMatching(files.subList(0, files.size() / 2), condition, matching);
            addMatching(files.subList(files.size() / 2, files.size()), condition, matching);
        }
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

    private List<PageBounds> directoryOf(DataFile part) {
        Extent extent = IndexPages.directoryOf(part);
        List<PageBounds> pages = directories.getIfPresent(extent);
        if (pages == null) {
            pages =
                    decoding(
                                    part,
                                    () -> IndexPages.pages(
                                            part, bytesOf(part).read(part.indexOffset(), part.indexLength())))
                            .stream()
                            .map(PageBounds::new)
                            .toList();
            directories.put(extent, pages);
        }
        return pages;
    }

    private byte[] bytesOf(Page page) {
        return bytesOf(page.part).read(page.range().from(), page.range().length());
    }

    /** Neighbouring pages take one request. */
    private void readAhead(List<Page> pages) {
        for (int first = 0, next = 1; first < pages.size(); first = next++) {
            Page start = pages.get(first);
            while (next < pages.size()
                    && pages.get(next).part.equals(start.part)
                    && pages.get(next).range().from()
                                    - pages.get(next - 1).range().to()
                            <= ByteRange.CHEAP_GAP_BYTES) {
                next++;
            }
            bytesOf(start.part)
                    .readAhead(
                            start.range().from(),
                            pages.get(next - 1).range().to() - start.range().from());
        }
    }

    private <T> T decoding(DataFile part, Supplier<T> work) {
        try {
            return work.get();
        } catch (MissingFileException | CorruptDataException e) {
            bytesOf(part).release();
            throw new Damaged(part.object(), e);
        }
    }
}
