package io.tidewater.scan.slice;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.index.Coverage;
import io.tidewater.scan.index.IndexDemand;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.index.Indexes;
import io.tidewater.scan.run.StatementScans;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.codec.Words;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A column that queries find rows by: the slices of its values, and what has been learned of it. Its counts are kept without locks, since they only guide. */
final class SearchedColumn {
    /** A column without an index names tenants if it has been searched for so many different values. */
    private static final int MANY_VALUES = 32;
    /** Until more is known, an index or a key is taken to have this many. */
    private static final int ASSUMED_VALUES = 1024;

    private static final int REMEMBERED_VALUES = 1 << 13;
    private static final int LOADS_TO_LEARN_FROM = 16;
    /** A smaller table is scanned as fast as its index would be read. */
    private static final long WORTH_AN_INDEX = 4096;

    private static final int RECURRING = 3;

    private static final int SIBLING_READS_PER_EXCEPTION = 8;
    private static final int MOST_SIBLING_READS = 4096;

    private final TableSlices table;
    private final Column column;
    private final boolean leadsKey;
    private final Map<Optional<Value>, KeptSlice> tenants = new ConcurrentHashMap<>();
    /** A byte of the hash of each value that was lately searched for and had no slice. */
    private final byte[] seen = new byte[REMEMBERED_VALUES];
    /** How often searches have had a window on each column, by its id. */
    private final Map<Integer, Integer> windows = new ConcurrentHashMap<>();

    private final PresentValues present;
    private volatile ChunkLayout layout;
    private int distinct;
    private int loads;
    private long loadedRows;
    private int searches;
    private int siblingReads;
    private boolean searchedLately;
    private boolean windowsCounted;
    private int idleRounds = Slices.MOST_IDLE_ROUNDS;
    private int votesForAncestors;
    private volatile List<Ancestor> ancestors = List.of();

    SearchedColumn(TableSlices table, Column column) {
        this.table = table;
        this.column = column;
        present = new PresentValues(table, column);
        leadsKey = column.id() == table.schema().keyColumnIds().getFirst();
        layout = new ChunkLayout(table.schema(), id -> id == column.id());
    }

    TableSlices table() {
        return table;
    }

    Column column() {
        return column;
    }

    PresentValues present() {
        return present;
    }

    boolean leadsKey() {
        return leadsKey;
    }

    boolean isKey() {
        return leadsKey && table.schema().keyColumnIds().size() == 1;
    }

    Collection<KeptSlice> slices() {
        return tenants.values();
    }

    @Nullable
    KeptSlice ifKept(Value tenant) {
        return tenants.get(Optional.of(tenant));
    }

    KeptSlice of(Value tenant) {
        return of(Optional.of(tenant));
    }

    /** For the rows in which the column is null. */
    KeptSlice ofNobody() {
        return of(Optional.empty());
    }

    private KeptSlice of(Optional<Value> tenant) {
        KeptSlice kept = tenants.get(tenant);
        return kept != null ? kept : tenants.computeIfAbsent(tenant, _ -> new KeptSlice(this, tenant, null));
    }

    void forget(Optional<Value> tenant, KeptSlice slice) {
        tenants.remove(tenant, slice);
    }

    /** Notes a search for a value that has no slice, and says whether to make one. Keys are many and quick to find, so they must recur. */
    boolean admits(Value value, TableParts parts) {
        long hash = Words.mix(value.hashCode());
        int place = (int) (hash >>> Integer.SIZE) & (REMEMBERED_VALUES - 1);
        byte before = seen[place];
        seen[place] = (byte) (hash | 1);
        distinct += before == 0 ? 1 : 0;
        return leadsKey ? before == (byte) (hash | 1) : !seemsAFlag(parts);
    }

    /** Whether nothing says yet that its values are many, as those of tenants and keys are. */
    boolean seemsAFlag(TableParts parts) {
        return !leadsKey && distinct < MANY_VALUES && index(parts, layout.ids()) == null;
    }

    /** A guess at the rows of a value that has no slice. */
    long expectedRows(TableParts parts) {
        if (isKey()) {
            return 1;
        }
        if (loads >= LOADS_TO_LEARN_FROM) {
            return loadedRows / loads;
        }
        boolean selective = leadsKey || index(parts, layout.ids()) != null;
        return table.rows(parts) / Math.max(distinct, selective ? ASSUMED_VALUES : 1);
    }

    /** Whether it has proved to be about unique. A key does not count, since its slices are made only for values that recur. */
    boolean findsSingleRows() {
        return !leadsKey && loads >= LOADS_TO_LEARN_FROM && loadedRows <= loads;
    }

