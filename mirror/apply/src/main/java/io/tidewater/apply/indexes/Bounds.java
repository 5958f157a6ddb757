package io.tidewater.apply.indexes;

import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The bytes of a run's part or page, and its bounds in the column that it is sorted by. One that is absent lies above every other. */
record Bounds(@Nullable Value min, @Nullable Value max, long bytes) {
    static Bounds of(ColumnStats stats, int bytes) {
        return new Bounds(stats.min(), stats.nanCount() > 0 ? null : stats.max(), bytes);
    }

    static Bounds of(DataFile part, Column sorted) {
        return of(part.stats(sorted), part.length());
    }

    Optional<Value> onlyValue() {
        return Optional.ofNullable(min).filter(least -> least.equals(max));
    }
}
