package io.tidewater.scan.tenant;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.index.IndexDemand;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TablesAtBatch;
import io.tidewater.table.codec.Words;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What has been learned of a column that queries find a tenant's rows by. Its counts are kept without locks, since they only guide. */
final class SearchedColumn {
    /** A column without an index names tenants if it has been searched for so many different values. */
    private static final int MANY_VALUES = 32;

    private static final int REMEMBERED_VALUES = 1 << 12;

    /** A smaller table is scanned as fast as its index would be read. */
    private static final long WORTH_AN_INDEX = 4096;

    private static final int RECURRING = 3;
    private static final int COUNTED_WINDOWS = 1024;
    private static final int SIBLING_READS_PER_EXCEPTION = 8;
    private static final int MOST_SIBLING_READS = 4096;

    private final int tableId;
    private final int columnId;

    /** A bit for the hash of each value that was searched for. */
    private final long[] seen = new long[REMEMBERED_VALUES / Long.SIZE];

    /** How often searches have had a window on each column, by its id. */
    private final Map<Integer, Integer> windows = new ConcurrentHashMap<>();

    private volatile ImmutableIntArray used = ImmutableIntArray.of();
    private volatile List<Ancestor> ancestors = List.of();
    private int variety;
    private boolean hasTenantsIndex;
    private boolean isKnownToVary;
    private boolean repeats;
    private int searches;
    private int siblingReads;
    private boolean searchedLately;
    private boolean namedTenants;
    private boolean windowsCounted;
    private int votesForAncestors;

    SearchedColumn(int tableId, int columnId) {
        this.tableId = tableId;
        this.columnId = columnId;
    }

    int tableId() {
        return tableId;
    }

    void noteValue(Value value) {
        int bit = (int) Words.mix(value.hashCode()) & (REMEMBERED_VALUES - 1);
        if ((seen[bit >>> 6] & 1L << bit) == 0) {
            seen[bit >>> 6] |= 1L << bit;
            variety++;
        }
    }

    /** About how many different values it has been searched for. */
    int variety() {
        return isKnownToVary ? REMEMBERED_VALUES : variety;
    }

    boolean namesManyValues() {
        return variety() >= MANY_VALUES;
    }

    boolean hasTenantsIndex() {
        return hasTenantsIndex;
    }

    /** Apply has looked at its values, unless a command made the index. */
    void noteIndex(IndexDefinition index) {
        if (!hasTenantsIndex && !index.isChild()) {
            hasTenantsIndex = index.byTenant();
            repeats |= index.byTenant();
            isKnownToVary |= index.byTenant() || !index.commanded();
        }
    }

    /** It is searched for the values that another column is. */
    void noteTenantsOf(SearchedColumn other) {
        if (variety < other.variety()) {
            variety = other.variety();
        }
    }

    /** One of its values has several rows, unlike a tracking code's. Only then are children placed by it. */
    void noteRepeat() {
        repeats = true;
    }

    boolean repeats() {
        return repeats;
    }

    void noteSearch(ImmutableIntArray needed) {
        ImmutableIntArray known = used;
        for (int i = 0; i < needed.length(); i++) {
            if (!known.contains(needed.get(i))) {
                addUsed(needed);
                break;
            }
        }
        if (searches < RECURRING) {
            searches++;
        }
        if (!searchedLately) {
            searchedLately = true;
        }
        if (!namedTenants && namesManyValues()) {
            namedTenants = true;
        }
    }

    private synchronized void addUsed(ImmutableIntArray needed) {
        used = ImmutableIntArray.copyOf(
                IntStream.concat(used.stream(), needed.stream()).distinct());
    }

    void noteWindow(int windowColumnId) {
        // The first column to get this far has won, and further counting would only make threads contend.
        if (!windowsCounted) {
            windowsCounted = windows.merge(windowColumnId, 1, Integer::sum) >= COUNTED_WINDOWS;
        }
    }

