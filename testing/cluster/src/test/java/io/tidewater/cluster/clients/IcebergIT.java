package io.tidewater.cluster.clients;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.bench.Threads;
import io.tidewater.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outside engines read shipments and invoices through the catalog, under traffic and compaction, and after DDL. */
class IcebergIT {
    private static final int SHIPMENTS = 300;
    private static final int PHOTO_BYTES = 8 << 20;

    @TempDir
    static Path dir;

    private static TestCluster cluster;
    private static Threads traffic;
    private static volatile boolean stopped;
    /** For each position, how many amendments it holds. Each also rebooks one shipment. */
    private static final NavigableMap<Long, Long> amendments = new ConcurrentSkipListMap<>();

    @BeforeAll
    static void up() throws SQLException {
        cluster = TestCluster.small(dir, "--set", "apply.interval=300ms", "--set", "history.tables=kinds,shipments");
        try (Connection source = cluster.source()) {
            update(source, """
                    CREATE TABLE shipments (id integer PRIMARY KEY, state text, obsolete text);
                    CREATE TABLE invoices (id integer PRIMARY KEY, total numeric(8,2));
                    CREATE TABLE reserved (_row_id integer PRIMARY KEY, _row_id_ integer, _file text);
                    INSERT INTO reserved VALUES (1, 2, 'f');
                    CREATE TABLE rates (id integer PRIMARY KEY);
                    INSERT INTO rates VALUES (1);
                    CREATE TABLE kinds (id uuid PRIMARY KEY, b boolean, s smallint, r real, n numeric(30,4), y bytea, d date, t timestamp, z timestamptz, gone text DEFAULT 'x');
                    INSERT INTO kinds VALUES ('00000000-0000-0000-0000-000000000001', NULL, 1, NULL, NULL, NULL, NULL, NULL, NULL);
                    TRUNCATE kinds;
                    INSERT INTO kinds VALUES ('ffffffff-0000-0000-0000-000000000002', true, -7, 0.5, -12345678901234567890.1234, '\\x6869',
                      '1969-07-20', '1969-07-20 20:17:40.000001', '2027-01-04 12:00:00+02')""");
            update(
                    source,
                    "CREATE TABLE empty (id integer PRIMARY KEY); CREATE TABLE photos (id integer PRIMARY KEY, jpeg bytea)");
            byte[] photo = new byte[PHOTO_BYTES];
            new Random(1).nextBytes(photo);
            update(
                    source,
                    "INSERT INTO photos VALUES (1, '\\x%s')"
                            .formatted(HexFormat.of().formatHex(photo)));
            // Large enough to be captured in chunks, which lack their position.
            update(source, "CREATE TABLE scans (id integer PRIMARY KEY, image text); BEGIN");
            for (int id = 0; id < 100; id++) {
                update(source, "INSERT INTO scans VALUES (%d, '%s')".formatted(id, "x".repeat(1 << 20)));
            }
            update(source, "COMMIT");
            for (int id = 0; id < SHIPMENTS; id++) {
                update(
                        source,
                        "INSERT INTO shipments VALUES (%d, 'booked', 'x'); INSERT INTO invoices VALUES (%d, 0)"
                                .formatted(id, id));
            }
            try (Connection applied = cluster.mirrorAfter("applied", source)) {
                rows(applied, "SELECT 1");
            }
            update(source, """
                    ALTER TABLE rates ADD factor real DEFAULT 'NaN', ADD valid_to date DEFAULT 'infinity',
                      ADD cap double precision DEFAULT 'Infinity', ADD since date DEFAULT '2020-02-29',
                      ADD checked timestamp DEFAULT '2021-01-01 12:00';
                    INSERT INTO rates VALUES (2, 0.5, '2027-01-04', 1, '2027-01-01', NULL);
                    ALTER TABLE kinds DROP COLUMN gone;
                    ALTER TABLE shipments DROP COLUMN obsolete;
                    ALTER TABLE shipments RENAME COLUMN state TO status;
                    ALTER TABLE shipments ADD COLUMN priority integer DEFAULT 3;
                    ALTER TABLE shipments ALTER COLUMN id TYPE bigint;
                    ALTER TABLE invoices ALTER COLUMN total TYPE numeric(24,2)""");
            record(source, 0);
        }
        traffic = Threads.start("writer", 1, _ -> amend());
        cluster.awaitStatus(
                status -> Objects.requireNonNullElse(status.appliedPosition(), 0L) > amendments.firstKey() + 20);
    }

