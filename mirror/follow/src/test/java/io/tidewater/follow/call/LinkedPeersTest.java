package io.tidewater.follow.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.PortClaims;
import io.tidewater.base.Role;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.CallKind.Traffic;
import io.tidewater.base.peer.IncomingCall;
import io.tidewater.base.peer.PeerAddress;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.Standing;
import io.tidewater.follow.agree.Member;
import io.tidewater.follow.agree.Membership;
import io.tidewater.follow.agree.Note;
import io.tidewater.follow.agree.PeerLinks;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.follow.agree.PeerTls;
import io.tidewater.objects.ObjectStore;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkedPeersTest {
    private static final CallKind ECHO = new CallKind(1, Traffic.BRIEF);
    private static final CallKind BULK_ECHO = new CallKind(2, Traffic.BULK);
    private static final CallKind ENDLESS = new CallKind(3, Traffic.BRIEF);

    private record Node(PeerPort port, LinkedPeers peers) {
        void close() {
            peers.close();
            port.close();
        }

        QueryPeer onlyPeer() {
            Eventually.until("the peer is connected", () -> peers.connected().size() == 1);
            return peers.connected().getFirst();
        }
    }

    private final ObjectStore bucket = new MemoryStore();
    private final List<Node> started = new ArrayList<>();
    private final CompletableFuture<IncomingCall> endless = new CompletableFuture<>();
    private final CompletableFuture<byte[]> testEnded = new CompletableFuture<>();
    private ClusterConfig config;

    @BeforeEach
    void describeCluster(@TempDir Path folder) {
        config = ClusterConfig.generate(TestNodes.onLoopback(Role.QUERY, 3, folder), Map.of());
    }

    @AfterEach
    void stopNodes() {
        testEnded.complete(new byte[0]);
        started.forEach(Node::close);
    }

    @Test
    void eachOfManyCallsAtOnceGetsItsOwnReplyWhileAnotherHangs() {
        Node caller = start(0, 0, 1);
        var _ = start(1, 0, 1);
        QueryPeer peer = caller.onlyPeer();
        var hanging = peer.call(ENDLESS, new byte[0]);
        byte[] large = new byte[8 << 20];
        new Random(1).nextBytes(large);
        var bulk = peer.call(BULK_ECHO, large);
        var replies = IntStream.range(0, 2000)
                .mapToObj(i -> peer.call(ECHO, Ints.toByteArray(i)))
                .toList();

        assertThat(replies.stream().map(reply -> Ints.fromByteArray(reply.join())))
                .containsExactlyElementsOf(IntStream.range(0, 2000).boxed().toList());
        assertThat(bulk.join()).isEqualTo(large);
        assertThat(hanging).isNotDone();
        assertThatThrownBy(peer.call(new CallKind(9, Traffic.BRIEF), new byte[0])::join)
                .hasCauseInstanceOf(IOException.class)
                .hasMessageContaining("no calls of kind 9");
    }

    @Test
    void cancellingACallReachesItsHandler() {
        Node caller = start(0, 0, 1);
        var _ = start(1, 0, 1);
        var reply = caller.onlyPeer().call(ENDLESS, new byte[0]);
        assertThat(endless.join().isCancelled()).isFalse();
        reply.cancel(false);
        Eventually.until("the call is cancelled", endless.join()::isCancelled);
    }

    @Test
    void callsToANodeThatStopsFailAndItsSuccessorIsConnected() {
        Node caller = start(0, 0, 1);
        Node callee = start(1, 0, 1);
        QueryPeer first = caller.onlyPeer();
        var reply = first.call(ENDLESS, new byte[0]);
        callee.close();
        assertThatThrownBy(reply::join).hasCauseInstanceOf(IOException.class);
        assertThat(first.takesWork()).isFalse();
        Eventually.until("the peer is gone", () -> caller.peers.connected().isEmpty());

        start(1, 0, 1).peers.announce(() -> new Standing(true, 7, 3));
        Eventually.until(
                "its standing is known", () -> caller.onlyPeer().standing().equals(new Standing(true, 7, 3)));
    }

    @Test
    void nodesFindThoseThatTheirFilesDoNotList() {
        for (Node node : List.of(start(0, 0), start(1, 0, 1), start(2, 0, 2))) {
            Eventually.until(
                    "both others are connected", () -> node.peers.connected().size() == 2);
            assertThat(node.peers.known()).hasSize(2);
        }
    }

    @Test
    void aNodeThatTakesNoCallsIsAbsentUntilItIsUpgraded() {
        Node caller;
        try (var old =
                new PeerPort(new NodeContext(config, config.nodes().get(1), false, Environment.SYSTEM), bucket)) {
            var hungUp = new CompletableFuture<Void>();
            old.offer(LinkedPeers.GREETING, (_, _) -> hungUp.complete(null));
            old.serve(note -> note);
            caller = start(0, 0, 1);
            hungUp.join();
            assertThat(caller.peers.connected()).isEmpty();
        }
        var _ = start(1, 0, 1);
        assertThat(caller.onlyPeer().call(ECHO, new byte[] {7}).join()).containsExactly(7);
    }

    @Test
    void aNodeOfAnotherClusterIsRefused() {
        var _ = start(0, 0);
        var tls = ClusterTls.forClient(ClusterConfig.generate(config.nodes(), Map.of()))
                .context();
        var stranger =
                new Introduction(PeerAddress.of(config.nodes().get(1)), Traffic.BRIEF, Standing.WHOLE, List.of());
        assertThatThrownBy(() -> new CallingEnd(
                        PeerAddress.of(config.nodes().getFirst()), new PeerTls(tls, config, bucket), stranger))
                .isInstanceOf(IOException.class);
    }

    @Test
    void aNodeThatReachesTheBucketByAnotherAddressIsAPeer() {
        Node first = start(0, 0);
        Node second = start(config.withSettings(Map.of("store.endpoint", "http://127.0.0.1:1")), bucket, 1, 0, 1);

        assertThat(second.onlyPeer().call(ECHO, new byte[] {7}).join()).containsExactly(7);
        assertThat(first.onlyPeer().call(ECHO, new byte[] {8}).join()).containsExactly(8);
        assertThat(bucket.list("", "", 10)).isEmpty();
    }

    @Test
    void aNodeOnACopyOfTheBucketCallsNoneOfTheOriginal() {
        Node original = start(0, 0);
        Node copy = start(config.withSettings(Map.of("store.url", "s3://copy")), new MemoryStore(), 1, 0, 1);
        Member member = original.port.self();

        assertThatThrownBy(() -> copy.port
                        .peers()
                        .call(member, new Note(copy.port.self(), Membership.NONE, false, List.of()))
                        .join())
                .hasRootCauseMessage("It reads another bucket");
        assertThatThrownBy(() -> new CallingEnd(
                        PeerAddress.of(config.nodes().getFirst()),
                        copy.port.tls(),
                        new Introduction(
                                PeerAddress.of(config.nodes().get(1)), Traffic.BRIEF, Standing.WHOLE, List.of())))
                .hasMessage("It reads another bucket");
        assertThat(original.peers.known()).isEmpty();
        try (var links = new PeerLinks(copy.port.tls())) {
            assertThat(links.mayBeRunning(member)).isFalse();
        }
    }

    private Node start(int index, int... listed) {
        return start(config, bucket, index, listed);
    }

    private Node start(ClusterConfig own, ObjectStore store, int index, int... listed) {
        List<NodeSpec> file = IntStream.of(listed).mapToObj(config.nodes()::get).toList();
        var context = new NodeContext(own.withNodes(file), config.nodes().get(index), false, Environment.SYSTEM);
        // A listener keeps its port until its thread has woken.
        Eventually.until(
                "the port is free",
                () -> PortClaims.isFree(context.self().host(), context.self().peerPort()));
        var port = new PeerPort(context, store);
        var peers = new LinkedPeers(context, port);
        peers.offer(ECHO, Environment.SYSTEM.io(), IncomingCall::request);
        peers.offer(BULK_ECHO, Environment.SYSTEM.io(), IncomingCall::request);
        peers.offer(ENDLESS, Environment.SYSTEM.io(), call -> {
            endless.complete(call);
            return testEnded.join();
        });
        port.serve(note -> note);
        started.add(new Node(port, peers));
        return started.getLast();
    }
}
