package io.tidewater.scan.slice;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.cache.LocalBytes;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.run.ChunkScan;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.run.StatementScans;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.TableIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens one statement's scans, from slices where it can. A request is read from slices if its filter names a few tenants, or if it is
 * joined to a request that is. The smallest are settled first, so a child is found by its parent unless its own filter is narrower.
 */
public final class SliceScans {
    static final int MOST_TENANTS = 16;
    /** A slice of so many rows is filtered as quickly as a better one would be found. */
    private static final int FEW_ROWS = 1024;

    /** A way to read a request: by its own search, or else as the child of another. */
    private record Way(Reference reference, @Nullable SemiJoin join, long rows) {}

    /** A parent's slice, and its column that a child's refers to. */
    private record Above(KeptSlice place, Slice slice, Column column) {}

    private final TablesAtBatch tables;
    private final TableCaches caches;
    private final Reading reading;
    private final @Nullable Reference[] references;
    private final List<KeptSlice> placesRead = new ArrayList<>();
    private final List<Runnable> afterwards = new ArrayList<>(0);

    private SliceScans(TablesAtBatch tables, TableCaches caches, Reading reading, int count) {
        this.tables = tables;
        this.caches = caches;
        this.reading = reading;
        references = new Reference[count];
    }

    public static List<Scan> open(
            List<ScanRequest> requests,
            Function<ScanRequest, TableParts> partsOf,
            TablesAtBatch tables,
            TableCaches caches,
            Cancellation cancellation) {
        var reading = new Reading(caches.storage(), cancellation);
        return reading.run(() -> {
            cancellation.check();
            var statement = new SliceScans(tables, caches, reading, requests.size());
            List<TableParts> parts = new ArrayList<>(requests.size());
            List<ImmutableIntArray> needed = new ArrayList<>(requests.size());
            for (int i = 0; i < requests.size(); i++) {
                parts.add(partsOf.apply(requests.get(i)));
                needed.add(neededColumns(requests, i));
                statement.references[i] = statement.describe(requests.get(i), parts.get(i), needed.get(i));
            }
            try {
                return statement.open(requests, parts, needed);
            } catch (LocalBytes.Lost _) {
                statement.placesRead.forEach(KeptSlice::drop);
                return StatementScans.open(
                        requests, parts, needed, _ -> null, _ -> OptionalInt.empty(), caches, reading);
            }
        });
    }

    private List<Scan> open(List<ScanRequest> requests, List<TableParts> parts, List<ImmutableIntArray> needed) {
        reading.beforeNextWait(this::fetchAhead);
        for (Way way; (way = cheapest()) != null; ) {
            read(way);
        }
        List<Scan> scans = StatementScans.open(
                requests, parts, needed, this::scanOf, UnservedSearches.note(references), caches, reading);
        for (Scan scan : scans) {
            if (scan instanceof ChunkScan held) {
                held.holdOutputs();
            }
        }
        afterwards.forEach(Runnable::run);
        return scans;
    }

    private @Nullable ChunkScan scanOf(int index) {
        Reference reference = references[index];
        return reference == null ? null : reference.scan;
    }

    /** Null if the request cannot be read from slices. */
    private @Nullable Reference describe(ScanRequest request, TableParts parts, ImmutableIntArray needed) {
        TableSlices table = request.feed() || !parts.table().wholeBatch()
                ? null
                : caches.slices().of(parts.table());
        if (table == null) {
            return null;
        }
        var reference = new Reference(request, parts, table, needed);
        if (!reference.isServed()) {
            return null;
        }

        for (Filter term : reference.terms) {
            if (term instanceof Filter.In in) {
                consider(reference, in);
            } else if (term instanceof Filter.Or(List<Filter> choices) && choices.size() <= MOST_TENANTS) {
                Choices.of(reference, choices)
                        .filter(found -> found.rows() < reference.searchRows)
                        .ifPresent(found -> {
                            reference.search = found.first();
                            reference.choices = found.bounds();
                            reference.searchRows = found.rows();
                        });
            }
        }
        return reference;
    }

    private static void consider(Reference reference, Filter.In search) {
        long rows = expectedRows(reference, search);
        if (rows < reference.searchRows) {
            reference.search = search;
            reference.choices = List.of();
            reference.searchRows = rows;
        }
    }

