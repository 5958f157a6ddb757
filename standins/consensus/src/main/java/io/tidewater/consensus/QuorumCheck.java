package io.tidewater.consensus;

import io.tidewater.base.NodeSpec;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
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
        // A member that is not admitted may have forgotten a later term.
        var _ = majority(config, peers::status, status -> status.floor() != null && status.term() <= term)
                .thenAccept(confirmed -> {
                    if (confirmed) {
                        round.complete(null);
                    } else {
                        round.completeExceptionally(new NotLeaderException("No majority confirms term " + term, false));
                    }
                });
    }

    /** A peer counts once it has an entry of this term: one that an accepted loss left out restarts before that. */
    CompletableFuture<Boolean> witnesses() {
        return majority(
                config,
                peers::standing,
                peer -> peer.witness() && peer.status().log().term() == term);
    }

    /** Whether enough peers give the wanted answer to make a majority with this member. It waits for no others. */
    static <T> CompletableFuture<Boolean> majority(
            GroupConfig config, Function<NodeSpec, CompletableFuture<T>> question, Predicate<T> wanted) {
        if (config.majority() == 1) {
            return CompletableFuture.completedFuture(true);
        }
        var outcome = new CompletableFuture<Boolean>();
        var missing = new AtomicInteger(config.majority() - 1);
        var spare = new AtomicInteger(config.members().size() - config.majority());
        for (NodeSpec peer : config.others()) {
            var _ = question.apply(peer).whenComplete((answer, failure) -> {
                if (failure == null && wanted.test(answer)) {
                    if (missing.decrementAndGet() == 0) {
                        outcome.complete(true);
                    }
                } else if (spare.decrementAndGet() < 0) {
                    outcome.complete(false);
                }
            });
        }
        return outcome;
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
