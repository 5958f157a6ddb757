package io.tidewater.scan.tenant;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.page.CommonRows;
import io.tidewater.scan.page.IndexView;
import io.tidewater.scan.page.IndexedTable;
import io.tidewater.scan.page.JoinKeys;
import io.tidewater.scan.page.PageFinder;
import io.tidewater.scan.page.PageSearch;
import io.tidewater.scan.page.Tenancy;
import io.tidewater.scan.run.HeldScan;
import io.tidewater.scan.run.PageScan;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.run.StatementScans;
import io.tidewater.scan.run.TableReference;
import io.tidewater.scan.run.TableScan;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TablesAtBatch;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens one statement's scans. A request is read from an index by tenant if its filter or a small join names a few tenants, or if
 * it is joined to a request that is. The smallest are settled first, so a child is found by its parent unless its own filter is narrower.
 */
public final class TenantScans {
    /** So many rows are filtered as quickly as a better way would be found. */
    private static final int FEW_ROWS = 1024;

    /** A key is looked up in the files rather than among more entries than this. */
    private static final int MOST_ENTRIES_FOR_A_KEY = 1 << 16;

    /** A way to read a request: by its own search, or else as the child of another. */
    private record Way(Reference reference, @Nullable Descent descent, long rows) {}

    private final TablesAtBatch at;
    private final List<ScanRequest> requests;
    private final TableCaches caches;
    private final Reading reading;
    private final List<TableParts> parts;
    private final List<ImmutableIntArray> needed;

    /** Absent for feeds. */
    private final @Nullable Reference[] references;

    private TenantScans(TablesAtBatch at, List<ScanRequest> requests, TableCaches caches, Reading reading) {
        this.at = at;
        this.requests = requests;
        this.caches = caches;
        this.reading = reading;
        parts = new ArrayList<>(requests.size());
        needed = new ArrayList<>(requests.size());
        references = new Reference[requests.size()];
    }

    public static List<Scan> open(
            List<ScanRequest> requests,
            Function<ScanRequest, TableParts> partsOf,
            TablesAtBatch at,
            TableCaches caches,
            Cancellation cancellation) {
        var reading = new Reading(caches.storage(), cancellation);
        return reading.run(() -> {
            cancellation.check();
            return new TenantScans(at, requests, caches, reading).open(partsOf);
        });
    }

    private List<Scan> open(Function<ScanRequest, TableParts> partsOf) {
        for (int i = 0; i < references.length; i++) {
            ScanRequest request = requests.get(i);
            parts.add(partsOf.apply(request));
            needed.add(neededColumns(i));
            if (!request.feed()) {
                IndexedTable table = caches.indexedTables().of(at, request.tableId());
                references[i] = new Reference(request, table, needed.get(i), caches.searchedColumns());
            }
        }
        if (references.length > 1) {
            reading.beforeNextWait(this::fetchAhead);
        }
        for (Reference reference : references) {
            if (reference != null) {
                reference.own = unlessKeyIsBetter(reference, OwnSearch.best(reference));
            }
        }
        do {
            for (Way way; (way = cheapest()) != null; ) {
                read(way);
            }
        } while (takeTenantsFromJoin());
        var notes = new SearchNotes(references);
        notes.noteUnserved();
        List<TableReference> tables = new ArrayList<>(references.length);
        boolean servesTenant = false;
        for (int i = 0; i < references.length; i++) {
            servesTenant |= notes.tenantColumnOf(i).isPresent();
        }
        for (int i = 0; i < references.length; i++) {
            tables.add(tableReference(i, notes.tenantColumnOf(i), servesTenant));
        }
        List<Scan> scans = StatementScans.open(tables, this::scanOf);
        notes.noteRows(scans);
        return scans;
    }

    private TableReference tableReference(int index, OptionalInt tenantColumnId, boolean servesTenant) {
        Reference reference = references[index];
        return new TableReference(
                requests.get(index),
                needed.get(index),
                tenantColumnId,
                servesTenant,
                namesValues(),
                parts.get(index),
                reference == null ? null : reference.table,
                caches,
                reading);
    }