    /** The largest number if the values are not to be read from slices. */
    static long expectedRows(Reference reference, Filter.In search) {
        SearchedColumn column = search.values().isEmpty() || search.values().size() > MOST_TENANTS
                ? null
                : reference.table.by(search.columnId());
        return column == null ? Long.MAX_VALUE : expectedRows(column, search.values(), reference.parts);
    }

    private static ImmutableIntArray neededColumns(List<ScanRequest> requests, int index) {
        ScanRequest request = requests.get(index);
        ImmutableIntArray.Builder needed =
                ImmutableIntArray.builder(request.columnIds().size() + 8);
        needed.addAll(request.columnIds());
        addTested(request.filter(), needed);
        TopN topN = request.topN();
        if (topN != null) {
            needed.add(topN.columnId());
        }
        for (int other = 0; other < requests.size(); other++) {
            for (SemiJoin join : requests.get(other).semiJoins()) {
                if (other == index) {
                    needed.add(join.columnId());
                }
                if (join.otherScan() == index) {
                    needed.add(join.otherColumnId());
                }
            }
        }
        return needed.build();
    }

    private static void addTested(Filter filter, ImmutableIntArray.Builder ids) {
        switch (filter) {
            case Filter.OnColumn condition -> ids.add(condition.columnId());
            case Filter.And(List<Filter> terms) -> terms.forEach(term -> addTested(term, ids));
            case Filter.Or(List<Filter> terms) -> terms.forEach(term -> addTested(term, ids));
        }
    }

    private static long expectedRows(SearchedColumn column, List<Value> values, TableParts parts) {
        long rows = 0;
        boolean admitted = true;
        for (Value value : values) {
            KeptSlice kept = column.ifKept(value);
            admitted &= kept != null || column.admits(value, parts);
            long known = kept == null ? -1 : kept.rows();
            rows += known >= 0 ? known : column.expectedRows(parts);
        }
        return admitted ? rows : Long.MAX_VALUE;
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
        Way own = reference.search == null ? null : new Way(reference, null, reference.searchRows);
        if (reference.searchRows <= FEW_ROWS || reference.request.topN() != null) {
            return own;
        }
        Way best = null;
        for (SemiJoin join : reference.request.semiJoins()) {
            Reference parent = references[join.otherScan()];
            if (parent != null && parent.scan != null) {
                if (reference.search != null && reference.search.values().equals(parent.tenants)) {
                    return own;
                }
                long rows = rowsAsChild(reference, join, parent);
                if (rows < reference.searchRows / 4 && (best == null || rows < best.rows)) {
                    best = new Way(reference, join, rows);
                }
            }
        }
        return best != null ? best : own;
    }

    /** The largest number if it cannot be one. A slice that is kept counts for less, so that the same rows are not loaded under another parent. */
    private static long rowsAsChild(Reference child, SemiJoin join, Reference parent) {
        SearchedColumn column = child.table.by(join.columnId());
        Column parentColumn = parent.parts.table().column(join.otherColumnId());
        if (column == null || !StatementScans.compareAlike(column.column().type(), parentColumn.type())) {
            return Long.MAX_VALUE;
        }
        if (Descent.leadsNowhere(column, parent.table, parentColumn.id())
                || (child.search != null && child.search.columnId() == join.columnId())) {
            return Long.MAX_VALUE;
        }
        if (child.lists(join.columnId())) {
            return Long.MAX_VALUE;
        }
        long rows = 0;
        for (int i = 0; i < parent.places.size(); i++) {
            KeptSlice kept = parent.places.get(i).childIfKept(column, parentColumn);
            long known = kept == null ? -1 : kept.rows();
            rows += known >= 0 ? known / 4 : 1 + expectedChildren(child, parent, parent.slices.get(i));
        }
        return rows;
    }

    private static long expectedChildren(Reference child, Reference parent, Slice above) {
        return (long)
                ((double) above.rows() * child.table.rows(child.parts) / Math.max(1, parent.table.rows(parent.parts)));
    }

