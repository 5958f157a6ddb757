package io.tidewater.query.owner;

import io.micrometer.core.instrument.Counter;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.query.owner.OwnerReply.Declined;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Has a tenant's owner do a run. The second owner is asked as well if the first fails or falls silent, or, within a budget and
 * unless the run {@linkplain Owners#mustStay must stay}, if it is late. The first answer counts, and the other call is cancelled.
 */
public final class OwnerCalls {
    static final CallKind RUN = new CallKind(4, CallKind.Traffic.BRIEF);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

    /** A hundred calls may wait, and each look at one is a wake-up. */
    private static final long FIRST_LOOK_NANOS = Duration.ofMillis(25).toNanos();

    private static final long LAST_LOOK_NANOS = Duration.ofMillis(100).toNanos();

    /** Most late runs would be later still at a node that lacks their pages: so many runs earn one, and only a few can be saved up. */
    private static final int RUNS_PER_HEDGE = 128;

    private static final int MOST_SAVED_HEDGES = 32;

    /** A second owner that needs longer has much to load, and is stopped unless the first is silent. */
    private static final long LONGEST_RACE_NANOS = Duration.ofMillis(300).toNanos();

    /** Writes the request for one node. */
    public interface Request {
        /** @param whole whether the node has said that it does not know the plan */
        byte[] to(QueryPeer node, boolean whole);
    }

    private final Owners owners;
    private final Environment environment;
    private final AtomicInteger credit = new AtomicInteger();
    private final Counter hedges;
    private final long overdueNanos;

    /** @param overdue after how long a call counts towards its owner's being {@linkplain Owners#isStalled stalled} */
    public OwnerCalls(Owners owners, Duration overdue, Environment environment, Metrics metrics) {
        overdueNanos = overdue.toNanos();
        this.owners = owners;
        this.environment = environment;
        hedges = metrics.counter("owner_hedges", "Queries for which a second owner was asked.");
    }

    public OwnerReply ask(QueryPeer owner, TenantHash tenant, Request request, Cancellation cancellation) {
        if (credit.get() < RUNS_PER_HEDGE * MOST_SAVED_HEDGES) {
            credit.incrementAndGet();
        }
        try (var first = new Call(owner, tenant, request)) {
            boolean mayHedgeIfLate = true;
            while (!first.await()) {
                cancellation.check();
                if (!first.mayAnswer()
                        || (mayHedgeIfLate && first.isLate() && !owners.mustStay(tenant) && spendCredit())) {
                    mayHedgeIfLate = false;
                    Optional<OwnerReply> reply = askSecond(first, cancellation);
                    if (reply.isPresent() || !first.mayAnswer()) {
                        return reply.orElseGet(first::outcome);
                    }
                }
            }
            return first.outcome();
        }
    }

    /** Empty if the second owner has nothing to add. */
    private Optional<OwnerReply> askSecond(Call first, Cancellation cancellation) {
        hedges.increment();
        long besideFirstNanos = owners.mustStay(first.tenant) ? 0 : LONGEST_RACE_NANOS;
        try (var second = new Call(owners.second(first.tenant, first.node), first.tenant, first.request)) {
            while (!first.isAnswered()
                    && second.mayAnswer()
                    && !(first.mayAnswer() && second.elapsedNanos() > besideFirstNanos)) {
                cancellation.check();
                environment.await(CompletableFuture.anyOf(first.awaited(), second.awaited()), CHECK_INTERVAL);
                first.look();
                second.look();
            }
            return second.isAnswered() ? Optional.of(second.outcome()) : Optional.empty();
        }
    }

    private boolean spendCredit() {
        return credit.getAndUpdate(left -> left >= RUNS_PER_HEDGE ? left - RUNS_PER_HEDGE : left) >= RUNS_PER_HEDGE;
    }

    /** Its time and work are noted, for choosing owners and hedges. */
    private final class Call implements AutoCloseable {
        private final QueryPeer node;
        private final TenantHash tenant;
        private final Request request;
        private final long startNanos = environment.nanoTime();
        private CompletableFuture<byte[]> pending;
        private boolean whole;
        private boolean isOverdue;
        private @Nullable OwnerReply reply;

        Call(QueryPeer node, TenantHash tenant, Request request) {
            this.node = node;
            this.tenant = tenant;
            this.request = request;
            pending = node.call(RUN, request.to(node, false));
        }

        /** Waits a little, and returns whether it has ended in a way that no other node would better. */
        boolean await() {
            environment.await(
                    pending, Duration.ofNanos(Math.clamp(elapsedNanos() / 4, FIRST_LOOK_NANOS, LAST_LOOK_NANOS)));
            look();
            return outcome() != Declined.UNAVAILABLE;
        }

        void look() {
            if (!isOverdue && !pending.isDone() && elapsedNanos() > overdueNanos) {
                isOverdue = true;
                owners.timesOf(node).noteOverdue(tenant);
            }
            if (reply != null || !pending.isDone()) {
                return;
            }
            OwnerReply got =
                    pending.isCompletedExceptionally() ? Declined.UNAVAILABLE : OwnerReply.decode(pending.join());
            if (got == Declined.UNKNOWN_PLAN && !whole) {
                whole = true;
                pending = node.call(RUN, request.to(node, true));
                return;
            }
            reply = got;
            if (got instanceof OwnerReply.Rows rows) {
                owners.noteWork(tenant, rows.workNanos());
            }
            owners.noteTime(node, tenant, elapsedNanos(), got == Declined.UNAVAILABLE);
        }

        CompletableFuture<?> awaited() {
            return reply == null ? pending : new CompletableFuture<>();
        }

        boolean mayAnswer() {
            return reply == null && !owners.hasGone(node);
        }

        boolean isAnswered() {
            return !(outcome() instanceof Declined);
        }

        OwnerReply outcome() {
            return reply == null ? Declined.UNAVAILABLE : reply;
        }

        boolean isLate() {
            return elapsedNanos() > owners.hedgeNanos(tenant);
        }

        private long elapsedNanos() {
            return environment.nanoTime() - startNanos;
        }

        @Override
        public void close() {
            pending.cancel(false);
            if (isOverdue) {
                owners.timesOf(node).noteOverdueEnded(tenant);
            }
            if (reply == null && isLate()) {
                owners.noteTime(node, tenant, elapsedNanos(), false);
            }
        }
    }
}
