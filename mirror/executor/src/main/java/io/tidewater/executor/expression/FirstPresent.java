package io.tidewater.executor.expression;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.List;

/** COALESCE. */
record FirstPresent(SqlType type, List<Computation> choices) implements Computation {
    @Override
    public Vector compute(Rows rows, Evaluation run) {
        var open = new Undecided(rows);
        var results = new BranchResults(type, rows.size());
        for (int i = 0; i < choices.size() - 1; i++) {
            Vector values = choices.get(i).compute(open.rows(), run);
            int[] absent = Selections.whereNull(values, open.size());
            if (absent.length == 0) {
                return results.finish(open, values);
            } else if (absent.length < open.size()) {
                int[] present = Selections.others(absent, open.size());
                results.add(open.decide(present), values.take(present));
            }
        }
        return results.finish(open, choices.getLast().compute(open.rows(), run));
    }
}
