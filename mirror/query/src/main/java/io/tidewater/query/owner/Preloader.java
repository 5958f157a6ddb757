package io.tidewater.query.owner;

import io.tidewater.base.Environment;
import io.tidewater.query.owner.TenantColumns.ColumnId;
import io.tidewater.query.owner.TenantLoads.Tenant;
import io.tidewater.table.schema.Value;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads this node's tenants before their first visits. Where each comes once in minutes, those visits would set the p99 for long. */
final class Preloader {
    private static final int TENANTS_AT_ONCE = 256;
    private static final Duration BETWEEN_PASSES = Duration.ofMinutes(5);

    /** After a pass that could load nothing, as while an index is first built. */
    private static final Duration FIRST_RETRY = Duration.ofSeconds(5);

    private static final Duration LONGEST_RETRY = Duration.ofMinutes(1);

    /** With fewer, a node that also held the tenants it is second for would follow the writes of over a third of all. */
    private static final int NODES_FOR_SECOND_COPIES = 6;

    private record Pass(ColumnId column, List<String> nodes) {}

    private final String self;
    private final TenantLoads loads;
    private final Environment environment;
    private final Set<BuiltIndex> seen = new HashSet<>();
    private volatile List<Tenant> left = List.of();
    private List<Value> all = List.of();
    private @Nullable Pass pass;
    private long dueNanos;
    private long retryNanos = FIRST_RETRY.toNanos();

    Preloader(String self, TenantLoads loads, Environment environment) {
        this.self = self;
        this.loads = loads;
        this.environment = environment;
    }

    int tenantsLeft() {
        return left.size();
    }

    /**
     * Loads a few, and returns whether more are due.
     *
     * @param nodes those that serve
     * @param built the indexes that cover their tables. One that is new brings a table or columns that earlier passes left out.
     */
    boolean step(ColumnId column, List<String> nodes, Set<BuiltIndex> built) {
        var wanted = new Pass(column, nodes);
        boolean isDue = seen.addAll(built)
                || pass == null
                || !pass.column.equals(column)
                || (left.isEmpty() && environment.nanoTime() - dueNanos >= 0);
        if (isDue) {
            all = loads.of(column).listed(loads);
        }
        if (isDue || !wanted.equals(pass)) {
            left = tenantsOf(wanted);
            pass = wanted;
        } else if (left.isEmpty()) {
            return false;
        }
        if (!left.isEmpty()
                && left.getFirst().hash().rankOf(self, nodes) > 0
                && !loads.of(column).hasRoomToSpare()) {
            left = List.of();
            return false;
        }
        int count = Math.min(TENANTS_AT_ONCE, left.size());
        if (loads.load(left.subList(0, count))) {
            left = left.subList(count, left.size());
            dueNanos = environment.nanoTime() + BETWEEN_PASSES.toNanos();
        } else {
            left = List.of();
            dueNanos = environment.nanoTime() + retryNanos;
            retryNanos = Math.min(2 * retryNanos, LONGEST_RETRY.toNanos());
        }
        return !left.isEmpty();
    }

    private List<Tenant> tenantsOf(Pass next) {
        return IntStream.range(0, next.nodes.size() >= NODES_FOR_SECOND_COPIES ? 2 : 1)
                .boxed()
                .flatMap(rank ->
                        all.stream().filter(value -> TenantHash.of(value).rankOf(self, next.nodes) == rank))
                .map(value -> new Tenant(next.column, value))
                .toList();
    }
}
