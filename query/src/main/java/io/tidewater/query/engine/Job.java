package io.tidewater.query.engine;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.query.cache.BoundedCache.Weighed;
import io.tidewater.query.scan.Scan;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a translated query.
 *
 * @param scans plans one scan for each of {@code plans}, which can be real work; it is asked again if it is stopped
 * @param inputs with the SQL and its parameters, determines the answer; null if the answer must not be reused
 */
public record Job(
        String sql,
        List<? extends @Nullable Object> parameters,
        List<ScanPlan> plans,
        Supplier<List<Scan>> scans,
        @Nullable Weighed inputs) {}
