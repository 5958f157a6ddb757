package io.tidewater.scan.split;

import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** What statistics say of a split before it has run. */
public final class Estimates {
    private static final int LEAST_ROWS_PER_VALUE = 16;

    private static final int FEW_KEYS = 4096;

    private Estimates() {}

    /** A guess at the rows that it yields. */
    public static long rowsYielded(Split split) {
        int keys = keysAskedFor(split);
        double estimate = 0;
        for (Split.Slice slice : split.slices()) {
            estimate += slice.rows() * split.filter().selectivity(slice.part());
        }
        return (long) Math.ceil(keys == Integer.MAX_VALUE ? estimate : Math.min(estimate, rowsOfKeys(split, keys)));
    }

    /**
     * The rows that so many values of the first key column have. A file's bounds limit how many values it holds, and so
     * give its rows for each. Where they say little, as of strings or sparse numbers, a least number stands in.
     */
    private static double rowsOfKeys(Split split, int keys) {
        TableSchema table = split.table().schema();
        if (table.keyColumnIds().size() == 1) {
            return keys;
        }
        Column first = split.table().column(table.keyColumnIds().getFirst());
        double mostPerValue = LEAST_ROWS_PER_VALUE;
        double ofSingleValues = 0;
        for (Split.Slice slice : split.slices()) {
            double values = valuesWithin(slice.part().stats(first));
            if (values == 1) {
                ofSingleValues += slice.rows();
            } else {
                mostPerValue = Math.max(mostPerValue, slice.rows() / values);
            }
        }
        return ofSingleValues + keys * mostPerValue;
    }

    /** Whether a value of the first key column that lies within its bounds is probably there. */
    public static boolean hasMostKeysOfItsRange(Statistics rows, TableSchema table) {
        return valuesWithin(rows.stats(table.keyColumns().getFirst())) <= 2.0 * rows.rows();
    }

    /** At most this many different values lie within the bounds. */
    private static double valuesWithin(ColumnStats stats) {
        if (stats.min() instanceof Value.OfLong(long min) && stats.max() instanceof Value.OfLong(long max)) {
            return Math.abs((double) max - min) + 1;
        }
        return stats.min() != null && Objects.equals(stats.min(), stats.max()) ? 1 : Double.MAX_VALUE;
    }

    /** A guess at the rows that it must look at. */
    public static long rowsRead(Split split) {
        return Math.min(
                split.rows(), (long) keysAskedFor(split) * split.slices().size() * Long.SIZE);
    }

    /** At least as many values of the first key column as the filter allows, or the largest integer. */
    public static int keysAskedFor(Split split) {
        int keys = Integer.MAX_VALUE;
        if (split.filter() instanceof Predicate.All(List<Predicate> terms)) {
            for (Predicate term : terms) {
                if (term instanceof Predicate.Within(Column column, ValueSet values)
                        && column.id() == split.table().schema().keyColumnIds().getFirst()
                        && values.listed() >= 0) {
                    keys = Math.min(keys, values.listed());
                }
            }
        }
        return keys;
    }

    /** A range that holds every value of the column that it yields, if statistics give one. */
    public static Optional<ValueSet> values(Split split, Column column) {
        ValueOrder order = ValueOrder.of(column.type());
        Optional<ColumnStats> stats = bounds(split, column);
        Value min = stats.map(ColumnStats::min).orElse(null);
        Value max = stats.map(ColumnStats::max).orElse(null);
        return min == null || max == null || order == ValueOrder.FLOATS
                ? Optional.empty()
                : Optional.of(ValueSet.range(order, new Filter.Bound(min, true), new Filter.Bound(max, true)));
    }

    /** The statistics of all its files together, if it has any. */
    public static Optional<ColumnStats> bounds(Split split, Column column) {
        return split.slices().stream()
                .map(slice -> slice.part().stats(column))
                .reduce((a, b) -> a.merge(b, column.type()));
    }

    /** Whether it asks for so few keys that it will pass most row groups by. */
    public static boolean looksUp(Split split) {
        int keys = keysAskedFor(split);
        return keys <= Math.max(FEW_KEYS, split.rows() / ParquetWriter.ROW_GROUP_ROWS);
    }
}
