package io.tidewater.scan.index;

import static java.util.Objects.requireNonNull;

import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds and opens the pages of indexes' runs. One that the node {@linkplain PageKeeper keeps} costs no request. Any other costs one,
 * and one before that for its directory unless that is cached. A read that meets a lost or damaged object fails with an exception
 * that {@link IndexDamage} knows.
 */
public final class RunPages {
    /** Tells apart the runs of one history, but for one that is written again with the same first part. */
    private record Name(String object, long offset) {
        static Name of(IndexRun run) {
            DataFile first =
                    run.parts().isEmpty() ? run.links().getFirst() : run.parts().getFirst();
            return new Name(first.object(), first.offset());
        }
    }

    private record ColumnId(int tableId, int columnId) {}

    private final Storage storage;
    private final IndexUses uses;
    private final PageKeeper keeper;
    private final Map<Name, StoredRun> runs = new ConcurrentHashMap<>();
    private final Map<ColumnId, StringTable> strings = new ConcurrentHashMap<>();
    private final SharedChunks sharedChunks = new SharedChunks();
    private volatile long stringBytes;

    public RunPages(Storage storage) {
        this.storage = storage;
        uses = new IndexUses(storage);
        keeper = new PageKeeper(storage, uses, this::stored);
    }

    public PageReader.Shared sharedChunks() {
        return sharedChunks;
    }

    public PageKeeper keeper() {
        return keeper;
    }

    /** The table that the codes of all runs are translated into, as long as it has room for theirs. */
    public StringTable stringsOf(int tableId, int columnId) {
        return strings.computeIfAbsent(new ColumnId(tableId, columnId), _ -> Dictionaries.newTable());
    }

    /** The same for the tables' files, whose columns are many more. Null once all such tables fill their share of the heap. */
    public @Nullable StringTable stringsIfRoom(int tableId, int columnId) {
        return stringBytes <= storage.memory().capacityBytes() / 8 ? stringsOf(tableId, columnId) : null;
    }

    /** Appends the pages that may have a label, of runs that are sorted by labels. */
    public void find(int tableId, List<IndexRun> sought, long label, PageList into) {
        for (int r = 0; r < sought.size(); r++) {
            IndexRun run = sought.get(r);
            if (!run.parts().isEmpty()) {
                SortedParts parts = used(tableId, run).byLabel();
                for (int i = parts.first(label); i < parts.size(); i = parts.next(i, label)) {
                    StoredPart part = parts.part(i);
                    if (!part.isListed()) {
                        listSoon(tableId, sought.subList(r, sought.size()), label);
                    }
                    Directory directory = part.directory();
                    BoundsOfPages.Integers labels = requireNonNull(directory.integerBounds(Labels.LABEL.id()));
                    for (int page = labels.firstReaching(label);
                            page < directory.pageCount() && labels.least(page) <= label;
                            page++) {
                        into.add(run, part, directory, page);
                    }
                }
            }
        }
    }

    private void listSoon(int tableId, List<IndexRun> sought, long label) {
        for (IndexRun run : sought) {
            if (!run.parts().isEmpty()) {
                SortedParts parts = stored(tableId, run).byLabel();
                for (int i = parts.first(label); i < parts.size(); i = parts.next(i, label)) {
                    parts.part(i).listSoon();
                    parts.part(i).fetchDictionariesSoon();
                }
            }
        }
    }

    /** Appends the pages that may pass a condition on the column that the runs are sorted by. */
    public void find(int tableId, List<IndexRun> sought, Predicate.Within condition, PageList into) {
        record Match(IndexRun run, StoredPart part) {}
        Column sorted = condition.column();
        List<Match> matches = new ArrayList<>();
        for (IndexRun run : sought) {
            List<StoredPart> parts =
                    run.parts().isEmpty() ? List.of() : used(tableId, run).parts();
            ValueSearch.among(parts.size(), i -> parts.get(i).file().stats(sorted), condition, i -> {
                parts.get(i).listSoon();
                matches.add(new Match(run, parts.get(i)));
            });
        }
        for (Match match : matches) {
            Directory directory = match.part.directory();
            ValueSearch.among(
                    directory.pageCount(),
                    page -> directory.stats(page, sorted),
                    condition,
                    page -> into.add(match.run, match.part, directory, page));
        }
    }

    /**
     * The distinct labels that a child's run links with any of these parents, ascending.
     *
     * @param codes ascending
     */
    public long[] labelsOf(int tableId, IndexRun run, long[] codes) {
        return run.links().isEmpty() || codes.length == 0
                ? new long[0]
                : new LinkSearch(codes)
                        .labelsIn(storage, run, used(tableId, run).byLink());
    }

    /** The list must not change while the result is in use. */
    public PageFetch fetch(PageList pages, List<Column> columns) {
        return new PageFetch(storage, pages, columns);
    }

    /**
     * The same for a pass of a query, from which the node learns what to keep.
     *
     * @param weight see {@link io.tidewater.scan.Dealt#weightOfPages}
     */
    public PageFetch fetch(int tableId, IndexDefinition index, PageList pages, List<Column> columns, int weight) {
        return new PageFetch(storage, pages, columns, weight, index.byTenant() ? uses.of(tableId, index) : null);
    }

    /** Whether a {@link #fetch} of so many bytes would pass the caches. */
    public boolean passesCaches(long lackingBytes) {
        return PageFetch.passes(lackingBytes, storage);
    }

    private StoredRun used(int tableId, IndexRun run) {
        StoredRun stored = stored(tableId, run);
        stored.noteUse();
        return stored;
    }

    private StoredRun stored(int tableId, IndexRun run) {
        Name name = Name.of(run);
        StoredRun known = runs.get(name);
        if (known != null && known.stands(run)) {
            return known;
        }
        var created = new StoredRun(storage, run, columnId -> stringsOf(tableId, columnId));
        StoredRun earlier = runs.putIfAbsent(name, created);
        return earlier != null && earlier.stands(run) ? earlier : created;
    }

    /** Frees the runs that a version's tables lack, unless queries still read them. For one thread at a time. */
    public void sweep(Map<Integer, TableState> tables) {
        Set<Name> current = new HashSet<>();
        tables.values().stream()
                .flatMap(table -> table.indexes().values().stream())
                .flatMap(index -> index.runs().values().stream())
                .filter(run -> run.stored().findAny().isPresent())
                .forEach(run -> current.add(Name.of(run)));
        runs.forEach((name, run) -> {
            if (!run.takeUse() && !current.contains(name)) {
                runs.remove(name);
                run.release();
                keeper.drop(run);
            }
        });
        strings.keySet().removeIf(column -> !tables.containsKey(column.tableId));
        countStrings();
    }

    /** The pages on disk stay for the next loading of the logs, which knows them by their contents. */
    public void release() {
        keeper.close();
        runs.values().forEach(StoredRun::release);
        runs.clear();
        strings.clear();
        countStrings();
    }

    private synchronized void countStrings() {
        long now =
                strings.values().stream().mapToLong(StringTable::retainedBytes).sum();
        storage.memory().lend(now - stringBytes);
        stringBytes = now;
    }
}
