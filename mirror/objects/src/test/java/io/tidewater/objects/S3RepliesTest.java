package io.tidewater.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** Replies that Amazon S3 may give and MinIO never does, played by a scripted server. */
class S3RepliesTest {
    private record Reply(int status, String body, int declaredLength) {
        Reply(int status, String body) {
            this(status, body, body.length());
        }

        static Reply error(int status, String code) {
            return new Reply(status, "<Error><Code>%s</Code><Message>scripted</Message></Error>".formatted(code));
        }

        static Reply page(String nextToken, String... keys) {
            return new Reply(
                    200,
                    "<ListBucketResult><IsTruncated>%s</IsTruncated><NextContinuationToken>%s</NextContinuationToken>%s</ListBucketResult>"
                            .formatted(
                                    !nextToken.isEmpty(),
                                    nextToken,
                                    Stream.of(keys)
                                            .map("<Contents><Key>%s</Key><Size>1</Size></Contents>"::formatted)
                                            .collect(Collectors.joining())));
        }
    }

    private final Queue<Reply> script = new ConcurrentLinkedQueue<>();
    private final List<String> requests = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private S3ObjectStore store;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            exchange.getRequestBody().readNBytes(1000); // It hangs up on the rest.
            requests.add(exchange.getRequestURI() + " "
                    + exchange.getRequestHeaders().getFirst("If-None-Match"));
            Reply reply = script.remove();
            exchange.sendResponseHeaders(reply.status(), reply.declaredLength());
            try (OutputStream body = exchange.getResponseBody()) {
                body.write(reply.body().getBytes(UTF_8));
                body.flush();
            }
        });
        server.start();
        store = new S3ObjectStore(
                S3Location.parse(
                        "s3://bucket",
                        List.of(URI.create(
                                "http://127.0.0.1:" + server.getAddress().getPort())),
                        "us-east-1"),
                StaticCredentialsProvider.create(AwsBasicCredentials.create("access", "secret")));
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"409, ConditionalRequestConflict", "503, SlowDown", "500, InternalError", "400, RequestTimeout"})
    void onlyA412SaysThatTheKeyIsTaken(int status, String code) {
        script.addAll(List.of(Reply.error(status, code), Reply.error(412, "PreconditionFailed")));
        assertThat(store.create("a", new byte[1]))
                .isInstanceOfSatisfying(
                        CreateResult.Unknown.class,
                        unknown -> assertThat(unknown.cause().permanent()).isFalse());
        assertThat(store.create("a", new byte[1])).isInstanceOf(CreateResult.Exists.class);
        assertThat(requests).containsExactly("/bucket/a *", "/bucket/a *");
    }

    @ParameterizedTest
    @CsvSource({"429, TooManyRequests", "503, SlowDown"})
    void aRequestToSlowDownIsToldFromOtherFailures(int status, String code) {
        script.addAll(List.of(Reply.error(status, code), Reply.error(503, "ServiceUnavailable")));

        assertThatThrownBy(() -> store.get("a")).isInstanceOf(StoreException.Throttled.class);
        assertThatThrownBy(() -> store.get("a")).isExactlyInstanceOf(StoreException.class);
    }

    @Test
    void wrongCredentialsAreNotTriedAgain() {
        script.add(Reply.error(401, "Unauthorized"));

        assertThatThrownBy(() -> store.get("a"))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.permanent()).isTrue());
    }

    @Test
    void deletingAnAbsentObjectSucceedsButNotInAnAbsentBucket() {
        script.addAll(List.of(Reply.error(404, "NoSuchKey"), Reply.error(404, "NoSuchBucket")));

        store.delete("a");
        assertThatThrownBy(() -> store.delete("a")).hasMessageContaining("NoSuchBucket");
    }

    /** The 412 is lost with the connection, and so would be that of every later attempt. */
    @Test
    void aLargeUploadThatWasCutOffNextLooksWhetherTheKeyIsTaken() {
        script.addAll(List.of(Reply.error(412, "PreconditionFailed"), new Reply(206, "x")));
        byte[] large = new byte[64 << 20];

        assertThat(store.create("a", large)).isInstanceOf(CreateResult.Unknown.class);
        assertThat(store.create("a", large)).isInstanceOf(CreateResult.Exists.class);
        assertThat(requests).containsExactly("/bucket/a *", "/bucket/a null");
    }

    @Test
    void onlyNoSuchKeySaysThatAnObjectIsAbsent() {
        script.addAll(List.of(
                Reply.error(503, "SlowDown"),
                Reply.error(403, "AccessDenied"),
                new Reply(200, "cut", 100),
                Reply.error(404, "NoSuchKey")));
        for (int i = 0; i < 3; i++) {
            assertThatThrownBy(() -> store.get("a")).isInstanceOf(StoreException.class);
        }
        assertThat(store.get("a")).isEmpty();
    }

    @Test
    void laterRangesThanTheFirstGetTheSameAnswersAndErrorsWithOneRequestEach() {
        script.addAll(List.of(
                new Reply(206, "ab"),
                new Reply(206, "cd"),
                Reply.error(404, "NoSuchKey"),
                Reply.error(503, "SlowDown"),
                Reply.error(404, "NoSuchBucket"),
                Reply.error(416, "InvalidRange"),
                new Reply(206, "e"),
                new Reply(206, "f", 2),
                new Reply(206, "gh")));

        assertThat(store.get("a", 0, 2)).contains("ab".getBytes(UTF_8));
        assertThat(store.get("b/c d+\u00e9", 2, 2)).contains("cd".getBytes(UTF_8));
        assertThat(store.get("a", 0, 2)).isEmpty();
        assertThatThrownBy(() -> store.get("a", 0, 2)).isInstanceOf(StoreException.Throttled.class);
        assertThatThrownBy(() -> store.get("a", 0, 2)).hasMessageContaining("NoSuchBucket");
        assertThatThrownBy(() -> store.get("a", 0, 2)).isInstanceOf(StoreException.PastTheEnd.class);
        assertThatThrownBy(() -> store.get("a", 0, 2)).isInstanceOf(StoreException.PastTheEnd.class);
        assertThatThrownBy(() -> store.get("a", 0, 2)).isExactlyInstanceOf(StoreException.class);
        assertThat(store.get("a", 0, 2)).contains("gh".getBytes(UTF_8));
        assertThat(requests).hasSize(9).startsWith("/bucket/a null", "/bucket/b/c%20d%2B%C3%A9 null");
    }

    /** S3 warns that a 200 may carry a body that is no listing. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                " ",
                "<ListBucketResult/>",
                "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
                "<Error><Code>InternalError</Code></Error>",
                "<ListBucketResult><Contents>"
            })
    void aBrokenPageIsNotTheEnd(String body) {
        script.add(new Reply(200, body));

        assertThatThrownBy(() -> store.list("", "", 10))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.permanent()).isFalse());
        assertThat(requests).hasSize(1);
    }

    /** As from a directory bucket. */
    @Test
    void keysOutOfOrderAreRefused() {
        script.addAll(List.of(Reply.page("", "b", "a"), Reply.page("", "a", "c")));

        assertThatThrownBy(() -> store.list("", "", 10)).hasMessageContaining("in order");
        assertThatThrownBy(() -> store.list("", "b", 10)).hasMessageContaining("in order");
    }

    @Test
    void aShortOrEmptyPageIsNotTheEnd() {
        script.addAll(List.of(Reply.page("second", "a"), Reply.page("third"), Reply.page("", "b", "c")));
        assertThat(store.list("", "", 10)).extracting(ObjectInfo::key).containsExactly("a", "b", "c");
        assertThat(requests.getLast()).contains("continuation-token=third");
    }

    @Test
    void aKeyThatWasAbsentIsAskedForAgainEachTime() {
        script.addAll(List.of(
                Reply.error(404, "NoSuchKey"),
                Reply.error(404, "NoSuchKey"),
                new Reply(200, "cut", 10),
                new Reply(200, "there"),
                Reply.error(404, "NoSuchKey"),
                Reply.error(404, "NoSuchBucket"),
                Reply.error(404, "NoSuchBucket")));

        assertThat(store.get("slot")).isEmpty();
        assertThat(store.get("slot")).isEmpty();
        assertThatThrownBy(() -> store.get("slot")).isInstanceOf(StoreException.class);
        assertThat(store.get("slot")).contains("there".getBytes(UTF_8));
        assertThat(store.get("other")).isEmpty();
        assertThatThrownBy(() -> store.get("other")).hasMessageContaining("NoSuchBucket");
        assertThat(script).isEmpty();
    }
}
