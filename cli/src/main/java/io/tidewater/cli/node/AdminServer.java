package io.tidewater.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.io.Resources;
import com.google.common.net.HttpHeaders;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.base.AdminClient;
import io.tidewater.base.ClientWaits;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Json;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.NodeSpec;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A node's read-only HTTP endpoints: its report, health and metrics, and the cluster's status page. */
final class AdminServer {
    static final int MOST_WAITING = 128;

    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final String JSON = "application/json";
    private static final String TEXT = "text/plain; version=0.0.4; charset=utf-8";

    private record Reply(int status, String contentType, byte[] body) {
        static Reply ok(String contentType, byte[] body) {
            return new Reply(HttpURLConnection.HTTP_OK, contentType, body);
        }
    }

    private final ClusterConfig config;
    private final Supplier<NodeReport> report;
    private final BooleanSupplier isDraining;
    private final Supplier<List<NodeSpec>> joined;
    private final Metrics metrics;

    /** What the report has apart from its gauges. */
    private final Metrics state;

    private final MirrorFigures figures;
    private final ClientWaits waits = new ClientWaits(() -> PATIENCE, MOST_WAITING);

    AdminServer(
            NodeContext context,
            Supplier<List<NodeSpec>> joined,
            Supplier<NodeReport> report,
            BooleanSupplier isDraining,
            MirrorFigures figures) {
        this.isDraining = isDraining;
        this.figures = figures;
        this.config = context.config();
        this.joined = joined;
        this.metrics = context.metrics();

        this.report = report;
        state = new Metrics(context.environment());
        state.watch(
                "serving",
                "1 once the node has caught up and does its job.",
                () -> report.get().serving() ? 1 : 0);
        state.watch(
                "leader", "1 while the node leads its role.", () -> report.get().leader() ? 1 : 0);
        state.watch(
                "problems",
                "Problems that /health lists.",
                () -> report.get().problems().size());
    }

    @CanIgnoreReturnValue
    HttpServer listen(NodeContext context) {
        HttpServer server = HttpPorts.bind(context.self(), context.self().adminPort(), ClusterTls.ifRequired(context));
        server.createContext("/", this::handle);
        // Platform threads answer even when a role keeps every virtual thread's carrier busy.
        Executor threads = Executors.newCachedThreadPool();
        server.setExecutor(request -> threads.execute(() -> {
            waits.begin();
            try {
                request.run();
            } finally {
                waits.end();
            }
        }));
        server.start();
        return server;
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = replyTo(exchange);
            if (reply.status() == HttpURLConnection.HTTP_UNAUTHORIZED) {
                exchange.getResponseHeaders().set(HttpHeaders.WWW_AUTHENTICATE, "Basic realm=\"Tidewater\"");
            }
            exchange.getResponseHeaders().set("Content-Type", reply.contentType());
            exchange.getResponseHeaders()
                    .set(AdminClient.CLUSTER_HEADER, config.id().toString());
            exchange.getResponseHeaders().set(AdminClient.BUCKET_HEADER, AdminClient.bucket(config));
            exchange.sendResponseHeaders(reply.status(), reply.body().length);
            exchange.getResponseBody().write(reply.body());
        }
    }

    /** The node's own work must never be interrupted, and is no wait for the client. */
    private Reply replyTo(HttpExchange exchange) throws IOException {
        waits.end();
        try {
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("The client took too long");
            }
            String path = exchange.getRequestURI().getPath();
            return isAuthorized(exchange) ? page(path) : pageForStrangers(path);
        } finally {
            waits.begin();
        }
    }

    private boolean isAuthorized(HttpExchange exchange) {
        String offered = Strings.nullToEmpty(exchange.getRequestHeaders().getFirst(HttpHeaders.AUTHORIZATION));
        return MessageDigest.isEqual(AdminClient.authorization(config).getBytes(UTF_8), offered.getBytes(UTF_8));
    }

    private Reply page(String path) throws IOException {
        return switch (path) {
            case AdminClient.REPORT_PATH ->
                Reply.ok(JSON, Json.bytes(report.get().with(metrics)));
            case AdminClient.JOINED_PATH -> Reply.ok(JSON, Json.bytes(joined.get()));
            case "/health" -> health(report.get(), true);
            case "/metrics" -> Reply.ok(TEXT, (state.scrape() + metrics.scrape()).getBytes(UTF_8));
            case "/status" -> Reply.ok(JSON, Json.bytes(ClusterStatus.collect(config, joined.get())));
            case "/tables" -> fromQueryNode(figures.tables());
            case "/statements" -> fromQueryNode(figures.statements());
            case "/", "/login" -> resource("status.html", "text/html; charset=utf-8");
            case "/status.css" -> resource("status.css", "text/css; charset=utf-8");
            case "/status.js" -> resource("status.js", "text/javascript; charset=utf-8");
            default ->
                new Reply(
                        HttpURLConnection.HTTP_NOT_FOUND,
                        TEXT,
                        "Try /, /status, /health or /metrics.\n".getBytes(UTF_8));
        };
    }

    /**
     * Supervisors and load balancers may learn whether the node serves. Its problems name hosts and tables, which
     * only those on loopback may see. Nobody may see users' statements.
     */
    private Reply pageForStrangers(String path) throws IOException {
        if (ClusterTls.isRequired(config)) {
            return path.equals("/health") ? health(report.get(), false) : refusal(HttpURLConnection.HTTP_UNAUTHORIZED);
        }
        return switch (path) {
            case "/login" -> refusal(HttpURLConnection.HTTP_UNAUTHORIZED);
            // The open page polls this, and a browser would ask for the password each time.
            case "/statements" -> refusal(HttpURLConnection.HTTP_FORBIDDEN);
            default -> page(path);
        };
    }

    private static Reply refusal(int status) {
        return new Reply(
                status,
                TEXT,
                "Log in as %s, with the TIDEWATER_STATUS_PASSWORD that `tidewater env` prints.\n"
                        .formatted(ClusterConfig.OWNER)
                        .getBytes(UTF_8));
    }

    private Reply health(NodeReport report, boolean withProblems) {
        List<String> problems = withProblems ? report.problems() : List.of();
        String body = (report.serving() ? "serving\n" : "not serving\n")
                + problems.stream().map(problem -> problem + "\n").collect(Collectors.joining());
        // At a 404 HAProxy sends no new connections, and leaves the others open.
        int unready = isDraining.getAsBoolean() ? HttpURLConnection.HTTP_NOT_FOUND : HttpURLConnection.HTTP_UNAVAILABLE;
        return new Reply(report.serving() ? HttpURLConnection.HTTP_OK : unready, TEXT, body.getBytes(UTF_8));
    }

    private static Reply fromQueryNode(Optional<? extends List<?>> rows) {
        return rows.map(list -> Reply.ok(JSON, Json.bytes(list)))
                .orElseGet(() -> new Reply(
                        HttpURLConnection.HTTP_UNAVAILABLE, TEXT, "No query node answers.\n".getBytes(UTF_8)));
    }

    private static Reply resource(String name, String contentType) throws IOException {
        return Reply.ok(contentType, Resources.toByteArray(Resources.getResource("page/" + name)));
    }
}
