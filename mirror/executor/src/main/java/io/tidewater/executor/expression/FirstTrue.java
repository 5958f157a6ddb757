package io.tidewater.executor.expression;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/**
 * CASE.
 *
 * @param parts pairs of a condition and a result, and then the result if none holds
 */
record FirstTrue(SqlType type, List<Computation> parts) implements Computation {
    @Override
    public Vector compute(Rows rows, Evaluation run) {
        var open = new Undecided(rows);
        var results = new BranchResults(type, rows.size());
        for (int i = 0; i + 1 < parts.size(); i += 2) {
            Rows asked = open.rows();
            int[] chosen = parts.get(i).select(asked, run);
            if (chosen.length == asked.size()) {
                return results.finish(open, parts.get(i + 1).compute(asked, run));
            } else if (chosen.length > 0) {
                results.add(open.decide(chosen), parts.get(i + 1).compute(asked.take(chosen), run));
            }
        }
        return results.finish(open, parts.getLast().compute(open.rows(), run));
    }
}
