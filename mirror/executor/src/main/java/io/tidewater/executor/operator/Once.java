package io.tidewater.executor.operator;

import org.jspecify.annotations.Nullable;

/** An uncorrelated step whose rows are kept for all who ask again. */
record Once(Operator input, int place) implements Operator {
    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        if (run.takesBlocks()) {
            return input instanceof Side side && run.streamsOneOf(side.scans())
                    ? input.run(run, RowSet.ONE_ROW, null)
                    : run.held(this);
        }
        var rows = (RowSet) run.kept(place);
        if (rows == null) {
            rows = input.run(run, RowSet.ONE_ROW, null);
            run.keep(place, rows);
        }
        return rows;
    }
}
