package io.tidewater.cluster.operating;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Json;
import io.tidewater.base.NodeSpec;
import io.tidewater.cluster.MetricsPages;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The default cluster, as a newcomer meets it. */
class MirrorIT {
    @TempDir
    static Path dir;

    private static TestCluster cluster;

    @BeforeAll
    static void up() {
        cluster = TestCluster.up(
                dir,
                "--store-nodes 3 --source-nodes 3 --apply-nodes 2 --query-nodes 2 --set apply.interval=1s"
                        .split(" ", -1));
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    void aShipmentCommittedWithPsqlIsWholeInLiveAndThenInApplied() {
        String position = psql("TIDEWATER_SOURCE_URL", """
                CREATE TABLE shipments (id bigint PRIMARY KEY, status text NOT NULL);
                CREATE TABLE items (id bigint, line integer, amount numeric(10,2), PRIMARY KEY (id, line));
                CREATE TABLE invoices (id bigint PRIMARY KEY, total numeric(12,2));
                BEGIN;
                INSERT INTO shipments VALUES (1, 'booked');
                INSERT INTO items VALUES (1, 1, 10.25), (1, 2, 4.50);
                INSERT INTO invoices VALUES (1, 14.75);
                COMMIT;
                SHOW tidewater.commit_position;""");
        for (String url : List.of("TIDEWATER_LIVE_URL", "TIDEWATER_APPLIED_URL")) {
            assertThat(psql(url, """
                    SET tidewater.min_position = %s;
                    SELECT status, sum(amount), total FROM shipments JOIN items USING (id) JOIN invoices USING (id) GROUP BY status, total;
                    """.formatted(position))).isEqualTo("booked|14.75|14.75");
        }
        assertThat(cluster.run("verify").succeeded().out()).contains("items: 2 rows, equal");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void preparedStatementsWorkInTextAndInBinary(boolean binary) throws SQLException {
        String options = binary ? "&prepareThreshold=-1" : "&binaryTransfer=false";
        String table = "parcels_" + binary;
        List<Object> values = List.of(
                7L,
                new BigDecimal("-12.50"),
                "größe",
                UUID.randomUUID(),
                0.1,
                OffsetDateTime.parse("1969-12-31T23:59:59.000001Z"),
                LocalDate.of(2027, 1, 4));
        try (Connection source = DriverManager.getConnection(cluster.addresses().builtInSourceJdbcUrl() + options);
                Connection live =
                        DriverManager.getConnection(cluster.addresses().mirrorJdbcUrl("live", 1) + options)) {
            update(
                    source,
                    "CREATE TABLE " + table
                            + " (id bigint PRIMARY KEY, n numeric(6,2), t text, u uuid, d float8, at timestamptz, day date)");
            try (PreparedStatement insert =
                    source.prepareStatement("INSERT INTO " + table + " VALUES (?, ?, ?, ?, ?, ?, ?)")) {
                for (int i = 0; i < values.size(); i++) {
                    insert.setObject(i + 1, values.get(i));
                }
                insert.executeUpdate();
            }
            update(
                    live,
                    "SET tidewater.min_position = "
                            + rows(source, "SHOW tidewater.commit_position").getFirst());
            try (PreparedStatement select =
                    live.prepareStatement("SELECT * FROM " + table + " WHERE id = ? AND n = ?")) {
                select.setObject(1, values.get(0));
                select.setObject(2, values.get(1));
                ResultSet row = select.executeQuery();
                assertThat(row.next()).isTrue();
                for (int i = 0; i < values.size(); i++) {
                    assertThat((Object) row.getObject(i + 1, values.get(i).getClass()))
                            .isEqualTo(values.get(i));
                }
            }
        }
    }

    @Test
    void statusHasTheFixedFields() throws IOException {
        // A busy node may miss the short wait of any one call.
        var output = new AtomicReference<TestCluster.Output>();
        Eventually.until("the command finds the cluster healthy", () -> {
            output.set(cluster.run("status", "--json"));
            return output.get().exitCode() == 0;
        });
        var status = Json.MAPPER.readTree(output.get().out());
        assertThat(status.fieldNames())
                .toIterable()
                .contains(
                        "healthy",
                        "problems",
                        "source_position",
                        "captured_position",
                        "applied_position",
                        "lag_seconds",
                        "source_backlog_bytes",
                        "pending_rows",
                        "store_objects",
                        "store_bytes");
        assertThat(status.get("nodes"))
                .hasSize(10)
                .allSatisfy(node -> assertThat(node.fieldNames())
                        .toIterable()
                        .contains("name", "role", "up", "pid", "host", "port", "data_dir", "leader"));
    }

    @Test
    void everyNodeHasHealthAndMetrics() throws Exception {
        cluster.awaitStatus(ClusterStatus::healthy);
        ClusterConfig config = cluster.local().config();
        try (HttpClient http = HttpClient.newHttpClient()) {
            for (NodeSpec node : config.nodes()) {
                URI page = new AdminClient(config).uri(node);
                assertThat(http.send(
                                        HttpRequest.newBuilder(page.resolve("/health"))
                                                .build(),
                                        HttpResponse.BodyHandlers.ofString())
                                .statusCode())
                        .isEqualTo(200);
            }
        }
        List<String> lines = MetricsPages.checked(cluster);
        assertThat(lines).filteredOn("tidewater_serving 1.0"::equals).hasSameSizeAs(config.nodes());
        assertThat(lines)
                .contains(
                        "# TYPE tidewater_query_duration_seconds histogram",
                        "# TYPE tidewater_staleness_seconds histogram",
                        "# TYPE tidewater_client_store_request_duration_seconds histogram");
    }

    @Test
    void theStatusPageShowsNodesPlotsAndTableNamesAsText(@TempDir Path profile) throws SQLException {
        try (Connection source = cluster.source()) {
            update(source, "CREATE TABLE \"<b>crates</b>\" (id integer PRIMARY KEY)");
            try (Connection applied = cluster.mirrorAfter("applied", source)) {
                rows(applied, "SELECT pg_stat_statements_reset()");
                rows(applied, "SELECT count(*) AS \"hush\" FROM \"<b>crates</b>\" /* hush */ WHERE id::text = 'hush'");
            }
        }
        List<String> browser = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + profile,
                "--virtual-time-budget=3000",
                "--dump-dom",
                "http://tidewater:%s@%s/login"
                        .formatted(
                                cluster.addresses().variables().get("TIDEWATER_STATUS_PASSWORD"),
                                cluster.addresses().statusPage().getAuthority())));
        if (System.getProperty("user.name").equals("root")) {
            browser.add("--no-sandbox");
        }
        assertThat(TestCluster.execute(new ProcessBuilder(browser)).succeeded().out())
                .contains(
                        "<td>store-3</td>",
                        "<td>public</td><td>&lt;b&gt;crates&lt;/b&gt;</td>",
                        "SELECT count(*) AS a1 FROM \"&lt;b&gt;crates&lt;/b&gt;\" WHERE id::text = $1",
                        " s behind",
                        "Commit rate",
                        "<th class=\"figure\">Cores used</th>",
                        " the last ten seconds.</small>",
                        "<polyline points=\"0,")
                .doesNotContain("hush");
    }

