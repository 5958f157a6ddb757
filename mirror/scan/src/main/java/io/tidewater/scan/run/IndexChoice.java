package io.tidewater.scan.run;

import io.tidewater.scan.FirstRows;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.index.IndexDemand;
import io.tidewater.scan.index.IndexGain;
import io.tidewater.scan.page.IndexView;
import io.tidewater.scan.page.IndexedTable;
import io.tidewater.scan.page.PageFinder;
import io.tidewater.scan.page.PageSearch;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a split is read through an index, and notes the indexes that it would gain from. */
final class IndexChoice {
    private static final long MOST_ENTRIES = 500_000;
    /** An entry that names a row group costs about as much as scanning this many rows. */
    private static final int ROWS_PER_POINTER = 32;

    /** The same for one in a page that is fetched for a single value. */
    private static final int ROWS_PER_SCATTERED_ENTRY = 256;
    /** A scan of fewer rows costs less than one request to the store. */
    private static final long WORTH_AN_INDEX = 1_000_000;

    /** A scan that time or a top-N keeps within this many rows reads recent files, which the caches hold. */
    static final long RECENT_WINDOW = 64_000_000;

    private static final int MOST_LISTED = 64;
    private static final int MOST_SCATTERED_KEYS = 4096;
    private static final Set<Kind> TIMES = Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    private IndexChoice() {}

    static boolean isSearch(Predicate.Within condition) {
        return condition.values().listed() > 0 && condition.values().listed() <= MOST_LISTED;
    }

    /** The split's rows, if an index finds them for less than a scan would. Its slices are whole, and are all that may match. */
    static Optional<TableScan> read(Split split, TableReference reference) {
        TableState table = reference.parts().version().orElse(null);
        IndexedTable indexes = reference.indexes();
        long rows = split.rows();
        int keys = Estimates.keysAskedFor(split);
        if (table == null
                || indexes == null
                || rows == 0
                || (table.indexes().isEmpty() && rows < WORTH_AN_INDEX)
                || !(split.filter() instanceof Predicate.All(List<Predicate> terms))
                || keys <= KeyPrefetcher.MAX_KEYS) {
            return Optional.empty();
        }
        // Files are sorted by key, so a search for many keys gains only from the index that has them together.
        int keyId = split.table().schema().keyColumnIds().getFirst();
        List<Predicate.Within> conditions = terms.stream()
                .filter(Predicate.Within.class::isInstance)
                .map(Predicate.Within.class::cast)
                .filter(term -> keys == Integer.MAX_VALUE || term.column().id() == keyId)
                .toList();
        boolean recent = rows <= RECENT_WINDOW
                && (hasTopNThatEndsEarly(split, reference)
                        || conditions.stream()
                                .anyMatch(term -> term.values().listed() < 0
                                        && TIMES.contains(term.column().type().kind())));
        List<Lookup> lookups = new ArrayList<>();
        for (Predicate.Within condition : conditions) {
            IndexedTable.Index index = indexes.best(condition.column().id(), List.of(), reference.needed());
            if (index != null
                    && !hasBetterIndex(reference, table, condition)
                    && (!index.definition().byTenant() || condition.values().listed() >= 0)
                    && (index.definition().isChild() || keys == Integer.MAX_VALUE)) {
                var lookup = new Lookup(condition, index, index.holds(reference.needed()));
                if (pays(lookup, recent, keys, rows)) {
                    lookups.add(lookup);
                }
            }
        }
        lookups.sort(Comparator.comparingDouble(Lookup::promise).reversed());
        IndexDemand demand = reference.caches().indexDemand();
        for (Lookup lookup : lookups) {
            // The children of many tenants' parents lie all over the runs.
            boolean together = !lookup.index.definition().isChild()
                    || reference.tenantColumnId().isPresent();
            Optional<TableScan> scan = together || areFewOldKeys(lookup.condition, split, reference)
                    ? scanOf(lookup, split, reference, rowsPerEntry(lookup, recent || !together))
                    : Optional.empty();
            if (scan.isPresent()) {
                int columnId = lookup.condition.column().id();
                demand.insist(IndexRequest.use(table.id(), columnId));
                if (!lookup.covering && rows > WORTH_AN_INDEX && !reference.servesTenant()) {
                    demand.note(
                            IndexRequest.want(table.id(), columnId, heldFor(reference)),
                            Math.min(rows, scan.get().estimatedRows() * ParquetWriter.ROW_GROUP_ROWS),
                            table.liveRows());
                }
                return scan;
            }
        }
        if (rows > WORTH_AN_INDEX && !recent && keys == Integer.MAX_VALUE && !reference.servesTenant()) {
            for (Predicate.Within condition : conditions) {
                long spared =
                        (long) (IndexGain.sparedRows(split, reference.request().filter(), condition)
                                * reference.reading().dealt().share());
                if (spared > 0
                        && condition.column().id() != keyId
                        && lookups.stream()
                                .noneMatch(lookup -> lookup.covering
                                        && lookup.condition.column().equals(condition.column()))) {
                    // A list reads so few rows that it can take their other columns from the table's files.
                    boolean isList = isListInOrderOf(condition, split, reference.request());
                    IndexRequest want = IndexRequest.want(
                                    table.id(), condition.column().id(), isList ? List.of() : heldFor(reference))
                            .forRanges(condition.values().listed() < 0);
                    if (isList && !reference.mayServeTenant()) {
                        demand.noteForSure(want, spared, heldFor(reference).size(), table.liveRows());
                    } else {
                        demand.note(want, spared, table.liveRows());
                    }
                }
            }
        }
        return Optional.empty();
    }

