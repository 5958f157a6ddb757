package io.tidewater.scan.page;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TablesAtBatch;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table's indexes at one position. All statements at that position share it. */
public final class IndexedTable {
    /** One index that covers some of the files. */
    public final class Index {
        private final TableIndex index;
        private final Coverage coverage;
        private final ImmutableIntArray held;

        /** Made without a lock, since that may wait for the store. Two are alike. */
        private volatile @Nullable IndexView withTail;

        private volatile @Nullable IndexView withoutTail;

        private Index(TableIndex index) {
            this.index = index;
            coverage = caches.of(parts.table().schema().id()).coverage(parts, index, Long.MAX_VALUE);
            held = ImmutableIntArray.copyOf(index.definition().heldColumnIds());
        }

        public IndexDefinition definition() {
            return index.definition();
        }

        public long coveredRows() {
            return coverage.coveredRows();
        }

        public boolean holds(ImmutableIntArray columnIds) {
            for (int i = 0; i < columnIds.length(); i++) {
                if (!held.contains(columnIds.get(i))) {
                    return false;
                }
            }
            return true;
        }

        /** With the table's tail, if that has the changes. It may wait for the store. */
        public IndexView view() {
            IndexView known = withTail;
            if (known == null) {
                TableState table = parts.version().orElseThrow();
                caches.of(table.id()).readIndexIds().add(definition().id());
                known = new IndexView(
                        parts,
                        index,
                        caches.tails()
                                .window(at, table, index, coverage.covered().keySet()),
                        caches);
                withTail = known;
            }
            return known;
        }

        /** For a search that a tail cannot serve: one by a range, or for columns that the index lacks. */
        public IndexView viewWithoutTail() {
            IndexView known = withoutTail;
            if (known == null) {
                known = new IndexView(parts, index, null, caches);
                withoutTail = known;
            }
            return known;
        }
    }

    private static final int MOST_COMMON_FILTERS = 8;

    private record CommonKey(Filter filter, long indexId) {}

    private static final class Common {
        final AtomicInteger askers = new AtomicInteger();
        volatile @Nullable CommonRows rows;
    }

    private final Map<CommonKey, Common> common = new ConcurrentHashMap<>();
    private final TablesAtBatch at;
    private final TableParts parts;
    private final TableCaches caches;
    private final List<Index> indexes;
    private final long rows;

    IndexedTable(TablesAtBatch at, TableParts parts, TableCaches caches) {
        this.at = at;
        this.parts = parts;
        this.caches = caches;
        rows = parts.allSkipped().rows();
        indexes = parts.version().stream()
                .flatMap(table -> table.indexes().values().stream())
                .filter(index -> index.definition().fits(parts.table().schema()))
                .map(Index::new)
                .filter(index -> index.coveredRows() > 0)
                .toList();
    }

    /** Does early what the first queries of a version would, for the indexes that queries have read. It may wait for the store. */
    public void prepare() {
        Set<Long> read = caches.of(parts.table().schema().id()).readIndexIds();
        indexes.stream()
                .filter(index -> read.contains(index.definition().id()))
                .forEach(index -> index.view().prepare());
    }

    /** The rows that pass a filter, with an index's columns. The second statement to ask finds them, and others get null until then. */
    public @Nullable CommonRows commonRows(
            Filter filter, IndexDefinition index, Supplier<@Nullable CommonRows> finder) {
        Common known = common.computeIfAbsent(
                new CommonKey(filter, index.id()), _ -> common.size() < MOST_COMMON_FILTERS ? new Common() : null);
        if (known != null && known.rows == null && known.askers.incrementAndGet() == 2) {
            known.rows = finder.get();
        }
        return known == null ? null : known.rows;
    }

    public TableParts parts() {
        return parts;
    }

    /** Hidden ones included. */
    public long rows() {
        return rows;
    }

    /**
     * A column may have several: under different tenants, or while one replaces another. This is the one that covers most rows. It
     * counts for more if it holds the columns, and if it has these ancestors. Null if there is none.
     */
    public @Nullable Index best(int columnId, List<Ancestor> ancestors, ImmutableIntArray columnIds) {
        Index best = null;
        long most = 0;
        for (int i = 0; i < indexes.size(); i++) {
            Index index = indexes.get(i);
            if (index.definition().columnId() == columnId) {
                long worth = index.coveredRows()
                        * (index.holds(columnIds) ? 2 : 1)
                        * (index.definition().ancestors().equals(ancestors) ? 3 : 2);
                if (worth >= most) {
                    best = index;
                    most = worth;
                }
            }
        }
        return best;
    }

    /** The best one, if it holds the columns and is sorted by the column's own values or their labels. */
    public @Nullable Index ofValues(int columnId, ImmutableIntArray columnIds) {
        Index best = best(columnId, List.of(), columnIds);
        return best != null && !best.definition().isChild() && best.holds(columnIds) ? best : null;
    }

    /** The best one, if it holds the columns and is a child's. */
    public @Nullable Index ofChildren(int columnId, List<Ancestor> ancestors, ImmutableIntArray columnIds) {
        Index best = best(columnId, ancestors, columnIds);
        return best != null && best.definition().isChild() && best.holds(columnIds) ? best : null;
    }
}
