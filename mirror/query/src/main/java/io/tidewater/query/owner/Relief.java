package io.tidewater.query.owner;

import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * How much work each peer is spared because it alone keeps having a queue, as a machine does whose host takes its cores. That grows within
 * seconds and fades slowly, so the same tenants stay away and are fetched once. All nodes hear the same, and so come to about the same.
 */
public final class Relief {
    /** A node at which more queries wait is crowded. */
    private static final int MOST_WAITING = 8;

    private static final long REFRESH_NANOS = Duration.ofMillis(100).toNanos();

    /** A queue that is over sooner is a burst. */
    private static final double BURST_SECONDS = 3;

    private static final double SHARE_PER_SECOND = 1 / 8.0;
    private static final double MOST_SECONDS = BURST_SECONDS + 0.75 / SHARE_PER_SECOND;

    /** A second with a queue takes so many to fade. */
    private static final int FADING = 8;

    private final QueryPeers peers;
    private final LongSupplier clock;
    private final AtomicLong refreshedNanos;

    /** By name. */
    private volatile Map<String, Double> crowdedSeconds = Map.of();

    public Relief(QueryPeers peers, LongSupplier clock) {
        this.peers = peers;
        this.clock = clock;
        refreshedNanos = new AtomicLong(clock.getAsLong());
    }

    static boolean isCrowded(QueryPeer node) {
        return node.standing().waiting() > MOST_WAITING;
    }

    /** The share of its small tenants that go to their second owners. */
    double of(QueryPeer peer) {
        refresh();
        return SHARE_PER_SECOND * Math.max(0, crowdedSeconds.getOrDefault(peer.name(), 0.0) - BURST_SECONDS);
    }

    /** Whether every spread query would wait for its share. */
    public boolean isFarBehind(QueryPeer peer) {
        return of(peer) >= 0.125;
    }

    private void refresh() {
        long now = clock.getAsLong();
        long last = refreshedNanos.get();
        if (now - last < REFRESH_NANOS || !refreshedNanos.compareAndSet(last, now)) {
            return;
        }
        double passed = (now - last) / 1e9;
        List<QueryPeer> all = peers.connected();
        // If many have a queue, the others have no time to fetch their tenants.
        boolean areFew = 3 * all.stream().filter(Relief::isCrowded).count() <= all.size();
        Map<String, Double> next = new HashMap<>();
        for (QueryPeer peer : all) {
            double change = areFew && isCrowded(peer) ? Math.min(passed, 0.2) : -passed / FADING;
            next.put(peer.name(), Math.clamp(crowdedSeconds.getOrDefault(peer.name(), 0.0) + change, 0, MOST_SECONDS));
        }
        crowdedSeconds = Map.copyOf(next);
    }
}
