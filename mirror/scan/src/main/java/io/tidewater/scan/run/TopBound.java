package io.tidewater.scan.run;

import com.google.common.collect.Comparators;
import io.tidewater.base.Work;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.VectorBuffer;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Statistics;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;

/** The worst of the best N values that it has been offered, as a filter. */
final class TopBound {
    private static final long VALUE_BYTES = 64;
    /** So many rows are offered before the rest are sifted by the bound. It doubles each time. */
    private static final int FIRST_STRIDE = 64;

    private final TopN topN;
    private final Column column;
    private final ValueOrder order;
    /** Best first; empty stands for null. */
    private final Comparator<Optional<Value>> ranking;

    private final PriorityQueue<Optional<Value>> worstFirst;
    private Predicate filter = Predicate.All.TRUE;

    TopBound(TopN topN, Column column) {
        this.topN = topN;
        this.column = column;
        order = ValueOrder.of(column.type());
        Comparator<Value> values = topN.descending() ? order.reversed() : order;
        ranking = topN.nullsFirst() ? Comparators.emptiesFirst(values) : Comparators.emptiesLast(values);
        worstFirst = new PriorityQueue<>(ranking.reversed());
    }

    /** Passes the rows that are no worse than the bound, and all rows until there is one. */
    Predicate filter() {
        return filter;
    }

    boolean isSet() {
        return worstFirst.size() == topN.limit();
    }

    Comparator<Statistics> mostPromisingFirst() {
        return Comparator.comparing(this::bestIn, ranking);
    }

    private Optional<Value> bestIn(Statistics rows) {
        ColumnStats stats = rows.stats(column);
        if (topN.nullsFirst() && stats.nullCount() > 0) {
            return Optional.empty();
        }
        return Optional.ofNullable(topN.descending() ? stats.max() : stats.min());
    }

    /** @param rows ascending */
    void offer(DecodedColumn values, int[] rows) {
        int[] left = rows;
        var buffer = new VectorBuffer();
        for (long stride = topN.limit() + FIRST_STRIDE; left.length > 0; stride *= 2) {
            int count = (int) Math.min(left.length, stride);
            int from = topN.descending() ? left.length - count : 0;
            ColumnVector some = values.take(Arrays.copyOfRange(left, from, from + count), count, buffer);
            for (int i = 0; i < count; i++) {
                // Values tend to rise with the key, and meeting the best first keeps the queue still.
                offer(Optional.ofNullable(some.value(topN.descending() ? count - 1 - i : i)));
            }
            if (isSet()) {
                filter = noWorseThan(worstFirst.element());
            }
            left = within(
                    values,
                    topN.descending()
                            ? Arrays.copyOf(left, left.length - count)
                            : Arrays.copyOfRange(left, count, left.length));
        }
    }

    int[] within(DecodedColumn values, int[] rows) {
        if (rows.length == 0) {
            return rows;
        }
        return within(values, Selection.of(rows, values.size())).rows();
    }

    /** Those of the rows that pass the {@link #filter}. */
    Selection within(DecodedColumn values, Selection rows) {
        Selection selection = rows.copy();
        filter.retain(new OneColumn(values), selection);
        return selection;
    }

    private void offer(Optional<Value> value) {
        if (!isSet()) {
            Work.charge(bytes(value));
            worstFirst.add(value);
        } else if (ranking.compare(value, worstFirst.element()) < 0) {
            Work.charge(bytes(value));
            Work.release(bytes(worstFirst.remove()));
            worstFirst.add(value);
        }
    }

    private static long bytes(Optional<Value> value) {
        return VALUE_BYTES + (value.orElse(null) instanceof Value.OfBytes(byte[] bytes) ? bytes.length : 0);
    }

    private Predicate noWorseThan(Optional<Value> worst) {
        Predicate isNull = new Predicate.IsNull(column);
        if (worst.isEmpty()) {
            return topN.nullsFirst() ? isNull : Predicate.All.TRUE;
        }
        var bound = new Filter.Bound(worst.get(), true);
        Predicate within = new Predicate.Within(
                column, topN.descending() ? ValueSet.range(order, bound, null) : ValueSet.range(order, null, bound));
        return topN.nullsFirst() ? new Predicate.Any(List.of(within, isNull)) : within;
    }

    private record OneColumn(DecodedColumn values) implements Predicate.Rows {
        @Override
        public DecodedColumn column(Column column) {
            return values;
        }

        @Override
        public void retain(Column column, ValueSet set, Selection selection) {
            values.retain(set, selection);
        }

        @Override
        public int rows() {
            return values.size();
        }

        @Override
        public long recency() {
            return 0;
        }

        @Override
        public ColumnStats stats(Column column) {
            return UNBOUNDED;
        }
    }
}
