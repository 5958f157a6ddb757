package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/**
 * An expression that is compiled to read its slots from any {@link RowSet} which has them.
 *
 * @param deciding the slots that it is a function of. None if it is volatile, or just a slot.
 */
record Formula(CompiledExpression compiled, List<Slot> deciding) {
    static List<Vector> evaluate(List<Formula> formulas, RowSet rows, QueryRun run) {
        List<Vector> values = new ArrayList<>(formulas.size());
        for (Formula formula : formulas) {
            values.add(formula.evaluate(rows, run));
        }
        return values;
    }

    /** In ascending order, the rows that meet all the conditions. Each sees only those that met the ones before it. */
    static int[] select(List<Formula> conditions, RowSet rows, QueryRun run) {
        int[] kept = null;
        for (Formula condition : conditions) {
            int[] passed = condition.compiled.select(new OperandRows(rows, run), run);
            kept = kept == null ? passed : Selections.compose(kept, passed);
            rows = rows.keep(passed);
        }
        return kept == null ? Selections.all(rows.size()) : kept;
    }

    static RowSet filter(List<Formula> conditions, RowSet rows, QueryRun run) {
        for (Formula condition : conditions) {
            run.handle(rows.size());
            rows = rows.keep(condition.compiled.select(new OperandRows(rows, run), run));
        }
        return rows;
    }

    Vector evaluate(RowSet rows, QueryRun run) {
        Groups copies = rows.copiesOf(deciding);
        Vector values = copies == null
                ? compiled.evaluate(new OperandRows(rows, run), run)
                : compiled.evaluate(new OperandRows(rows.keep(copies.firstRows()), run), run)
                        .take(copies.ofRows(), rows.size());
        Work.charge(values.retainedBytes());
        return values;
    }
}
