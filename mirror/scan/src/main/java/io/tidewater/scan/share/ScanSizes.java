package io.tidewater.scan.share;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.page.IndexedTable;
import io.tidewater.scan.page.PageFinder;
import io.tidewater.scan.page.PageSearch;
import io.tidewater.scan.page.Tenancy;
import io.tidewater.scan.run.AwaitedIndexes;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.ScanSize;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.Statistics;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TablesAtBatch;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Guesses how large one statement's scans are, from statistics and the directories of indexes. Opening the scans would tell more, but
 * reads the rows of all but the largest. Scans are given by their places among the requests.
 */
public final class ScanSizes {
    private static final int MOST_TENANTS = 64;
    private static final long MOST_ROWS_WITHOUT_INDEX = 64_000_000;

    /** For a key that has several columns, or a column that is none. */
    private static final int ROWS_PER_VALUE = 16;

    private static final Set<ColumnType.Kind> TIMES =
            Set.of(ColumnType.Kind.DATE, ColumnType.Kind.TIMESTAMP, ColumnType.Kind.TIMESTAMPTZ);

    private final List<ScanRequest> requests;
    private final List<IndexedTable> tables;
    private final TableCaches caches;
    private final Reading reading;
    private final @Nullable ScanSize[] unjoined;
    private final OptionalDouble tenantShare;

    /** @param requests none of a feed */
    public ScanSizes(List<ScanRequest> requests, TablesAtBatch at, TableCaches caches, Cancellation cancellation) {
        this.requests = requests;
        this.caches = caches;
        reading = new Reading(caches.storage(), cancellation);
        tables = requests.stream()
                .map(request -> caches.indexedTables().of(at, request.tableId()))
                .toList();
        unjoined = new ScanSize[requests.size()];
        tenantShare = reading.run(this::findTenantShare);
    }

    /** If a filter names a few values of an indexed column, about the share of its table that they have. */
    public OptionalDouble tenantShare() {
        return tenantShare;
    }

    /** Whether this node has most of what the scans read of that tenant's pages on its disk, as its owner may. */
    public boolean isTenantKept() {
        return tenantShare.isPresent()
                && reading.run(() -> IntStream.range(0, requests.size()).allMatch(this::isKeptWithChildren));
    }

    private boolean isKeptWithChildren(int scan) {
        ScanRequest request = requests.get(scan);
        for (Filter term : Filter.conjuncts(request.filter())) {
            PageSearch search = search(scan, term, SplitPlanner.filterOf(table(scan), request));
            if (search != null) {
                var tenants = new Tenancy(((Filter.In) term).values(), false);
                return isKept(scan, search)
                        && IntStream.range(0, requests.size())
                                .allMatch(child -> requests.get(child).semiJoins().stream()
                                        .filter(join -> join.otherScan() == scan)
                                        .allMatch(join -> isKept(child, under(search, tenants, child, join))));
            }
        }
        return true;
    }

    /** The pages of the tenants' children, as far as the bounds of their parents' pages tell. Null if no index has those. */
    private @Nullable PageSearch under(PageSearch parents, Tenancy tenants, int child, SemiJoin join) {
        IndexedTable.Index index = tables.get(child).ofChildren(join.columnId(), List.of(), ImmutableIntArray.of());
        if (index == null) {
            return null;
        }
        Column key = table(join.otherScan()).column(join.otherColumnId());
        Column link = table(child).column(join.columnId());
        long least = Long.MAX_VALUE;
        for (int page = 0; page < parents.pages().size(); page++) {
            least = Math.min(
                    least,
                    parents.pages().statistics(page).stats(key).min() instanceof Value.OfLong(long min)
                            ? min
                            : Long.MIN_VALUE);
        }
        return PageFinder.ofTenants(
                index.viewWithoutTail(),
                tenants,
                ValueOrder.of(key.type()) == ValueOrder.INTEGERS && ValueOrder.of(link.type()) == ValueOrder.INTEGERS
                        ? new Predicate.Within(
                                link,
                                ValueSet.range(
                                        ValueOrder.INTEGERS, new Filter.Bound(new Value.OfLong(least), true), null))
                        : Predicate.All.TRUE);
    }

