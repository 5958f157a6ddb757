package io.tidewater.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.net.HttpHeaders;
import io.tidewater.base.ClusterStatus.NodeStatus;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Asks nodes for their reports. */
public final class AdminClient {
    public static final String REPORT_PATH = "/report";
    public static final String JOINED_PATH = "/joined";
    /** Names the cluster in each reply, so that another cluster on the same ports is not taken for this one. */
    public static final String CLUSTER_HEADER = "Tidewater-Cluster";

    /** Tells the nodes on a copy of the bucket from the original's, which have the same id. Earlier releases do not send it. */
    public static final String BUCKET_HEADER = "Tidewater-Bucket";

    private static final Duration PATIENCE = Duration.ofSeconds(2);
    /** By cluster, so that repeated polls keep their connections. */
    private static final Map<String, HttpClient> CLIENTS = new ConcurrentHashMap<>();

    private final ClusterConfig config;

    public AdminClient(ClusterConfig config) {
        this.config = config;
    }

    /** What the pages ask of {@link ClusterConfig#OWNER}. It opens nothing else. */
    public static String password(ClusterConfig config) {
        return config.derivedSecret("status pages");
    }

    /** The header that carries the {@link #password}. */
    public static String authorization(ClusterConfig config) {
        return "Basic "
                + Base64.getEncoder().encodeToString((ClusterConfig.OWNER + ":" + password(config)).getBytes(UTF_8));
    }

    /** The value of {@link #BUCKET_HEADER}. */
    public static String bucket(ClusterConfig config) {
        return Hashing.sha256()
                .hashString(CharMatcher.is('/').trimTrailingFrom(config.get(Settings.STORE_URL)), UTF_8)
                .toString();
    }

    /** All at once. */
    public List<NodeStatus> ask(List<NodeSpec> nodes) {
        List<CompletableFuture<NodeStatus>> replies =
                nodes.stream().map(this::ask).toList();
        return replies.stream().map(CompletableFuture::join).toList();
    }

    /** What the first of these nodes to answer knows of those that have joined. Empty if none can say. */
    public Optional<List<NodeSpec>> askJoined(List<NodeSpec> nodes) {
        var first = new CompletableFuture<Optional<List<NodeSpec>>>();
        var _ = CompletableFuture.allOf(nodes.stream()
                        .map(node -> get(node, JOINED_PATH).thenAccept(reply -> {
                            if (reply.statusCode() == HttpURLConnection.HTTP_OK
                                    && stranger(reply).isEmpty()) {
                                first.complete(Optional.of(List.of(Json.parse(reply.body(), NodeSpec[].class))));
                            }
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> first.complete(Optional.empty()));
        return first.join();
    }

    public CompletableFuture<NodeStatus> ask(NodeSpec node) {
        return get(node, REPORT_PATH)
                .thenApply(reply -> stranger(reply)
                        .map(why -> NodeStatus.silent(node, null, why))
                        .orElseGet(() -> NodeStatus.of(node, Json.parse(reply.body(), NodeReport.class))))
                .exceptionally(failure -> NodeStatus.silent(
                        node,
                        null,
                        failure.getCause() instanceof HttpTimeoutException
                                ? "It does not answer; it may be paused or cut off."
                                : "It is down. Start its service, or run `tidewater start %s` on its host."
                                        .formatted(node.name())));
    }

    private CompletableFuture<HttpResponse<byte[]>> get(NodeSpec node, String path) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(uri(node).resolve(path)).timeout(PATIENCE);
        if (ClusterTls.isRequired(config)) {
            request.header(HttpHeaders.AUTHORIZATION, authorization(config));
        }
        return http().sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    }

    /** Why the reply is not from a node of this cluster, if it is not. */
    private Optional<String> stranger(HttpResponse<byte[]> reply) {
        if (!reply.headers().allValues(CLUSTER_HEADER).contains(config.id().toString())) {
            return Optional.of("Another program answers on its port.");
        }
        return reply.headers().allValues(BUCKET_HEADER).stream().allMatch(bucket(config)::equals)
                ? Optional.empty()
                : Optional.of("The node on its port has another store.url.");
    }

    private HttpClient http() {
        boolean encrypted = ClusterTls.isRequired(config);
        return CLIENTS.computeIfAbsent(encrypted ? config.id().toString() : "plain", _ -> {
            var client =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(PATIENCE);
            return (encrypted ? client.sslContext(ClusterTls.forClient(config).context()) : client).build();
        });
    }

    /** The node's status page. */
    public URI uri(NodeSpec node) {
        return URI.create("%s://%s:%d/".formatted(ClusterTls.scheme(config), node.host(), node.adminPort()));
    }
}
