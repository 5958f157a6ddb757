package io.tidewater.dialect.rewrite;

import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Lists or replaces a plan's conditions that have a subquery and depend on the row. Only whether such a one is true matters. */
final class Conjuncts extends PlanMapper {
    private final UnaryOperator<Expr> change;

    private Conjuncts(UnaryOperator<Expr> change) {
        this.change = change;
    }

    /** Each before those within it. */
    static List<Expr> withSubqueries(Plan.Select query) {
        List<Expr> found = new ArrayList<>();
        var _ = replaced(query, conjunct -> {
            found.add(conjunct);
            return conjunct;
        });
        return found;
    }

    static Plan.Select replaced(Plan.Select query, UnaryOperator<Expr> change) {
        return new Conjuncts(change).rewrite(query);
    }

    /** Whether it has one value for all rows, which a query of its own would give too. */
    static boolean isUniform(Expr value) {
        Plan.Select alone = Plan.Select.of(Plan.Values.ONE_ROW, List.of(value), List.of());
        return !alone.isCorrelated()
                && !alone.isVolatile()
                && alone.commonTables().isEmpty();
    }

    @Override
    protected Plan replace(Plan step) {
        return within(
                switch (step) {
                    case Plan.Select select -> select.filtered(changed(select.where()));
                    case Plan.Grouping(var from, var where, var keys, var sets, var aggregates) ->
                        new Plan.Grouping(from, changed(where), keys, sets, aggregates);
                    case Plan.Join join -> new Plan.Join(join.type(), join.left(), join.right(), changed(join.on()));
                    default -> step;
                });
    }

    private List<Expr> changed(List<Expr> conjuncts) {
        return conjuncts.stream()
                .map(test ->
                        test.contains(Expr.Subquery.class::isInstance) && !isUniform(test) ? change.apply(test) : test)
                .flatMap(test -> Core.conjuncts(test).stream())
                .toList();
    }
}