    /** A row takes several bytes. */
    private boolean isKept(int scan, @Nullable PageSearch search) {
        List<Column> columns =
                requests.get(scan).columnIds().stream().map(table(scan)::column).toList();
        return search == null
                || (search.view()
                                .index()
                                .definition()
                                .heldColumns(table(scan).schema())
                                .containsAll(columns)
                        && search.lackingBytes(columns) <= search.entries());
    }

    /** No fewer than all scans read. */
    public double mostRows() {
        double rows = 0;
        for (IndexedTable table : tables) {
            rows += (double) table.rows();
        }
        return rows * tenantShare.orElse(1);
    }

    private OptionalDouble findTenantShare() {
        for (int scan = 0; scan < requests.size(); scan++) {
            for (Filter term : Filter.conjuncts(requests.get(scan).filter())) {
                PageSearch search = search(scan, term, Predicate.All.TRUE);
                if (search != null) {

                    return OptionalDouble.of(Math.min(
                            1, (double) search.entries() / search.view().coveredRows()));
                }
            }
        }
        return OptionalDouble.empty();
    }

    private @Nullable PageSearch search(int scan, Filter term, Predicate filter) {
        if (!(term instanceof Filter.In in) || in.values().size() > MOST_TENANTS) {
            return null;
        }
        IndexedTable.Index index = tables.get(scan).ofValues(in.columnId(), ImmutableIntArray.of());
        return index == null
                        || !Labels.hasCodes(table(scan).column(in.columnId()).type())
                ? null
                : PageFinder.ofTenants(index.viewWithoutTail(), new Tenancy(in.values(), false), filter);
    }

