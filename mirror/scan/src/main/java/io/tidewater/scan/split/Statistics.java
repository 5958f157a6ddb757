package io.tidewater.scan.split;

import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;

/** What is known about a run of rows without reading it. */
public interface Statistics {
    /** A null count that says only that there may be nulls. */
    int SOME_NULLS = -1;

    /** Says nothing of a column's values, whatever their type. */
    ColumnStats UNBOUNDED = new ColumnStats(0, SOME_NULLS, 0, new Value.OfLong(0), null);

    int rows();

    /** Of files, a position by which all their rows had been written. */
    long recency();

    ColumnStats stats(Column column);
}