    private boolean namesValues() {
        for (Reference reference : references) {
            if (reference != null && (reference.descent != null || reference.tenants != null)) {
                return true;
            }
        }
        return false;
    }

    private @Nullable TableScan scanOf(int index) {
        Reference reference = references[index];
        return reference == null ? null : reference.scan;
    }

    private static @Nullable OwnSearch unlessKeyIsBetter(Reference reference, @Nullable OwnSearch search) {
        return search != null
                        && search.searches().getFirst().entries() > MOST_ENTRIES_FOR_A_KEY
                        && reference.isByKey()
                        && !reference.leadsKey(search.column().id())
                ? null
                : search;
    }

    private ImmutableIntArray neededColumns(int index) {
        ScanRequest request = requests.get(index);
        ImmutableIntArray.Builder ids =
                ImmutableIntArray.builder(request.columnIds().size() + 8);
        ids.addAll(request.columnIds());
        addTested(request.filter(), ids);
        TopN topN = request.topN();
        if (topN != null) {
            ids.add(topN.columnId());
        }
        for (int other = 0; other < requests.size(); other++) {
            for (SemiJoin join : requests.get(other).semiJoins()) {
                if (other == index) {
                    ids.add(join.columnId());
                }
                if (join.otherScan() == index) {
                    ids.add(join.otherColumnId());
                }
            }
        }
        return ids.build();
    }

    private static void addTested(Filter filter, ImmutableIntArray.Builder ids) {
        switch (filter) {
            case Filter.OnColumn condition -> ids.add(condition.columnId());
            case Filter.And(List<Filter> terms) -> terms.forEach(term -> addTested(term, ids));
            case Filter.Or(List<Filter> terms) -> terms.forEach(term -> addTested(term, ids));
        }
    }

    static boolean compareAlike(Column one, Column other) {
        return StatementScans.compareAlike(one.type(), other.type()) && ValueOrder.of(one.type()) != ValueOrder.FLOATS;
    }

    /** Whether two tables' columns most likely have the same values. */
    static boolean nameTheSameTenants(Column one, Column other) {
        return one.name().equals(other.name()) && compareAlike(one, other);
    }

    /** Null unless the other side has a way from a tenant, which the join continues. */
    static @Nullable Descent descentOf(Reference child, SemiJoin join, @Nullable Reference[] references) {
        Reference parent = references[join.otherScan()];
        Descent above = parent == null ? null : parent.descent;
        if (above == null || child.request.topN() != null || join.columnId() == TableSchema.SHARD.id()) {
            return null;
        }
        var descent = new Descent(child, child.column(join.columnId()), above, join.otherColumnId());
        return compareAlike(descent.column(), above.reference().column(join.otherColumnId())) && !descent.leadsNowhere()
                ? descent
                : null;
    }

    private @Nullable Way cheapest() {
        Way cheapest = null;
        for (Reference reference : references) {
            Way way = reference == null || reference.settled ? null : bestWay(reference);
            if (way != null && (cheapest == null || way.rows < cheapest.rows)) {
                cheapest = way;
            }
        }
        return cheapest;
    }

    private @Nullable Way bestWay(Reference reference) {
        OwnSearch own = reference.own;
        Way best = own == null ? null : new Way(reference, null, own.rows());
        if (own != null && own.rows() <= FEW_ROWS) {
            return best;
        }
        for (SemiJoin join : reference.request.semiJoins()) {
            Descent descent = descentOf(reference, join, references);
            if (descent != null && reference.shard == null && reference.schema().isSharded()) {
                reference.shard = onlyShard(reference, join.otherScan());
                reference.shardOf = references[join.otherScan()];
            }
            if (descent != null && (childIndex(descent) != null || (own == null && siblingColumn(descent) != null))) {
                long rows = rowsAsChild(descent);
                // A search of its own needs no keys, and neither does the way that its runs are placed by.
                long weight = best != null && best.descent == null ? 4 * rows : rows;
                if (best == null || weight < best.rows) {
                    best = new Way(reference, descent, isPlacedBy(descent) ? rows / 4 : rows);
                }
            }
        }
        return best;
    }

