package io.tidewater.engine.spread;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The query nodes that take parts now, in an order on which all nodes agree.
 *
 * @param here this node's place among them
 */
record Crew<P, R>(List<PartRunner<P, R>> nodes, int here) {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

    /** How parts and their results travel between nodes. */
    record Calls<P, R>(CallKind kind, Function<P, byte[]> request, Function<byte[], R> result) {}

    /** A slow network matters little to a part, and leaving a node out moves rows to nodes that have not cached them. */
    static List<QueryPeer> working(QueryPeers peers) {
        return peers.connected().stream()
                .filter(peer -> peer.standing().serving() && peer.health() != QueryPeer.Health.SILENT)
                .toList();
    }

    static <P, R> Crew<P, R> of(NodeContext context, PartRunner<P, R> local, QueryPeers peers, Calls<P, R> calls) {
        var byName = new TreeMap<String, PartRunner<P, R>>();
        working(peers).forEach(peer -> byName.put(peer.name(), calling(peer, calls, context.environment())));
        byName.put(context.self().name(), local);
        return new Crew<>(
                List.copyOf(byName.values()),
                byName.headMap(context.self().name()).size());
    }

    private static <P, R> PartRunner<P, R> calling(QueryPeer peer, Calls<P, R> calls, Environment environment) {
        return (part, cancellation) -> {
            CompletableFuture<byte[]> reply = peer.call(calls.kind, calls.request.apply(part));
            try {
                while (!environment.await(reply, CHECK_INTERVAL)) {
                    cancellation.check();
                }
                return calls.result.apply(reply.join());
            } finally {
                reply.cancel(false);
            }
        };
    }

    /** Answers the peers' calls of one kind, each on a thread of its own and for as long as its caller waits. */
    static void answer(QueryPeers peers, CallKind kind, BiFunction<byte[], Cancellation, byte[]> handler) {
        peers.offer(
                kind,
                task -> Scatter.THREADS.newThread(task).start(),
                call -> handler.apply(call.request(), () -> {
                    if (call.isCancelled()) {
                        throw new CancellationException();
                    }
                }));
    }
}
