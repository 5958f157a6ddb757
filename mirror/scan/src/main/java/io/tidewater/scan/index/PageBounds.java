package io.tidewater.scan.index;

import io.tidewater.scan.split.Statistics;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.List;

/** A page as its directory describes it, or a part as its run does. Only a few of its columns are bounded. */
public record PageBounds(DataFile file, List<ColumnStats> bounded) implements Statistics {
    /** A file decodes its statistics each time that it is asked. */
    PageBounds(DataFile file) {
        this(file, List.copyOf(file.columns()));
    }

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
        for (ColumnStats stats : bounded) {
            if (stats.columnId() == column.id()) {
                boolean widened =
                        stats.min() instanceof Value.OfLong && !column.type().isLong();
                return widened ? file.stats(column) : stats;
            }
        }
        return UNBOUNDED;
    }
}
