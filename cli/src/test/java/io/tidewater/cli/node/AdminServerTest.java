package io.tidewater.cli.node;

import static io.tidewater.testkit.Eventually.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.Role;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminServerTest {
    private static final int EXCESS = 10;

    @ParameterizedTest
    @ValueSource(strings = {"GET /hea", "POST /health HTTP/1.1\r\nContent-Length: 100\r\n\r\nhalf"})
    void silentClientsHoldOnlySoManyThreads(String halfARequest, @TempDir Path directory) throws IOException {
        HttpServer server = listen(directory);
        try (var closer = Closer.create()) {
            closer.register(() -> server.stop(0));
            List<SocketChannel> silent = new ArrayList<>();
            while (silent.size() < AdminServer.MOST_WAITING + EXCESS) {
                silent.add(closer.register(send(server, halfARequest)));
                silent.getLast().configureBlocking(false);
            }

            until("the longest waits have ended", () -> {
                silent.removeIf(AdminServerTest::isCutOff);
                return silent.size() <= AdminServer.MOST_WAITING;
            });
            SocketChannel user = closer.register(send(server, "GET /health HTTP/1.0\r\n\r\n"));
            assertThat(Channels.newInputStream(user)).asString(UTF_8).endsWith("\r\nserving\n");
        }
    }

    @Test
    void statementsNeedThePasswordEvenOnLoopback(@TempDir Path directory) throws IOException {
        HttpServer server = listen(directory);
        try (SocketChannel stranger = send(server, "GET /statements HTTP/1.0\r\n\r\n")) {
            assertThat(Channels.newInputStream(stranger)).asString(UTF_8).startsWith("HTTP/1.1 403");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void aNodeOfTheOriginalBucketCountsForNothingOnACopy(@TempDir Path directory) {
        var original = ClusterConfig.generate(
                TestNodes.onLoopback(Role.QUERY, 1, directory), Map.of("store.url", "s3://mirror/a"));
        HttpServer server = listen(original);
        try {
            var same = new AdminClient(original.withSettings(Map.of("store.url", "s3://mirror/a/")));
            var copy = new AdminClient(original.withSettings(Map.of("store.url", "s3://mirror/drill")));
            assertThat(same.ask(original.nodes().getFirst()).join().up()).isTrue();
            assertThat(same.askJoined(original.nodes())).isPresent();
            assertThat(copy.ask(original.nodes().getFirst()).join().up()).isFalse();
            assertThat(copy.askJoined(original.nodes())).isEmpty();
        } finally {
            server.stop(0);
        }
    }

    private static HttpServer listen(Path directory) {
        return listen(ClusterConfig.generate(TestNodes.onLoopback(Role.STORE, 1, directory), Map.of()));
    }

    private static HttpServer listen(ClusterConfig config) {
        var context = new NodeContext(config, config.nodes().getFirst(), false, Environment.SYSTEM);
        return new AdminServer(
                        context,
                        List::of,
                        () -> new NodeReport(true, false, List.of()),
                        () -> false,
                        new MirrorFigures(() -> config))
                .listen(context);
    }

    private static SocketChannel send(HttpServer server, String text) throws IOException {
        SocketChannel channel = SocketChannel.open(server.getAddress());
        channel.write(UTF_8.encode(text));
        return channel;
    }

    private static boolean isCutOff(SocketChannel channel) {
        try {
            return channel.read(ByteBuffer.allocate(1024)) < 0;
        } catch (IOException _) {
            return true;
        }
    }
}
