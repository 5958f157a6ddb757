package io.tidewater.query.route;

import io.micrometer.core.instrument.Counter;
import io.tidewater.base.NodeContext;
import io.tidewater.dialect.Binding.Listing;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.RunSizes.Size;
import io.tidewater.scan.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Stops a list early although joins or conditions lie between its scan and its limit. It runs the query on that scan's first rows,
 * and on more of them for as long as the limit is not filled.
 */
final class ListRuns {
    private static final int FIRST_MARGIN = 4;
    private static final int LEAST_FIRST_ROWS = 64;
    private static final int MOST_FIRST_ROWS = 50_000;
    private static final int MOST_GROWTH = 32;

    /**
     * @param rows the answer, if it was found
     * @param whole the same query with all its rows, for the other routes. Its scans may be planned.
     */
    record Outcome(@Nullable HeldRows rows, BoundQuery whole) {}

    private final JavaRuns java;
    private final Counter stopped;

    ListRuns(NodeContext context, JavaRuns java) {
        this.java = java;
        stopped = context.metrics().counter("lists_stopped_early", "Lists that ended without reading all rows.");
    }

    Outcome run(CompiledQuery compiled, BoundQuery query, Listing list) {
        long first =
                Math.max(LEAST_FIRST_ROWS, FIRST_MARGIN * Math.min(list.order().limit(), MOST_FIRST_ROWS));
        while (first <= MOST_FIRST_ROWS) {
            BoundQuery tried = query.onFirstRows(first);
            HeldRows rows = java.run(compiled, tried, Size.SMALL, () -> true);
            if (!tried.lacksRows()) {
                return new Outcome(rows, tried);
            }
            rows = rows != null ? rows : java.run(compiled, tried, Size.MIDDLING, () -> false);
            if (rows == null) {
                break;
            }
            long found = rows.batches().stream().mapToLong(Batch::size).sum();
            if (found == list.rows()) {
                stopped.increment();
                return new Outcome(rows, query);
            }
            first *= Math.clamp(2 * list.rows() / Math.max(1, found), FIRST_MARGIN, MOST_GROWTH);
        }
        return new Outcome(null, query.onAllRows());
    }
}
