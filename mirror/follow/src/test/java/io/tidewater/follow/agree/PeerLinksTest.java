package io.tidewater.follow.agree;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerLinksTest {
    @Test
    void aPausedMemberWhoseQueueIsFullMayStillBeRunning(@TempDir Path folder) throws Exception {
        NodeSpec node = TestNodes.onLoopback(Role.QUERY, 1, folder).getFirst();
        var member = new Member(node.name(), UUID.randomUUID(), node.host(), node.peerPort(), List.of());
        try (var links = new PeerLinks(
                new PeerTls(SSLContext.getDefault(), ClusterConfig.generate(List.of(), Map.of()), new MemoryStore()))) {
            try (var paused = new ServerSocket(node.peerPort(), 1, InetAddress.getByName(node.host()))) {
                fillQueue(paused);
                assertThat(links.mayBeRunning(member)).isTrue();
            }
            assertThat(links.mayBeRunning(member)).isFalse();
        }
    }

    private static void fillQueue(ServerSocket listener) throws IOException {
        while (true) {
            try (var socket = new Socket()) {
                socket.connect(listener.getLocalSocketAddress(), 300);
            } catch (SocketTimeoutException _) {
                return;
            }
        }
    }
}
