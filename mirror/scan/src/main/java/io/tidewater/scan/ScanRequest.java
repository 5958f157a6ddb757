package io.tidewater.scan;

import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table reference of a statement.
 *
 * @param feed whether it reads the table's change feed rather than its rows
 * @param columnIds the columns to yield, in order; none if only the number of rows matters
 */
public record ScanRequest(
        int tableId,
        boolean feed,
        List<Integer> columnIds,
        Filter filter,
        @Nullable TopN topN,
        List<SemiJoin> semiJoins) {
    /** Whether its result can depend on a column's values. */
    public boolean uses(int columnId) {
        return columnIds.contains(columnId)
                || Filter.testedColumns(filter).anyMatch(id -> id == columnId)
                || (topN != null && topN.columnId() == columnId)
                || semiJoins.stream().anyMatch(join -> join.columnId() == columnId);
    }

    public static ScanRequest of(int tableId, List<Integer> columnIds, Filter filter) {
        return new ScanRequest(tableId, false, columnIds, filter, null, List.of());
    }
}