    /** Whether they are large only until an index has been built. Searches for tenants come in such numbers that any counts. */
    public boolean awaitIndex() {
        for (int scan = 0; scan < requests.size(); scan++) {
            ScanRequest request = requests.get(scan);
            TableState table = tables.get(scan).parts().version().orElse(null);
            for (TableIndex index :
                    table == null ? List.<TableIndex>of() : table.indexes().values()) {
                int id = index.definition().columnId();
                boolean serves = index.definition().isChild()
                        ? tenantShare.isPresent()
                                && request.semiJoins().stream().anyMatch(join -> join.columnId() == id)
                        : Filter.conjuncts(request.filter()).stream()
                                .anyMatch(term -> term instanceof Filter.In in && in.columnId() == id);
                if (serves
                        && AwaitedIndexes.isComing(id, false, tables.get(scan).parts(), caches)
                        && (index.definition().byTenant() || unjoined(scan).read() > MOST_ROWS_WITHOUT_INDEX)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** For each request, if only some are opened together. The others' are zero. */
    public List<ScanSize> among(BitSet opened) {
        List<ScanSize> sizes = new ArrayList<>();
        for (int scan = 0; scan < requests.size(); scan++) {
            sizes.add(opened.get(scan) ? unjoined(scan) : new ScanSize(0, 0));
        }
        for (int round = 1; round < Math.min(opened.cardinality(), 4); round++) {
            opened.stream()
                    .forEach(scan -> requests.get(scan).semiJoins().stream()
                            .filter(join -> opened.get(join.otherScan()))
                            .forEach(join ->
                                    sizes.set(scan, joined(scan, sizes.get(scan), join, sizes.get(join.otherScan())))));
        }
        return sizes;
    }

    private ScanSize joined(int scan, ScanSize own, SemiJoin join, ScanSize other) {
        List<Integer> key = table(scan).schema().keyColumnIds();
        double perRow = (double) tables.get(scan).rows()
                / Math.max(1, tables.get(join.otherScan()).rows());
        boolean isOtherKey = keyColumn(join.otherScan()).id() == join.otherColumnId();
        double yielded =
                other.yielded() * (isOtherKey ? perRow : key.equals(List.of(join.columnId())) ? 1 : ROWS_PER_VALUE);
        if (key.getFirst() == join.columnId()) {
            double scattered = other.yielded() * ParquetWriter.ROW_GROUP_ROWS;
            return own.atMost(isOtherKey ? Math.min(scattered, other.read() * perRow) : scattered, yielded);
        }
        boolean isSearched = hasIndex(scan, join.columnId()) && yielded < own.read() / PageFinder.ROWS_PER_ENTRY;
        return own.atMost(isSearched ? yielded : own.read(), isOtherKey || isSearched ? yielded : own.yielded());
    }

    private ScanSize unjoined(int scan) {
        ScanSize known = unjoined[scan];
        if (known == null) {
            known = reading.run(() -> firstRows(scan, filtered(scan)));
            unjoined[scan] = known;
        }
        return known;
    }

    private ScanSize filtered(int scan) {
        ScanRequest request = requests.get(scan);
        Predicate filter = SplitPlanner.filterOf(table(scan), request);
        ScanSize least = null;
        for (Filter term : Filter.conjuncts(request.filter())) {
            PageSearch search = search(scan, term, filter);
            ScanSize size = null;
            if (search != null) {
                size = new ScanSize((double) search.entries(), (double) search.estimatedRows());
            } else if (term instanceof Filter.In(int columnId, List<Value> values)
                    && columnId == keyColumn(scan).id()) {
                size = new ScanSize((double) ROWS_PER_VALUE * values.size(), (double) ROWS_PER_VALUE * values.size());
            }
            least = least == null || (size != null && size.read() < least.read()) ? size : least;
        }
        return least != null ? least : ScanSize.of(tables.get(scan).parts(), filter);
    }

    /** A top-N ends early where files or an index are in the order of its column. */
    private ScanSize firstRows(int scan, ScanSize all) {
        TopN topN = requests.get(scan).topN();
        if (topN == null) {
            return all;
        }
        Column column = table(scan).column(topN.columnId());
        boolean isInOrder =
                column.equals(keyColumn(scan)) || TIMES.contains(column.type().kind()) || hasIndex(scan, column.id());
        return all.atMost(
                isInOrder ? (double) topN.limit() + ParquetWriter.ROW_GROUP_ROWS : all.read(), (double) topN.limit());
    }

    /** Whether a range of its key spares a scan the other rows. A tenant's pages have bounds only for numbers. */
    public boolean skipsByKey(int scan) {
        return tenantShare.isEmpty() || keyColumn(scan).type().isLong();
    }

    /** The grid for scans that share the first column of their keys. The table with the fewest rows sets it. */
    public KeyGrid grid(Collection<Integer> scans) {
        int sparsest = Collections.min(
                scans,
                Comparator.<Integer>comparingLong(scan -> tables.get(scan).rows())
                        .thenComparing(scan -> scan));
        TableParts parts = tables.get(sparsest).parts();
        Column key = keyColumn(sparsest);
        ColumnStats bounds = Stream.<Statistics>concat(Stream.of(parts.settled()), parts.pending().stream())
                .filter(rows -> rows.rows() > 0)
                .map(rows -> rows.stats(key))
                .reduce((one, other) -> one.merge(other, key.type()))
                .orElse(null);
        Value any = key.type().isLong() ? new Value.OfLong(0) : new Value.OfBytes(new byte[0]);
        Value min = bounds == null ? any : Objects.requireNonNullElse(bounds.min(), any);
        Value max = bounds == null ? any : Objects.requireNonNullElse(bounds.max(), min);
        return KeyGrid.of(min, max, tables.get(sparsest).rows() * tenantShare.orElse(1));
    }

    private boolean hasIndex(int scan, int columnId) {
        return tables.get(scan).best(columnId, List.of(), ImmutableIntArray.of()) != null;
    }

    private TableAt table(int scan) {
        return tables.get(scan).parts().table();
    }

    private Column keyColumn(int scan) {
        return table(scan).column(table(scan).schema().keyColumnIds().getFirst());
    }
}
