package io.tidewater.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.Secret;
import io.tidewater.base.Settings;
import io.tidewater.base.Tls;
import io.tidewater.base.UserError;
import io.tidewater.objects.S3Location;
import io.tidewater.postgres.connection.SourceUrl;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How the owner's clients reach a cluster. */
public record Addresses(ClusterConfig config) {
    public Map<String, String> variables() {
        S3Location store = S3Location.of(config);
        String outsideSource = config.get(Settings.SOURCE_URL);
        Map<String, String> variables = new LinkedHashMap<>();
        variables.put("TIDEWATER_SOURCE_URL", outsideSource.isEmpty() ? builtInSourceUrl() : outsideSource);
        Stream.concat(config.shards().stream(), config.furtherSources().stream())
                .forEach(name -> variables.put(
                        "TIDEWATER_SOURCE_%s_URL".formatted(Ascii.toUpperCase(name)),
                        config.forSource(name).get(Settings.SOURCE_URL)));
        variables.put("TIDEWATER_LIVE_URL", libpq(Role.QUERY, "live"));
        variables.put("TIDEWATER_APPLIED_URL", libpq(Role.QUERY, "applied"));
        variables.put("TIDEWATER_CATALOG_URI", catalog(firstQueryNode()).toString());
        variables.put("TIDEWATER_CATALOG_TOKEN", config.secret(Secret.CATALOG_TOKEN));
        variables.put("TIDEWATER_STATUS_PASSWORD", AdminClient.password(config));
        variables.put("TIDEWATER_BUCKET", store.bucket());
        store.endpoints().stream()
                .findFirst()
                .ifPresent(endpoint -> variables.put("AWS_ENDPOINT_URL", endpoint.toString()));
        variables.put("AWS_REGION", store.region());
        if (config.secrets().containsKey(Secret.STORE_ACCESS_KEY)) {
            variables.put("AWS_ACCESS_KEY_ID", config.secret(Secret.STORE_ACCESS_KEY));
            variables.put("AWS_SECRET_ACCESS_KEY", config.secret(Secret.STORE_SECRET_KEY));
        }
        return variables;
    }

    /** Without a time-out, libpq would wait for ever for a paused node that is listed before the leader. */
    private String builtInSourceUrl() {
        return libpq(Role.SOURCE, ClusterConfig.SOURCE_DATABASE) + "?target_session_attrs=read-write"
                + (config.nodes(Role.SOURCE).size() > 1 ? "&connect_timeout=2" : "");
    }

    /** To the built-in source's leader, or the PostgreSQL database. Nodes are tried in random order, so a paused one holds up only some connections. */
    public Connection connectToSource(Properties options) throws SQLException {
        if (PostgresMirror.isUsedBy(config)) {
            return SourceUrl.parse(config.get(Settings.SOURCE_URL)).open(options);
        }
        return DriverManager.getConnection(builtInSourceJdbcUrl(), options);
    }

    public String builtInSourceJdbcUrl() {
        return jdbc(config.nodes(Role.SOURCE), ClusterConfig.SOURCE_DATABASE)
                + "&targetServerType=primary&hostRecheckSeconds=0&loadBalanceHosts=true";
    }

    /** Tries the query nodes in turn, beginning with the one at {@code first}, counted round and round. */
    public String mirrorJdbcUrl(String database, int first) {
        List<NodeSpec> nodes = new ArrayList<>(config.nodes(Role.QUERY));
        Collections.rotate(nodes, -first);
        return jdbc(nodes, database);
    }

    public String mirrorJdbcUrl(String database, NodeSpec only) {
        return jdbc(List.of(only), database);
    }

    public String mirrorJdbcUrl(String database, InetSocketAddress balancer) {
        return jdbc(
                HostAndPort.fromParts(balancer.getHostString(), balancer.getPort())
                        .toString(),
                database);
    }

    public URI catalog(NodeSpec node) {
        String scheme = Tls.serverContext(config) == null ? ClusterTls.scheme(config) : "https";
        return URI.create("%s://%s:%d".formatted(scheme, node.host(), node.extraPort()));
    }

    public URI statusPage() {
        return new AdminClient(config)
                .uri(config.nodes(Role.QUERY).isEmpty() ? config.nodes().getLast() : firstQueryNode());
    }

    private NodeSpec firstQueryNode() {
        return config.nodes(Role.QUERY).stream()
                .findFirst()
                .orElseThrow(() -> new UserError("The cluster has no query node."));
    }

    /** The libpq URL by which a read-only user reaches {@code live}. */
    public String liveUrl(String user, String password) {
        return "postgresql://%s:%s@%s/live"
                .formatted(encoded(user), encoded(password), hosts(config.nodes(Role.QUERY)));
    }

    private String libpq(Role role, String database) {
        return "postgresql://%s:%s@%s/%s"
                .formatted(ClusterConfig.OWNER, password(), hosts(config.nodes(role)), database);
    }

    private String jdbc(List<NodeSpec> nodes, String database) {
        return jdbc(hosts(nodes), database);
    }

    private String jdbc(String hosts, String database) {
        return "jdbc:postgresql://%s/%s?user=%s&password=%s"
                .formatted(hosts, database, ClusterConfig.OWNER, password());
    }

    private String password() {
        return encoded(config.secret(Secret.OWNER_PASSWORD));
    }

    private static String encoded(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    private static String hosts(List<NodeSpec> nodes) {
        return nodes.stream().map(NodeSpec::address).collect(Collectors.joining(","));
    }
}
