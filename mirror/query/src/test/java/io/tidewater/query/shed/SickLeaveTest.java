package io.tidewater.query.shed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.IncomingCall;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SickLeaveTest {
    private final List<Node> nodes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 8})
    void oneSlowNodeStandsAsideAfterASecondAndReturnsOnceItIsWell(int size) {
        Node node = start(size);
        node.slow = true;

        assertThat(ticksUntil(node, true)).isEqualTo(5);
        assertThat(onLeaveWithin(100)).containsOnly(node).hasSize(100);
        node.slow = false;
        assertThat(ticksUntil(node, false)).isBetween(15, 20);
    }

    @Test
    void aRelapseDoublesTheLeave() {
        Node node = start(2);
        List<Integer> leaves = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            node.slow = true;
            assertThat(ticksUntil(node, true)).isEqualTo(5);
            node.slow = false;
            leaves.add(ticksUntil(node, false));
        }

        assertThat(leaves).containsExactly(18, 33, 63, 123, 123);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8})
    void nobodyStandsAsideIfAllAreSlow(int size) {
        var _ = start(size);
        nodes.forEach(node -> node.slow = true);

        assertThat(onLeaveWithin(100)).isEmpty();
    }

    @Test
    void aSlowNodeTakesClientsAgainOnceItsPeerCannot() {
        Node node = start(2);
        node.slow = true;
        assertThat(ticksUntil(node, true)).isEqualTo(5);

        nodes.getLast().serving = false;

        assertThat(ticksUntil(node, false)).isLessThan(20);
    }

    @Test
    void aNodeThatIsCutOffKeepsItsClients() {
        Node node = start(3);
        node.slow = true;
        nodes.forEach(each -> each.answers = false);

        assertThat(onLeaveWithin(100)).isEmpty();
    }

    @Test
    void aBusyDiskSendsNoClientsAwayAndTakesNoneEither() {
        Node node = start(2);
        node.slow = true;
        node.symptom = Symptom.SYNC;
        assertThat(onLeaveWithin(50)).isEmpty();

        nodes.getLast().slow = true;

        assertThat(onLeaveWithin(50)).isEmpty();
    }

    @Test
    void anIdlePeerOnTheSameBusyMachineTakesNoClients() {
        Node node = start(2);
        node.slow = true;
        node.symptom = Symptom.BEHIND;
        nodes.forEach(each -> each.machineLoad = 1);
        assertThat(onLeaveWithin(50)).isEmpty();

        nodes.getLast().machineLoad = 0.7;

        assertThat(onLeaveWithin(50)).containsOnly(node);
    }

    @Test
    void aNodeThatIsSlowFromItsOwnLoadNeitherSendsClientsNorTakesAny() {
        Node node = start(2);
        node.slow = true;
        node.ownLoad = 0.8;
        assertThat(onLeaveWithin(50)).isEmpty();

        nodes.getLast().slow = true;

        assertThat(onLeaveWithin(50)).isEmpty();
    }

    @Test
    void aSlowStartIsNoSickness() {
        Node node = start(2);
        node.slow = true;
        node.serving = false;
        assertThat(onLeaveWithin(50)).isEmpty();

        node.slow = false;
        node.serving = true;

        assertThat(onLeaveWithin(50)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 8})
    void twoNodesAreNeverOnLeaveTogether(int size) {
        var _ = start(size);
        var random = new Random(size);
        int leaves = 0;
        for (int tick = 0; tick < 20_000; tick++) {
            nodes.forEach(node -> node.slow ^= random.nextInt(node.slow ? 20 : 200) == 0);
            List<Node> onLeave = onLeaveWithin(1);
            assertThat(onLeave).hasSizeLessThan(2);
            leaves += onLeave.size();
        }
        assertThat(leaves).isGreaterThan(1000);
    }

    private Node start(int size) {
        while (nodes.size() < size) {
            nodes.add(new Node("query-" + nodes.size()));
        }
        assertThat(onLeaveWithin(10)).isEmpty();
        return nodes.getFirst();
    }

    private int ticksUntil(Node node, boolean onLeave) {
        int ticks = 1;
        while (ticks < 1000 && onLeaveWithin(1).contains(node) != onLeave) {
            ticks++;
        }
        return ticks;
    }

    /** Each node once for each tick. */
    private List<Node> onLeaveWithin(int ticks) {
        List<Node> onLeave = new ArrayList<>();
        for (int i = 0; i < ticks; i++) {
            for (Node node : nodes) {
                if (!node.leave.tick(node.symptoms(), node.serving).isEmpty()) {
                    onLeave.add(node);
                }
            }
        }
        return onLeave;
    }

    private final class Node implements QueryPeer, QueryPeers {
        final String name;
        final SickLeave leave;

        @Nullable
        Function<IncomingCall, byte[]> handler;

        Symptom symptom = Symptom.DISK;
        boolean slow;
        boolean serving = true;
        boolean answers = true;
        double ownLoad;
        double machineLoad;

        Node(String name) {
            this.name = name;
            leave = new SickLeave(name, this);
        }

        Set<Symptom> symptoms() {
            return SymptomWatch.underLoad(slow ? Set.of(symptom) : Set.of(), ownLoad, machineLoad);
        }

        @Override
        public List<QueryPeer> connected() {
            return List.copyOf(nodes.stream().filter(node -> !node.equals(this)).toList());
        }

        @Override
        public void offer(CallKind kind, Executor threads, Function<IncomingCall, byte[]> offered) {
            handler = offered;
        }

        @Override
        public CompletableFuture<byte[]> call(CallKind kind, byte[] request) {
            var call = new IncomingCall() {
                @Override
                public byte[] request() {
                    return request;
                }

                @Override
                public boolean isCancelled() {
                    return false;
                }
            };
            return answers
                    ? CompletableFuture.completedFuture(requireNonNull(handler).apply(call))
                    : new CompletableFuture<>();
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public Health health() {
            return Health.PROMPT;
        }

        @Override
        public Standing standing() {
            return Standing.WHOLE;
        }

        @Override
        public Duration roundTrip() {
            return Duration.ZERO;
        }
    }
}