    /** Null unless the child is joined to the parent by their shards too, and the parent's rows are all of one, as a tenant's mostly are. */
    private @Nullable Value onlyShard(Reference child, int parentScan) {
        Reference parent = requireNonNull(references[parentScan]);
        int shard = TableSchema.SHARD.id();
        for (SemiJoin join : child.request.semiJoins()) {
            if (join.otherScan() == parentScan && join.columnId() == shard && join.otherColumnId() == shard) {
                JoinKeys shards = keysOf(parent, shard);
                return shards != null && shards.size() == 1 ? shards.vector().value(0) : null;
            }
        }
        return null;
    }

    private static IndexedTable.@Nullable Index childIndex(Descent descent) {
        Reference child = descent.reference();
        List<Ancestor> way = descent.ancestors();
        IndexedTable.Index index = child.table.ofChildren(descent.column().id(), way, child.needed);
        // The children of many tenants' parents lie all over the runs.
        return index != null
                        && (descent.top().searched().hasTenantsIndex()
                                || index.definition().ancestors().equals(way)
                                || requireNonNull(requireNonNull(descent.above())
                                                        .reference()
                                                        .scan)
                                                .estimatedRows()
                                        <= FEW_ROWS)
                ? index
                : null;
    }

    private static boolean isPlacedBy(Descent descent) {
        IndexedTable.Index index = childIndex(descent);
        return index != null && index.definition().ancestors().equals(descent.ancestors());
    }

    /** The column by which a table that is joined by its key names the same tenants itself, if that has an index. */
    private static @Nullable Column siblingColumn(Descent descent) {
        Reference child = descent.reference();
        Column own = requireNonNull(descent.above()).reference().tenants == null
                ? null
                : child.ownTenantsLike(descent.top(), descent.column().id());
        return own != null && child.table.ofValues(own.id(), child.needed) != null ? own : null;
    }

    private static long rowsAsChild(Descent descent) {
        Reference parent = requireNonNull(descent.above()).reference();
        double each = descent.reference().isKey(descent.column().id())
                ? 1
                : Math.max(1, (double) descent.reference().table.rows() / Math.max(1, parent.table.rows()));
        return (long) Math.ceil(requireNonNull(parent.scan).estimatedRows() * each);
    }

    private void read(Way way) {
        Reference reference = way.reference;
        reference.settled = true;
        Descent descent = way.descent;
        if (descent == null) {
            readOwn(reference, requireNonNull(reference.own));
            return;
        }
        JoinKeys parents = keysOf(requireNonNull(descent.above()).reference(), descent.parentColumnId());
        IndexedTable.Index index = childIndex(descent);
        if (parents != null && index != null) {
            readChildren(descent, index.view(), parents);
        } else if (parents != null) {
            readAsSibling(descent, requireNonNull(siblingColumn(descent)), parents);
        }
        if (reference.scan == null && reference.own != null) {
            readOwn(reference, reference.own);
        }
    }

    private void readOwn(Reference reference, OwnSearch own) {
        PageSearch common = own.others().isEmpty() ? null : commonSearch(reference, own);
        PageScan scan = common == null
                ? scanOf(reference, own.searches(), own.others(), Long.MAX_VALUE)
                : scanOf(
                        reference,
                        Stream.concat(own.searches().stream(), Stream.of(common))
                                .toList(),
                        List.of(),
                        Long.MAX_VALUE);
        TopN topN = reference.request.topN();
        // Beside a narrower table, few of its first rows would have partners.
        boolean leads = Arrays.stream(references)
                .noneMatch(other -> other != null && other.scan != null && other.tenants != null);
        reference.scan = topN == null
                ? scan.first(leads ? reference.request.use().first() : null)
                : scan.best(topN).held(joinColumns(reference));
        reference.descent = Descent.from(reference, own.column());
        if (own.isOfOneColumn()) {
            reference.tenants = own.tenants();
            reference.search = own.searches().getFirst();
        }
        for (PageSearch search : own.searches()) {
            SearchNotes.noteRead(reference, search.view(), own.tenants());
        }
        if (!own.others().isEmpty()) {
            SearchNotes.noteChoices(reference, own.column());
        }
    }

