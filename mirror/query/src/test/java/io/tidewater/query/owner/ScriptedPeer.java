package io.tidewater.query.owner;

import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.IncomingCall;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** A peer whose health, standing and replies a test sets. */
final class ScriptedPeer implements QueryPeer {
    final List<CompletableFuture<byte[]>> calls = new ArrayList<>();
    Health health = Health.PROMPT;
    Standing standing = Standing.WHOLE;
    Consumer<CompletableFuture<byte[]>> onCall = _ -> {};

    private final String name;

    ScriptedPeer(int number) {
        name = "query-" + number;
    }

    static QueryPeers asPeers(List<ScriptedPeer> others) {
        return new QueryPeers() {
            @Override
            public List<QueryPeer> connected() {
                return List.copyOf(others);
            }

            @Override
            public void offer(CallKind kind, Executor threads, Function<IncomingCall, byte[]> handler) {}
        };
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Health health() {
        return health;
    }

    @Override
    public Standing standing() {
        return standing;
    }

    @Override
    public Duration roundTrip() {
        return Duration.ZERO;
    }

    @Override
    public CompletableFuture<byte[]> call(CallKind kind, byte[] request) {
        calls.add(new CompletableFuture<>());
        onCall.accept(calls.getLast());
        return calls.getLast();
    }

    @Override
    public String toString() {
        return name;
    }
}
