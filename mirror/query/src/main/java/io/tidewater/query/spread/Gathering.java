package io.tidewater.query.spread;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidewater.base.Environment;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.query.owner.OwnerReply;
import io.tidewater.query.owner.OwnerReply.Declined;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.share.KeyGrid;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Has the query nodes compute one round, on the calling thread. Each gets one call, for all its slots.
 *
 * <pre>
 * a peer fails, declines or falls silent   its slots are dealt among the others, and after a second failure to this node
 * a peer is far later than most            the same, within a budget. It goes on, and whoever ends first counts.
 * a share meets an error, or is too large  that is the outcome
 * </pre>
 */
final class Gathering {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

    /** A share is late after this, and so many times as long as half of the nodes have taken. */
    private static final long GRACE_NANOS = Duration.ofMillis(250).toNanos();

    private static final int SLOWNESS = 4;

    /** How shares are computed. */
    interface Workers {
        CompletableFuture<OwnerReply> ask(QueryPeer peer, long slots);

        /** @param needless throws once a peer has given the same slots, or has failed the query */
        OwnerReply computeHere(long slots, Cancellation needless);
    }

    /** @param stop the reply that has ended it early, if one has */
    record Outcome(List<Done> done, Optional<OwnerReply> stop) {
        List<OwnerReply.Folded> shares() {
            return Lists.transform(done, Done::share);
        }
    }

    record Done(String node, long slots, OwnerReply.Folded share) {}

    private static final class Needless extends RuntimeException {
        private static final long serialVersionUID = 1;

        Needless() {
            super(null, null, false, false);
        }
    }

    private final class Call {
        final QueryPeer peer;
        final long slots;
        final boolean isSecond;
        final CompletableFuture<OwnerReply> reply;
        final CompletableFuture<Long> nanos;
        final long startNanos = environment.nanoTime();
        boolean isReplaced;

        Call(QueryPeer peer, long slots, boolean isSecond) {
            this.peer = peer;
            this.slots = slots;
            this.isSecond = isSecond;
            reply = workers.ask(peer, slots);
            nanos = reply.handle((_, _) -> environment.nanoTime() - startNanos);
        }

        OwnerReply outcome() {
            return reply.state() == Future.State.SUCCESS ? reply.resultNow() : Declined.UNAVAILABLE;
        }
    }

    private final Crew crew;
    private final Workers workers;
    private final Environment environment;
    private final Map<String, QueryPeer> working;
    private final List<Call> open = new ArrayList<>();
    private final List<Long> times = new ArrayList<>();

    /** By their slots. A later share's are among those of an earlier one, or apart from them. */
    private final Map<Long, Done> shares = new LinkedHashMap<>();

    private final Deque<Long> own = new ArrayDeque<>();
    private long covered;
    private @Nullable OwnerReply stop;

    /** @param working the peers that may be asked */
    Gathering(Crew crew, Map<String, QueryPeer> working, Workers workers, Environment environment) {
        this.crew = crew;
        this.working = new HashMap<>(working);
        this.workers = workers;
        this.environment = environment;
    }

    Outcome run(Cancellation statement) {
        crew.noteRound();
        try {
            start(Dealing.of(KeyGrid.ALL_SLOTS, Sets.union(crew.members(), present()), present()), false);
            while (covered != KeyGrid.ALL_SLOTS && stop == null) {
                statement.check();
                if (own.isEmpty()) {
                    CompletableFuture<?> any = CompletableFuture.anyOf(
                            open.stream().map(call -> call.nanos).toArray(CompletableFuture[]::new));
                    environment.await(any, CHECK_INTERVAL);
                } else {
                    computeHere(own.remove());
                }
                look();
            }
            return new Outcome(List.copyOf(shares.values()), Optional.ofNullable(stop));
        } finally {
            open.forEach(call -> call.reply.cancel(false));
        }
    }

    private Set<String> present() {
        return Sets.union(working.keySet(), Set.of(crew.self));
    }

    private void start(Map<String, Long> dealt, boolean isSecond) {
        dealt.forEach((name, slots) -> {
            QueryPeer peer = working.get(name);
            if (peer == null) {
                own.add(slots);
            } else {
                open.add(new Call(peer, slots, isSecond));
            }
        });
    }

    private void computeHere(long slots) {
        List<Call> rivals =
                open.stream().filter(call -> (slots & ~call.slots) == 0).toList();
        List<Call> others = List.copyOf(open);
        Cancellation needless = () -> {
            for (Call rival : rivals) {
                if (rival.outcome() instanceof OwnerReply.Folded) {
                    throw new Needless();
                }
            }
            for (Call call : others) {
                if (call.outcome() instanceof OwnerReply.Failure) {
                    throw new Needless();
                }
            }
        };
        try {
            long start = environment.nanoTime();
            OwnerReply reply = (slots & ~covered) == 0 ? null : workers.computeHere(slots, needless);
            if (reply instanceof OwnerReply.Folded share) {
                times.add(environment.nanoTime() - start);
                accept(crew.self, slots, share);
            } else {
                stop = reply;
            }
        } catch (Needless _) {
            // The next look finds that reply.
        }
    }

    private void accept(String node, long slots, OwnerReply.Folded share) {
        if ((slots & ~covered) != 0) {
            shares.keySet().removeIf(others -> (others & slots) != 0);
            shares.put(slots, new Done(node, slots, share));
            covered |= slots;
        }
    }

    private void look() {
        List<Call> failed = new ArrayList<>();
        for (Call call : List.copyOf(open)) {
            if (call.nanos.isDone()) {
                open.remove(call);
                switch (call.outcome()) {
                    case OwnerReply.Folded share -> {
                        times.add(call.nanos.join());
                        accept(call.peer.name(), call.slots, share);
                    }
                    case Declined reason when reason != Declined.TOO_LARGE -> failed.add(call);
                    case OwnerReply other -> stop = other;
                }
            }
        }
        for (Call call : List.copyOf(open)) {
            if ((call.slots & ~covered) == 0) {
                open.remove(call);
                call.reply.cancel(false);
                if (call.isReplaced && call.peer.health() != QueryPeer.Health.SILENT) {
                    crew.noteLostRace(call.peer);
                }
            } else if (!call.isReplaced && (crew.isLost(call.peer) || (isLate(call) && crew.spendOnRace()))) {
                failed.add(call);
            }
        }
        failed.forEach(call -> working.remove(call.peer.name()));
        for (Call call : failed) {
            if (!call.isReplaced && (call.slots & ~covered) != 0 && stop == null) {
                call.isReplaced = true;
                start(call.isSecond ? Map.of(crew.self, call.slots) : Dealing.of(call.slots, present()), true);
            }
        }
    }

    private boolean isLate(Call call) {
        if (call.isSecond || times.size() < open.size() || !own.isEmpty()) {
            return false;
        }
        long usual = times.stream().sorted().toList().get(times.size() / 2);
        return environment.nanoTime() - call.startNanos > GRACE_NANOS + SLOWNESS * usual;
    }
}