    /** In the place of its scan for the choices that name no tenant. Null unless their rows are few, and other statements want them too. */
    private @Nullable PageSearch commonSearch(Reference reference, OwnSearch own) {
        PageSearch first = own.searches().getFirst();
        Split narrowed = own.others().getFirst();
        IndexDefinition index = first.view().index().definition();
        var choices = new Filter.Or(own.unnamed());
        CommonRows rows = reference.table.commonRows(choices, index, () -> {
            List<Column> columns = index.heldColumns(reference.schema());
            Split all = SplitPlanner.plan(reference.parts(), columns, Predicate.of(choices, reference::column));
            return all.rows() > 2 * narrowed.rows()
                    ? null
                    : CommonRows.of(PageScan.scanOf(all, caches, reading), columns);
        });
        return rows == null ? null : first.among(rows, narrowed.filter());
    }

    private void readChildren(Descent descent, IndexView index, JoinKeys parents) {
        Reference child = descent.reference();
        var placements = new Placements(at, caches, reading);
        PageSearch search = PageFinder.ofChildren(
                index,
                parents,
                () -> placements.of(descent, index, parents),
                child.inShard(child.schema(), child.filter()));
        if (search != null) {
            long rows =
                    (long) Math.ceil(2 * rowsAsChild(descent) * child.filter().selectivity());
            child.scan = scanOf(child, List.of(search), List.of(), rows);
            child.descent = descent;
            child.tenants = requireNonNull(descent.above()).reference().tenants;
            child.search = search;
            child.parents = parents;
            SearchNotes.noteUnder(descent);
        }
    }

    /** The tenants' own rows nearly always have all the keys. Any others are looked up in the table's files. */
    private void readAsSibling(Descent descent, Column own, JoinKeys keys) {
        Reference sibling = descent.reference();
        Column key = descent.column();
        Tenancy tenants = requireNonNull(requireNonNull(descent.above()).reference().tenants);
        OwnSearch found = OwnSearch.of(sibling, own, tenants, sibling.inShard(sibling.schema(), tenants.in(own)));
        if (found == null) {
            return;
        }
        PageSearch all = found.searches().getFirst().narrowed(key, keys).newestFirst();
        PageScan unfiltered = scanOf(sibling, List.of(all), List.of(), keys.size());
        TableScan scan = sibling.terms.isEmpty() ? unfiltered.held(withColumn(joinColumns(sibling), key)) : unfiltered;
        JoinKeys missing = scan instanceof HeldScan held ? held.lacking(key, keys) : unfiltered.lacking(key, keys);
        if (missing.size() > 0 || !sibling.terms.isEmpty()) {
            List<Split> others = missing.size() == 0 ? List.of() : List.of(lookUp(sibling, key, missing));
            scan = scanOf(sibling, List.of(all.narrowed(sibling.filter())), others, keys.size());
        }
        sibling.scan = scan;
        sibling.descent = Descent.from(sibling, own);
        sibling.tenants = tenants;
        sibling.search = missing.size() == 0 ? all : null;
        SearchNotes.noteRead(sibling, all.view(), tenants);
        if (missing.size() == 0) {
            descent.searched().noteReadAsSibling();
        } else {
            SearchNotes.noteUnder(descent);
        }
    }

    private static Split lookUp(Reference reference, Column key, JoinKeys keys) {
        var listed = new Predicate.Within(key, keys.toValueSet(ValueOrder.of(key.type())));
        return SplitPlanner.plan(reference.parts(), List.of(), Predicate.All.of(Stream.of(listed, reference.filter())));
    }

    private static List<Column> withColumn(List<Column> columns, Column more) {
        columns.add(more);
        return columns;
    }

    private PageScan scanOf(Reference reference, List<PageSearch> searches, List<Split> others, long mostRows) {
        return new PageScan(searches, others, reference.output(), mostRows, caches, reading);
    }

    /** Those whose values other requests are joined to. */
    private List<Column> joinColumns(Reference source) {
        List<Column> columns = new ArrayList<>(1);
        for (ScanRequest request : requests) {
            for (SemiJoin join : request.semiJoins()) {
                if (source.equals(references[join.otherScan()])) {
                    columns.add(source.column(join.otherColumnId()));
                }
            }
        }
        return columns;
    }

