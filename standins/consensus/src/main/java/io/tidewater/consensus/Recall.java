package io.tidewater.consensus;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A linearizable read that needs no leader. Each member of a majority answers from its applied state, and only if no later
 * entry in its log could change the answer. One of them has every entry that was committed before the read began, so an answer
 * that all of them give is current.
 */
final class Recall {
    interface Local {
        /** @throws IOException if this member cannot be sure */
        byte[] recall(byte[] request) throws IOException;
    }

    private final GroupConfig config;
    private final PeerChannels peers;
    private final Local local;
    private final Lock turn = new ReentrantLock();

    Recall(GroupConfig config, PeerChannels peers, Local local) {
        this.config = config;
        this.peers = peers;
        this.local = local;
    }

    /** One at a time: the log's lock is fair, so appending or applying each entry would wait for all who read it. */
    byte[] alone(byte[] request) throws IOException {
        if (!Uninterruptibles.tryLockUninterruptibly(turn, config.group().electionTimeout())) {
            throw new IOException("This member is busy");
        }
        try {
            return local.recall(request);
        } finally {
            turn.unlock();
        }
    }

    CompletableFuture<byte[]> byMajority(byte[] request) throws IOException {
        byte[] own = alone(request);
        return QuorumCheck.majority(
                        config,
                        peer -> peers.call(
                                peer,
                                PeerRpc.RECALL_ALONE,
                                request,
                                config.group().electionTimeout()),
                        theirs -> Arrays.equals(theirs, own))
                .thenCompose(agrees -> agrees
                        ? CompletableFuture.completedFuture(own)
                        : CompletableFuture.failedFuture(new IOException("No majority recalls the same")));
    }
}
