package io.tidewater.query.owner;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.scan.index.BucketRanks;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node which buckets of tenants to keep the pages of, and has it take them over once it does. Nothing is handed over when it
 * stops: the nodes that come second for its buckets keep their smallest tenants anyway. They fetch more at once, and the rest after a minute.
 */
public final class OwnTenants implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(250);
    /** A node whose disk keeps nothing does its share all the same. */
    private static final Duration LONGEST_TAKEOVER = Duration.ofMinutes(3);

    /** For each pause. */
    private static final int SHARE_TAKEN = Standing.WHOLE_SHARE / 4;
    /** The same among busy nodes. Its code is still being compiled, so all its tenants at once would be an overload. */
    private static final int SHARE_TAKEN_IF_BUSY = Standing.WHOLE_SHARE / 32;
    /** And while it has a queue. */
    private static final int SHARE_TAKEN_IF_CROWDED = Standing.WHOLE_SHARE / 256;

    /** A restart takes less. Heirs that fetched its buckets at once would drop gigabytes of their own for them, and then fetch those again. */
    private static final Duration LONGEST_ABSENCE = Duration.ofMinutes(1);

    private static final Duration SHORTEST_ABSENCE = Duration.ofSeconds(1);

    private record Rivalry(Claims claims, List<String> present, List<String> serving) {}

    private final ThisNode self;
    private final QueryPeers peers;
    private final Owners owners;
    private final Division division;
    private final Function<BucketRanks, OptionalLong> own;
    private final Environment environment;

    /** When each peer was met, or last served. */
    private final Map<String, Long> seenNanos = new TreeMap<>();

    /** When each peer was last found unconnected, within a minute of that. One that is back by then gets another to warm up in. */
    private final Map<String, Long> goneNanos = new TreeMap<>();

    private @Nullable Rivalry rivalry;
    private BucketRanks amongRivals = BucketRanks.ALL;
    private long unableNanos;
    /** Whether it has seen no peer with a share. Whichever took over first would then get all tenants, and have the pages of few. */
    private boolean allWereCold;

    private volatile boolean closed;

    /** @param own see {@link io.tidewater.follow.Mirror#own} */
    public OwnTenants(
            NodeContext context,
            ThisNode self,
            QueryPeers peers,
            Owners owners,
            Division division,
            Function<BucketRanks, OptionalLong> own) {
        this.self = self;
        this.peers = peers;
        this.owners = owners;
        this.division = division;
        this.own = own;
        environment = context.environment();
        context.metrics()
                .watch(
                        "tenant_share",
                        "The share of its tenants that this node has taken over.",
                        () -> (double) self.standing().share() / Standing.WHOLE_SHARE);
    }

    /** The node owns no tenant from now until it can answer. */
    public void start(BooleanSupplier canAnswer, BooleanSupplier arePeersBusy) {
        self.takeShare(0);
        unableNanos = environment.nanoTime();
        Thread.ofPlatform().name("own-tenants").daemon().start(() -> {
            while (!closed) {
                step(canAnswer.getAsBoolean(), arePeersBusy.getAsBoolean());
                environment.sleep(PAUSE);
            }
        });
    }

    void step(boolean canAnswer, boolean arePeersBusy) {
        int share = self.standing().share();
        long now = environment.nanoTime();
        boolean hasPages = own.apply(ranks()).equals(OptionalLong.of(0));
        List<QueryPeer> serving = peers.connected().stream()
                .filter(peer -> peer.standing().serving())
                .toList();
        boolean anyHasShare = serving.stream().anyMatch(peer -> peer.standing().share() > 0);
        allWereCold |= !serving.isEmpty() && !anyHasShare;
        if (!canAnswer) {
            unableNanos = now;
        } else if (share > 0
                || hasPages
                || (allWereCold && anyHasShare)
                || now - unableNanos >= LONGEST_TAKEOVER.toNanos()) {
            int warily = Relief.isCrowded(self) ? SHARE_TAKEN_IF_CROWDED : SHARE_TAKEN_IF_BUSY;
            // If no other node has its tenants, they come here anyway.
            boolean isWary = arePeersBusy && anyHasShare && !allWereCold;
            self.takeShare(Math.min(Standing.WHOLE_SHARE, share + (isWary ? warily : SHARE_TAKEN)));
        }
    }

    /** Returns those that are connected. */
    private Set<String> notePeers(long now) {
        Set<String> connected = new HashSet<>();
        for (QueryPeer peer : peers.connected()) {
            connected.add(peer.name());
            if (peer.standing().serving() || !seenNanos.containsKey(peer.name())) {
                seenNanos.put(peer.name(), now);
            }
        }
        seenNanos.keySet().stream()
                .filter(node -> !connected.contains(node) && isWithin(seenNanos, node, LONGEST_ABSENCE, now))
                .forEach(node -> goneNanos.put(node, now));
        return connected;
    }

    private static boolean isWithin(Map<String, Long> times, String node, Duration time, long now) {
        Long then = times.get(node);
        return then != null && now - then < time.toNanos();
    }

    private List<String> nodesWith(Predicate<String> test) {
        return Stream.concat(Stream.of(self.name()), seenNanos.keySet().stream().filter(test))
                .toList();
    }

    private BucketRanks ranks() {
        if (!division.isInForce()) {
            return BucketRanks.ALL;
        }
        long nanos = environment.nanoTime();
        Set<String> connected = notePeers(nanos);
        var now = new Rivalry(
                owners.claims(),
                nodesWith(node -> isWithin(seenNanos, node, LONGEST_ABSENCE, nanos)
                        || (connected.contains(node) && isWithin(goneNanos, node, LONGEST_ABSENCE, nanos))),
                nodesWith(node -> isWithin(seenNanos, node, SHORTEST_ABSENCE, nanos)));
        if (!now.equals(rivalry)) {
            rivalry = now;
            amongRivals = now.claims
                    .ranksOf(self.name(), now.present)
                    .standingIn(now.claims.ranksOf(self.name(), now.serving));
        }
        return amongRivals;
    }

    @Override
    public void close() {
        closed = true;
    }
}
