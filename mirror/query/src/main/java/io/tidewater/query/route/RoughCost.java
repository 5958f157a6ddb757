package io.tidewater.query.route;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.query.plan.BoundQuery;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;

/** A query's cost, rows and width in the form of PostgreSQL's plans, from which postgres_fdw decides what to send here. */
final class RoughCost {
    /** A tenth of PostgreSQL's {@code cpu_tuple_cost}. */
    private static final double COST_PER_ROW = 0.001;

    /** PostgreSQL's own guesses where it has no statistics. */
    private static final long GROUPS_PER_KEY = 200;

    private static final int VARIABLE_WIDTH = 32;

    private static final long ROWS_PER_KEY_PREFIX = 10;

    /** In place of an estimate that would count hidden rows. */
    private static final long UNTOLD_ROWS = 1000;

    record Estimate(double cost, long rows, int width) {
        @Override
        public String toString() {
            return String.format(Locale.ROOT, "(cost=0.00..%.2f rows=%d width=%d)", cost, rows, width);
        }
    }

    private final BoundQuery query;

    private RoughCost(BoundQuery query) {
        this.query = query;
    }

    static Estimate of(BoundQuery query) {
        var estimate = new RoughCost(query);
        Plan.Select plan = query.plan().translation().plan();
        OptionalLong byKey = rowsByUnknownKey(plan);
        long scanned = byKey.orElseGet(() -> query.plan().translation().scans().stream()
                .mapToLong(estimate::yielded)
                .sum());
        int width = query.plan().fields().stream()
                .mapToInt(field ->
                        field.type().base().size() > 0 ? field.type().base().size() : VARIABLE_WIDTH)
                .sum();
        return new Estimate(scanned * COST_PER_ROW, Math.max(1, byKey.orElseGet(() -> estimate.rows(plan))), width);
    }

    /** postgres_fdw writes a parameter as a subquery, to ask what one turn of a nested loop costs. No scan can know that. */
    private static OptionalLong rowsByUnknownKey(Plan.Select select) {
        if (!(select.from() instanceof Plan.Scan scan)
                || scan.table().primaryKey().isEmpty()) {
            return OptionalLong.empty();
        }
        List<Integer> key = scan.table().primaryKey();
        List<Integer> given = select.where().stream()
                .filter(term -> Comparison.of(term).equals(Optional.of(Comparison.EQUAL))
                        && term.contains(Expr.Subquery.class::isInstance))
                .flatMap(term -> term.slots().stream())
                .filter(scan.slots()::contains)
                .map(slot -> scan.column(slot).id())
                .toList();
        return given.contains(key.getFirst())
                ? OptionalLong.of(given.containsAll(key) ? 1 : ROWS_PER_KEY_PREFIX)
                : OptionalLong.empty();
    }

    private long yielded(ScanPlan scan) {
        return query.plan().translation().hidesRows()
                ? UNTOLD_ROWS
                : query.scans().get(scan.index()).estimatedRows();
    }

    /** Joins are taken to follow keys, and so to have the rows of their larger side. */
    private long rows(Plan plan) {
        long input = plan.inputs().stream().mapToLong(this::rows).max().orElse(1);
        return switch (plan) {
            case Plan.Scan scan ->
                query.plan().translation().scans().stream()
                        .filter(planned -> planned.table().equals(scan.table()))
                        .mapToLong(this::yielded)
                        .max()
                        .orElse(1);
            case Plan.Grouping grouping ->
                Math.min(input, (long) Math.pow(GROUPS_PER_KEY, grouping.keys().size()));
            case Plan.Select select
            when select.arrangement().limit().constant() instanceof Long limit -> Math.min(input, limit);
            default -> input;
        };
    }
}
