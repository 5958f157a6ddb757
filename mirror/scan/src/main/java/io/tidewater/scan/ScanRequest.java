package io.tidewater.scan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One table reference of a statement.
 *
 * @param columnIds the columns to yield, in order; none if only the number of rows matters
 */
public record ScanRequest(
        int tableId,
        Kind kind,
        List<Integer> columnIds,
        Filter filter,
        @Nullable TopN topN,
        List<SemiJoin> semiJoins,
        Use use) {
    /** What it reads of the table. */
    public enum Kind {
        ROWS,
        FEED,
        HISTORY
    }

    /**
     * What the statement does with the rows. Only {@code first} can change which the scan yields.
     *
     * @param readsAll whether it is sure to read them all, so that finding them ahead wastes nothing
     * @param tests asked for on the statement's own thread, and only of a scan that is large enough to gain
     */
    public record Use(
            boolean readsAll,
            @JsonIgnore Supplier<List<RowTest>> tests,
            @JsonIgnore @Nullable FirstRows first) {
        public Use(boolean readsAll, Supplier<List<RowTest>> tests) {
            this(readsAll, tests, null);
        }

        public Use withFirst(FirstRows rows) {
            return new Use(readsAll, tests, rows);
        }

        private static final Supplier<List<RowTest>> NO_TESTS = List::of;
        public static final Use UNKNOWN = withoutTests(false);

        /** Tests stay in the process that has made them. */
        @JsonCreator
        public static Use withoutTests(@JsonProperty("readsAll") boolean readsAll) {
            return new Use(readsAll, NO_TESTS);
        }
    }

    public ScanRequest(
            int tableId,
            boolean feed,
            List<Integer> columnIds,
            Filter filter,
            @Nullable TopN topN,
            List<SemiJoin> semiJoins) {
        this(tableId, feed ? Kind.FEED : Kind.ROWS, columnIds, filter, topN, semiJoins, Use.UNKNOWN);
    }

    /** Whether it reads the table's feed or its history, in which keys repeat, rather than its rows. */
    public boolean feed() {
        return kind != Kind.ROWS;
    }

    public ScanRequest narrowed(Kind read, Filter more) {
        return new ScanRequest(tableId, read, columnIds, Filter.and(filter, more), topN, semiJoins, use);
    }

    public ScanRequest withJoins(List<SemiJoin> joins) {
        return new ScanRequest(tableId, kind, columnIds, filter, topN, joins, use);
    }

    public ScanRequest with(Use known) {
        return new ScanRequest(tableId, kind, columnIds, filter, topN, semiJoins, known);
    }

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
