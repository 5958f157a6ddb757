package io.tidewater.consensus;

import com.google.common.collect.Comparators;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Outage;
import io.tidewater.base.RetryPolicy;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reaches a group's leader from any node. While a call is slow or failing the client asks all members who leads, so a
 * paused or cut-off leader costs only the election.
 */
public final class GroupClient implements AutoCloseable {
    /** A call is slow once it has taken this many pauses between searches. */
    private static final int SEARCHES_OF_PATIENCE = 3;

    private record KnownLeader(NodeSpec member, long term) {}

    private static final class Unanswered extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unanswered(String cause) {
            super(cause);
        }
    }

    private final List<NodeSpec> members;
    private final PeerChannels channels;
    private final AtomicLong searchedAt;
    private final Duration searchEvery;
    private final RetryPolicy retry;
    private final Outage outage = new Outage();
    private volatile String lastFailure = "no reply";
    private volatile KnownLeader leader;

    public GroupClient(Group group) {
        this.members = group.members();
        this.channels = new PeerChannels(group, ClusterTls.forClient(group.cluster()));
        this.searchEvery = group.electionTimeout().dividedBy(10);
        this.retry = RetryPolicy.every(searchEvery.dividedBy(2));
        this.searchedAt = new AtomicLong(System.nanoTime() - searchEvery.toNanos());
        this.leader = new KnownLeader(members.getFirst(), 0);
    }

    /**
     * Commits an entry and returns its result. Retries may commit it more than once, even after this call has returned
     * or failed, so the state machine must recognise repeats.
     */
    public byte[] command(byte[] entry, Duration timeout) throws IOException {
        return call(PeerRpc.COMMAND, entry, timeout);
    }

    /** A linearizable read, answered by {@link StateMachine#query}. */
    public byte[] query(byte[] request, Duration timeout) throws IOException {
        return call(PeerRpc.QUERY, request, timeout);
    }

    /**
     * A linearizable read that goes round the leader, answered by {@link StateMachine#recall}. It is one attempt, which fails
     * unless a majority is sure of the answer.
     */
    public CompletableFuture<byte[]> recall(byte[] request, Duration timeout) {
        int place =
                members.indexOf(leader.member()) + ThreadLocalRandom.current().nextInt(1, Math.max(2, members.size()));
        return channels.call(members.get(place % members.size()), PeerRpc.RECALL, request, timeout);
    }

    private byte[] call(PeerRpc rpc, byte[] request, Duration timeout) throws IOException {
        long deadline = System.nanoTime() + timeout.toNanos();
        try {
            return retry.call(
                    Environment.SYSTEM,
                    () -> askLeader(rpc, request, deadline),
                    Unanswered.class,
                    _ -> deadline - System.nanoTime() > 0);
        } catch (Unanswered e) {
            throw new IOException("No leader answered within %d ms (%s)".formatted(timeout.toMillis(), e.getMessage()));
        } catch (CancellationException _) {
            throw new InterruptedIOException();
        }
    }

    /** One attempt. If the member is deposed meanwhile, it goes on to the successor without a pause. */
    private byte[] askLeader(PeerRpc rpc, byte[] request, long deadline) {
        KnownLeader asked = leader;
        Duration left = Duration.ofNanos(deadline - System.nanoTime());
        if (!left.isPositive()) {
            throw new Unanswered(lastFailure);
        }
        try {
            byte[] reply = awaitUnlessDeposed(channels.call(asked.member(), rpc, request, left), asked);
            outage.answered();
            return reply;
        } catch (ExecutionException e) {
            lastFailure = asked.member().name() + ": " + e.getMessage();
            outage.failed(System.nanoTime());
            searchForLeader(members);
            // A long outage calls for more than the policy's pause.
            Environment.SYSTEM.sleep(
                    Comparators.max(Duration.ZERO, outage.pause().minus(retry.first())));
            throw new Unanswered(lastFailure);
        } catch (TimeoutException _) {
            lastFailure = asked.member().name() + " no longer leads";
            return askLeader(rpc, request, deadline);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        }
    }

    private byte[] awaitUnlessDeposed(CompletableFuture<byte[]> reply, KnownLeader asked)
            throws InterruptedException, ExecutionException, TimeoutException {
        while (true) {
            try {
                return reply.get(SEARCHES_OF_PATIENCE * searchEvery.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                if (!leader.member().equals(asked.member())) {
                    throw e;
                }
                // A hundred clients that also asked a slow leader would keep it slow.
                searchForLeader(members.stream()
                        .filter(member -> !member.equals(asked.member()))
                        .toList());
            }
        }
    }

    private void searchForLeader(List<NodeSpec> among) {
        long last = searchedAt.get();
        long now = System.nanoTime();
        if (now - last >= Comparators.max(searchEvery, outage.pause()).toNanos()
                && searchedAt.compareAndSet(last, now)) {
            for (NodeSpec member : among) {
                var _ = channels.status(member).thenAccept(status -> learn(member, status));
            }
        }
    }

    private synchronized void learn(NodeSpec member, PeerStatus status) {
        if (status.leading() && status.term() >= leader.term()) {
            leader = new KnownLeader(member, status.term());
        } else if (!status.leading() && member.equals(leader.member())) {
            leader = new KnownLeader(member, 0); // Terms start again if the whole group was wiped.
        }
    }

    @Override
    public void close() {
        channels.close();
    }
}
