package io.tidewater.engine;

import io.tidewater.dialect.Translation;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.engine.lane.ScanSource;
import io.tidewater.scan.Scan;
import io.tidewater.scan.cache.BoundedCache.Weighed;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a translated query.
 *
 * @param scans plans the query's scans, which can be real work; it is asked again if it is stopped
 * @param scanned equal for two jobs only if their scans yield the same rows; null if the answer must not be reused
 */
public record Job(
        Call call, Supplier<List<Scan>> scans, @Nullable Weighed scanned) {
    /** All that the engine computes an answer from, apart from the scans' rows. */
    public record Call(DuckQuery query, List<? extends @Nullable Object> parameters) {}

    public static DuckQuery queryOf(Translation translation) {
        return new DuckQuery(
                translation.sql(),
                translation.scans().stream().map(ScanSource::columns).toList());
    }
}
