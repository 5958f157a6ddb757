package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerChannelsTest {
    private static final Duration HANDSHAKE = Duration.ofSeconds(5);

    @Test
    void aPeerWhoseFirstHandshakeIsSlowIsReached(@TempDir Path directory) throws IOException {
        try (var group = new TestGroup(directory, 1, Long.MAX_VALUE);
                var relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            group.startAll();
            NodeSpec member = group.group.members().getFirst();
            Thread.startVirtualThread(() -> relaySlowly(relay, member));
            int port = relay.getLocalPort() - (member.peerPort() - member.port());
            var relayed = new NodeSpec(member.name(), member.role(), member.host(), port, member.dataDir());
            ClusterConfig cluster = group.group.cluster();
            try (var channels = new PeerChannels(new Group(cluster, List.of(relayed)), ClusterTls.forClient(cluster))) {
                until(
                        "it answers",
                        () -> PeerChannels.await(channels.status(relayed)).isPresent());
            }
        }
    }

    private static void relaySlowly(ServerSocket relay, NodeSpec member) {
        try (Socket caller = relay.accept()) {
            Thread.startVirtualThread(() -> relaySlowly(relay, member));
            Environment.SYSTEM.sleep(HANDSHAKE);
            try (var callee = new Socket(member.host(), member.peerPort())) {
                Thread.startVirtualThread(() -> carry(callee, caller));
                carry(caller, callee);
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private static void carry(Socket from, Socket to) {
        try {
            from.getInputStream().transferTo(to.getOutputStream());
        } catch (IOException _) {
            // One side has hung up.
        }
    }
}
