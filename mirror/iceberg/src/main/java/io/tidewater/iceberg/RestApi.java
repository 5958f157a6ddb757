package io.tidewater.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import io.tidewater.base.Json;
import io.tidewater.iceberg.Readers.Reader;
import io.tidewater.iceberg.Versions.Pinned;
import io.tidewater.table.access.Rights;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.AwaitedNames;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.MaterializedViews;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** The reading part of Iceberg's REST catalog protocol. */
final class RestApi {
    private static final Pattern ROUTE =
            Pattern.compile("/v1/([^/]+)/namespaces(?:/([^/]+)(/tables(?:/([^/]+))?)?)?/?");
    private static final List<String> ENDPOINTS = List.of(
            "GET /v1/{prefix}/namespaces",
            "GET /v1/{prefix}/namespaces/{namespace}",
            "HEAD /v1/{prefix}/namespaces/{namespace}",
            "GET /v1/{prefix}/namespaces/{namespace}/tables",
            "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
            "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}");

    private final Readers readers;
    private final Versions versions;
    private final Connections connections;

    RestApi(Readers readers, Versions versions, Connections connections) {
        this.connections = connections;
        this.readers = readers;
        this.versions = versions;
    }

    void handle(HttpExchange exchange) throws IOException {
        Map<String, ?> reply = answer(exchange, reader(exchange));
        CatalogServer.send(
                exchange,
                CatalogServer.isHead(exchange) ? HttpURLConnection.HTTP_NO_CONTENT : HttpURLConnection.HTTP_OK,
                "application/json",
                Json.bytes(reply));
    }

    static void refuse(HttpExchange exchange, Refusal refusal) throws IOException {
        CatalogServer.send(
                exchange,
                refusal.status,
                "application/json",
                Json.bytes(Map.of(
                        "error",
                        Map.of(
                                "code",
                                refusal.status,
                                "type",
                                refusal.type,
                                "message",
                                String.valueOf(refusal.getMessage())))));
    }

    private Reader reader(HttpExchange exchange) {
        String token = CatalogServer.header(exchange, "Authorization").replaceFirst("^Bearer ", "");
        return readers.withToken(token)
                .orElseThrow(() -> new Refusal(
                        HttpURLConnection.HTTP_UNAUTHORIZED,
                        "NotAuthorizedException",
                        "The catalog needs the bearer token of a user, or TIDEWATER_CATALOG_TOKEN."));
    }

