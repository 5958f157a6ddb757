package io.tidewater.executor.operator;

import org.jspecify.annotations.Nullable;

/** One step of a compiled plan. It never changes, so any number of runs may share it. */
interface Operator {
    /** The outer rows themselves, each as its own owner. */
    Operator OUTER_ROWS = (_, outer, _) -> outer;

    Operator ONE_ROW = (_, _, _) -> RowSet.ONE_ROW;

    /**
     * @param outer the rows of the enclosing query, which only a correlated step reads
     * @param prefix if given, the first of its rows may be enough
     */
    RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix);
}