    private static int rowsPerEntry(Lookup lookup, boolean isScanCheap) {
        IndexDefinition index = lookup.index.definition();
        if (!index.byTenant()
                && !index.isChild()
                && !index.commanded()
                && lookup.condition.values().listed() > IndexGain.MOST_VALUES) {
            return ROWS_PER_SCATTERED_ENTRY;
        }
        return isScanCheap ? PageFinder.ROWS_PER_ENTRY : 2;
    }

    /** The first strings with some prefix may be in any file. */
    private static boolean hasTopNThatEndsEarly(Split split, TableReference reference) {
        TopN topN = reference.request().topN();
        return topN != null
                && !IndexGain.hasNarrowRange(
                        split, reference.request().filter(), split.table().column(topN.columnId()));
    }

    private static List<Integer> heldFor(TableReference reference) {
        TableSchema table = reference.parts().table().schema();
        return table.columns().stream()
                .map(Column::id)
                .filter(id ->
                        reference.needed().contains(id) || table.keyColumnIds().contains(id))
                .toList();
    }

    /** @param recent whether a scan would read only recent files, which the caches hold */
    private static boolean pays(Lookup lookup, boolean recent, int keys, long rows) {
        if (keys < Integer.MAX_VALUE) {
            return lookup.covering && rows > WORTH_AN_INDEX;
        }
        return !recent || lookup.index.definition().commanded() || (lookup.covering && isSearch(lookup.condition));
    }

    /** A tenant's rows are fewer than those of a value that its query also filters by. */
    private static boolean hasBetterIndex(TableReference reference, TableState table, Predicate.Within condition) {
        int columnId = reference.tenantColumnId().orElse(condition.column().id());
        return columnId != condition.column().id()
                && table.indexes().values().stream()
                        .anyMatch(index -> index.definition().columnId() == columnId
                                && index.definition().isChild());
    }

    /** Each key takes a page of its own. Finding those pages for too many would read all links, and fill the caches with them. */
    private static boolean areFewOldKeys(Predicate.Within keys, Split split, TableReference reference) {
        return keys.values().listed() <= MOST_SCATTERED_KEYS && !isInRecentFiles(split, reference);
    }

    private static boolean isInRecentFiles(Split split, TableReference reference) {
        TableView view = reference.caches().view(split.table());
        return Estimates.keysAskedFor(split) < Integer.MAX_VALUE
                && split.slices().stream().allMatch(slice -> view.isRecent(slice.part()));
    }

    /** Empty if it proves too large, or the index damaged. */
    private static Optional<TableScan> scanOf(Lookup lookup, Split split, TableReference reference, int rowsPerEntry) {
        boolean listed = lookup.condition.values().listed() >= 0;
        IndexView view = lookup.covering && listed ? lookup.index.view() : lookup.index.viewWithoutTail();
        PageSearch search =
                PageFinder.ofValues(view, lookup.condition, lookup.covering ? split.filter() : lookup.condition);
        Split wanted = split;
        Predicate bound = search == null || lookup.covering ? null : firstOf(search, lookup, split, reference);
        if (search != null && bound != null) {
            search = search.narrowed(bound);
            wanted = split.narrowed(bound);
        }
        long spared = Math.min(view.coveredRows(), split.rows());
        long most = lookup.covering
                ? Math.max(PageFinder.FEW_ENTRIES, spared / rowsPerEntry)
                : Math.clamp(spared / ROWS_PER_POINTER, PageFinder.FEW_ENTRIES, MOST_ENTRIES);
        if (search == null || !search.mayHaveAtMost(most)) {
            return Optional.empty();
        }
        TableCaches caches = reference.caches();
        if (lookup.covering) {
            return Optional.of(new PageScan(
                    List.of(search), List.of(), split.columns(), Long.MAX_VALUE, caches, reference.reading()));
        }
        return Optional.ofNullable(search.withRowGroups(wanted, most, reference.reading()))
                .map(named -> new SplitScan(
                                named.split(),
                                caches.view(split.table()),
                                reference.reading(),
                                reference.parts().allSkipped().through(view.describe(false)))
                        .expecting(named.rows()));
    }

    /** Where a list in the order of the index may be cut, so that only its first rows' groups are read. */
    private static @Nullable Predicate firstOf(
            PageSearch search, Lookup lookup, Split split, TableReference reference) {
        ScanRequest request = reference.request();
        if (!isListInOrderOf(lookup.condition, split, request)) {
            return null;
        }
        FirstRows first = request.topN() != null
                ? new FirstRows(request.topN())
                : request.use().first();
        return first == null
                ? null
                : PageScan.boundOf(List.of(search), first, lookup.condition.column(), reference.reading());
    }

    /** With any other condition, the first entries could be of rows that fail it, or that the statement may not see. */
    private static boolean isListInOrderOf(Predicate.Within range, Split split, ScanRequest request) {
        FirstRows first = request.use().first();
        TopN order = request.topN() != null ? request.topN() : first != null ? first.order() : null;
        return order != null
                && order.columnId() == range.column().id()
                && order.limit() <= BestRows.MAX_LIMIT
                && range.values().listed() < 0
                && split.filter().conditions().count() == 1;
    }

    private record Lookup(Predicate.Within condition, IndexedTable.Index index, boolean covering) {
        /** Higher for the lookup that is likely to leave less to read. */
        double promise() {
            return index.coveredRows() * (covering ? 1.25 : 1) * (1 - condition.selectivity());
        }
    }
}
