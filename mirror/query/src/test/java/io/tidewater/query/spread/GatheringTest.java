package io.tidewater.query.spread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.tidewater.base.Environment;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.IncomingCall;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.query.owner.OwnerReply;
import io.tidewater.query.owner.OwnerReply.Declined;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.share.KeyGrid;
import io.tidewater.testkit.SeededEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Time passes only while a gathering waits. A share's state is its slots. */
class GatheringTest {
    private enum Manner {
        ANSWERS,
        FAILS,
        DECLINES,
        PAUSED,
        SLOW,
        OVERFLOWS
    }

    private final Environment environment = new SeededEnvironment(1);
    private final List<Peer> peers = IntStream.range(1, 6).mapToObj(Peer::new).toList();
    private final Crew crew = new Crew(
            "query-0",
            new QueryPeers() {
                @Override
                public List<QueryPeer> connected() {
                    return List.copyOf(peers);
                }

                @Override
                public void offer(CallKind kind, Executor threads, Function<IncomingCall, byte[]> handler) {}
            },
            environment::nanoTime);
    private final List<CompletableFuture<OwnerReply>> calls = new ArrayList<>();

    private static final class Peer implements QueryPeer {
        final int number;
        Manner manner = Manner.ANSWERS;
        int asked;

        Peer(int number) {
            this.number = number;
        }

        @Override
        public String name() {
            return "query-" + number;
        }

        @Override
        public Health health() {
            return manner == Manner.PAUSED ? Health.SILENT : Health.PROMPT;
        }

        @Override
        public Standing standing() {
            return Standing.WHOLE;
        }

        @Override
        public Duration roundTrip() {
            return Duration.ZERO;
        }

        @Override
        public CompletableFuture<byte[]> call(CallKind kind, byte[] request) {
            throw new UnsupportedOperationException();
        }
    }

    private static OwnerReply stateOf(long slots) {
        return new OwnerReply.Folded(Longs.toByteArray(slots), 0);
    }

    private Gathering.Outcome gather(Cancellation statement) {
        List<BooleanSupplier> lateReplies = new ArrayList<>();
        var workers = new Gathering.Workers() {
            @Override
            public CompletableFuture<OwnerReply> ask(QueryPeer node, long slots) {
                var peer = (Peer) node;
                var reply = new CompletableFuture<OwnerReply>();
                peer.asked++;
                calls.add(reply);
                switch (peer.manner) {
                    case ANSWERS -> reply.complete(stateOf(slots));
                    case FAILS -> reply.completeExceptionally(new IOException());
                    case DECLINES -> reply.complete(Declined.UNAVAILABLE);
                    case OVERFLOWS -> reply.complete(Declined.TOO_LARGE);
                    case PAUSED -> {}
                    case SLOW -> {
                        long due = environment.nanoTime()
                                + Duration.ofMillis(100L * peer.number).toNanos();
                        lateReplies.add(() -> environment.nanoTime() >= due && reply.complete(stateOf(slots)));
                    }
                }
                return reply;
            }

            @Override
            public OwnerReply computeHere(long slots, Cancellation needless) {
                needless.check();
                return stateOf(slots);
            }
        };
        return new Gathering(crew, crew.working(), workers, environment)
                .run(statement.and(() -> lateReplies.removeIf(BooleanSupplier::getAsBoolean)));
    }

    private void assertEachSlotComesOnce() {
        Gathering.Outcome outcome = gather(Cancellation.NONE);
        List<Long> slots = outcome.shares().stream()
                .map(share -> Longs.fromByteArray(share.state()))
                .toList();

        assertThat(outcome.stop()).isEmpty();
        assertThat(slots.stream().mapToInt(Long::bitCount).sum()).isEqualTo(KeyGrid.SLOTS);
        assertThat(slots.stream().reduce(0L, (one, other) -> one | other)).isEqualTo(KeyGrid.ALL_SLOTS);
        assertThat(calls).allMatch(CompletableFuture::isDone);
    }

    @Test
    void eachPeerGetsOneCall() {
        assertEachSlotComesOnce();

        assertThat(peers).allMatch(peer -> peer.asked == 1);
    }

    @Test
    void eachSlotComesOnceWhateverThePeersDo() {
        var random = new Random(1);
        for (int round = 0; round < 500; round++) {
            peers.forEach(peer -> peer.manner = Manner.values()[Math.max(0, random.nextInt(-3, 5))]);
            assertEachSlotComesOnce();
        }
    }

    @Test
    void aPausedPeerIsWaitedForOnlyOnce() {
        peers.getFirst().manner = Manner.PAUSED;
        assertEachSlotComesOnce();
        assertEachSlotComesOnce();
        long before = environment.nanoTime();

        assertEachSlotComesOnce();

        assertThat(environment.nanoTime()).isEqualTo(before);
    }

    @Test
    void aSlowPeerLosesItsShareAndThenRests() {
        peers.getLast().manner = Manner.SLOW;

        assertEachSlotComesOnce();
        assertEachSlotComesOnce();

        assertThat(peers.getLast().asked).isOne();
    }

    @Test
    void latenessAllAroundAddsFewCalls() {
        peers.get(3).manner = Manner.SLOW;
        peers.get(4).manner = Manner.SLOW;

        for (int round = 0; round < 320; round++) {
            assertEachSlotComesOnce();
        }

        assertThat(calls).hasSizeLessThanOrEqualTo(320 * 5 * 11 / 10);
    }

    @Test
    void aShareThatIsTooLargeEndsItAndStopsTheOthers() {
        peers.getFirst().manner = Manner.OVERFLOWS;
        peers.getLast().manner = Manner.PAUSED;

        assertThat(gather(Cancellation.NONE).stop()).contains(Declined.TOO_LARGE);
        assertThat(calls).allMatch(CompletableFuture::isDone);
    }

    @Test
    void cancellingTheStatementStopsItsShares() {
        peers.forEach(peer -> peer.manner = Manner.PAUSED);

        assertThatThrownBy(() -> gather(() -> {
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
        assertThat(calls).hasSize(5).allMatch(CompletableFuture::isCancelled);
    }
}
