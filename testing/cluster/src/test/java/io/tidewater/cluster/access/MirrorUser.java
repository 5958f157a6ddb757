package io.tidewater.cluster.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.tidewater.base.Json;
import io.tidewater.cluster.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;

/** A user that a test adds to its cluster. */
final class MirrorUser {
    private final TestCluster cluster;
    private final Map<String, String> variables;

    MirrorUser(TestCluster cluster, String name, String... options) {
        this.cluster = cluster;
        variables = Splitter.on("export ")
                .omitEmptyStrings()
                .trimResults()
                .withKeyValueSeparator(Splitter.on('=').limit(2))
                .split(cluster.run("user add " + name, options)
                        .succeeded()
                        .out()
                        .replace("'", ""));
    }

    Connection connect(String database) throws SQLException {
        URI url = URI.create(liveUrl());
        String[] login = url.getUserInfo().split(":", 2);
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/%s".formatted(url.getHost(), url.getPort(), database), login[0], login[1]);
    }

    String liveUrl() {
        return Objects.requireNonNull(variables.get("TIDEWATER_LIVE_URL"));
    }

    int loadFromCatalog(String table) {
        String prefix = Json.parse(get("/v1/config").body(), JsonNode.class)
                .at("/overrides/prefix")
                .asText();
        return get("/v1/%s/namespaces/public/tables/%s".formatted(prefix, table))
                .statusCode();
    }

    private HttpResponse<byte[]> get(String path) {
        URI catalog = URI.create(cluster.addresses().variables().get("TIDEWATER_CATALOG_URI"));
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.sendAsync(
                            HttpRequest.newBuilder(catalog.resolve(path))
                                    .header("Authorization", "Bearer " + variables.get("TIDEWATER_CATALOG_TOKEN"))
                                    .build(),
                            HttpResponse.BodyHandlers.ofByteArray())
                    .join();
        }
    }
}
