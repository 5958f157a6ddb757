package io.tidewater.scan.run;

import com.google.common.collect.Comparators;
import io.tidewater.base.Work;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Statistics;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.Filter.Bound;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * The best rows so far of a top-N scan. Once there are N, the worst of them becomes one more filter, which rules out
 * files and row groups like any other. The order of reading only decides how soon that happens.
 */
final class BestRows {
    /** Beyond this, the query engine's own top-N does better. */
    static final int MAX_LIMIT = 50_000;

    /** Ties can be any number, so past this many rows they are no longer collected. */
    private static final int MAX_HELD_ROWS = 4 * MAX_LIMIT;

    private static final long VALUE_BYTES = 64;

    private final TopN topN;
    private final Column column;
    private final Predicate filter;
    private final TableView view;
    private final ValueOrder order;

    /** Best first; empty stands for null. */
    private final Comparator<Optional<Value>> ranking;

    private final PriorityQueue<Optional<Value>> worstFirst;
    private List<Hit> hits = new ArrayList<>();
    private long heldRows;
    private Predicate bounded;

    BestRows(TopN topN, Column column, Predicate filter, TableView view) {
        this.view = view;
        this.topN = topN;
        this.column = column;
        this.filter = filter;
        order = ValueOrder.of(column.type());
        Comparator<Value> values = topN.descending() ? order.reversed() : order;
        ranking = topN.nullsFirst() ? Comparators.emptiesFirst(values) : Comparators.emptiesLast(values);
        worstFirst = new PriorityQueue<>(ranking.reversed());
        bounded = filter;
    }

    /** The scan's filter, and the bound. */
    Predicate filter() {
        return bounded;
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

    /** Returns false if too many rows tie to be held. The {@link #filter} is sound all the same. */
    boolean offer(Hit hit) {
        DecodedColumn values = valuesOf(hit);
        int[] rows = hit.rows();
        for (int i = 0; i < rows.length; i++) {
            // Values tend to rise with the key, and meeting the best first keeps the queue still.
            Optional<Value> value =
                    Optional.ofNullable(values.value(rows[topN.descending() ? rows.length - 1 - i : i]));
            if (worstFirst.size() < topN.limit()) {
                Work.charge(bytes(value));
                worstFirst.add(value);
            } else if (ranking.compare(value, worstFirst.element()) < 0) {
                Work.charge(bytes(value));
                Work.release(bytes(worstFirst.remove()));
                worstFirst.add(value);
            }
        }
        hits.add(hit);
        if (worstFirst.size() == topN.limit()) {
            bounded = Predicate.All.of(Stream.of(filter, noWorseThan(worstFirst.element())));
            hits.set(hits.size() - 1, withinBound(hit));
        }
        heldRows += hits.getLast().rows().length;
        if (heldRows <= MAX_HELD_ROWS) {
            return true;
        }
        hits = new ArrayList<>(hits());
        heldRows = hits.stream().mapToLong(held -> held.rows().length).sum();
        return heldRows <= MAX_HELD_ROWS / 2;
    }

    private static long bytes(Optional<Value> value) {
        return VALUE_BYTES + (value.orElse(null) instanceof Value.OfBytes(byte[] bytes) ? bytes.length : 0);
    }

    /** The first N rows, and all that tie with the last of them. */
    List<Hit> hits() {
        return worstFirst.size() < topN.limit()
                ? hits
                : hits.stream()
                        .map(this::withinBound)
                        .filter(hit -> hit.rows().length > 0)
                        .toList();
    }

    private Hit withinBound(Hit hit) {
        DecodedColumn values = valuesOf(hit);
        Optional<Value> worst = worstFirst.element();
        return new Hit(
                hit.part(),
                hit.group(),
                Arrays.stream(hit.rows())
                        .filter(row -> ranking.compare(Optional.ofNullable(values.value(row)), worst) <= 0)
                        .toArray());
    }

    private DecodedColumn valuesOf(Hit hit) {
        return view.group(hit.part(), hit.group()).column(column);
    }

    private Predicate noWorseThan(Optional<Value> worst) {
        Predicate isNull = new Predicate.IsNull(column);
        if (worst.isEmpty()) {
            return topN.nullsFirst() ? isNull : new Predicate.All(List.of());
        }
        var bound = new Bound(worst.get(), true);
        Predicate within = new Predicate.Within(
                column, topN.descending() ? ValueSet.range(order, bound, null) : ValueSet.range(order, null, bound));
        return topN.nullsFirst() ? new Predicate.Any(List.of(within, isNull)) : within;
    }
}
