package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Inputs;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Extent;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A run's part or page, with its bounds in the column that it is sorted by. A bound that is absent lies above every other. */
record BoundedFile(
        DataFile file, @Nullable Value min, @Nullable Value max) {
    static BoundedFile of(DataFile file, Column sorted) {
        ColumnStats stats = file.stats(sorted);
        return new BoundedFile(file, stats.min(), stats.nanCount() > 0 ? null : stats.max());
    }

    Extent extent() {
        return Inputs.extent(file);
    }

    long bytes() {
        return file.length();
    }

    Optional<Value> onlyValue() {
        return Optional.ofNullable(min).filter(least -> least.equals(max));
    }
}
