package io.tidewater.executor.operator;

import io.tidewater.executor.vector.Vector;

/** What an expression reads of a row: a slot, or the value of a subquery. */
interface Operand {
    Vector read(RowSet rows, QueryRun run);
}
