package io.tidewater.query.view;

import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;

/** What is known about a run of rows without reading it. */
public interface Statistics {
    /** A null count that says only that there may be nulls. */
    int SOME_NULLS = -1;

    int rows();

    ColumnStats stats(Column column);
}