    private Map<String, ?> answer(HttpExchange exchange, Reader reader) {
        String path = exchange.getRequestURI().getRawPath();
        if (path.equals("/v1/config")) {
            // A client may scan one table before it loads the next, and a move between the two would go unseen.
            boolean pinned = !hasParameter(exchange, "warehouse=moving(&|$)");
            return Map.of(
                    "defaults",
                    Map.of(),
                    "overrides",
                    Map.of("prefix", connections.newPrefix(reader, pinned)),
                    "endpoints",
                    ENDPOINTS);
        }
        Matcher route = ROUTE.matcher(path);
        if (!route.matches()) {
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "BadRequestException",
                    "The catalog has no such path. Start from /v1/config, and use the prefix that it gives.");
        }
        Client client = connections.withPrefix(reader, route.group(1));
        String namespace = decoded(route.group(2));
        String name = decoded(route.group(4));
        MirrorState state = switch (client) {
            case Client.Fixed fixed -> versions.at(fixed.version());
            case Client.Moving moving ->
                name.isEmpty() || CatalogServer.isHead(exchange)
                        ? versions.newest()
                        : moving.connection().load(namespace, name, isEngine(exchange));
        };
        if (readers.mustWait(reader, state)) {
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "SourceIsNotDescribed",
                    "It is not yet known which tables this user may read: %s. %s Try again then."
                            .formatted(Description.LACKING, Description.REMEDY));
        }
        if (!name.isEmpty()) {
            return load(exchange, reader, client, state, namespace, name);
        }
        Rights rights = readers.rights(reader, state);
        Map<String, List<String>> names = state.tables().values().stream()
                .filter(table -> Readers.opensFiles(rights, table.schema(), false) && !table.copying())
                .map(TableState::schema)
                .collect(Collectors.groupingBy(
                        TableSchema::namespace,
                        TreeMap::new,
                        Collectors.mapping(TableSchema::name, Collectors.toList())));
        names.putIfAbsent("public", List.of());
        if (route.group(2) == null) {
            boolean nested = hasParameter(exchange, "parent=[^&]");
            return Map.of(
                    "namespaces",
                    nested ? List.of() : names.keySet().stream().map(List::of).toList());
        }
        List<String> alike = names.keySet().stream()
                .filter(it -> Relation.folded(it).equals(namespace))
                .toList();
        List<String> tables = names.get(alike.size() == 1 ? alike.getFirst() : namespace);
        if (tables == null) {
            throw new Refusal(
                    HttpURLConnection.HTTP_NOT_FOUND,
                    "NoSuchNamespaceException",
                    "There is no namespace " + namespace + ".");
        }
        return route.group(3) == null
                ? Map.of("namespace", List.of(namespace), "properties", Map.of())
                : Map.of(
                        "identifiers",
                        tables.stream()
                                .sorted()
                                .map(table -> Map.of("namespace", List.of(namespace), "name", table))
                                .toList());
    }

    private static boolean hasParameter(HttpExchange exchange, String pattern) {
        return Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "")
                .matches("(.*&)?" + pattern + ".*");
    }

    private static String decoded(@Nullable String segment) {
        return segment == null ? "" : URLDecoder.decode(segment, UTF_8);
    }

    /** Whether the client is Iceberg's Java library, as in Spark, Flink and Trino. */
    private static boolean isEngine(HttpExchange exchange) {
        return CatalogServer.header(exchange, "X-Client-Version").startsWith("Apache Iceberg");
    }

    private static boolean isPython(HttpExchange exchange) {
        return CatalogServer.header(exchange, "User-Agent").startsWith("PyIceberg");
    }

    private Map<String, ?> load(
            HttpExchange exchange, Reader reader, Client client, MirrorState state, String namespace, String name) {
        Relation relation = Relation.named(state, namespace, name)
                .orElseThrow(() -> AwaitedNames.of(state.database()).contains(namespace, name)
                        ? beingCopied(name)
                        : new Refusal(
                                HttpURLConnection.HTTP_NOT_FOUND,
                                "NoSuchTableException",
                                "There is no table %s.%s at position %d."
                                        .formatted(
                                                namespace,
                                                name,
                                                state.applied().position().value())));
        readers.require(reader, state, relation, name);
        Shards.obstacle(state.table(relation.tableId()).schema(), Filter.TRUE).ifPresent(reason -> {
            throw new Refusal(HttpURLConnection.HTTP_BAD_REQUEST, "TableIsBeingCopied", "The " + reason + ".");
        });
        if (state.table(relation.tableId()).copying()
                || Refill.isAwaitedIn(state.table(relation.tableId()).schema())) {
            throw beingCopied(name);
        }
        if (!relation.feed()
                && MaterializedViews.isUnpopulated(
                        state.table(relation.tableId()).schema())) {
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "ViewIsNotPopulated",
                    name + " is a materialized view that has not been populated. Refresh it at the source.");
        }
        var pinned = new Pinned(state.version().value(), relation, isPython(exchange));
        IcebergTable table = versions.table(pinned);
        return Map.of(
                "metadata-location",
                table.metadataLocation(),
                "metadata",
                new RawValue(TableMetadataParser.toJson(table.metadata())),
                "config",
                fileSettings(exchange, state, connections.accessKey(reader, client, pinned)));
    }

    private static Refusal beingCopied(String name) {
        return new Refusal(
                HttpURLConnection.HTTP_BAD_REQUEST,
                "TableIsBeingCopied",
                name + " is still being copied. Try again later.");
    }

    private Map<String, String> fileSettings(HttpExchange exchange, MirrorState state, String accessKey) {
        Map<String, String> settings = new TreeMap<>();
        String endpoint =
                (exchange instanceof HttpsExchange ? "https://" : "http://") + CatalogServer.header(exchange, "Host");
        settings.put("s3.endpoint", endpoint);
        settings.put("s3.path-style-access", "true");
        settings.put("s3.region", "us-east-1");
        settings.put("client.region", "us-east-1");
        settings.put("s3.access-key-id", accessKey);
        settings.put("s3.session-token", "unused");
        settings.put("s3.session-token-expires-at-ms", Long.toString(versions.expiryMillis(state)));
        settings.put("s3.secret-access-key", "unused");
        // Connection.plan must see every scan.
        settings.put("io.manifest.cache-enabled", "false");
        String delegation = CatalogServer.header(exchange, "X-Iceberg-Access-Delegation");
        if (isEngine(exchange) && (delegation.isEmpty() || delegation.contains("remote-signing"))) {
            settings.putAll(RemoteSigning.settings(endpoint, accessKey));
        }
        return settings;
    }
}
