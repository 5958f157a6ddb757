package io.tidewater.query.owner;

import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.IncomingCall;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** This node as an owner. It does its peers' runs on threads of their own, and in the same way its own that race a peer's. */
public final class ThisNode implements QueryPeer, AutoCloseable {
    /** Each waits as a session's would, so this only bounds the memory that an overload takes. */
    private static final int MOST_RUNS = 4096;

    private final String name;
    private final Function<IncomingCall, byte[]> runs;
    private final IntSupplier queued;
    private final ExecutorService threads;
    private volatile Standing standing = Standing.WHOLE;

    /** @param queued how many queries wait for a place just now */
    public ThisNode(
            String name,
            Function<IncomingCall, byte[]> runs,
            IntSupplier queued,
            ThreadFactory factory,
            QueryPeers peers) {
        this.name = name;
        this.runs = runs;
        this.queued = queued;
        threads = new ThreadPoolExecutor(0, MOST_RUNS, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), factory);
        offer(peers, OwnerCalls.RUN, runs);
    }

    /** Answers further calls on the same threads. */
    public void offer(QueryPeers peers, CallKind kind, Function<IncomingCall, byte[]> handler) {
        peers.offer(kind, threads, call -> handler.apply(incoming(call.request(), call::isCancelled)));
    }

    /** What to tell the peers now. A queue counts only as far as it has lasted for a few of these calls. */
    public synchronized Standing announce(boolean serving) {
        int now = queued.getAsInt();
        standing =
                new Standing(serving, standing.share(), Math.min(now, Math.ceilDiv(7 * standing.waiting() + now, 8)));
        return standing;
    }

    synchronized void takeShare(int share) {
        standing = new Standing(standing.serving(), share, standing.waiting());
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Health health() {
        return Health.PROMPT;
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
        var reply = new CompletableFuture<byte[]>();
        try {
            return reply.completeAsync(() -> runs.apply(incoming(request, reply::isDone)), threads);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private IncomingCall incoming(byte[] request, BooleanSupplier isCancelled) {
        return new IncomingCall() {
            @Override
            public byte[] request() {
                return request;
            }

            @Override
            public boolean isCancelled() {
                return isCancelled.getAsBoolean() || threads.isShutdown();
            }
        };
    }

    /** Returns once no run is under way, so that the engine can be closed. */
    @Override
    public void close() {
        threads.close();
    }
}
