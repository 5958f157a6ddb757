package io.tidewater.query.owner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidewater.query.owner.TenantColumns.ColumnId;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;

/** Finds the column by which this node computes the most runs, from a sample of them. */
final class ColumnDemand {
    static final int RUNS_PER_SAMPLE = 8;

    private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

    /** About ten runs a second. For fewer, loading all tenants would cost more than their visits do. */
    private static final int LEAST_SAMPLES = 12;

    private final Multiset<ColumnId> samples = HashMultiset.create();
    private Optional<ColumnId> busiest = Optional.empty();
    private long periodStart;

    ColumnDemand(long now) {
        periodStart = now;
    }

    synchronized void note(ColumnId column) {
        samples.add(column);
    }

    /** It stays while it has a quarter of what another has, since a tenant's tables each have a column for it. */
    synchronized Optional<ColumnId> busiest(long now) {
        if (now - periodStart >= PERIOD_NANOS) {
            Optional<ColumnId> top = samples.elementSet().stream()
                    .max(Comparator.comparingInt(samples::count))
                    .filter(column -> samples.count(column) >= LEAST_SAMPLES);
            busiest = top.map(most -> busiest.filter(old -> 4 * samples.count(old) >= samples.count(most))
                    .orElse(most));
            samples.clear();
            periodStart = now;
        }
        return busiest;
    }
}