    /** Whether the table is stored by this column's own values, and not under a parent's tenant. */
    boolean namesTenants(TableParts parts) {
        TableIndex index = index(parts, layout.ids());
        return index != null && !index.definition().isChild();
    }

    void noteLoaded(long rows) {
        if (loads < Integer.MAX_VALUE) {
            loads++;
            loadedRows += rows;
        }
    }

    /** A slice is loaded with all columns that searches by this one have used, so that it is loaded once. */
    void noteUsed(ImmutableIntArray needed) {
        if (!layout.holdsAll(needed)) {
            // The table decides under its lock whether a new schema still has them.
            synchronized (table) {
                ChunkLayout before = layout;
                layout = new ChunkLayout(table.schema(), id -> before.holds(id) || needed.contains(id));
            }
        }
    }

    /** For a node that has had no such search yet. The index says what those of other nodes need. */
    void expectUseOf(IndexDefinition index) {
        noteUsed(ImmutableIntArray.copyOf(index.heldColumnIds()));
        ancestors = index.ancestors();
        table.noteInUse();
        table.caches().of(table.schema().id()).noteQuery();
    }

    ImmutableIntArray used() {
        return layout.ids();
    }

    ImmutableIntArray usedAmong(TableIndex index) {
        return ImmutableIntArray.copyOf(
                used().stream().filter(index.definition().heldColumnIds()::contains));
    }

    /** Whether runs hold those columns of nearly all the table's files. */
    boolean isInRuns(TableParts parts, ChunkLayout columns) {
        TableIndex index = index(parts, columns.ids());
        if (index == null
                || !index.definition().heldColumnIds().containsAll(columns.ids().asList())) {
            return false;
        }
        Coverage coverage = coverage(parts, index);
        return coverage.uncovered().rows() < coverage.coveredRows() / 8;
    }

    /** Starts to fetch the tenant's pages. It may wait for the runs' directories. */
    void fetchTenant(TableParts parts, TableIndex index, Value tenant) {
        table.caches().indexReader().fetchSoon(pagesOf(parts, index, tenant), layout.columns());
    }

    List<IndexReader.Page> pagesFilledBy(TableParts parts, TableIndex index, Value tenant) {
        Column sorted = index.definition().sortColumn(parts.table().schema());
        return pagesOf(parts, index, tenant).stream()
                .filter(page -> page.isOfOneTenant(sorted))
                .toList();
    }

    private List<IndexReader.Page> pagesOf(TableParts parts, TableIndex index, Value tenant) {
        return table.caches()
                .indexReader()
                .pagesOf(
                        parts.table().schema(),
                        index.definition(),
                        coverage(parts, index).runs(),
                        tenant);
    }

    private Coverage coverage(TableParts parts, TableIndex index) {
        return table.caches()
                .of(table.schema().id())
                .coverage(parts, index, table.overlay().afterPosition());
    }

    boolean isInUse() {
        return idleRounds < Slices.MOST_IDLE_ROUNDS;
    }

    /** Counts a round of upkeep. */
    void noteRound() {
        idleRounds = Math.min(idleRounds + 1, Slices.MOST_IDLE_ROUNDS);
    }

    /** The columns to load: all that have been used, less any that would keep the index from covering this one.
     * Once they are most of the index's, the others come too, so that a new query does not have every tenant loaded again.
     */
    ChunkLayout layoutFor(TableParts parts, ImmutableIntArray needed) {
        TableIndex index = index(parts, needed);
        List<Integer> held = index == null ? List.of() : index.definition().heldColumnIds();
        if (used().length() < held.size() && 3 * used().length() > 2 * held.size()) {
            noteUsed(ImmutableIntArray.copyOf(held));
        }
        ChunkLayout all = layout;
        return held.containsAll(needed.asList()) && !held.containsAll(all.ids().asList())
                ? new ChunkLayout(table.schema(), id -> all.holds(id) && held.contains(id))
                : all;
    }

    /** Of the table's indexes on the column, the one that best covers its rows and these columns, under the tenants that are searched. */
    @Nullable
    TableIndex index(TableParts parts, ImmutableIntArray columnIds) {
        return Indexes.best(parts, table.caches().of(table.schema().id()), column.id(), ancestors, columnIds);
    }

    void noteSearch() {
        if (searches < RECURRING) {
            searches++;
        }
        if (!searchedLately) {
            searchedLately = true;
            idleRounds = 0;
        }
    }