    /** Notes a search for the children of a tenant's rows. Of the ways that lead there, it keeps the one that most of the first searches take. */
    void noteSearchUnder(Supplier<List<Ancestor>> way, ImmutableIntArray needed) {
        if (siblingReads > 0) {
            siblingReads = Math.max(0, siblingReads - SIBLING_READS_PER_EXCEPTION);
            return;
        }
        if (votesForAncestors < MANY_VALUES) {
            List<Ancestor> taken = way.get();
            if (votesForAncestors <= 0) {
                ancestors = taken;
            }
            votesForAncestors += taken.equals(ancestors) ? 1 : -1;
        }
        noteSearch(needed);
    }

    /** A search by this key was served by the table's own tenant column. While nearly all are, the others ask for no index. */
    void noteReadAsSibling() {
        if (siblingReads < MOST_SIBLING_READS) {
            siblingReads++;
        }
    }

    /** Asks for the index that its searches would gain from, if there have been any since the last call. */
    void noteDemand(TablesAtBatch served, IndexDemand demand) {
        if (!searchedLately) {
            return;
        }
        searchedLately = false;
        TableParts parts = served.parts(tableId);
        TableSchema table = parts.table().schema();
        List<IndexDefinition> indexes = parts.version().stream()
                .flatMap(version -> version.indexes().values().stream())
                .map(TableIndex::definition)
                .filter(index -> index.columnId() == columnId)
                .toList();
        if (!indexes.isEmpty()) {
            demand.insist(IndexRequest.use(tableId, columnId));
        }
        for (IndexDefinition index : indexes) {
            if (leadsToTheSameTenants(index.ancestors(), served)) {
                // Apply builds no second index for another way there.
                ancestors = index.ancestors();
                votesForAncestors = MANY_VALUES;
            }
        }
        List<Ancestor> way = ancestors;
        IndexRequest request = requestFor(table, way);
        if (searches >= RECURRING
                && (!way.isEmpty() || columnId != table.keyColumnIds().getFirst())
                && parts.allSkipped().rows() >= WORTH_AN_INDEX
                && indexes.stream().noneMatch(index -> fulfils(index, request))) {
            if (way.isEmpty() && indexes.isEmpty() && !namedTenants) {
                demand.noteForFewValues(request, parts.allSkipped().rows(), true);
            } else {
                demand.insist(request);
            }
        }
    }

    private IndexRequest requestFor(TableSchema table, List<Ancestor> way) {
        List<Integer> held = table.columns().stream()
                .map(Column::id)
                .filter(id -> id == columnId
                        || used.contains(id)
                        || table.keyColumnIds().contains(id))
                .toList();
        IndexRequest request = IndexRequest.want(tableId, columnId, held).under(way);
        return windows.entrySet().stream()
                .filter(entry -> way.isEmpty() && table.column(entry.getKey()).isPresent())
                .max(Map.Entry.comparingByValue())
                .map(entry -> request.orderedBy(entry.getKey()))
                .orElse(request);
    }

    private boolean leadsToTheSameTenants(List<Ancestor> way, TablesAtBatch tables) {
        Optional<String> name = nameOfTenants(way, tables);
        return name.isPresent() && name.equals(nameOfTenants(ancestors, tables));
    }

    private static Optional<String> nameOfTenants(List<Ancestor> way, TablesAtBatch tables) {
        return way.isEmpty() || !tables.has(way.getLast().tableId())
                ? Optional.empty()
                : tables.parts(way.getLast().tableId())
                        .table()
                        .schema()
                        .column(way.getLast().nextColumnId())
                        .map(Column::name);
    }

    private static boolean fulfils(IndexDefinition index, IndexRequest request) {
        return index.heldColumnIds().containsAll(request.heldColumnIds())
                && (request.ancestors().isEmpty() || request.ancestors().equals(index.ancestors()))
                && (request.orderColumnId().isEmpty()
                        || index.isChild()
                        || request.orderColumnId().equals(index.orderColumnId()));
    }
}