    private void read(Way way) {
        Reference reference = way.reference;
        reference.table.noteInUse();
        int readBefore = placesRead.size();
        try {
            if (way.join == null) {
                readTenants(reference, requireNonNull(reference.search));
            } else {
                Reference parent = requireNonNull(references[way.join.otherScan()]);
                reference.choices = List.of();
                if (!readAsSibling(reference, way.join, parent)) {
                    readChildren(reference, way.join, parent);
                }
            }
        } catch (MissingFileException | CorruptDataException _) {
            // The overlay may name a segment that this snapshot does not. If it is one of its own, the plain scan will
            // say so.
            placesRead.subList(readBefore, placesRead.size()).forEach(KeptSlice::drop);
        }
        reference.settled = true;
        ChunkScan scan = reference.scan;
        if (scan != null && scan.estimatedRows() > 0 && scan.estimatedRows() <= MOST_TENANTS) {
            passOnTenants(reference, scan);
        }
    }

    /** A few rows may name the tenants of another request, as a user's memberships do. Those have slices that all users share. */
    private void passOnTenants(Reference source, ChunkScan scan) {
        for (Reference other : references) {
            if (other == null || other.settled || other.search != null || other.request.topN() != null) {
                continue;
            }
            for (SemiJoin join : other.request.semiJoins()) {
                SearchedColumn column =
                        source.equals(references[join.otherScan()]) ? other.table.by(join.columnId()) : null;
                if (column != null && column.namesTenants(other.parts)) {
                    Column from = source.parts.table().column(join.otherColumnId());
                    if (StatementScans.compareAlike(from.type(), column.column().type())) {
                        consider(other, new Filter.In(join.columnId(), scan.distinctValues(from)));
                    }
                }
            }
        }
    }

    private void readTenants(Reference reference, Filter.In search) {
        reference.tenants = search.values();
        for (Filter.OnColumn bound : reference.choices.isEmpty() ? List.of(search) : reference.choices) {
            SearchedColumn column = requireNonNull(reference.table.by(bound.columnId()));
            if (bound.columnId() != search.columnId() && column.seemsAFlag(reference.parts)) {
                // It must ask for no index.
                column.noteUsed(reference.needed);
            } else {
                reference.noteSearch(column);
            }
            if (bound instanceof Filter.In(int _, List<Value> values)) {
                for (Value tenant : values.size() == 1 ? values : ImmutableSet.copyOf(values)) {
                    readOwn(reference, column.of(tenant));
                }
            } else {
                readOwn(reference, column.ofNobody());
            }
        }
        if (reference.slices.size() == reference.places.size() && reference.isServed()) {
            if (reference.choices.isEmpty()) {
                reference.terms.removeIf(search::equals);
            }
            ChunkScan scan =
                    scanOf(reference, requireNonNull(reference.table.by(search.columnId())), Predicate.All.TRUE);
            TopN topN = reference.request.topN();
            reference.scan = topN == null ? scan : scan.best(topN, reference.column(topN.columnId()));
        }
    }

    private void readOwn(Reference reference, KeptSlice place) {
        add(reference, place, readTenant(place, reference.needed, () -> reference.hasKeyRange() ? Long.MAX_VALUE : 0));
    }

    private @Nullable Slice readTenant(KeptSlice place, ImmutableIntArray needed, LongSupplier expectedRows) {
        boolean cold = !place.isSettled();
        placesRead.add(place);
        Slice slice = place.read(tables, needed, null, expectedRows, reading);
        if (cold && slice != null && slice.origin().isPresent()) {
            afterwards.add(() -> new TenantLoader(
                            caches.slices(), tables, place.descent().searched())
                    .loadOthersSoon(place.tenant()));
        }
        return slice;
    }