    void noteWindow(int columnId) {

        // The first column to get this far has won, and further counting would only make threads contend.
        if (!windowsCounted) {
            windowsCounted = windows.merge(columnId, 1, Integer::sum) >= ASSUMED_VALUES;
        }
    }

    /**
     * Notes a search for the children of a tenant's rows. Of the ways that lead there, it keeps the one that most of the first searches take.
     *
     * @param way empty if it is not one to place rows by
     */
    void noteSearchUnder(Supplier<List<Ancestor>> way) {
        if (siblingReads > 0) {
            siblingReads = Math.max(0, siblingReads - SIBLING_READS_PER_EXCEPTION);
            return;
        }
        List<Ancestor> taken = votesForAncestors < MANY_VALUES ? way.get() : List.of();
        if (!taken.isEmpty()) {
            if (votesForAncestors <= 0) {
                ancestors = taken;
            }
            votesForAncestors += taken.equals(ancestors) ? 1 : -1;
        }
        noteSearch();
    }

    /** A search by this key was served by the table's own tenant column. While nearly all are, the others ask for no index. */
    void noteReadAsSibling() {
        if (siblingReads < MOST_SIBLING_READS) {
            siblingReads++;
        }
    }

    /** Whether another table's column most likely has the same values. */
    boolean namesTenantsOf(Column other) {
        return other.name().equals(column.name()) && StatementScans.compareAlike(other.type(), column.type());
    }

    /** For a table's key: its column that most likely has the same tenants as another table's. Null if there is none. */
    @Nullable
    SearchedColumn ownTenantsLike(SearchedColumn tenants) {
        if (isKey() && !tenants.table.equals(table)) {
            for (Column other : table.schema().columns()) {
                if (other.id() != column.id() && tenants.namesTenantsOf(other)) {
                    return table.by(other.id());
                }
            }
        }
        return null;
    }

    /** The parent that its rows are placed under, if that has the tenant itself. */
    @Nullable
    Ancestor onlyAncestor() {
        List<Ancestor> way = ancestors;
        return way.size() == 1 ? way.getFirst() : null;
    }

    boolean namesManyValues() {
        return variety() >= MANY_VALUES;
    }

    /** About how many different values it has been searched for. */
    int variety() {
        return Math.max(distinct, loads);
    }

    /** Asks for the index that its searches would gain from, if there have been any since the last call. */
    void noteDemand(TablesAtBatch served, IndexDemand demand) {
        if (!searchedLately) {
            return;
        }
        searchedLately = false;
        int tableId = table.schema().id();
        TableParts parts = served.parts(tableId);
        TableIndex index = index(parts, layout.ids());
        if (index != null) {
            demand.insist(IndexRequest.use(tableId, column.id()));
            if (leadsToTheSameTenants(index.definition().ancestors(), served)) {
                // Apply builds no second index for another way there.
                ancestors = index.definition().ancestors();
                votesForAncestors = MANY_VALUES;
            }
        }
        List<Ancestor> way = ancestors;
        List<Integer> used = layout.ids().asList();
        Optional<Integer> order = windows.entrySet().stream()
                .filter(entry -> table.schema().column(entry.getKey()).isPresent())
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
        IndexRequest request = IndexRequest.want(tableId, column.id(), used).under(way);
        if (order.isPresent() && way.isEmpty()) {
            request = request.orderedBy(order.get());
        }
        if (searches >= RECURRING
                && !(leadsKey && way.isEmpty())
                && table.rows(parts) >= WORTH_AN_INDEX
                && (index == null || !fulfils(index.definition(), request))) {
            if (index == null && way.isEmpty() && !namesManyValues()) {
                demand.noteForFewValues(request, table.rows(parts), true);
            } else {
                demand.insist(request);
            }
        }
    }

    private boolean leadsToTheSameTenants(List<Ancestor> way, TablesAtBatch tables) {
        Function<List<Ancestor>, Optional<String>> name =
                some -> some.isEmpty() || !tables.has(some.getLast().tableId())
                        ? Optional.empty()
                        : tables.parts(some.getLast().tableId())
                                .table()
                                .schema()
                                .column(some.getLast().nextColumnId())
                                .map(Column::name);
        return name.apply(way).isPresent() && name.apply(way).equals(name.apply(ancestors));
    }

    private static boolean fulfils(IndexDefinition index, IndexRequest request) {
        return index.heldColumnIds().containsAll(request.heldColumnIds())
                && (request.ancestors().isEmpty() || request.ancestors().equals(index.ancestors()))
                && (request.orderColumnId().isEmpty()
                        || index.isChild()
                        || request.orderColumnId().equals(index.orderColumnId()));
    }
}
