package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.executor.partial.PartialGrouping;
import io.tidewater.scan.Scan;
import java.util.function.IntFunction;

/** Runs the steps below an uncorrelated grouping on some rows of their scans at a time. */
record InputInPortions(Operator input, QueryRun run) implements PartialGrouping.Host {
    @Override
    public Scan scan(int index) {
        return run.scan(index);
    }

    @Override
    public Evaluator evaluator() {
        return run.evaluator();
    }

    @Override
    public PartialGrouping.Input inputOf(IntFunction<Scan> scans) {
        QueryRun part = run.over(scans);
        return new PartialGrouping.Input(new OperandRows(input.run(part, RowSet.ONE_ROW, null), part), part);
    }

    @Override
    public void beforePortion(long rows) {
        run.examine(rows);
    }
}