    @Test
    void mistakesGetOneClearLine(@TempDir Path other) {
        assertOneLine(
                new TestCluster(other).run("up", "--set", "apply.intervall=1s"),
                "There is no setting 'apply.intervall'");
        assertOneLine(
                new TestCluster(other)
                        .run(
                                "up",
                                "--base-port",
                                Integer.toString(cluster.local()
                                        .config()
                                        .nodes()
                                        .getFirst()
                                        .port())),
                "is taken");
        assertOneLine(
                new TestCluster(other).run("up --store s3://lake --set store.endpoint=127.0.0.1:9000"),
                "must look like https://host:9000");
        assertOneLine(new TestCluster(other).run("status"), "There is no cluster file");
        assertOneLine(cluster.run("start", "store-9"), "There is no node 'store-9'");
        assertOneLine(cluster.run("start", "store-1"), "already running");
        assertThatThrownBy(() -> DriverManager.getConnection(cluster.addresses().mirrorJdbcUrl("live", 0) + "x"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("28P01"));
    }

    private static void assertOneLine(TestCluster.Output output, String cause) {
        assertThat(output.exitCode()).isNotZero();
        assertThat(output.err().lines()).singleElement().asString().contains(cause);
    }

    private static String psql(String urlVariable, String script) {
        return cluster.client("bash", "-c", "psql -XAtq -v ON_ERROR_STOP=1 \"$" + urlVariable + "\" <<<\"$0\"", script)
                .succeeded()
                .out()
                .strip();
    }
}
