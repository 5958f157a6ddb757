package io.tidewater.scan.run;

import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Statistics;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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

    private final Column column;
    private final Predicate filter;
    private final TableView view;
    private final TopBound bound;
    private List<Hit> hits = new ArrayList<>();
    private long heldRows;
    private Predicate bounded;

    BestRows(TopN topN, Column column, Predicate filter, TableView view) {
        this.view = view;
        this.column = column;
        this.filter = filter;
        bound = new TopBound(topN, column);
        bounded = filter;
    }

    /** The scan's filter, and the bound. */
    Predicate filter() {
        return bounded;
    }

    Comparator<Statistics> mostPromisingFirst() {
        return bound.mostPromisingFirst();
    }

    /** Returns false if too many rows tie to be held. The {@link #filter} is sound all the same. */
    boolean offer(Hit hit) {
        bound.offer(valuesOf(hit), hit.selection().rows());
        bounded = Predicate.All.of(Stream.of(filter, bound.filter()));
        hits.add(withinBound(hit));
        heldRows += hits.getLast().count();
        if (heldRows <= MAX_HELD_ROWS) {
            return true;
        }
        hits = new ArrayList<>(hits());
        heldRows = hits.stream().mapToLong(held -> held.count()).sum();
        return heldRows <= MAX_HELD_ROWS / 2;
    }

    /** The first N rows, and all that tie with the last of them. */
    List<Hit> hits() {
        return hits.stream()
                .map(this::withinBound)
                .filter(hit -> hit.count() > 0)
                .toList();
    }

    private Hit withinBound(Hit hit) {
        return bound.isSet() ? hit.with(bound.within(valuesOf(hit), hit.selection())) : hit;
    }

    private DecodedColumn valuesOf(Hit hit) {
        return view.group(hit.part(), hit.group()).column(column);
    }
}