    /**
     * A table that is joined by its key, and names tenants itself, needs no slice under the parent as long as the tenant's own has all
     * the keys. Returns false if it does need one.
     */
    private boolean readAsSibling(Reference reference, SemiJoin join, Reference parent) {
        SearchedColumn key = requireNonNull(reference.table.by(join.columnId()));
        KeptSlice above = parent.places.getFirst();
        Column parentColumn = parent.column(join.otherColumnId());
        SearchedColumn own = key.ownTenantsLike(above.descent().top());
        if (own == null || parent.places.size() != 1 || above.childIfKept(key, parentColumn) != null) {
            return false;
        }
        var _ = own.ifKept(above.tenant()) != null || own.admits(above.tenant(), reference.parts);
        own.noteUsed(reference.needed);
        KeptSlice place = own.of(above.tenant());
        place.allowAnySize();
        Slice slice = readTenant(place, reference.needed, () -> 0);
        if (slice != null
                && !(reference.isServed() && hasAllOf(parent, parentColumn, new Above(place, slice, key.column())))) {
            return false;
        }
        key.noteReadAsSibling();
        reference.noteSearch(own);
        reference.tenants = parent.tenants;
        add(reference, place, slice);
        reference.scan = slice == null ? null : scanOf(reference, own, Predicate.All.TRUE);
        return true;
    }

    private boolean hasAllOf(Reference parent, Column parentColumn, Above other) {
        return parent.places
                .getFirst()
                .liesWithin(
                        other.place,
                        new Containment(
                                new SliceValues.OfParents(
                                        parent.slices.getFirst().chunks(), parentColumn),
                                new SliceValues.OfParents(other.slice.chunks(), other.column),
                                tables.position().value()));
    }

    private void readChildren(Reference reference, SemiJoin join, Reference parent) {
        SearchedColumn column = requireNonNull(reference.table.by(join.columnId()));
        Column parentColumn = parent.column(join.otherColumnId());
        ChunkScan parents = requireNonNull(parent.scan);
        reference.tenants = parent.tenants;
        column.noteUsed(reference.needed);
        column.noteSearchUnder(
                () -> new Descent(column, parent.places.getFirst().descent(), parentColumn.id()).ancestors());
        Above standIn = standInFor(parent, parentColumn, reference, column);
        long parentRows = 0;
        for (int i = 0; i < parent.places.size(); i++) {
            Above above =
                    standIn != null ? standIn : new Above(parent.places.get(i), parent.slices.get(i), parentColumn);
            KeptSlice place = above.place.child(column, above.column);
            placesRead.add(place);
            add(
                    reference,
                    place,
                    place.read(
                            tables,
                            reference.needed,
                            above.slice,
                            () -> expectedChildren(reference, parent, above.slice),
                            reading));
            parentRows += above.slice.rows();
        }
        if (reference.slices.size() == reference.places.size() && reference.isServed()) {
            // Its own filter need not then meet the chunks that lie outside the parents' window.
            boolean narrows =
                    !reference.terms.isEmpty() && parentRows > FEW_ROWS && 2 * parents.estimatedRows() < parentRows;
            Optional<ValueSet> values = narrows ? parents.values(parentColumn) : Optional.empty();
            reference.scan = scanOf(
                    reference,
                    column,
                    values.<Predicate>map(set -> new Predicate.Within(column.column(), set))
                            .orElse(Predicate.All.TRUE));
        }
    }

    /**
     * A child's runs place it under one parent, as an order's lines under orders. If a query reaches it from another, such as the
     * orders' invoices, the same slice serves as long as that tenant's orders have all the values. Null otherwise.
     */
    private @Nullable Above standInFor(Reference parent, Column parentColumn, Reference child, SearchedColumn column) {
        Ancestor placed = column.onlyAncestor();
        if (placed == null || placed.tableId() == parent.request.tableId() || parent.places.size() != 1) {
            return null;
        }
        KeptSlice own = parent.places.getFirst();
        SearchedColumn tenants = caches.slices().searched(tables, placed.tableId(), placed.nextColumnId());
        Column join = tenants == null
                ? null
                : tables.parts(placed.tableId())
                        .table()
                        .schema()
                        .column(placed.joinColumnId())
                        .orElse(null);
        if (tenants == null
                || join == null
                || own.childIfKept(column, parentColumn) != null
                || !own.descent().top().namesTenantsOf(tenants.column())
                || !StatementScans.compareAlike(
                        join.type(), child.column(column.column().id()).type())) {
            return null;
        }
        var needed = ImmutableIntArray.of(join.id());
        tenants.table().noteInUse();
        tenants.noteUsed(needed);
        KeptSlice place = tenants.of(own.tenant());
        Slice slice = readTenant(place, needed, () -> 0);

        return slice != null
                        && tenants.table()
                                .serves(tables.parts(placed.tableId()).table().schema(), needed)
                        && hasAllOf(parent, parentColumn, new Above(place, slice, join))
                ? new Above(place, slice, join)
                : null;
    }

