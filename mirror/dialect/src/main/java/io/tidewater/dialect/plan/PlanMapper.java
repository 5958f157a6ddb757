package io.tidewater.dialect.plan;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.Footprint;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies a plan from the bottom up, with its subqueries and common tables, so that a subclass can replace steps on the way.
 * A step that stands in several places is rewritten once, and so remains one. Slots stay the same.
 */
public abstract class PlanMapper {
    private final IdentityHashMap<Plan, Plan> rewritten = new IdentityHashMap<>();
    private final Map<CommonTable, CommonTable> commonTables = new HashMap<>();

    /** What takes the place of a step of the original. A select must stay one. {@link #within} goes on below it. */
    protected abstract Plan replace(Plan step);

    public final Plan.Select rewrite(Plan.Select query) {
        return (Plan.Select) rewrite((Plan) query);
    }

    public final Plan rewrite(Plan step) {
        Plan known = rewritten.get(step);
        if (known == null) {
            Work.step(Footprint.OBJECT);
            known = replace(step);
            rewritten.put(step, known);
        }
        return known;
    }

    /** The same step, with its inputs and subqueries rewritten. */
    protected final Plan within(Plan step) {
        return switch (step) {
            case Plan.Scan _ -> step;
            case Plan.Select select -> within(select);
            case Plan.Join join ->
                new Plan.Join(join.type(), rewrite(join.left()), rewrite(join.right()), all(join.on()));
            case Plan.Values values ->
                new Plan.Values(
                        values.slots(), values.rows().stream().map(this::all).toList());
            case Plan.Series series -> new Plan.Series(series.slot(), all(series.expressions()));
            case Plan.Combination both ->
                new Plan.Combination(both.operator(), both.all(), rewrite(both.left()), rewrite(both.right()));
            case Plan.Reference reference -> new Plan.Reference(copyOf(reference.table()), reference.slots());
            case Plan.Grouping grouping ->
                new Plan.Grouping(
                        rewrite(grouping.from()),
                        all(grouping.where()),
                        projections(grouping.keys()),
                        grouping.sets(),
                        projections(grouping.aggregates()));
        };
    }

    protected final Plan.Select within(Plan.Select select) {
        Plan from = rewrite(select.from());
        List<Expr> where = all(select.where());
        List<Plan.Projection> outputs = projections(select.outputs());
        Plan.Arrangement old = select.arrangement();
        var arrangement = new Plan.Arrangement(
                all(old.distinctOn()),
                SortKey.map(old.order(), this::one),
                one(old.limit()),
                one(old.offset()),
                SortKey.map(old.usual(), this::one));
        return new Plan.Select(with(select.with()), from, where, outputs, arrangement);
    }

    /** The tables that a select defines, once all else of it has been rewritten. */
    protected List<CommonTable> with(List<CommonTable> tables) {
        return tables.stream().map(this::copyOf).toList();
    }

    /** Whether the copy so far reads or defines the table. */
    protected final boolean hasMet(CommonTable table) {
        return commonTables.containsKey(table);
    }

    private CommonTable copyOf(CommonTable table) {
        CommonTable copy = commonTables.get(table);
        if (copy == null) {
            // A recursive table refers to its copy before that is complete.
            copy = table.copy();
            commonTables.put(table, copy);
            copy.replacePlan(rewrite(table.plan()));
        }
        return copy;
    }

    private List<Plan.Projection> projections(List<Plan.Projection> projections) {
        return projections.stream()
                .map(each -> new Plan.Projection(each.slot(), one(each.value())))
                .toList();
    }

    private List<Expr> all(List<Expr> values) {
        return values.stream().map(this::one).toList();
    }

    /** The same expression, with its subqueries rewritten. */
    protected Expr one(Expr value) {
        if (value instanceof Expr.Subquery subquery) {
            return new Expr.Subquery(
                    subquery.form(), rewrite(subquery.query()), one(subquery.operand()), subquery.comparison());
        }
        return value.contains(Expr.Subquery.class::isInstance) ? value.map(this::one) : value;
    }
}
