package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What a plan does with the rows of its scans, beyond the conditions that those test themselves. */
public final class ScanUses {
    private final Map<Plan.Scan, List<Expr>> conditions = new HashMap<>();
    private boolean mayStopEarly;

    /** @param plan with its scans' own conditions moved into them */
    public ScanUses(Plan.Select plan) {
        plan.walk(this::visit);
    }

    /** Whether no limit and no search for a first row can end a scan before its last row. */
    public boolean readsAll() {
        return !mayStopEarly;
    }

    /**
     * Conditions on the scan's own columns that each row must meet to matter. They come from the step that reads the scan,
     * and so never from outside a {@link Barrier}.
     */
    public List<Expr> conditions(Plan.Scan scan) {
        return conditions.getOrDefault(scan, List.of());
    }

    private void visit(Plan step) {
        mayStopEarly |= step.expressions().stream()
                .anyMatch(value -> value.contains(part -> part instanceof Expr.Subquery subquery
                        && subquery.form() == Expr.Subquery.Form.EXISTS
                        && !subquery.query().isCorrelated()));
        if (step instanceof Plan.Grouping grouping) {
            note(grouping.from(), grouping.where());
        } else if (step instanceof Plan.Select select) {
            mayStopEarly |= !select.arrangement().limit().isNull()
                    && select.arrangement().order().isEmpty()
                    && !(select.from() instanceof Plan.Grouping);
            note(select.from(), select.where());
        }
    }

    private void note(Plan item, List<Expr> conjuncts) {
        if (item instanceof Plan.Join join) {
            note(join.left(), forSide(conjuncts, join, join.keepsLeft(), join.keepsRight()));
            note(join.right(), forSide(conjuncts, join, join.keepsRight(), join.keepsLeft()));
        } else if (item instanceof Plan.Scan scan) {
            List<Expr> own = conjuncts.stream()
                    .filter(test -> test.isRepeatable()
                            && !test.slots().isEmpty()
                            && scan.slots().containsAll(test.slots()))
                    .toList();
            // A scan that stands in several places serves them all.
            conditions.merge(
                    scan,
                    own,
                    (first, second) -> first.stream().filter(second::contains).toList());
        }
    }

    private static List<Expr> forSide(List<Expr> above, Plan.Join join, boolean isKept, boolean isPadded) {
        return Stream.concat(isPadded ? Stream.empty() : above.stream(), isKept ? Stream.empty() : join.on().stream())
                .toList();
    }
}
