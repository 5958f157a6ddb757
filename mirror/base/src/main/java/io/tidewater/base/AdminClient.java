package io.tidewater.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HttpHeaders;
import io.tidewater.base.ClusterStatus.NodeStatus;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Asks nodes for their reports. */
public final class AdminClient {
    public static final String REPORT_PATH = "/report";
    /** Names the cluster in each reply, so that another cluster on the same ports is not taken for this one. */
    public static final String CLUSTER_HEADER = "Tidewater-Cluster";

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

    public ClusterStatus status() {
        return ClusterStatus.of(ask(config.nodes()));
    }

    /** All at once. */
    public List<NodeStatus> ask(List<NodeSpec> nodes) {
        List<CompletableFuture<NodeStatus>> replies =
                nodes.stream().map(this::ask).toList();
        return replies.stream().map(CompletableFuture::join).toList();
    }

    public CompletableFuture<NodeStatus> ask(NodeSpec node) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(uri(node).resolve(REPORT_PATH)).timeout(PATIENCE);
        if (ClusterTls.isRequired(config)) {
            request.header(HttpHeaders.AUTHORIZATION, authorization(config));
        }
        return http().sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(reply -> reply.headers()
                                .allValues(CLUSTER_HEADER)
                                .contains(config.id().toString())
                        ? NodeStatus.of(node, Json.parse(reply.body(), NodeReport.class))
                        : NodeStatus.silent(node, null, "Another program answers on its port."))
                .exceptionally(failure -> NodeStatus.silent(
                        node,
                        null,
                        failure.getCause() instanceof HttpTimeoutException
                                ? "It does not answer; it may be paused or cut off."
                                : "It is down. Start its service, or run `tidewater start %s` on its host."
                                        .formatted(node.name())));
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
