package io.tidewater.query.owner;

import io.tidewater.base.Environment;
import io.tidewater.query.owner.TenantColumns.ColumnId;
import io.tidewater.query.owner.TenantLoads.Tenant;
import io.tidewater.scan.slice.Tenants;
import io.tidewater.table.schema.Value;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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

    /** An overloaded node drops out for moments. Loading its tenants each time would overload the others too. */
    private static final Duration LASTING_ABSENCE = Duration.ofSeconds(30);

    /** Fifty a second, an eighth of what a node can. At full speed, one that is near its limit falls behind for good. */
    private static final Duration PACE = Duration.ofMillis(20);

    private static final int PACED_AT_ONCE = 16;

    private record Pass(ColumnId column, List<String> nodes) {}

    private final String self;
    private final TenantLoads loads;
    private final Environment environment;
    private final Set<String> owners = new TreeSet<>();
    private final Map<String, Long> absentSinceNanos = new HashMap<>();
    private final Set<BuiltIndex> seen = new HashSet<>();
    private volatile List<Tenant> left = List.of();
    private List<Value> all = List.of();
    private @Nullable Pass pass;
    private boolean hasLoadedOwn;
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

    /** The next step begins anew. */
    void forget() {
        left = List.of();
        pass = null;
    }

    /**
     * Loads a few, and returns whether to go on at once.
     *
     * @param nodes those that serve just now
     * @param built the indexes that cover their tables. One that is new brings a table or columns that earlier passes left out.
     * @param hasQueue whether queries wait for a place. They go first.
     */
    boolean step(ColumnId column, List<String> nodes, Set<BuiltIndex> built, boolean hasQueue) {
        var wanted = new Pass(column, withBrieflyAbsent(nodes));
        if (hasQueue) {
            return false;
        }
        boolean isNew = seen.addAll(built) || pass == null || !pass.column.equals(column);
        boolean isDue = isNew || (left.isEmpty() && environment.nanoTime() - dueNanos >= 0);
        hasLoadedOwn &= !isNew;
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
        if (loadNext(hasLoadedOwn ? Math.min(PACED_AT_ONCE, count) : count, wanted)) {
            dueNanos = environment.nanoTime() + BETWEEN_PASSES.toNanos();
        } else {
            left = List.of();
            dueNanos = environment.nanoTime() + retryNanos;
            retryNanos = Math.min(2 * retryNanos, LONGEST_RETRY.toNanos());
        }
        return !left.isEmpty();
    }

    /** Only the first pass over its own tenants goes at full speed. Returns whether it could load any. */
    private boolean loadNext(int count, Pass current) {
        List<Tenant> next = left.subList(0, count);
        Tenants tenants = loads.of(current.column);
        long lacking =
                next.stream().filter(tenant -> !tenants.holds(tenant.value())).count();
        if (!loads.load(next)) {
            return false;
        }
        if (hasLoadedOwn) {
            environment.sleep(PACE.multipliedBy(lacking));
        }
        left = left.subList(count, left.size());
        hasLoadedOwn |= left.isEmpty() || left.getFirst().hash().rankOf(self, current.nodes) > 0;
        return true;
    }

    private List<String> withBrieflyAbsent(List<String> serving) {
        long now = environment.nanoTime();
        owners.addAll(serving);
        serving.forEach(absentSinceNanos::remove);
        owners.removeIf(node -> !serving.contains(node)
                && now - absentSinceNanos.computeIfAbsent(node, _ -> now) >= LASTING_ABSENCE.toNanos());
        absentSinceNanos.keySet().retainAll(owners);
        return List.copyOf(owners);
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
