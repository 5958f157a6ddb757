package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.pushdown.ScanConditions;
import io.tidewater.dialect.syntax.Query;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells whether a query could do without the barriers within it.
 *
 * <p>DuckDB orders conditions and joins as it likes, and any scan may narrow another. So without barriers, hidden rows can
 * decide for which rows a condition is computed, and so for anything below a join or a subquery. All of that is
 * <em>exposed</em>, and must be {@link Leakproof}. What is computed after the last join sees only the rows that belong in the
 * answer, unless a later condition tests it, since DuckDB moves such a test down together with the value.
 */
final class Exposure {
    /** The slots that anything reads. Steps are visited after their readers. */
    private final Set<Slot> used = new HashSet<>();

    /** Those that a condition reads which could move down to where they are computed. */
    private final Set<Slot> tested = new HashSet<>();

    private final Set<CommonTable> shared = new HashSet<>();
    private boolean leaks;

    /** @param conditional see {@link Leakproof#holds} */
    private record Place(boolean exposed, boolean conditional) {
        Place exposedIf(boolean also) {
            return new Place(exposed || also, conditional);
        }
    }

    private Exposure() {}

    static boolean cannotLeak(Plan.Select query) {
        var exposure = new Exposure();
        exposure.whole(query, new Place(false, false));
        return !exposure.leaks;
    }

    /** Whether it may stand among the conditions of a query that cannot leak. */
    static boolean cannotLeak(Plan from, Expr conjunct) {
        var exposure = new Exposure();
        exposure.conditions(from, List.of(conjunct), new Place(false, false));
        return !exposure.leaks;
    }

    private void whole(Plan query, Place place) {
        used.addAll(query.slots());
        visit(query, place);
    }

    private void visit(Plan step, Place place) {
        if (leaks) {
            return;
        }
        switch (step) {
            case Plan.Select select -> {
                Plan.Arrangement cut = select.arrangement();
                outputs(select.outputs(), select.from(), place);
                Stream.of(
                                cut.distinctOn().stream(),
                                Stream.concat(cut.order().stream(), cut.usual().stream())
                                        .map(SortKey::value),
                                Stream.of(cut.limit(), cut.offset()))
                        .flatMap(values -> values)
                        .forEach(value -> compute(value, select.from(), place));
                rows(select.from(), untrusted(select), place);
            }
            case Plan.Grouping grouping -> {
                grouping.keys().forEach(key -> used.add(key.slot()));
                outputs(grouping.keys(), grouping.from(), place);
                outputs(grouping.aggregates(), grouping.from(), place);
                rows(grouping.from(), grouping.where(), place);
            }
            case Plan.Join join -> {
                join.on().forEach(test -> compute(test, join, place.exposedIf(true)));
                join.inputs().reversed().forEach(side -> visit(side, place.exposedIf(true)));
            }
            case Plan.Combination both -> {
                boolean appends = both.operator() == Query.SetOperator.UNION && both.all();
                used.addAll(appends ? List.of() : both.slots());
                both.inputs().forEach(arm -> visit(arm, place.exposedIf(!appends)));
            }
            case Plan.Reference reference -> refer(reference, place);
            case Plan.Values values ->
                values.expressions().forEach(value -> compute(value, values, place.exposedIf(true)));
            case Plan.Series series -> {
                leaks |= !(series.expressions().getLast().constant() instanceof Long stride && stride != 0);
                series.expressions().forEach(value -> compute(value, series, place.exposedIf(true)));
            }
            case Plan.Scan _ -> {}
        }
    }

    /** PostgreSQL computes a table's first policy for all of its rows, so to do that for fewer tells nothing new. */
    private static List<Expr> untrusted(Plan.Select select) {
        return Barrier.is(select) && select.from() instanceof Plan.Scan && Barrier.passesSlotsOn(select)
                ? select.where().stream()
                        .filter(test -> test.contains(Expr.Subquery.class::isInstance))
                        .toList()
                : select.where();
    }

    private void rows(Plan from, List<Expr> where, Place place) {
        conditions(from, where, place);
        boolean joins = where.stream().anyMatch(test -> test.contains(Expr.Subquery.class::isInstance))
                || !new HashSet<>(from.slots()).containsAll(Plan.slotsReadBy(where));
        visit(from, place.exposedIf(joins));
    }

    private void conditions(Plan from, List<Expr> where, Place place) {
        for (Expr test : where) {
            // The operands of what a scan tests are computed before any row is read.
            if (unpaddedScans(from).noneMatch(scan -> ScanConditions.isExact(scan, test))) {
                tested.addAll(Plan.slotsReadBy(List.of(test)));
                compute(test, from, place.exposedIf(true));
            }
        }
    }

    private static Stream<Plan.Scan> unpaddedScans(Plan item) {
        return switch (item) {
            case Plan.Scan scan -> Stream.of(scan);
            case Plan.Join join ->
                Stream.concat(
                        join.keepsRight() ? Stream.empty() : unpaddedScans(join.left()),
                        join.keepsLeft() ? Stream.empty() : unpaddedScans(join.right()));
            default -> Stream.empty();
        };
    }

    private void outputs(List<Plan.Projection> outputs, Plan from, Place place) {
        for (Plan.Projection output : outputs) {
            Expr value = output.value();
            if (used.contains(output.slot()) || Core.returnsSet(value)) {
                boolean moves = tested.contains(output.slot()) && !(value instanceof Aggregate);
                tested.addAll(moves ? Plan.slotsReadBy(List.of(value)) : Set.of());
                compute(value, from, place.exposedIf(moves));
            }
        }
    }

    private void refer(Plan.Reference reference, Place place) {
        CommonTable table = reference.table();
        List<Slot> columns = table.plan().slots();
        if (table.isRecursive()) {
            leaks = true;
        } else if (table.references() == 1) {
            for (Set<Slot> slots : List.of(used, tested)) {
                for (int i = 0; i < reference.slots().size(); i++) {
                    if (slots.contains(reference.slots().get(i))) {
                        slots.add(columns.get(i));
                    }
                }
            }
            visit(table.plan(), place.exposedIf(table.isShared()));
        } else if (shared.add(table)) {
            whole(table.plan(), new Place(true, table.plan().isCorrelated()));
        }
    }

    private void compute(Expr value, Plan from, Place place) {
        used.addAll(value.slots());
        leaks |= place.exposed && !Leakproof.holds(value, place.conditional);
        subqueries(value, from, place);
    }

    private void subqueries(Expr value, Plan from, Place place) {
        if (value instanceof Expr.Subquery subquery) {
            // One that does not read the row is joined to it at any point, and so may be skipped with the other side.
            boolean floats = !from.equals(Plan.Values.ONE_ROW)
                    && Collections.disjoint(subquery.query().outerSlots(), from.slots());
            leaks |= floats && !Leakproof.holds(subquery, true) && subquery.form() == Expr.Subquery.Form.SCALAR;
            whole(subquery.query(), place.exposedIf(floats));
        }
        var inner = new Place(place.exposed, place.conditional || Leakproof.branches(value));
        value.children().forEach(child -> subqueries(child, from, inner));
    }
}
