package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.base.Json;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A role's limits apply, and the owner sees and stops what runs on any query node. */
class ActivityIT {
    private static final Map<String, String> PASSWORDS = new HashMap<>();

    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18);
        try (Connection admin = postgres.connect("postgres")) {
            update(admin, """
                    CREATE TABLE tickets (id int PRIMARY KEY, tenant int); INSERT INTO tickets VALUES (1, 1), (2, 2), (3, 2);
                    ALTER TABLE tickets ENABLE ROW LEVEL SECURITY; GRANT SELECT ON tickets TO PUBLIC;
                    CREATE POLICY own ON tickets USING (tenant = current_setting('app.tenant')::int);
                    CREATE FUNCTION count_to(n int8) RETURNS int8 LANGUAGE plpgsql AS 'DECLARE i int8 = 0; BEGIN WHILE i < n LOOP i = i + 1; END LOOP; RETURN i; END';
                    CREATE TABLE secrets (id int PRIMARY KEY);
                    CREATE ROLE portal LOGIN; CREATE ROLE limited LOGIN CONNECTION LIMIT 2;
                    ALTER ROLE limited SET statement_timeout = '2s'""");
        }
        cluster = TestCluster.up(
                dir,
                ("--store-nodes 1 --apply-nodes 1 --query-nodes 1 --store-latency none --set query.log_statements=on --source "
                                + postgres.url("postgres"))
                        .split(" ", -1));
        // The first node must learn of the second by itself.
        cluster.run("up", "--query-nodes", "2").succeeded();
        cluster.awaitPostgres();
        for (String user : List.of("portal", "limited")) {
            String exports =
                    cluster.run("user add " + user, "--as-source").succeeded().out();
            PASSWORDS.put(user, exports.replaceFirst("(?s).*?//%s:([^@]*)@.*".formatted(user), "$1"));
        }
    }

    @AfterAll
    static void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    @Test
    void aRoleHasItsTimeOutAndItsLimitOfConnections() throws SQLException {
        try (Connection first = connect("limited", 0);
                Connection _ = connect("limited", 0)) {
            assertThat(state(() -> connect("limited", 0))).isEqualTo("53300");
            assertThat(state(() -> rows(first, "SELECT pg_sleep(600)"))).isEqualTo("57014");
            assertThat(rows(first, "SHOW statement_timeout")).containsExactly("2s");
        }
        Eventually.until(
                "a closed connection no longer counts",
                () -> state(() -> connect("limited", 0).close()).isEmpty());
    }

    /** One runs in the lanes, and one in the companion. None of the flood's runs ever ends. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(n) FROM tickets, generate_series(1, %d) n WHERE n + id > 0",
                "SELECT max(count_to(%d)) FROM tickets"
            })
    void aTenantsFloodLeavesRoomForOtherTenantsAndUsers(String form) throws SQLException {
        String endless = form.formatted(1L << 50);
        List<Connection> flood = new ArrayList<>();
        List<CompletableFuture<String>> runs = new ArrayList<>();
        try (Connection neighbour = connect("portal", 0);
                Connection owner = owner(0)) {
            while (flood.size() < 10) {
                Connection one = connect("portal", 0);
                flood.add(one);
                update(one, "SET app.tenant = 1");
                runs.add(CompletableFuture.supplyAsync(
                        () -> state(() -> rows(one, endless)), Thread.ofPlatform()::start));
            }
            String settled =
                    "SELECT count(*) FROM tidewater.queries WHERE user_name = 'portal' AND started < now() - interval '3 s'";
            while (!rows(owner, settled).equals(List.of("10"))) {
                assertThat(runs).noneMatch(CompletableFuture::isDone);
                rows(owner, "SELECT pg_sleep(0.1)");
            }

            for (Connection other : List.of(owner, neighbour, owner)) {
                update(other, "SET app.tenant = 2; SET statement_timeout = '1min'");
                assertThat(rows(other, "SELECT id FROM tickets WHERE id = 2")).containsExactly("2");
                assertThat(rows(other, form.formatted(1000))).containsExactly("1000");
                assertThat(rows(other, "SELECT md5(n::text) FROM tickets, generate_series(1, 100000) n WHERE id = 2"))
                        .hasSize(100_000);
            }
            assertThat(runs).noneMatch(CompletableFuture::isDone);
        } finally {
            for (Connection one : flood) {
                one.abort(Runnable::run);
            }
        }
    }

    @Test
    void theOwnerSeesAndStopsAQueryOfAnotherNodeAndOtherUsersCannot() throws SQLException {
        try (Connection sleeper = connect("portal", 1);
                Connection stranger = connect("limited", 1);
                Connection owner = owner(0);
                Connection ownersOther = owner(0)) {
            String pid = rows(sleeper, "SELECT pg_backend_pid()").getFirst();
            CompletableFuture<String> slept = CompletableFuture.supplyAsync(
                    () -> state(() -> rows(sleeper, "SELECT pg_sleep(600)")), Thread.ofPlatform()::start);
            String listed = "SELECT user_name, node, query FROM tidewater.queries WHERE pid = " + pid;
            while (rows(owner, listed + " AND query LIKE '%sleep%'").isEmpty()) {
                assertThat(slept).isNotDone();
            }
            assertThat(rows(owner, listed)).containsExactly("portal|query-2|SELECT pg_sleep(600)");

            String cancelOwners = "SELECT pg_cancel_backend(%s)"
                    .formatted(rows(ownersOther, "SELECT pg_backend_pid()").getFirst());
            assertThat(rows(stranger, "SELECT DISTINCT usename FROM pg_stat_activity"))
                    .containsExactly("limited");
            assertThat(state(() -> rows(stranger, cancelOwners))).isEqualTo("42501");
            assertThat(rows(owner, "SELECT pg_cancel_backend(%s)".formatted(pid)))
                    .containsExactly("t");
            assertThat(slept.join()).isEqualTo("57014");
        }
    }

    @Test
    void aStatementsCostsAddUpOverItsConstantsAndNodes() throws SQLException {
        String counted =
                "SELECT user_name, calls, errors, rows, max_exec_time > 0 FROM pg_stat_statements WHERE query = 'SELECT id / $1 FROM tickets'";
        try (Connection first = connect("portal", 0);
                Connection second = connect("portal", 1);
                Connection owner = owner(0)) {
            update(first, "SET app.tenant = 1; SELECT id / 1 FROM tickets");
            update(second, "SET app.tenant = 2; SELECT id  / 2 FROM tickets");
            assertThat(state(() -> rows(second, "SELECT id / 0 FROM tickets"))).isEqualTo("22012");
            rows(owner, "SELECT 'hidden' AS from_others");

            assertThat(rows(owner, counted)).containsExactly("portal|3|1|3|t");
            assertThat(rows(second, "SELECT DISTINCT user_name FROM tidewater.statements"))
                    .containsExactly("portal");
            assertThat(state(() -> rows(second, "SELECT pg_stat_statements_reset()")))
                    .isEqualTo("42501");
            rows(owner, "SELECT pg_stat_statements_reset()");
            assertThat(rows(owner, counted)).isEmpty();
        }
    }

    @Test
    void theLogHasWhoRanWhatAndWhatWasRefused() throws Exception {
        try (Connection portal = connect("portal", 0);
                PreparedStatement query = portal.prepareStatement("SELECT id AS logged\nFROM tickets WHERE id > ?")) {
            update(portal, "SET app.tenant = 2");
            query.setInt(1, 2);
            query.execute();
            assertThat(state(() -> rows(portal, "SELECT id AS logged FROM secrets")))
                    .isEqualTo("42501");
        }
        List<JsonNode> logged = Files.readAllLines(dir.resolve("logs/query-1.log")).stream()
                .filter(line -> line.contains("Statements: ") && line.contains("AS logged"))
                .map(line ->
                        Json.parse(line.substring(line.indexOf('{')).getBytes(StandardCharsets.UTF_8), JsonNode.class))
                .toList();

        assertThat(logged)
                .map(line -> "%s %s %s %s %s"
                        .formatted(
                                line.get("user").asText(),
                                line.get("settings"),
                                line.get("parameters"),
                                line.get("rows"),
                                line.get("error").asText()))
                .containsExactly("portal {\"app.tenant\":\"2\"} [\"2\"] 1 null", "portal {} [] 0 42501");
    }

    @Test
    void aNodeThatDoesNotAnswerIsLeftOutWithAWarning() throws Exception {
        String pid = cluster.reports().stream()
                .filter(node -> node.name().equals("query-2"))
                .map(node -> String.valueOf(node.pid()))
                .findAny()
                .orElseThrow();
        try (Connection owner = owner(0);
                Statement statement = owner.createStatement()) {
            TestCluster.execute(new ProcessBuilder("kill", "-STOP", pid)).succeeded();
            statement.execute("SELECT node FROM pg_stat_activity");

            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("query-2 did not answer");
        } finally {
            TestCluster.execute(new ProcessBuilder("kill", "-CONT", pid)).succeeded();
        }
    }

    private static NodeSpec node(int index) {
        return cluster.local().config().nodes(Role.QUERY).get(index);
    }

    private static Connection owner(int index) throws SQLException {
        return DriverManager.getConnection(cluster.addresses().mirrorJdbcUrl("live", node(index)));
    }

    private static Connection connect(String user, int index) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/live"
                        .formatted(node(index).host(), node(index).port()),
                user,
                PASSWORDS.get(user));
    }

    /** Empty if it does not fail. */
    private static String state(ThrowingCallable step) {
        SQLException failure = catchThrowableOfType(SQLException.class, step);
        return failure == null ? "" : failure.getSQLState();
    }
}
