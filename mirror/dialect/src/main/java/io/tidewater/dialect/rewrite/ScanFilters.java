package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.pushdown.ScanConditions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Moves the conjuncts that a scan can test exactly from each WHERE into that scan. DuckDB then needs neither their columns
 * nor their parameters, and without parameters it can keep its plan.
 *
 * <p>It runs after {@link Rewrites}, and only for DuckDB, since shapes and lookups divide the conditions in their own ways.
 */
public final class ScanFilters extends PlanMapper {
    private final Predicate<Relation.Table> appliesFilters;

    private ScanFilters(Predicate<Relation.Table> appliesFilters) {
        this.appliesFilters = appliesFilters;
    }

    public static Plan.Select apply(Plan.Select plan, Predicate<Relation.Table> appliesFilters) {
        return new ScanFilters(appliesFilters).rewrite(plan);
    }

    @Override
    protected Plan replace(Plan step) {
        return switch (within(step)) {
            case Plan.Select select -> {
                List<Expr> rest = new ArrayList<>(select.where());
                Plan from = handOver(select.from(), rest);
                yield select.reading(from).filtered(List.copyOf(rest));
            }
            case Plan.Grouping grouping -> {
                List<Expr> rest = new ArrayList<>(grouping.where());
                Plan from = handOver(grouping.from(), rest);
                yield new Plan.Grouping(
                        from, List.copyOf(rest), grouping.keys(), grouping.sets(), grouping.aggregates());
            }
            case Plan other -> other;
        };
    }

    /** Takes from {@code conjuncts}, for the scans for whose missing rows no outer join puts nulls. */
    private Plan handOver(Plan item, List<Expr> conjuncts) {
        return switch (item) {
            case Plan.Scan scan
            when appliesFilters.test(scan.table()) -> {
                List<Expr> taken = conjuncts.stream()
                        .filter(conjunct -> ScanConditions.isExact(scan, conjunct))
                        .toList();
                conjuncts.removeAll(new HashSet<>(taken));
                yield scan.filtered(taken);
            }
            case Plan.Join join ->
                new Plan.Join(
                        join.type(),
                        join.keepsRight() ? join.left() : handOver(join.left(), conjuncts),
                        join.keepsLeft() ? join.right() : handOver(join.right(), conjuncts),
                        join.on());
            default -> item;
        };
    }
}
