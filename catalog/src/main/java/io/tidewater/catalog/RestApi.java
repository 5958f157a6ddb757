package io.tidewater.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Json;
import io.tidewater.base.Secret;
import io.tidewater.catalog.Versions.Pinned;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLDecoder;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadataParser;

/**
 * The reading part of Iceberg's REST catalog protocol. {@code /v1/config} puts the newest version into the prefix of all
 * later requests, so that one client sees every table at one position.
 */
final class RestApi {
    private static final Pattern ROUTE =
            Pattern.compile("/v1/v(\\d{1,18})/namespaces(?:/([^/]+)(/tables(?:/([^/]+))?)?)?/?");
    private static final List<String> ENDPOINTS = List.of(
            "GET /v1/{prefix}/namespaces",
            "GET /v1/{prefix}/namespaces/{namespace}",
            "HEAD /v1/{prefix}/namespaces/{namespace}",
            "GET /v1/{prefix}/namespaces/{namespace}/tables",
            "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
            "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}");

    private final ClusterConfig config;
    private final Versions versions;
    private final AccessStore access;

    RestApi(ClusterConfig config, Versions versions, AccessStore access) {
        this.config = config;
        this.versions = versions;
        this.access = access;
    }

    void handle(HttpExchange exchange) throws IOException {
        Map<String, ?> reply = answer(exchange, grants(exchange));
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

    private Grants grants(HttpExchange exchange) {
        String token = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "")
                .replaceFirst("^Bearer ", "");
        if (MessageDigest.isEqual(
                token.getBytes(UTF_8), config.secret(Secret.CATALOG_TOKEN).getBytes(UTF_8))) {
            return Grants.ALL;
        }
        return access.refresh()
                .userWithToken(token)
                .map(User::grants)
                .orElseThrow(() -> new Refusal(
                        HttpURLConnection.HTTP_UNAUTHORIZED,
                        "NotAuthorizedException",
                        "The catalog needs the bearer token of a user, or TIDEWATER_CATALOG_TOKEN."));
    }

    private Map<String, ?> answer(HttpExchange exchange, Grants grants) {
        String path = exchange.getRequestURI().getRawPath();
        if (path.equals("/v1/config")) {
            return Map.of(
                    "defaults",
                    Map.of(),
                    "overrides",
                    Map.of("prefix", "v" + versions.newest().version()),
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
        MirrorState state = versions.at(Long.parseLong(route.group(1)));
        Map<String, List<String>> names = state.tables().values().stream()
                .filter(table -> grants.covers(table.id()) && !table.copying())
                .map(TableState::schema)
                .collect(Collectors.groupingBy(
                        TableSchema::namespace,
                        TreeMap::new,
                        Collectors.mapping(TableSchema::name, Collectors.toList())));
        names.putIfAbsent("public", List.of());
        if (route.group(2) == null) {
            boolean nested = Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "")
                    .matches("(.*&)?parent=[^&].*");
            return Map.of(
                    "namespaces",
                    nested ? List.of() : names.keySet().stream().map(List::of).toList());
        }
        String namespace = URLDecoder.decode(route.group(2), UTF_8);
        if (route.group(4) != null) {
            return load(exchange, grants, state, namespace, URLDecoder.decode(route.group(4), UTF_8));
        }
        List<String> tables = names.get(namespace);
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
                                .map(name -> Map.of("namespace", List.of(namespace), "name", name))
                                .toList());
    }

    private Map<String, ?> load(
            HttpExchange exchange, Grants grants, MirrorState state, String namespace, String name) {
        Relation relation = Relation.named(state, namespace, name)
                .orElseThrow(() -> new Refusal(
                        HttpURLConnection.HTTP_NOT_FOUND,
                        "NoSuchTableException",
                        "There is no table %s.%s at position %d."
                                .formatted(namespace, name, state.applied().position())));
        if (!grants.covers(relation.tableId())) {
            throw new Refusal(
                    HttpURLConnection.HTTP_FORBIDDEN, "ForbiddenException", "This user may not read " + name + ".");
        }
        if (state.table(relation.tableId()).copying()) {
            throw new Refusal(
                    HttpURLConnection.HTTP_CONFLICT,
                    "TableIsBeingCopied",
                    name + " is still being copied. Connect again later.");
        }
        var pinned = new Pinned(
                state.version(),
                relation,
                String.valueOf(exchange.getRequestHeaders().getFirst("User-Agent"))
                        .startsWith("PyIceberg"));
        IcebergTable table = versions.table(pinned);
        String endpoint = (exchange instanceof HttpsExchange ? "https://" : "http://")
                + exchange.getRequestHeaders().getFirst("Host");
        return Map.of(
                "metadata-location",
                table.metadataLocation(),
                "metadata",
                new RawValue(TableMetadataParser.toJson(table.metadata())),
                "config",
                Map.of(
                        "s3.endpoint",
                        endpoint,
                        "s3.path-style-access",
                        "true",
                        "s3.region",
                        "us-east-1",
                        "client.region",
                        "us-east-1",
                        "s3.access-key-id",
                        versions.ticket(pinned),
                        "s3.secret-access-key",
                        "unused"));
    }
}
