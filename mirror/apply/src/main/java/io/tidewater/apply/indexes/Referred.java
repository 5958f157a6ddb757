package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.BytesVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The values by which some children refer to their parents. Many threads may add at once. */
final class Referred {
    private final List<long[]> pieces = new ArrayList<>();
    private final List<ColumnStats> ranges = new ArrayList<>();
    private final List<Codes> kept = new ArrayList<>();
    private long count;

    /** For values that their codes do not tell. Where they are more, their parents are soon found by reading all. */
    private long room;

    /** See {@link Codes#shards}. */
    final boolean byShard;

    Referred(Limits limits, boolean byShard) {
        this.byShard = byShard;
        room = limits.sortedBytes();
    }

    /** @param range holds the values of these rows */
    void add(Codes all, int[] rows, ColumnStats range) {
        int[] heads = all.heads(rows);
        long[] codes =
                CodeSet.distinct(Arrays.stream(heads).mapToLong(all::code).toArray(), heads.length);
        synchronized (this) {
            if (codes.length > 0) {
                pieces.add(codes);
                ranges.add(range);
                count += codes.length;
                if (room > 0 && (all.values() instanceof BytesVector || byShard)) {
                    kept.add(all.take(heads));
                    room -= kept.getLast().values().retainedBytes();
                }
            }
        }
    }

    /** Some count more than once. */
    synchronized long count() {
        return count;
    }

    /** Up to so many of those that have no answer, as far as it has kept them. */
    List<Value> openIn(CodeMap answers, int most) {
        if (kept.isEmpty() && !byShard) {
            return answers.openCodes()
                    .limit(most)
                    .<Value>mapToObj(Value.OfLong::new)
                    .toList();
        }
        return kept.stream()
                .flatMap(some -> IntStream.range(0, some.values().size())
                        .filter(row -> answers.isOpen(some.code(row)))
                        .mapToObj(row -> requireNonNull(some.values().value(row))))
                .distinct()
                .limit(most)
                .toList();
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
