package io.tidewater.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/** Peers that keep a connection open, and never let its call end. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeadlinesTest {
    @Test
    void anUploadThatNobodyReadsIsGivenUp() throws IOException {
        try (ServerSocket deaf = listen();
                var store = new S3ObjectStore(
                        S3Location.parse("s3://bucket", List.of(address(deaf), address(deaf)), "us-east-1"),
                        StaticCredentialsProvider.create(AwsBasicCredentials.create("access", "secret")))) {
            assertThat(store.create("large", new byte[32 << 20]))
                    .isInstanceOfSatisfying(CreateResult.Unknown.class, unknown -> {
                        assertThat(unknown.cause()).hasMessageContaining("stood still");
                        assertThat(unknown.cause().permanent()).isFalse();
                    });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "HTTP/1.1 200 OK\r\nContent-Length: 1000000000\r\n\r\n"})
    void aReplyThatOnlyTricklesIsGivenUp(String head) throws IOException {
        try (ServerSocket server = listen();
                var http = new Deadlines(Apache5HttpClient.create(), Duration.ofDays(1), Duration.ofMillis(500))) {
            Thread.startVirtualThread(() -> trickle(server, head));
            HttpExecuteRequest request = HttpExecuteRequest.builder()
                    .request(SdkHttpRequest.builder()
                            .uri(address(server))
                            .method(SdkHttpMethod.GET)
                            .build())
                    .build();

            assertThatThrownBy(() -> http.prepareRequest(request)
                            .call()
                            .responseBody()
                            .orElseThrow()
                            .readAllBytes())
                    .isInstanceOf(IOException.class);
        }
    }

    private static void trickle(ServerSocket server, String head) {
        try (Socket client = server.accept()) {
            client.getOutputStream().write(head.getBytes(UTF_8));
            while (true) {
                client.getOutputStream().write("HTTP/1.1 102 Processing\r\n\r\n".getBytes(UTF_8));
                Environment.SYSTEM.sleep(Duration.ofMillis(50));
            }
        } catch (IOException _) {
            // The client has hung up.
        }
    }

    private static ServerSocket listen() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }

    private static URI address(ServerSocket server) {
        return URI.create("http://127.0.0.1:" + server.getLocalPort());
    }
}
