package io.tidewater.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Position;
import io.tidewater.base.Role;
import io.tidewater.base.Secret;
import io.tidewater.log.Chain;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.S3Location;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.table.access.NewestAccess;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Checkpoint;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.table.state.VersionReader;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** A catalog on a real port, over one table in a store in memory. */
final class TestCatalog implements AutoCloseable {
    private static final Epoch EPOCH = new Epoch(1);
    private static final Position SECOND = new Position(2);

    final FaultyStore store = new FaultyStore(new MemoryStore());
    final NodeContext context;
    private final List<Socket> sockets = new ArrayList<>();
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
    private final HttpClient client = HttpClient.newHttpClient();
    private final S3ObjectStore unusedBucket = new S3ObjectStore(
            S3Location.parse("s3://bucket", List.of(URI.create("http://127.0.0.1:1")), "us-east-1"),
            StaticCredentialsProvider.create(AwsBasicCredentials.create("access", "secret")));
    private final ChainWriter versions;
    private volatile MirrorState state;

    /** A table as a client has loaded it. */
    record Loaded(JsonNode metadata, String accessKey) {
        String firstFile() {
            return metadata.get("location").asText().substring("s3:/".length()) + "/data/0.parquet";
        }
    }

    TestCatalog(Path folder, Environment environment, Visits visits, TableSchema table, List<EncodedFile> files)
            throws IOException {
        this(folder, environment, visits, table, files, Map.of());
    }

    TestCatalog(
            Path folder,
            Environment environment,
            Visits visits,
            TableSchema table,
            List<EncodedFile> files,
            Map<String, String> settings)
            throws IOException {
        ClusterConfig config = ClusterConfig.generate(TestNodes.onLoopback(Role.QUERY, 1, folder), settings);
        context = new NodeContext(config, config.nodes().getFirst(), false, environment);
        var one = new Position(1);
        var span = new Span(
                new LogSlot(1),
                new Progress(new LogSlot(1), EPOCH, new Watermark(one, 0, 0), 0),
                List.of(new SchemaChange.Define(one, table)),
                List.of());
        VersionEntry first =
                VersionEntry.after(MirrorState.EMPTY, "apply", 0, Checkpoint.NONE, List.of(new Change.Compacted(span)));
        versions = new Chain(store, environment, VersionReader.CHAIN, config.id())
                .takeOver(Optional.empty(), EPOCH, first.encode())
                .orElseThrow();
        state = MirrorState.EMPTY.next(EPOCH, first);
        List<Change> changes = new ArrayList<>(List.of(new Change.Applied(1)));
        for (EncodedFile file : files) {
            String key = "tables/" + changes.size();
            store.create(key, file.bytes());
            changes.add(new Change.FileAdded(
                    table.id(),
                    new TargetFile(
                            changes.size(),
                            file.storedAs(key),
                            Deletes.NONE,
                            new Lineage(0, Segment.Kind.INSERTS, one, one, 0, 0))));
        }
        commit(0, changes);
        CatalogServer.start(
                server,
                context,
                store,
                unusedBucket.readSigner(),
                () -> state,
                new NewestAccess(
                        () -> Optional.of(new NewestAccess.Live(
                                new NewestAccess.At(state.applied().position(), state.database()), List.of(), true)),
                        Optional::empty,
                        Set::of),
                visits,
                new Rewrites(Runtime.getRuntime().maxMemory(), _ -> {}));
    }

    MirrorState state() {
        return state;
    }

    /** As a foundation leaves it when neither a checkpoint nor capture's catalog was restored. */
    void forgetTables() {
        applySecondPosition(state.tables().keySet().stream()
                .<SchemaChange>map(id -> new SchemaChange.Drop(SECOND, id))
                .toList());
    }

    void applySecondPosition(List<SchemaChange> changes) {
        var span = new Span(
                new LogSlot(2),
                new Progress(new LogSlot(2), EPOCH, new Watermark(SECOND, 0, 0), 0),
                changes,
                List.of());
        commit(0, List.of(new Change.Compacted(span)));
        commit(0, List.of(new Change.Applied(2)));
    }

    void commit(long clockMillis, List<Change> changes) {
        VersionEntry entry = VersionEntry.after(state, "apply", clockMillis, Checkpoint.NONE, changes);
        versions.append(entry.encode());
        state = state.next(EPOCH, entry);
    }

    Loaded load(String name) throws IOException, InterruptedException {
        return load(open(""), name);
    }

    /** The prefix for a client with this query string, and these names and values of headers. */
    String open(String query, String... headers) throws IOException, InterruptedException {
        return json("/v1/config" + query, headers).at("/overrides/prefix").asText();
    }

    Loaded load(String prefix, String name) throws IOException, InterruptedException {
        JsonNode table = json("/v1/%s/namespaces/public/tables/%s".formatted(prefix, name));
        return new Loaded(
                table.get("metadata"),
                table.get("config").get("s3.access-key-id").asText());
    }

    HttpResponse<byte[]> download(Loaded table) throws IOException, InterruptedException {
        return get(table.firstFile(), FileGateway.authorization(table.accessKey()));
    }

    /** Asks for a file on a connection of its own, and reads nothing. */
    Socket beginDownload(Loaded table) throws IOException {
        return send("GET %s HTTP/1.1\r\nHost: test\r\nAuthorization: %s\r\n\r\n"
                .formatted(table.firstFile(), FileGateway.authorization(table.accessKey())));
    }

    Socket send(String text) throws IOException {
        var socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(server.getAddress());
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    JsonNode json(String path, String... headers) throws IOException, InterruptedException {
        HttpResponse<byte[]> reply = get(path, "Bearer " + context.config().secret(Secret.CATALOG_TOKEN), headers);
        assertThat(reply.statusCode()).as(new String(reply.body(), UTF_8)).isEqualTo(200);
        return Json.MAPPER.readTree(reply.body());
    }

    private HttpResponse<byte[]> get(String path, String authorization, String... headers)
            throws IOException, InterruptedException {
        URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
        return client.send(
                HttpRequest.newBuilder(uri)
                        .headers(ObjectArrays.concat(
                                headers, new String[] {"Authorization", authorization}, String.class))
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        client.shutdownNow();
        server.stop(0);
        unusedBucket.close();
    }
}
