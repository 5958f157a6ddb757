package io.tidewater.dialect.plan;

import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;

/**
 * A select that hides rows, by a policy, as a {@code security_barrier} view or in a {@code SECURITY DEFINER} function. Nothing outside it may learn of those rows,
 * even by whether it fails: no expression from outside is computed within, and no scan within narrows one outside.
 *
 * <p>It has an offset of zero, across which neither DuckDB nor a pass that knows nothing of barriers moves anything.
 */
public final class Barrier {
    /** A query's own offsets are bigints. */
    private static final Expr OFFSET = new Expr.Constant(0L, SqlType.INT2);

    private Barrier() {}

    public static Plan.Arrangement inOrder(List<SortKey> order) {
        return new Plan.Arrangement(List.of(), order, Plan.Arrangement.NONE.limit(), OFFSET);
    }

    /** The rows that meet the conditions, in the same slots. */
    public static Plan.Select around(Plan rows, List<Expr> conditions) {
        List<Plan.Projection> outputs = rows.slots().stream()
                .map(slot -> new Plan.Projection(slot, slot))
                .toList();
        return Plan.Select.of(rows, conditions, outputs).arranged(inOrder(List.of()));
    }

    /** The value, with each of its subqueries as a barrier. */
    public static Expr atSubqueries(Expr value) {
        if (!(value instanceof Expr.Subquery subquery)) {
            return value.contains(Expr.Subquery.class::isInstance) ? value.map(Barrier::atSubqueries) : value;
        }
        Plan.Select query = subquery.query();
        return new Expr.Subquery(
                subquery.form(),
                query.arrangement().offset().isNull() ? withOffset(query, OFFSET) : around(query, List.of()),
                atSubqueries(subquery.operand()),
                subquery.comparison());
    }

    /** Whether a limit or an offset, other than a barrier's, chooses among its rows. */
    public static boolean cutsRows(Plan.Select select) {
        return (is(select) ? lifted(select) : select).arrangement().isCut();
    }

    public static boolean is(Plan step) {
        return step instanceof Plan.Select select
                && select.arrangement().offset().equals(OFFSET);
    }

    /** Each before those within it. It leaves out the common tables that are defined elsewhere. */
    public static List<Plan.Select> allIn(Plan plan) {
        List<Plan.Select> found = new ArrayList<>();
        plan.walk(step -> {
            if (step instanceof Plan.Select select && is(select)) {
                found.add(select);
            }
        });
        return found;
    }

    /** Whether its outputs are slots of its input, as those of a policy's barrier are. */
    public static boolean passesSlotsOn(Plan.Select select) {
        return !select.outputs().isEmpty()
                && select.outputs().stream().allMatch(output -> output.slot().equals(output.value()));
    }

    /** The same rows, open to their readers. */
    public static Plan.Select lifted(Plan.Select barrier) {
        return withOffset(barrier, Plan.Arrangement.NONE.offset());
    }

    private static Plan.Select withOffset(Plan.Select select, Expr offset) {
        Plan.Arrangement old = select.arrangement();
        return select.arranged(new Plan.Arrangement(old.distinctOn(), old.order(), old.limit(), offset, old.usual()));
    }
}
