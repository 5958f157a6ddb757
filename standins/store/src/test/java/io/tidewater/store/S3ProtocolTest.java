package io.tidewater.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterTls;
import io.tidewater.base.Secret;
import io.tidewater.objects.S3Location;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The AWS SDK with its default settings, as Spark uses it: chunked bodies, trailing checksums and 100-continue. */
@Slow
class S3ProtocolTest {
    private static final String BUCKET = "tidewater";

    private static TestStore plain;
    private static TestStore encrypted;
    private static S3Client s3;

    @BeforeAll
    static void start(@TempDir Path directory) {
        plain = new TestStore(directory.resolve("plain"), 1, Map.of()).startAll();
        encrypted = new TestStore(directory.resolve("tls"), 2, Map.of("tls.cluster", "always")).startAll();
        s3 = client(plain, Secret.STORE_ACCESS_KEY, Secret.STORE_SECRET_KEY);
    }

    @AfterAll
    static void stop() {
        s3.close();
        plain.close();
        encrypted.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"CRC32", "CRC32_C", "SHA1", "SHA256"})
    void storesChunkedBodiesWithAndWithoutTls(ChecksumAlgorithm checksum) {
        byte[] bytes = new byte[700_001];
        new SplittableRandom(1).nextBytes(bytes);
        for (TestStore store : List.of(plain, encrypted)) {
            try (S3Client client = client(store, Secret.STORE_ACCESS_KEY, Secret.STORE_SECRET_KEY)) {
                client.putObject(
                        put -> put.bucket(BUCKET).key("chunked").checksumAlgorithm(checksum),
                        RequestBody.fromBytes(bytes));
                assertThat(client.getObjectAsBytes(get -> get.bucket(BUCKET).key("chunked"))
                                .asByteArray())
                        .isEqualTo(bytes);
            }
        }
    }

    @Test
    void servesRangesAndHeads() {
        String etag = put("digits", "0123456789");
        assertThat(etag).isEqualTo("\"781e5e245d69b566979b86e28d23f2c7\"");
        Map.of("bytes=2-4", "234", "bytes=7-", "789", "bytes=-2", "89", "bytes=8-99", "89", "bytes=-99", "0123456789")
                .forEach((range, text) -> assertThat(read("digits", range)).isEqualTo(text));
        var head = s3.headObject(request -> request.bucket(BUCKET).key("digits"));
        assertThat(List.of(head.contentLength(), head.eTag())).containsExactly(10L, etag);
        assertRefused(416, "InvalidRange", () -> read("digits", "bytes=10-"));
        assertRefused(
                404,
                "NoSuchKey",
                () -> s3.headObject(request -> request.bucket(BUCKET).key("none")));
    }

    @Test
    void keysAreNeverPaths() {
        for (String key :
                List.of("../../etc/x", "a//b/./c/", "semi;colon", "back\\slash", "100%", "line\nbreak", "🌊")) {
            put("odd/" + key, key);
            assertThat(read("odd/" + key, null)).isEqualTo(key);
            assertThat(s3.listObjectsV2(list -> list.bucket(BUCKET).prefix("odd/" + key))
                            .contents())
                    .extracting(S3Object::key)
                    .containsExactly("odd/" + key);
        }
        assertRefused(400, "KeyTooLongError", () -> put("k".repeat(1025), ""));
    }

    @Test
    void rollsUpCommonPrefixesAcrossPagesInByteOrder() {
        Stream.of("a", "b/1", "b/2", "b/🌊", "c", "d/1/2", "\uFF21", "🌊").forEach(key -> put("tree/" + key, ""));
        assertThat(
                        s3
                                .listObjectsV2Paginator(list -> list.bucket(BUCKET)
                                        .prefix("tree/")
                                        .delimiter("/")
                                        .maxKeys(1))
                                .stream()
                                .flatMap(page -> Stream.concat(
                                        page.contents().stream().map(S3Object::key),
                                        page.commonPrefixes().stream().map(CommonPrefix::prefix))))
                .containsExactly("tree/a", "tree/b/", "tree/c", "tree/d/", "tree/\uFF21", "tree/🌊");
    }

    @Test
    void refusesWhatItCannotHonour() {
        put("kept", "old");
        RequestBody body = RequestBody.fromString("new");
        assertRefused(
                400,
                "BadDigest",
                () -> s3.putObject(put -> put.bucket(BUCKET).key("kept").checksumCRC32("AAAAAA=="), body));
        assertRefused(
                501,
                "NotImplemented",
                () -> s3.putObject(put -> put.bucket(BUCKET).key("kept").ifMatch("x"), body));
        assertRefused(
                501,
                "NotImplemented",
                () -> s3.uploadPart(
                        part -> part.bucket(BUCKET).key("kept").uploadId("1").partNumber(1), body));
        assertRefused(
                501,
                "NotImplemented",
                () -> s3.copyObject(copy -> copy.sourceBucket(BUCKET)
                        .sourceKey("a")
                        .destinationBucket(BUCKET)
                        .destinationKey("kept")));
        assertRefused(
                404,
                "NoSuchBucket",
                () -> s3.getObject(get -> get.bucket("other").key("kept")));
        assertThat(read("kept", null)).isEqualTo("old");
    }

    @Test
    void onlyTheWriteKeyWrites() throws IOException {
        put("guarded", "text");
        try (S3Client reader = client(plain, Secret.STORE_READER_ACCESS_KEY, Secret.STORE_READER_SECRET_KEY);
                S3Client forger = client(plain, Secret.STORE_ACCESS_KEY, Secret.STORE_READER_SECRET_KEY)) {
            assertRefused(
                    403,
                    "AccessDenied",
                    () -> reader.deleteObject(delete -> delete.bucket(BUCKET).key("guarded")));
            assertRefused(
                    403,
                    "AccessDenied",
                    () -> reader.putObject(put -> put.bucket(BUCKET).key("guarded"), RequestBody.empty()));
            assertRefused(
                    403,
                    "SignatureDoesNotMatch",
                    () -> forger.getObject(get -> get.bucket(BUCKET).key("guarded")));
            assertThat(reader.getObjectAsBytes(get -> get.bucket(BUCKET).key("guarded"))
                            .asUtf8String())
                    .isEqualTo("text");
        }
        assertThat(status("http://127.0.0.1:%d/tidewater/guarded"
                        .formatted(plain.spec(0).port())))
                .isEqualTo(403);
        assertThat(status("http://127.0.0.1:%d/blob".formatted(plain.spec(0).extraPort())))
                .isEqualTo(403);
    }

    @Test
    void bothPortsOfAnEncryptedStoreSpeakOnlyTls() {
        for (int port : List.of(encrypted.spec(0).port(), encrypted.spec(0).extraPort())) {
            assertThatThrownBy(() -> status("https://127.0.0.1:" + port))
                    .isInstanceOf(SSLException.class)
                    .hasMessageContaining("PKIX");
        }
        try (var own = encrypted.client()) {
            assertThat(own.get("absent")).isEmpty();
        }
    }

    private static int status(String url) throws IOException {
        return ((HttpURLConnection) URI.create(url).toURL().openConnection()).getResponseCode();
    }

    private static String put(String key, String text) {
        return s3.putObject(put -> put.bucket(BUCKET).key(key), RequestBody.fromString(text))
                .eTag();
    }

    private static String read(String key, String range) {
        return s3.getObjectAsBytes(get -> get.bucket(BUCKET).key(key).range(range))
                .asString(UTF_8);
    }

    private static void assertRefused(int status, String code, ThrowingCallable request) {
        assertThatThrownBy(request).isInstanceOfSatisfying(S3Exception.class, refusal -> {
            assertThat(refusal.awsErrorDetails().errorCode()).isEqualTo(code);
            assertThat(refusal.statusCode()).isEqualTo(status);
        });
    }

    private static S3Client client(TestStore store, Secret access, Secret secret) {
        TrustManager[] trust = {ClusterTls.forClient(store.config).trustManager()};
        return S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder().tlsTrustManagersProvider(() -> trust))
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(store.config.secret(access), store.config.secret(secret))))
                .endpointOverride(S3Location.of(store.config).endpoints().getFirst())
                .forcePathStyle(true)
                .build();
    }
}
