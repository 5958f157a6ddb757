package io.tidewater.query.spread;

import io.tidewater.base.peer.QueryPeer;
import io.tidewater.engine.admission.Delays;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.executor.operator.TooLarge;
import io.tidewater.pgsql.PgException;
import io.tidewater.query.owner.OwnerReply;
import io.tidewater.query.owner.OwnerReply.Declined;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.RunReport;
import io.tidewater.query.spread.Rounds.Round;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.share.KeyGrid;
import io.tidewater.scan.share.ScanSizes;
import io.tidewater.table.codec.ByteOutput;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Takes one run through its rounds, and computes the rest here. */
final class SpreadRun {
    /** A larger state would be sent to every node that needs it. */
    private static final int MOST_GIVEN_BYTES = 4 << 20;

    /** What a share costs however few its rows are. */
    private static final long SHARE_NANOS = Duration.ofMillis(1).toNanos();

    /** How it has ended. */
    sealed interface Ending {
        /** @param wasNeedless whether one node would have been as quick */
        record Answered(HeldRows rows, boolean wasNeedless) implements Ending {}

        /** @param wouldRecur whether runs like it would be given up too */
        record GivenUp(boolean wouldRecur) implements Ending {}
    }

    private final Spreading node;
    private final Divisible plan;
    private final BoundQuery query;
    private final ScanSizes sizes;
    private final Map<String, QueryPeer> working;
    private final ShareRun here;
    private final Map<Integer, List<byte[]>> states = new HashMap<>();
    private long sharesNanos;

    SpreadRun(Spreading node, Divisible plan, BoundQuery query, ScanSizes sizes, Map<String, QueryPeer> working) {
        this.node = node;
        this.plan = plan;
        this.query = query;
        this.sizes = sizes;
        this.working = working;
        here = new ShareRun(node.engine, plan, query);
    }

    /** @throws PgException if a node is overloaded, or this one's work fails */
    Ending run(List<Round> rounds) {
        try {
            for (Round round : rounds) {
                OwnerReply stop = gather(round).orElse(null);
                if (stop instanceof OwnerReply.Failure(PgException error)) {
                    throw error;
                } else if (stop != null) {
                    return new Ending.GivenUp(stop == Declined.TOO_LARGE);
                }
            }
            long before = query.running().workNanos();
            HeldRows rows = here.finish(
                    states, (long) Rounds.work(sizes.among(plan.divisions().scansOfRest(states.keySet()))));
            long merging = query.running().workNanos() - before;
            return rows == null
                    ? new Ending.GivenUp(true)
                    : new Ending.Answered(rows, sharesNanos < merging + (1 + working.size()) * SHARE_NANOS);
        } catch (TooLarge _) {
            return new Ending.GivenUp(true);
        }
    }

    private Optional<OwnerReply> gather(Round round) {
        int step = plan.division(round.division()).step();
        Map<Integer, byte[]> given = new HashMap<>();
        for (int below : states.keySet()) {
            if (plan.divisions().reads(step, below)) {
                byte[] state = here.merge(below, Objects.requireNonNull(states.get(below)));
                if (state == null || state.length > MOST_GIVEN_BYTES) {
                    return Optional.of(Declined.TOO_LARGE);
                }
                given.put(below, state);
            }
        }
        var whole = new Share(
                plan.fingerprint(),
                round.division(),
                sizes.grid(plan.byKey(plan.division(round.division()))),
                (long) round.divided(),
                (long) round.heldRows(),
                given,
                KeyGrid.ALL_SLOTS);
        RunningQuery running = query.running();
        Gathering.Outcome outcome = node.engine.whileSpread(
                running, () -> new Gathering(node.crew, working, new Workers(whole), node.environment).run(running));
        long nanos = outcome.shares().stream()
                .mapToLong(OwnerReply.Folded::workNanos)
                .sum();
        sharesNanos += nanos;
        query.report()
                .ifPresent(report -> outcome.done()
                        .forEach(done -> report.addShare(new RunReport.Share(
                                done.node(),
                                whole.of(done.slots()).fraction(),
                                Duration.ofNanos(done.share().workNanos()),
                                done.share().state().length,
                                done.share().steps()))));
        running.noteEndedShares(nanos);
        outcome.shares().stream()
                .map(OwnerReply.Folded::delays)
                .max(Comparator.comparingLong(Delays::totalNanos))
                .ifPresent(running::noteDelaysOfOwner);
        states.put(step, outcome.shares().stream().map(OwnerReply.Folded::state).toList());
        return outcome.stop();
    }

    private final class Workers implements Gathering.Workers {
        private final Share whole;

        Workers(Share whole) {
            this.whole = whole;
        }

        @Override
        public CompletableFuture<OwnerReply> ask(QueryPeer peer, long slots) {
            var reply = new CompletableFuture<OwnerReply>();
            call(peer, slots, false, reply);
            return reply;
        }

        /** A node that lacks the plan is sent it at once, while this one may be busy with its own share. */
        @SuppressWarnings("FutureReturnValueIgnored") // Those stages only pass outcomes on.
        private void call(QueryPeer peer, long slots, boolean withPlan, CompletableFuture<OwnerReply> reply) {
            var request = new ByteOutput();
            request.writeSized(query.forPeers().orElseThrow().to(peer, withPlan));
            whole.of(slots).writeTo(request);
            CompletableFuture<byte[]> call = peer.call(Spreading.SHARE, request.toByteArray());
            reply.whenComplete((_, _) -> call.cancel(false));
            call.thenApply(OwnerReply::decode)
                    .thenAccept(answer -> {
                        if (answer == Declined.UNKNOWN_PLAN && !withPlan) {
                            call(peer, slots, true, reply);
                        } else {
                            reply.complete(answer);
                        }
                    })
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            reply.completeExceptionally(failure);
                        }
                    });
        }

        @Override
        public OwnerReply computeHere(long slots, Cancellation needless) {
            return node.fold(plan, query.as(query.running().part(needless)), whole.of(slots));
        }
    }
}
