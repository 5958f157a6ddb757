package io.tidewater.source;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.Node;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.Role;
import io.tidewater.capture.CaptureWorker;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.GroupClient;
import io.tidewater.source.replica.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Offers to capture in a busy leader's place, and does so while the leader agrees: see {@link Deputation}. */
final class Deputy implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Deputy.class);
    private static final Duration OFFER_EVERY = Duration.ofMillis(200);
    private static final RetryPolicy UNTIL_APPLIED =
            RetryPolicy.every(Duration.ofMillis(5)).atMost(200);

    /** What the deputy has done. */
    record Progress(long published, @Nullable Pending pending) {}

    record Pending(long position, long rows) {}

    record Offer(String follower, @Nullable Progress progress) {}

    /** @param position at or after every commit that was acknowledged before the offer was made */
    record Answer(boolean appointed, long position) {}

    private final LeaderDuties.Shared shared;
    private final Supplier<Optional<Replica>> following;
    private final BooleanSupplier busy;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("source-deputy").unstarted(this::run);
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile @Nullable Node capture;

    /** @param following this node's replica, while it is a healthy follower */
    Deputy(LeaderDuties.Shared shared, Supplier<Optional<Replica>> following, BooleanSupplier busy) {
        this.shared = shared;
        this.following = following;
        this.busy = busy;
    }

    void start() {
        thread.start();
    }

    Optional<Node> capture() {
        return Optional.ofNullable(capture);
    }

    private void run() {
        while (!Environment.SYSTEM.await(closed, OFFER_EVERY)) {
            try {
                following.get().filter(_ -> busy.getAsBoolean()).ifPresent(this::offerWhileNeeded);
            } catch (RuntimeException e) {
                LOG.warn("This node could not capture for the leader, which goes on itself", e);
            }
        }
    }

    private void offerWhileNeeded(Replica replica) {
        var config = shared.context().config();
        try (var leader = new GroupClient(new Group(config, config.nodes(Role.SOURCE)))) {
            while (isStillNeeded(replica)) {
                var appointment = new Appointment(leader, replica);
                if (appointment.ask(null).isPresent()) {
                    serve(appointment, replica);
                }
            }
        }
    }

    private void serve(Appointment appointment, Replica replica) {
        LOG.info("Capturing for the leader");
        try (Node worker = CaptureWorker.start(
                shared.context(), shared.store(), new LogChangeSource(replica, shared.log(), appointment))) {
            capture = worker;
            boolean wanted = true;
            while (wanted && isStillNeeded(replica)) {
                wanted = appointment.report();
            }
            capture = null;
        }
        LOG.info("Leaving capture to the leader");
    }

    /** Waits until the next offer is due. */
    private boolean isStillNeeded(Replica replica) {
        return !Environment.SYSTEM.await(closed, OFFER_EVERY)
                && following.get().equals(Optional.of(replica))
                && busy.getAsBoolean();
    }

    @Override
    public void close() {
        closed.complete(null);
        Uninterruptibles.joinUninterruptibly(thread);
    }

    /** Progress is sent by one thread, so that it arrives in order. */
    private final class Appointment implements CaptureAuthority {
        private final GroupClient leader;
        private final Replica replica;
        private final AtomicLong published = new AtomicLong();
        private volatile @Nullable Pending pending;

        Appointment(GroupClient leader, Replica replica) {
            this.leader = leader;
            this.replica = replica;
        }

        boolean report() {
            return ask(new Progress(published.get(), pending)).isPresent();
        }

        OptionalLong ask(@Nullable Progress progress) {
            byte[] offer = Json.bytes(new Offer(shared.context().self().name(), progress));
            try {
                Answer answer = Json.parse(leader.query(offer, Deputation.LONGEST_SILENCE), Answer.class);
                return answer.appointed() ? OptionalLong.of(answer.position()) : OptionalLong.empty();
            } catch (IOException e) {
                LOG.debug("The leader did not answer an offer to capture", e);
                return OptionalLong.empty();
            }
        }

        /** It also waits for this node to have those commits, or the metalog could seem to be from another history. */
        @Override
        public OptionalLong acknowledged() {
            OptionalLong position = ask(null);
            return position.isPresent() && hasApplied(position.getAsLong()) ? position : OptionalLong.empty();
        }

        private boolean hasApplied(long position) {
            return UNTIL_APPLIED.poll(
                    Environment.SYSTEM, () -> replica.state().head().position() >= position, applied -> applied);
        }

        @Override
        public boolean isLocal() {
            return false;
        }

        /** The leader has checked it. If this node finds otherwise it publishes nothing, and is dismissed. */
        @Override
        public void historyChecked(boolean same) {}

        @Override
        public void published(long position) {
            published.accumulateAndGet(position, Math::max);
        }

        @Override
        public void captured(long position, long pendingRows) {
            pending = new Pending(position, pendingRows);
        }
    }
}