    private static void add(Reference reference, KeptSlice place, @Nullable Slice slice) {
        reference.places.add(place);
        if (slice != null) {
            reference.slices.add(slice);
        }
    }

    private ChunkScan scanOf(Reference reference, SearchedColumn column, Predicate narrowing) {
        TableAt table = reference.parts.table();
        List<Column> output = new ArrayList<>(reference.request.columnIds().size());
        for (int id : reference.request.columnIds()) {
            output.add(table.column(id));
        }
        Slice first = reference.slices.getFirst();
        return ChunkScan.of(
                reference.choices.isEmpty() ? Slice.union(reference.slices, column.column()) : Choices.union(reference),
                reference.terms.isEmpty()
                        ? Predicate.All.TRUE
                        : Predicate.All.of(
                                Stream.of(Predicate.of(new Filter.And(reference.terms), table::column), narrowing)),
                output,
                new ChunkScan.Source(
                        reference.tenants,
                        reference.slices.size() == 1 && first.values() instanceof SliceValues.Listed
                                ? new ChunkScan.Tenant(column.column(), reference.tenants.getFirst())
                                : null,
                        () -> reference
                                .parts
                                .allSkipped()
                                .through(first.origin()
                                        .map(index -> index + ", kept as a slice")
                                        .orElse("slice by "
                                                + table.column(column.column().id())
                                                        .name()))),
                reading);
    }

    /** Starts to fetch the tenant's pages of every table that is still to be read, so that the statement waits for them together. */
    private void fetchAhead() {
        for (Reference reference : references) {
            if (reference == null || reference.settled) {
                continue;
            }
            if (reference.search != null) {
                SearchedColumn column = requireNonNull(reference.table.by(reference.search.columnId()));
                fetchAhead(
                        reference, column.column().id(), coldAmong(reference.search.values(), column::ifKept), false);
            } else {
                for (SemiJoin join : reference.request.semiJoins()) {
                    fetchAhead(
                            reference,
                            join.columnId(),
                            coldAmong(
                                    tenantsAbove(join, references.length),
                                    tenant -> placeIfKept(reference, join, tenant)),
                            true);
                }
                new SplitRunner(caches).prefetchKeys(SplitPlanner.plan(reference.parts, reference.request));
            }
        }
    }

    private static List<Value> coldAmong(List<Value> tenants, Function<Value, @Nullable KeptSlice> places) {
        return tenants.stream()
                .filter(tenant -> Optional.ofNullable(places.apply(tenant))
                        .filter(KeptSlice::isSettled)
                        .isEmpty())
                .toList();
    }

    private @Nullable KeptSlice placeIfKept(Reference child, SemiJoin join, Value tenant) {
        Reference parent = references[join.otherScan()];
        SearchedColumn column = child.table.by(join.columnId());
        if (parent == null || parent.search == null || column == null) {
            return null;
        }
        KeptSlice above =
                requireNonNull(parent.table.by(parent.search.columnId())).ifKept(tenant);
        return above == null ? null : above.childIfKept(column, parent.column(join.otherColumnId()));
    }

    private List<Value> tenantsAbove(SemiJoin join, int depth) {
        Reference parent = references[join.otherScan()];
        if (parent != null && parent.search != null) {
            return parent.search.values();
        }
        return parent == null || depth == 0 || parent.request.semiJoins().isEmpty()
                ? List.of()
                : tenantsAbove(parent.request.semiJoins().getFirst(), depth - 1);
    }

    private void fetchAhead(Reference reference, int columnId, List<Value> tenants, boolean asChild) {
        SearchedColumn column = reference.table.by(columnId);
        TableIndex index = column == null ? null : column.index(reference.parts, reference.needed);
        if (index != null && index.definition().isChild() == asChild) {
            for (Value tenant : tenants) {
                caches.storage().readSoon(() -> requireNonNull(column).fetchTenant(reference.parts, index, tenant));
            }
        }
    }
}
