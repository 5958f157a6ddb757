package io.tidewater.consensus;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * A linearizable read that needs no leader. Each member of a majority answers from its applied state, and only if no later
 * entry in its log could change the answer. One of them has every entry that was committed before the read began, so an answer
 * that all of them give is current.
 */
record Recall(GroupConfig config, PeerChannels peers, Local local) {
    interface Local {
        /** @throws IOException if this member cannot be sure */
        byte[] recall(byte[] request) throws IOException;
    }

    CompletableFuture<byte[]> byMajority(byte[] request) throws IOException {
        byte[] own = local.recall(request);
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
