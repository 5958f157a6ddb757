package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The values by which some children refer to their parents. Many threads may add at once. */
final class Referred {
    private final List<long[]> pieces = new ArrayList<>();
    private final List<ColumnStats> ranges = new ArrayList<>();
    private long count;

    /** @param range holds the values of these rows */
    void add(ColumnVector values, int[] rows, ColumnStats range) {
        long[] codes = new Codes(values).distinct(rows);
        synchronized (this) {
            if (codes.length > 0) {
                pieces.add(codes);
                ranges.add(range);
                count += codes.length;
            }
        }
    }

    /** Some count more than once. */
    synchronized long count() {
        return count;
    }

    /** It can be asked once. */
    CodeSet takeCodes(Workbench bench, int threads) {
        return CodeSet.of(bench, pieces, threads);
    }

    /** Whether a column with such bounds may have one of the values. */
    Predicate<ColumnStats> mayLieIn(ColumnType type) {
        ValueOrder order = ValueOrder.of(type);
        // An upper bound that is absent lies above every value.
        Comparator<Optional<Value>> upward = Comparators.emptiesLast(order);
        NavigableMap<Value, Optional<Value>> apart = new TreeMap<>(order);
        ranges.stream()
                .filter(range -> range.min() != null)
                .sorted(Comparator.comparing(range -> requireNonNull(range.min()), order))
                .forEach(range -> {
                    Value least = requireNonNull(range.min());
                    boolean joins =
                            !apart.isEmpty() && upward.compare(apart.lastEntry().getValue(), Optional.of(least)) >= 0;
                    apart.merge(
                            joins ? apart.lastKey() : least,
                            Optional.ofNullable(range.max()),
                            (one, other) -> upward.compare(one, other) >= 0 ? one : other);
                });
        return parents -> {
            Value most = parents.max();
            Map.Entry<Value, Optional<Value>> nearest = most == null ? apart.lastEntry() : apart.floorEntry(most);
            return parents.min() != null
                    && nearest != null
                    && upward.compare(nearest.getValue(), Optional.of(parents.min())) >= 0;
        };
    }
}
