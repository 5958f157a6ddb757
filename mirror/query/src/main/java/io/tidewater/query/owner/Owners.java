package io.tidewater.query.owner;

import com.google.common.collect.Sets;
import io.tidewater.base.Environment;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeer.Health;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses who does a tenant's run: the node with the highest {@linkplain Claims claim} that is fit for it. A node is
 * passed over if it does not serve, has not taken the tenant over, is silent, is slower than the others, or has a far longer
 * queue than this one. This node does what no other is fit for.
 */
public final class Owners {
    private static final long LEAST_HEDGE_NANOS = Duration.ofMillis(30).toNanos();
    private static final int HEDGE_FACTOR = 3;
    private static final long REFRESH_NANOS = Duration.ofMillis(100).toNanos();

    /** How many more than twice this node's may wait there. Moving a busy tenant frees the most for the least loading. */
    private static final int EXCESS_FOR_BUSY_TENANT = 8;

    private static final int EXCESS_FOR_ANY_TENANT = 128;

    private final QueryPeer self;
    private final QueryPeers peers;
    private final Environment environment;
    private final TenantCosts costs = new TenantCosts();
    private final Map<String, OwnerTimes> times = new ConcurrentHashMap<>();
    private volatile Claims claims;
    private volatile long usualNanos;
    private volatile long refreshedNanos;

    /** @param self stands for this node */
    public Owners(QueryPeer self, QueryPeers peers, Environment environment) {
        this.self = self;
        this.peers = peers;
        this.environment = environment;
        claims = new Claims(Set.of(self.name()));
        refreshedNanos = environment.nanoTime() - REFRESH_NANOS;
    }

    /** Among all nodes that it has ever met. One that came later may know fewer, and differ on a few buckets' first and second. */
    Claims claims() {
        for (QueryPeer peer : peers.connected()) {
            if (!claims.nodes().contains(peer.name())) {
                meet(peer.name());
            }
        }
        return claims;
    }

    private synchronized void meet(String node) {
        if (!claims.nodes().contains(node)) {
            claims = new Claims(Sets.union(claims.nodes(), Set.of(node)));
        }
    }

    public QueryPeer first(TenantHash tenant) {
        return best(tenant, null);
    }

    /** Who keeps a statement's shapes: a node for analyses if there is one. Another would have to scan and build them anew, so being slow or busy loses it none. */
    public QueryPeer ofStatement(TenantHash statement) {
        Claims ranking = claims();
        return Stream.concat(
                        Stream.of(self),
                        peers.connected().stream()
                                .filter(peer -> peer.health() != Health.SILENT || Reserve.isAside(peer)))
                .filter(node -> node.standing().serving())
                .max(Comparator.comparing(Reserve::isAside)
                        .thenComparingLong(node -> ranking.of(statement.bucket(), node.name())))
                .orElse(self);
    }

    QueryPeer second(TenantHash tenant, QueryPeer first) {
        return best(tenant, first);
    }

    /** While no node has taken the tenant over, as when all have just started, the one that is fetching its pages gets it. */
    private QueryPeer best(TenantHash tenant, @Nullable QueryPeer but) {
        QueryPeer holder = best(tenant, but, tenant.step() + 1);
        return holder.standing().share() > tenant.step() ? holder : best(tenant, but, 0);
    }

    private QueryPeer best(TenantHash tenant, @Nullable QueryPeer but, int leastShare) {
        long now = environment.nanoTime();
        Claims ranking = claims();
        QueryPeer best = self;
        long highest = hasShare(self, leastShare) ? ranking.of(tenant.bucket(), self.name()) : Long.MIN_VALUE;
        for (QueryPeer peer : peers.connected()) {
            long claim = ranking.of(tenant.bucket(), peer.name());
            if (claim > highest && !peer.equals(but) && hasShare(peer, leastShare) && isFit(peer, tenant, now)) {
                best = peer;
                highest = claim;
            }
        }
        return best;
    }

    private static boolean hasShare(QueryPeer node, int leastShare) {
        return leastShare > 0 ? node.standing().share() >= leastShare : !Reserve.isAside(node);
    }

    private boolean isFit(QueryPeer peer, TenantHash tenant, long now) {
        Health health = peer.health();
        Standing standing = peer.standing();
        int excess = standing.waiting() - 2 * self.standing().waiting();
        return standing.serving()
                && health != Health.SILENT
                && excess <= (costs.isBusy(tenant, now) ? EXCESS_FOR_BUSY_TENANT : EXCESS_FOR_ANY_TENANT)
                && (!isSlow(peer, health, now) || areMostSlow(now));
    }

    private boolean isSlow(QueryPeer peer, Health health, long now) {
        return health == Health.SLOW || timesOf(peer).isAvoided(now);
    }

    /** Then the cause is here or everywhere, and loading their tenants as well would make it worse. */
    private boolean areMostSlow(long now) {
        List<QueryPeer> all = peers.connected();
        return 2 * all.stream().filter(peer -> isSlow(peer, peer.health(), now)).count() > all.size() + 1;
    }

    /** How long a run may take before the second owner is asked too. */
    long hedgeNanos(TenantHash tenant) {
        return Math.max(LEAST_HEDGE_NANOS, HEDGE_FACTOR * (usualNanos() + costs.largestNanos(tenant)));
    }

    /** Whether a second node would take longer to load the tenant than any hedge can save. */
    boolean isLarge(TenantHash tenant) {
        return costs.largestNanos(tenant) > LEAST_HEDGE_NANOS;
    }

    /** @param nanos how long the owner took, or had taken when it was given up */
    void noteTime(QueryPeer owner, TenantHash tenant, long nanos, boolean failed) {
        if (failed || !isLarge(tenant)) {
            timesOf(owner).note(tenant, nanos, failed || nanos > hedgeNanos(tenant), environment.nanoTime());
        }
    }

    void noteWork(TenantHash tenant, long workNanos) {
        costs.note(tenant, workNanos, environment.nanoTime());
    }

    /** That of the median owner, so that a slow one does not set its own standard. */
    private long usualNanos() {
        long now = environment.nanoTime();
        if (now - refreshedNanos >= REFRESH_NANOS) {
            refreshedNanos = now;
            long[] all = peers.connected().stream()
                    .mapToLong(peer -> timesOf(peer).quantileNanos())
                    .toArray();
            Arrays.sort(all);
            usualNanos = all.length == 0 ? 0 : all[(all.length - 1) / 2];
        }
        return usualNanos;
    }

    private OwnerTimes timesOf(QueryPeer peer) {
        OwnerTimes known = times.get(peer.name());
        return known != null ? known : times.computeIfAbsent(peer.name(), _ -> new OwnerTimes());
    }
}
