package io.tidewater.scan.index;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCache;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Chooses among a table's indexes. A column may have several: under different tenants, or while one replaces another. */
public final class Indexes {
    private Indexes() {}

    /**
     * The one on the column that covers most rows. It counts for more if it holds the columns, and if it has these ancestors.
     * Null if there is none.
     */
    public static @Nullable TableIndex best(
            TableParts parts, TableCache cache, int columnId, List<Ancestor> ancestors, ImmutableIntArray columnIds) {
        TableState table = parts.version().orElse(null);
        if (table == null || table.indexes().isEmpty()) {
            return null;
        }
        ToLongFunction<TableIndex> worth =
                index -> cache.coverage(parts, index, Long.MAX_VALUE).coveredRows()
                        * (index.definition().heldColumnIds().containsAll(columnIds.asList()) ? 2 : 1)
                        * (index.definition().ancestors().equals(ancestors) ? 3 : 2);
        TableIndex best = null;
        for (TableIndex index : table.indexes().values()) {
            if (index.definition().columnId() == columnId
                    && (best == null || worth.applyAsLong(index) >= worth.applyAsLong(best))) {
                best = index;
            }
        }
        return best;
    }
}
