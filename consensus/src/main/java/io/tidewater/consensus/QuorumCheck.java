package io.tidewater.consensus;

import io.tidewater.base.NodeSpec;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Proves that no later term had a leader when the check was requested. One round runs at a time, and a request waits
 * for the next round to start, because answers to the current one may be older than the request.
 *
 * <p>Ratis's own read index is not used: it skips the round while the commit index stands still, so a deposed leader
 * would answer.
 */
final class QuorumCheck {
    private final GroupConfig config;
    private final PeerChannels peers;
    private final long term;
    private boolean running;
    private @Nullable CompletableFuture<Void> next;

    QuorumCheck(GroupConfig config, PeerChannels peers, long term) {
        this.config = config;
        this.peers = peers;
        this.term = term;
    }

    CompletableFuture<Void> request() {
        if (config.majority() == 1) {
            return CompletableFuture.completedFuture(null);
        }
        var round = new CompletableFuture<Void>();
        synchronized (this) {
            if (running) {
                if (next == null) {
                    next = round;
                }
                return next;
            }
            running = true;
        }
        run(round);
        return round;
    }

    private void run(CompletableFuture<Void> round) {
        var _ = round.whenComplete((_, _) -> runNext());
        var missing = new AtomicInteger(config.majority() - 1);
        var spare = new AtomicInteger(config.members().size() - config.majority());
        for (NodeSpec peer : config.others()) {
            var _ = peers.status(peer).whenComplete((status, failure) -> {
                // A member that is not admitted may have forgotten a later term.
                if (failure == null && status.floor() != null && status.term() <= term) {
                    if (missing.decrementAndGet() == 0) {
                        round.complete(null);
                    }
                } else if (spare.decrementAndGet() < 0) {
                    round.completeExceptionally(new NotLeaderException("No majority confirms term " + term, false));
                }
            });
        }
    }

    private void runNext() {
        CompletableFuture<Void> round;
        synchronized (this) {
            round = next;
            next = null;
            running = round != null;
        }
        if (round != null) {
            run(round);
        }
    }
}