    @AfterAll
    static void down() {
        try (TestCluster _ = cluster) {
            stopped = true;
            traffic.join();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"pyiceberg", "spark"})
    void anEngineSeesEveryTableAtOnePosition(String engine) throws IOException {
        long bytesBefore = bytesThroughCatalog();
        List<String> reads = IcebergEngine.run(cluster, engine, "read_iceberg.py");
        assertThat(reads).hasSize(2);
        assertMovesWithoutMixing(Json.MAPPER.readTree(reads.getLast()));
        assertThat(bytesThroughCatalog() - bytesBefore < PHOTO_BYTES)
                .as("the photo came straight from the bucket")
                .isEqualTo(engine.equals("spark"));
        JsonNode read = Json.MAPPER.readTree(reads.getFirst());
        long position = read.get("positions").get(0).asLong();
        long count = amendments.get(position);
        assertThat(read.get("positions")).extracting(JsonNode::asLong).containsOnly(position);
        assertThat(texts(read.get("shipments")))
                .containsExactlyInAnyOrderElementsOf(LongStream.range(count, count + SHIPMENTS)
                        .mapToObj(id -> id + "|booked|3")
                        .toList());
        assertThat(texts(read.get("invoices")))
                .containsExactlyInAnyOrderElementsOf(LongStream.range(count, count + SHIPMENTS)
                        .mapToObj(id -> id + (id < SHIPMENTS ? "|0.00" : "|1.25"))
                        .toList());
        assertThat(texts(read.get("newest"))).containsExactly((count + SHIPMENTS - 1) + "|booked|3");
        assertThat(texts(read.get("kinds")))
                .containsExactly(
                        "ffffffff-0000-0000-0000-000000000002|True|-7|0.5|-12345678901234567890.1234|6869|1969-07-20|1969-07-20 20:17:40.000001|2027-01-04 10:00:00");
        assertThat(texts(read.get("rates"))).containsExactlyInAnyOrder("1|nan", "2|0.5");
        assertThat(texts(read.get("reserved"))).containsExactly("1|2|f");
        assertThat(read.get("empty")).isEmpty();
        assertThat(texts(read.get("history_then"))).containsExactlyInAnyOrderElementsOf(texts(read.get("shipments")));
        assertThat(read.get("history_deleted")).hasSize((int) count);
        if (engine.equals("spark")) {
            assertThat(texts(read.get("lineage"))).containsExactly("None|None", "None|None");
        }
        assertThat(read.get("photos")).extracting(JsonNode::asInt).containsExactly(PHOTO_BYTES);
        assertThat(read.get("chunked_feed")).hasSize(100);
        assertThat(texts(read.get("open_ended"))).containsExactly("1");
        assertThat(texts(read.get("by_defaults"))).containsExactly("1", "1");
        assertThat(texts(read.get("feed"))).containsExactlyInAnyOrder("1|insert", "None|truncate", "-7|insert");
    }

    /** Each answer is the oldest shipment and the oldest invoice, which are the same at any one position. */
    private static void assertMovesWithoutMixing(JsonNode phases) {
        for (JsonNode answers : phases) {
            assertThat(answers)
                    .allMatch(answer -> answer.isNull() || answer.get(0).equals(answer.get(1)));
        }
        for (String phase : List.of("both_refreshed", "refreshed_again")) {
            List<Long> oldest = phases.get(phase)
                    .valueStream()
                    .filter(answer -> !answer.isNull())
                    .map(answer -> answer.get(0).asLong())
                    .toList();
            assertThat(oldest).isSorted();
            assertThat(oldest.getLast()).isGreaterThan(oldest.getFirst());
        }
        assertThat(phases.get("one_refreshed")).last().matches(JsonNode::isNull, "refused");
        assertThat(phases.get("manifests_cached")).last().matches(JsonNode::isNull, "refused");
    }

    private static long bytesThroughCatalog() {
        return cluster.reports().stream()
                .mapToLong(node -> node.gauges()
                        .getOrDefault("catalog_file_bytes_total", 0)
                        .longValue())
                .sum();
    }

    @Test
    void refusesStrangersWritesAndForgedVersions() throws Exception {
        Map<String, String> variables = cluster.addresses().variables();
        URI catalog = URI.create(variables.get("TIDEWATER_CATALOG_URI"));
        String owner = "Bearer " + variables.get("TIDEWATER_CATALOG_TOKEN");
        assertThat(status("GET", catalog.resolve("/v1/config"), owner)).isEqualTo(200);
        assertThat(status("GET", catalog.resolve("/v1/config"), "Bearer guess")).isEqualTo(401);
        assertThat(status("DELETE", catalog.resolve("/v1/v1/namespaces/public/tables/kinds"), owner))
                .isEqualTo(403);
        assertThat(status("GET", catalog.resolve("/v1/v1_00/namespaces"), owner))
                .isEqualTo(400);
        assertThat(status(
                        "GET",
                        catalog.resolve("/tidewater-catalog/v1/table-1/data/0.parquet"),
                        "AWS4-HMAC-SHA256 Credential=guess/x"))
                .isEqualTo(403);
    }

    private static int status(String method, URI uri, String authorization) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                            HttpRequest.newBuilder(uri)
                                    .method(method, HttpRequest.BodyPublishers.noBody())
                                    .header("Authorization", authorization)
                                    .build(),
                            HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }

    private static void amend() throws SQLException {
        try (Connection source = cluster.source()) {
            for (long count = 1; !stopped; count++) {
                long gone = count - 1;
                update(source, """
                        DELETE FROM shipments WHERE id = %d; DELETE FROM invoices WHERE id = %d;
                        INSERT INTO shipments (id, status) VALUES (%d, 'booked'); INSERT INTO invoices VALUES (%d, 1.25)""".formatted(gone, gone, gone + SHIPMENTS, gone + SHIPMENTS));
                record(source, count);
                Environment.SYSTEM.sleep(Duration.ofMillis(100));
            }
        }
    }

    private static void record(Connection source, long count) throws SQLException {
        amendments.put(
                Long.parseLong(rows(source, "SHOW tidewater.commit_position").getFirst()), count);
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }
}
