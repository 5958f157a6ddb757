package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The conjuncts that scans test in the engine's place. The engine then needs neither their columns nor their
 * parameters, and without parameters it can keep its plan.
 */
public final class ExactConditions {
    private record Taken(Plan.Scan scan, Condition condition) {}

    private final Predicate<Relation.Table> appliesFilters;
    private final List<Taken> taken = new ArrayList<>();

    public ExactConditions(Predicate<Relation.Table> appliesFilters) {
        this.appliesFilters = appliesFilters;
    }

    /** Takes what it can of a WHERE clause, and returns the rest. */
    public List<Expr> takeFrom(Plan from, List<Expr> where) {
        List<Plan.Scan> scans =
                unpadded(from).filter(scan -> appliesFilters.test(scan.table())).toList();
        List<Expr> rest = new ArrayList<>(where);
        for (Plan.Scan scan : scans) {
            rest.removeIf(conjunct -> take(scan, conjunct));
        }
        return rest;
    }

    /** Adds all that was taken to the hints, which are in the order of the scans. */
    public void addTo(List<Plan.Scan> scans, List<ScanHints> hints) {
        taken.forEach(each -> hints.get(scans.indexOf(each.scan)).add(each.condition));
    }

    private boolean take(Plan.Scan scan, Expr conjunct) {
        return ScanConditions.isExact(scan, conjunct)
                && taken.add(new Taken(scan, new ConditionReader(scan.slots()).read(conjunct)));
    }

    /** The scans for whose missing rows no outer join puts nulls. */
    private static Stream<Plan.Scan> unpadded(Plan item) {
        return switch (item) {
            case Plan.Scan scan -> Stream.of(scan);
            case Plan.Join join ->
                Stream.concat(
                        join.keepsRight() ? Stream.empty() : unpadded(join.left()),
                        join.keepsLeft() ? Stream.empty() : unpadded(join.right()));
            default -> Stream.empty();
        };
    }
}
