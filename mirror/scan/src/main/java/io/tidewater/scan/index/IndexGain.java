package io.tidewater.scan.index;

import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an index would save a scan, which is what must repay it. */
public final class IndexGain {
    /** An index reads a page for each value, which costs about as much as scanning so many rows. */
    private static final int ROWS_PER_VALUE = 4096;

    /** The requests for the pages of more values take longer than testing a packed column on all nodes. */
    public static final int MOST_VALUES = 1024;

    private IndexGain() {}

    /**
     * The rows of the split that an index on the condition's column would spare. Zero unless that is most of them.
     *
     * @param filter the request's, which the split's was made from
     */
    public static long sparedRows(Split split, Filter filter, Predicate.Within condition) {
        int values = condition.values().listed();
        if (values < 0) {
            return hasNarrowRange(split, filter, condition.column()) ? split.rows() : 0;
        }
        long read = (long) ROWS_PER_VALUE * values;
        return values > 0 && values <= MOST_VALUES && 2 * read < split.rows() ? split.rows() - read : 0;
    }

    /** Whether the filter fixes more of the start of the column's strings than all of them share, as a prefix does. */
    public static boolean hasNarrowRange(Split split, Filter filter, Column column) {
        return switch (filter) {
            case Filter.Range(int columnId, Filter.Bound lower, Filter.Bound upper)
            when columnId == column.id() && lower != null && upper != null ->
                Estimates.bounds(split, column)
                        .filter(all -> sharedBytes(lower.value(), upper.value()) > sharedBytes(all.min(), all.max()))
                        .isPresent();
            case Filter.And(List<Filter> terms) -> terms.stream().anyMatch(term -> hasNarrowRange(split, term, column));
            default -> false;
        };
    }

    private static int sharedBytes(@Nullable Value least, @Nullable Value most) {
        if (least instanceof Value.OfBytes(byte[] low) && most instanceof Value.OfBytes(byte[] high)) {
            int first = Arrays.mismatch(low, high);
            return first < 0 ? low.length : first;
        }
        return 0;
    }
}
