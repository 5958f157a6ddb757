package io.tidewater.cluster.operating;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.cluster.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code up} against one server on loopback that plays STS, SSO and an empty bucket, which refuses its first upload. */
class AwsIT {
    private static final String ROLE = "arn:aws:iam::123456789012:role/mirror";

    @TempDir
    Path home;

    private final List<Headers> uploads = new CopyOnWriteArrayList<>();
    private HttpServer server;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
        Files.createDirectories(home.resolve(".aws/sso/cache"));
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void usesAPodsRole() throws IOException {
        Path token = Files.writeString(home.resolve("token"), "jwt");
        up(
                "lake",
                Map.of(
                        "AWS_ROLE_ARN",
                        ROLE,
                        "AWS_WEB_IDENTITY_TOKEN_FILE",
                        token.toString(),
                        "AWS_REGION",
                        "eu-west-1"));
        assertSignedBy("AssumeRoleWithWebIdentity", "eu-west-1");
    }

    @Test
    void assumesAProfilesRoleInItsRegion() throws IOException {
        Files.writeString(home.resolve(".aws/config"), """
                [default]
                aws_access_key_id = base
                aws_secret_access_key = secret
                [profile mirror]
                region = ap-south-1
                source_profile = default
                role_arn =\s""" + ROLE);
        up("lake", Map.of("AWS_PROFILE", "mirror"));
        assertSignedBy("AssumeRole", "ap-south-1");
    }

    @Test
    void usesSingleSignOn() throws IOException {
        Files.writeString(home.resolve(".aws/config"), """
                [default]
                region = eu-north-1
                sso_session = work
                sso_account_id = 123456789012
                sso_role_name = mirror
                [sso-session work]
                sso_region = eu-north-1
                sso_start_url = https://sso.example/start
                """);
        // The file's name is the SHA-1 of the session's.
        Files.writeString(home.resolve(".aws/sso/cache/e274eeff768c6396088ec6eb091f4bf4d47ab1e0.json"), """
                {"accessToken": "signed-in", "expiresAt": "2999-01-01T00:00:00Z"}""");
        up("lake", Map.of());
        assertSignedBy("GetRoleCredentials", "eu-north-1");
    }

    @Test
    void uploadsNameTheirEncryptionAndChecksum() {
        Map<String, String> keys = Map.of("AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret");
        up("lake", keys, "--set", "store.encryption=aws:kms", "--set", "store.kms_key=alias/lake");
        up("lake", keys, "--set", "store.checksum=md5");

        // The first upload is the one byte 01.
        assertThat(uploads.getFirst().getFirst("x-amz-checksum-crc32c")).isEqualTo("oBbQUg==");
        assertThat(uploads.getFirst().getFirst("x-amz-server-side-encryption")).isEqualTo("aws:kms");
        assertThat(uploads.getFirst().getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
                .isEqualTo("alias/lake");
        assertThat(uploads.getLast().getFirst("Content-MD5")).isEqualTo("VaVACK0bpYmqIQ0mKcHfQQ==");
        assertThat(uploads.getLast().getFirst("x-amz-server-side-encryption")).isNull();
    }

    @Test
    void refusesADirectoryBucket() {
        assertThat(up("lake--euw1-az1--x-s3", Map.of())).contains("directory bucket", "general purpose");
        assertThat(uploads).isEmpty();
    }

    private void assertSignedBy(String key, String region) {
        assertThat(uploads).hasSize(1);
        assertThat(uploads.getFirst().getFirst("Authorization"))
                .contains("Credential=" + key + "/", "/" + region + "/s3/");
        assertThat(uploads.getFirst().getFirst("x-amz-security-token")).isEqualTo("session");
    }

    private String up(String bucket, Map<String, String> variables, String... options) {
        List<String> line =
                new ArrayList<>(List.of(TestCluster.ROOT.resolve("tidewater").toString(), "up"));
        line.addAll(List.of("--dir", home.resolve("cluster").toString(), "--store", "s3://" + bucket));
        line.addAll(List.of(options));
        var process = new ProcessBuilder(line);
        Map<String, String> environment = process.environment();
        environment.keySet().removeIf(name -> name.startsWith("AWS_"));
        environment.putAll(variables);
        environment.put("HOME", home.toString());
        environment.put("AWS_EC2_METADATA_DISABLED", "true");
        environment.put(
                "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort());
        TestCluster.Output output = TestCluster.execute(process);
        assertThat(output.exitCode()).isNotZero();
        return output.err();
    }

    private void answer(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        if (exchange.getRequestMethod().equals("PUT")) {
            uploads.add(exchange.getRequestHeaders());
            reply(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
        } else if (exchange.getRequestMethod().equals("POST")) {
            reply(exchange, 200, """
                    <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                    <SessionToken>session</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration></Credentials>
                    <AssumedRoleUser><Arn>%2$s</Arn></AssumedRoleUser></%1$sResult></%1$sResponse>""".formatted(body.replaceFirst("Action=(\\w+).*", "$1"), ROLE));
        } else if (exchange.getRequestURI().getPath().equals("/federation/credentials")) {
            reply(exchange, 200, """
                    {"roleCredentials": {"accessKeyId": "GetRoleCredentials", "secretAccessKey": "secret",
                      "sessionToken": "session", "expiration": 32472144000000}}""");
        } else if (exchange.getRequestURI().getQuery() != null) {
            reply(exchange, 200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
        } else {
            reply(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
        }
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
