package io.tidewater.chaos.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Json;
import io.tidewater.base.Secret;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Loads tables from one query node's Iceberg REST catalog, and their files by the S3 settings that come with them. */
final class CatalogClient implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    /** A request that got no answer, or an error. */
    static final class Failure extends RuntimeException {
        /** The HTTP status, or the SQLSTATE of a lost connection or an expired position. */
        final String code;

        Failure(String code, String message) {
            super(message);
            this.code = code;
        }
    }

    private final URI catalog;
    private final String schema;
    private final String bearer;
    private final HttpClient http;

    CatalogClient(ClusterConfig config, URI catalog, String schema) {
        this.schema = schema;
        this.catalog = catalog;
        bearer = "Bearer " + config.secret(Secret.CATALOG_TOKEN);
        HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (ClusterTls.isRequired(config)) {
            client.sslContext(ClusterTls.forClient(config).context());
        }
        http = client.build();
    }

    /** Returns the prefix under which all tables are at one position. */
    String connect() {
        return ask("/v1/config").at("/overrides/prefix").asText();
    }

    Table load(String prefix, String name) {
        JsonNode reply = ask("/v1/%s/namespaces/%s/tables/%s"
                .formatted(prefix, schema, URLEncoder.encode(name, StandardCharsets.UTF_8)));
        var metadata =
                TableMetadataParser.fromJson(reply.get("metadata-location").asText(), reply.get("metadata"));
        return new BaseTable(new StaticTableOperations(metadata, new Files(reply.get("config"))), name);
    }

    private JsonNode ask(String path) {
        return Json.parse(get(catalog.resolve(path), bearer), JsonNode.class);
    }

    private byte[] get(URI uri, String authorization) {
        var request = HttpRequest.newBuilder(uri).header("Authorization", authorization);
        HttpResponse<byte[]> response;
        try {
            response = http.sendAsync(request.timeout(PATIENCE).build(), HttpResponse.BodyHandlers.ofByteArray())
                    .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            throw new Failure("08006", String.valueOf(e.getCause()));
        }
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            String error = new String(response.body(), StandardCharsets.UTF_8);
            throw new Failure(error.contains("VersionExpired") ? "72000" : "HTTP " + response.statusCode(), error);
        }
        return response.body();
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private final class Files implements FileIO {
        private final URI endpoint;
        private final String credential;

        Files(JsonNode settings) {
            endpoint = URI.create(settings.get("s3.endpoint").asText());
            credential = "AWS4-HMAC-SHA256 Credential=%s/"
                    .formatted(settings.get("s3.access-key-id").asText());
        }

        @Override
        public InputFile newInputFile(String path) {
            return new InMemoryInputFile(path, get(endpoint.resolve(path.replaceFirst("^s3:/", "")), credential));
        }

        @Override
        public OutputFile newOutputFile(String path) {
            throw new UnsupportedOperationException("The catalog is read-only");
        }

        @Override
        public void deleteFile(String path) {
            throw new UnsupportedOperationException("The catalog is read-only");
        }
    }
}
