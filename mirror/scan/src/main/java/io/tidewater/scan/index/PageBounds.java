package io.tidewater.scan.index;

import io.tidewater.scan.split.Statistics;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;

/** What a directory says of a page, or a run of a part. Only a few of its columns are bounded. */
public record PageBounds(DataFile file) implements Statistics {
    @Override
    public int rows() {
        return file.rows();
    }

    @Override
    public long recency() {
        return 0;
    }

    @Override
    public ColumnStats stats(Column column) {
        return file.has(column) ? file.stats(column) : UNBOUNDED;
    }
}
