package io.tidewater.query.owner;

import com.google.common.collect.Sets;
import io.tidewater.base.Environment;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeer.Health;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses who does a tenant's run: the node with the highest {@linkplain Claims claim} that is fit for it. A node is
 * passed over if it does not serve, has not taken the tenant over, is silent, is slower than the others, or gets {@link Relief}. This node does what no other
 * is fit for.
 *
 * <p>Any other node lacks most of the owner's pages, so a run costs several times as much there. While the cluster is strained, that would
 * only add to the load, and a run leaves its owner only if that has gone.
 */
public final class Owners {
    private static final long LEAST_HEDGE_NANOS = Duration.ofMillis(30).toNanos();
    private static final int HEDGE_FACTOR = 3;
    private static final long REFRESH_NANOS = Duration.ofMillis(100).toNanos();

    /** Queues come and go faster than a run's detour is paid for. */
    private static final long STRAIN_NANOS = Duration.ofSeconds(1).toNanos();

    /** Longer than a collector's pause, or than a busy node takes to answer a probe. */
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    /** A restart takes less. It ends just before heirs begin to fetch, so that they fetch the right buckets. */
    private static final long LONGEST_ABSENCE_NANOS = Duration.ofSeconds(55).toNanos();

    private static final long SWEEP_NANOS = Duration.ofSeconds(1).toNanos();

    private final Map<String, Long> absentSince = new HashMap<>();
    private volatile long sweptNanos;
    private final QueryPeer self;
    private final QueryPeers peers;
    private final Relief relief;
    private final Environment environment;
    private final TenantCosts costs = new TenantCosts();
    private final Map<String, OwnerTimes> times = new ConcurrentHashMap<>();
    private volatile Claims claims;
    private volatile long usualNanos;
    private volatile long refreshedNanos;
    private volatile long strainedUntil;

    /** @param self stands for this node */
    public Owners(QueryPeer self, QueryPeers peers, Relief relief, Environment environment) {
        this.relief = relief;
        this.self = self;
        this.peers = peers;
        this.environment = environment;
        claims = new Claims(Set.of(self.name()));
        refreshedNanos = environment.nanoTime() - REFRESH_NANOS;
        strainedUntil = refreshedNanos;
        sweptNanos = refreshedNanos;
    }

    /** Among the nodes that are connected, or were lately. One that came since may differ on a few buckets until then. */
    Claims claims() {
        if (environment.nanoTime() - sweptNanos >= SWEEP_NANOS) {
            forgetAbsent();
        }
        for (QueryPeer peer : peers.connected()) {
            if (!claims.nodes().contains(peer.name())) {
                meet(peer.name());
            }
        }
        return claims;
    }

    private synchronized void forgetAbsent() {
        long now = environment.nanoTime();
        sweptNanos = now;
        Set<String> absent = new HashSet<>(claims.nodes());
        absent.remove(self.name());
        peers.connected().forEach(peer -> absent.remove(peer.name()));
        absentSince.keySet().retainAll(absent);
        absent.removeIf(node -> now - absentSince.computeIfAbsent(node, _ -> now) < LONGEST_ABSENCE_NANOS);
        if (!absent.isEmpty()) {
            claims = new Claims(Sets.difference(claims.nodes(), absent));
            times.keySet().removeAll(absent);
        }
    }

    private synchronized void meet(String node) {
        if (!claims.nodes().contains(node)) {
            claims = new Claims(Sets.union(claims.nodes(), Set.of(node)));
        }
    }

    public QueryPeer first(TenantHash tenant) {
        return best(tenant, null);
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
        long highest =
                self.standing().share() >= leastShare ? ranking.of(tenant.bucket(), self.name()) : Long.MIN_VALUE;
        for (QueryPeer peer : peers.connected()) {
            long claim = ranking.of(tenant.bucket(), peer.name());
            if (claim > highest
                    && !peer.equals(but)
                    && peer.standing().share() >= leastShare
                    && isFit(peer, tenant, now)) {
                best = peer;
                highest = claim;
            }
        }
        return best;
    }

    private boolean isFit(QueryPeer peer, TenantHash tenant, long now) {
        if (!peer.standing().serving() || hasGone(peer)) {
            return false;
        } else if (tenant.step() < Standing.WHOLE_SHARE * relief.of(peer) && !isLarge(tenant)) {
            return false;
        } else if (mustStay(tenant)) {
            return true;
        }
        // A small tenant who keeps its owner busy costs others little to fetch.
        return !(Relief.isCrowded(peer) && costs.isBusy(tenant, now))
                && (!isSlow(peer, peer.health(), now) || areMostSlow(now));
    }

    /** Whether it has been silent for so long that its runs should go elsewhere. */
    boolean hasGone(QueryPeer peer) {
        boolean isSilent = peer.health() == Health.SILENT;
        long silence = timesOf(peer).noteSilence(isSilent, environment.nanoTime());
        return isSilent && (silence >= LONGEST_PAUSE_NANOS || !isStrained());
    }

    /** Whether a second node would take longer to fetch the tenant than it can save, or has no time for that. */
    boolean mustStay(TenantHash tenant) {
        return isStrained() || isLarge(tenant);
    }

    private boolean isStrained() {
        refresh();
        return environment.nanoTime() - strainedUntil < 0;
    }

    /** Whether the calls that wait for it are taking the connections of its callers' pools, which other owners' tenants need. */
    public boolean isStalled(QueryPeer peer) {
        return timesOf(peer).isStalled();
    }

    private boolean isSlow(QueryPeer peer, Health health, long now) {
        return health == Health.SLOW || timesOf(peer).isAvoided(now) || isStalled(peer);
    }

    /** Then the cause is here or everywhere, and loading their tenants as well would make it worse. */
    private boolean areMostSlow(long now) {
        List<QueryPeer> all = peers.connected();
        return 2 * all.stream().filter(peer -> isSlow(peer, peer.health(), now)).count() > all.size() + 1;
    }

    /** How long a run may take before the second owner is asked too. */
    long hedgeNanos(TenantHash tenant) {
        refresh();
        return Math.max(LEAST_HEDGE_NANOS, HEDGE_FACTOR * (usualNanos + costs.largestNanos(tenant)));
    }

    private boolean isLarge(TenantHash tenant) {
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

    /** The usual time is that of the median owner, so that a slow one does not set its own standard. */
    private void refresh() {
        long now = environment.nanoTime();
        if (now - refreshedNanos >= REFRESH_NANOS) {
            refreshedNanos = now;
            long[] all = peers.connected().stream()
                    .mapToLong(peer -> timesOf(peer).quantileNanos())
                    .toArray();
            Arrays.sort(all);
            usualNanos = all.length == 0 ? 0 : all[(all.length - 1) / 2];
            long crowded = peers.connected().stream().filter(Relief::isCrowded).count();
            if (Relief.isCrowded(self) || 2 * crowded > all.length + 1) {
                strainedUntil = now + STRAIN_NANOS;
            }
        }
    }

    OwnerTimes timesOf(QueryPeer peer) {
        OwnerTimes known = times.get(peer.name());
        return known != null ? known : times.computeIfAbsent(peer.name(), _ -> new OwnerTimes());
    }
}
