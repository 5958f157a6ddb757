package io.tidewater.dialect.analysis;

import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.SortKey;
import java.util.ArrayList;
import java.util.List;

/** LIMIT and OFFSET as tests of each row's number, for where the engine's own do not serve. */
public final class Limits {
    /** A greater limit cuts nothing, and could overflow where the engine adds the offset to it. */
    private static final long ENDLESS = 1L << 62;

    private Limits() {}

    /** In a correlated subquery the engine takes only constants, so there the rows are numbered. */
    public static Rows runnable(Functions functions, Rows rows) {
        Plan.Arrangement cut = rows.select().arrangement();
        if (cut.limit().constant() instanceof Long limit && limit > ENDLESS) {
            var offsetAlone = new Plan.Arrangement(
                    cut.distinctOn(), cut.order(), cut.uncut().limit(), cut.offset(), cut.usual());
            return runnable(functions, rows.arranged(offsetAlone));
        } else if ((cut.limit() instanceof Expr.Constant && cut.offset() instanceof Expr.Constant)
                || !rows.project(rows.values()).isCorrelated()) {
            return rows;
        }
        Input all = rows.arranged(cut.sorted().uncut().usually(cut.usual())).asInput(functions);
        List<NamedValue> numbered = new ArrayList<>(all.names().columns());
        numbered.add(new NamedValue("", Aggregate.numbering(AggregateFunction.ROW_NUMBER, all.order())));
        Input input = Rows.of(all.plan(), List.of(), numbered).asInput(functions);
        List<NamedValue> columns = input.names().columns();
        Expr number = columns.getLast().value();
        List<Expr> kept = List.of(
                functions.inline("$1 > coalesce($2, 0)", List.of(number, Choices.once(cut.offset()))),
                isWithin(functions, number, cut.limit(), cut.offset()));
        return Rows.of(input.plan(), kept, columns.subList(0, columns.size() - 1))
                .arranged(Plan.Arrangement.ordered(List.of(SortKey.ascending(number))));
    }

    /** Whether the row of this number or rank comes before the end. */
    static Expr isWithin(Functions functions, Expr number, Expr limit, Expr offset) {
        return functions.inline(
                "$2 IS NULL OR $2 > 0 AND $1 - coalesce($3, 0) <= $2", List.of(number, Choices.once(limit), offset));
    }
}