    /** Null if there is no memory for them. */
    private @Nullable JoinKeys keysOf(Reference parent, int columnId) {
        if (parent.scan instanceof PageScan unread) {
            parent.scan = unread.held(joinColumns(parent));
        }
        return parent.scan instanceof HeldScan held
                ? held.keys(parent.column(columnId))
                : ((PageScan) requireNonNull(parent.scan)).keys(parent.column(columnId));
    }

    /** A few rows may name the tenants of another request, as a user's memberships do. Returns whether it has found such a request. */
    private boolean takeTenantsFromJoin() {
        for (Reference target : references) {
            if (target == null || target.settled || target.request.topN() != null) {
                continue;
            }
            for (SemiJoin join : target.request.semiJoins()) {
                Column column = target.column(join.columnId());
                List<Value> values =
                        target.table.ofValues(column.id(), target.needed) == null ? null : fewValues(join, column);
                if (values != null) {
                    var tenants = new Tenancy(values, false);
                    Predicate filter = Predicate.All.of(Stream.of(tenants.in(column), target.filter()));
                    target.own = unlessKeyIsBetter(target, OwnSearch.of(target, column, tenants, filter));
                    if (target.own != null) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private @Nullable List<Value> fewValues(SemiJoin join, Column joined) {
        Reference source = references[join.otherScan()];
        if (source == null || !compareAlike(source.column(join.otherColumnId()), joined)) {
            return null;
        }
        Descent above = source.descent;
        if (source.tenants != null
                && source.search != null
                && above != null
                && above.namesTenants()
                && above.column().id() == join.otherColumnId()) {
            return source.tenants.values();
        }
        if (!source.settled && !source.terms.isEmpty() && source.request.topN() == null && !source.seemsMany) {
            source.scan = tableReference(join.otherScan(), OptionalInt.empty(), false)
                    .heldIfFew(joinColumns(source), FEW_ROWS);
            source.settled = source.scan != null;
            source.seemsMany = source.scan == null;
        }
        JoinKeys keys = source.scan != null && source.scan.estimatedRows() <= FEW_ROWS
                ? keysOf(source, join.otherColumnId())
                : null;
        if (keys == null || keys.size() > OwnSearch.MOST_TENANTS) {
            return null;
        }
        source.namesTenants = true;
        ColumnVector values = keys.vector();
        return IntStream.range(0, keys.size())
                .mapToObj(key -> requireNonNull(values.value(key)))
                .toList();
    }

    /** Starts to fetch the tenant's pages of every table that is still to be read, so that the statement waits for them together. */
    private void fetchAhead() {
        Filter.In named = Arrays.stream(references)
                .filter(Objects::nonNull)
                .flatMap(reference -> Stream.ofNullable(OwnSearch.firstList(reference)))
                .findFirst()
                .orElse(null);
        for (Reference reference : references) {
            if (reference == null || named == null || reference.scan instanceof HeldScan) {
                continue;
            }
            List<Column> output = reference.output();
            OwnSearch own = reference.own;
            Filter.In list = OwnSearch.firstList(reference);
            IndexedTable.Index index = list != null
                    ? reference.table.ofValues(list.columnId(), reference.needed)
                    : indexUnderParent(reference);
            if (own != null) {
                own.searches().forEach(search -> caches.storage().readSoon(() -> search.fetchAhead(output)));
            } else if (index != null) {
                var tenants = new Tenancy((list != null ? list : named).values(), false);
                caches.storage().readSoon(() -> PageFinder.fetchUnder(index.viewWithoutTail(), tenants, output));
            }
        }
    }

    private IndexedTable.@Nullable Index indexUnderParent(Reference child) {
        for (SemiJoin join : child.request.semiJoins()) {
            Reference parent = references[join.otherScan()];
            Filter.In list = parent == null ? null : OwnSearch.firstList(parent);
            Column own = parent == null || list == null
                    ? null
                    : child.ownTenantsLike(Descent.from(parent, parent.column(list.columnId())), join.columnId());
            IndexedTable.Index index = child.table.ofChildren(join.columnId(), List.of(), child.needed);
            if (index != null || own != null) {
                return index != null
                        ? index
                        : child.table.ofValues(requireNonNull(own).id(), child.needed);
            }
        }
        return null;
    }
}
