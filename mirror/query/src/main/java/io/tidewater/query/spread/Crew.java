package io.tidewater.query.spread;

import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What this node knows of the query nodes as takers of shares. */
final class Crew {
    /** Longer than a collection's pause. The others have not cached a node's pieces, so waiting that out costs less. */
    private static final long SILENCE_NANOS = Duration.ofMillis(300).toNanos();

    private static final long BENCH_NANOS = Duration.ofSeconds(10).toNanos();

    /** Lateness may be overload, which second runs must not feed: so many rounds earn one, and only a few can be saved up. */
    private static final int ROUNDS_PER_RACE = 16;

    private static final int MOST_CREDIT = 4 * ROUNDS_PER_RACE;

    private record Silence(long sinceNanos, long seenNanos) {}

    private record Benched(String name, long sinceNanos) {}

    final String self;
    private final QueryPeers peers;
    private final LongSupplier clock;
    private final Map<String, Silence> silences = new ConcurrentHashMap<>();
    private final AtomicInteger credit = new AtomicInteger(MOST_CREDIT);
    private volatile @Nullable Benched benched;

    Crew(String self, QueryPeers peers, LongSupplier clock) {
        this.self = self;
        this.peers = peers;
        this.clock = clock;
    }

    /** With those that are away, so that their absence moves no other node's slots. */
    Set<String> members() {
        Set<String> names = new HashSet<>(Set.of(self));
        peers.known().forEach(peer -> names.add(peer.name()));
        peers.connected().forEach(peer -> names.add(peer.name()));
        return names;
    }

    /** The peers that take shares now, by name. */
    Map<String, QueryPeer> working() {
        Map<String, QueryPeer> working = new HashMap<>();
        Benched last = benched;
        for (QueryPeer peer : peers.connected()) {
            boolean rests =
                    last != null && last.name.equals(peer.name()) && clock.getAsLong() - last.sinceNanos < BENCH_NANOS;
            if (peer.standing().serving() && !rests && !isLost(peer)) {
                working.put(peer.name(), peer);
            }
        }
        return working;
    }

    boolean isLost(QueryPeer peer) {
        if (peer.health() != QueryPeer.Health.SILENT) {
            silences.remove(peer.name());
            return false;
        }
        long now = clock.getAsLong();
        Silence silence = silences.merge(
                peer.name(),
                new Silence(now, now),
                (before, fresh) -> now - before.seenNanos > BENCH_NANOS ? fresh : new Silence(before.sinceNanos, now));
        return now - silence.sinceNanos >= SILENCE_NANOS;
    }

    void noteRound() {
        credit.updateAndGet(saved -> Math.min(MOST_CREDIT, saved + 1));
    }

    /** Whether the others may now run a late node's share too. */
    boolean spendOnRace() {
        return credit.getAndUpdate(left -> left >= ROUNDS_PER_RACE ? left - ROUNDS_PER_RACE : left) >= ROUNDS_PER_RACE;
    }

    /** It gets no shares for a while. Only one node rests at a time, or overload would leave ever fewer. */
    void noteLostRace(QueryPeer peer) {
        benched = new Benched(peer.name(), clock.getAsLong());
    }
}
