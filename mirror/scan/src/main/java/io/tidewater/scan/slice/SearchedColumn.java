package io.tidewater.scan.slice;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.index.IndexDemand;
import io.tidewater.scan.index.Indexes;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.codec.Words;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

    private final TableSlices table;
    private final Column column;
    private final boolean leadsKey;
    private final Map<Value, KeptSlice> tenants = new ConcurrentHashMap<>();
    /** A byte of the hash of each value that was lately searched for and had no slice. */
    private final byte[] seen = new byte[REMEMBERED_VALUES];
    /** How often searches have had a window on each column, by its place in the table. */
    private final int[] windows;

    private volatile ChunkLayout layout;
    private int distinct;
    private int loads;
    private long loadedRows;
    private int searches;
    private boolean searchedLately;
    private volatile List<Ancestor> ancestors = List.of();

    SearchedColumn(TableSlices table, Column column) {
        this.table = table;
        this.column = column;
        leadsKey = column.id() == table.schema().keyColumnIds().getFirst();
        layout = new ChunkLayout(table.schema(), id -> id == column.id());
        windows = new int[table.schema().columns().size()];
    }

    TableSlices table() {
        return table;
    }

    Column column() {
        return column;
    }

    boolean isKey() {
        return leadsKey && table.schema().keyColumnIds().size() == 1;
    }

    Collection<KeptSlice> slices() {
        return tenants.values();
    }

    @Nullable
    KeptSlice ifKept(Value tenant) {
        return tenants.get(tenant);
    }

    KeptSlice of(Value tenant) {
        KeptSlice kept = tenants.get(tenant);
        return kept != null ? kept : tenants.computeIfAbsent(tenant, _ -> new KeptSlice(this, tenant, null));
    }

    void forget(Value tenant, KeptSlice slice) {
        tenants.remove(tenant, slice);
    }

    /** Notes a search for a value that has no slice, and says whether to make one. Keys are many and quick to find, so they must recur. */
    boolean admits(Value value, TableParts parts) {
        long hash = Words.mix(value.hashCode());
        int place = (int) (hash >>> Integer.SIZE) & (REMEMBERED_VALUES - 1);
        byte before = seen[place];
        seen[place] = (byte) (hash | 1);
        distinct += before == 0 ? 1 : 0;
        return leadsKey ? before == (byte) (hash | 1) : distinct >= MANY_VALUES || index(parts, layout.ids()) != null;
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
            synchronized (this) {
                layout = layout.with(needed);
            }
        }
    }

    /** The columns to load: all that have been used, less any that would keep the index from covering this one. */
    ChunkLayout layoutFor(TableParts parts, ImmutableIntArray needed) {
        ChunkLayout used = layout;
        TableIndex index = index(parts, needed);
        List<Integer> held = index == null ? List.of() : index.definition().heldColumnIds();
        return held.containsAll(needed.asList()) && !held.containsAll(used.ids().asList())
                ? new ChunkLayout(table.schema(), id -> used.holds(id) && held.contains(id))
                : used;
    }

    /** Of the table's indexes on the column, the one that best covers its rows and these columns, under the tenants that are searched. */
    @Nullable
    TableIndex index(TableParts parts, ImmutableIntArray columnIds) {
        return Indexes.best(parts, column.id(), ancestors, columnIds);
    }

    void noteSearch() {
        if (searches < RECURRING) {
            searches++;
        }
        if (!searchedLately) {
            searchedLately = true;
        }
    }

    void noteWindow(int columnId) {
        int place = table.schema().indexOf(columnId);
        // The first column to get this far has won, and further counting would only make threads contend.
        if (Ints.max(windows) < ASSUMED_VALUES) {
            windows[place]++;
        }
    }

    /** Notes a search for the children of a slice's rows. */
    void noteSearchUnder(KeptSlice.Parent parent) {
        if (ancestors.isEmpty()) {
            List<Ancestor> way = new ArrayList<>();
            SearchedColumn top = this;
            for (KeptSlice.Parent step = parent;
                    step != null;
                    step = step.slice().parent()) {
                top = step.slice().searched();
                way.add(new Ancestor(top.table.schema().id(), step.column().id(), top.column.id()));
            }
            if (way.getLast().joinColumnId() == way.getLast().nextColumnId()) {
                // The table below the top one has the tenant itself.
                way.removeLast();
            } else if (top.isKey()) {
                way.clear();
            }
            ancestors = List.copyOf(way);
        }
        noteSearch();
    }

    /** Asks for the index that its searches would gain from, if there have been any since the last call. */
    void noteDemand(TableParts parts, IndexDemand demand) {
        if (!searchedLately) {
            return;
        }
        searchedLately = false;
        int tableId = table.schema().id();
        TableIndex index = index(parts, layout.ids());
        if (index != null) {
            demand.insist(IndexRequest.use(tableId, column.id()));
        }
        List<Ancestor> way = ancestors;
        List<Integer> used = layout.ids().asList();
        int[] counts = windows.clone();
        int most = Ints.max(counts);
        IndexRequest request = IndexRequest.want(tableId, column.id(), used).under(way);
        if (most > 0 && way.isEmpty()) {
            request = request.orderedBy(
                    table.schema().columns().get(Ints.indexOf(counts, most)).id());
        }
        if (searches >= RECURRING
                && !(leadsKey && way.isEmpty())
                && table.rows(parts) >= WORTH_AN_INDEX
                && (index == null || !fulfils(index.definition(), request))) {
            demand.insist(request);
        }
    }

    private static boolean fulfils(IndexDefinition index, IndexRequest request) {
        return index.heldColumnIds().containsAll(request.heldColumnIds())
                && (request.ancestors().isEmpty() || request.ancestors().equals(index.ancestors()))
                && (request.orderColumnId().isEmpty()
                        || index.isChild()
                        || request.orderColumnId().equals(index.orderColumnId()));
    }
}
