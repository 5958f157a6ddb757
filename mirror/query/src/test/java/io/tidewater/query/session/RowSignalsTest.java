package io.tidewater.query.session;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.query.server.TestServer;
import io.tidewater.testkit.Eventually;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code pg_cancel_backend} and {@code pg_terminate_backend} for the rows of a query. */
@Timeout(300)
class RowSignalsTest {
    private static TestServer server;
    private static int tests;

    private final String name = "target" + tests++;
    private final String targets = "pg_stat_activity WHERE application_name = '" + name + "'";
    private Connection owner;
    private Connection first;
    private Connection second;
    private Connection bystander;

    @BeforeAll
    static void start(@TempDir Path dir) {
        server = new TestServer(dir, Map.of());
        server.commitNumbers(3);
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    @BeforeEach
    void connect() throws SQLException {
        owner = server.connect();
        first = target();
        second = target();
        bystander = server.connect();
    }

    @AfterEach
    void othersAreSpared() throws SQLException {
        try (Connection _ = owner;
                Connection _ = first;
                Connection _ = second;
                Connection _ = bystander) {
            assertThat(rows(bystander, "SELECT 1")).containsExactly("1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT pg_terminate_backend(pid) FROM %s AND pid <> pg_backend_pid(); [t, t]
            SELECT state, pg_catalog.pg_terminate_backend(pg_stat_activity.pid)::int FROM %s ORDER BY pid; [idle|1, idle|1]
            SELECT count(pg_terminate_backend(pid)) FROM %s; [2]
            SELECT state, bool_and(pg_terminate_backend(pid)) FROM %s GROUP BY state; [idle|t]
            WITH w AS (SELECT pid FROM %s) SELECT pg_terminate_backend(pid) FROM w; [t, t]
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid IN (SELECT pid FROM %s); [t, t]
            """)
    void theRowsThatAreLeftAreTerminatedEachTime(String query, String answer) throws SQLException {
        assertThat(rows(owner, query.formatted(targets))).hasToString(answer);
        awaitNoTargets();

        try (Connection _ = target();
                Connection _ = target()) {
            assertThat(rows(owner, query.formatted(targets))).hasToString(answer);
            awaitNoTargets();
        }
    }

    @Test
    void aCancelStopsTheQueryAndKeepsItsSession() throws SQLException {
        CompletableFuture<String> slept =
                CompletableFuture.supplyAsync(() -> failure(first, "SELECT pg_sleep(600)"), Thread.ofPlatform()::start);
        try (var cancel =
                owner.prepareStatement("SELECT pg_cancel_backend(pid) FROM tidewater.queries WHERE query = ?")) {
            cancel.setString(1, "SELECT pg_sleep(600)");
            while (!cancel.executeQuery().next()) {
                assertThat(slept).isNotDone();
            }
        }

        assertThat(slept.join()).isEqualTo("57014");
        assertTargetsLive();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT count(pg_terminate_backend(pid)) FROM %s AND usename = 'nobody'; [0]
            SELECT pg_terminate_backend(pid) FROM %s AND false; []
            SELECT pg_terminate_backend(nullif(pid, pid)) IS NULL FROM %s; [t, t]
            SELECT pg_terminate_backend(-pid) FROM %s; [f, f]
            """)
    void noOtherRowIsSignalled(String query, String answer) throws SQLException {
        assertThat(rows(owner, query.formatted(targets))).hasToString(answer);
        assertTargetsLive();
    }

    /** The first session sends the statements, and the second has only set its name. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BEGIN | state = 'idle in transaction' AND query = 'BEGIN' AND xact_start <= query_start
            BEGIN; DECLARE c CURSOR FOR TABLE numbers; FETCH c | state = 'idle in transaction' AND query = 'FETCH c'
            BEGIN; SELECT nothing | state = 'idle in transaction (aborted)' AND query = 'SELECT nothing'
            SHOW work_mem | state = 'idle' AND xact_start IS NULL AND query = 'SHOW work_mem'
            /* job:report */ SELECT 3 | query ~ 'job:report'
            SELECT 2 | state_change > (SELECT min(state_change) FROM %s) AND wait_event = 'ClientRead'
            """)
    void conditionsSeeEveryStatementOfASession(String statements, String condition) throws SQLException {
        try (var statement = first.createStatement()) {
            statement.execute(statements);
        } catch (SQLException e) {
            assertThat(e.getSQLState()).isEqualTo("42703");
        }

        assertThat(rows(
                        owner,
                        "SELECT pg_terminate_backend(pid) FROM " + targets + " AND " + condition.formatted(targets)))
                .containsExactly("t");
        assertThat(rows(second, "SELECT 1")).containsExactly("1");
    }

    @Test
    void aSessionThatTookAnotherNameIsSpared() throws SQLException {
        rows(second, "SET application_name = other");

        assertThat(rows(owner, "SELECT pg_terminate_backend(pid) FROM " + targets))
                .containsExactly("t");
        assertThat(rows(second, "SELECT 1")).containsExactly("1");
    }

    @Test
    void sessionsJoinTheirRolesAndDatabases() throws SQLException {
        assertThat(rows(
                        owner,
                        "SELECT DISTINCT rolname, d.datname FROM pg_roles r, pg_database d, " + targets
                                + " AND r.oid = usesysid AND d.oid = datid AND client_port > 0"))
                .containsExactly("tidewater|live");
    }

    @Test
    void explainSignalsOnlyWithAnalyze() throws SQLException {
        rows(owner, "EXPLAIN SELECT pg_terminate_backend(pid) FROM " + targets);
        assertTargetsLive();

        rows(owner, "EXPLAIN ANALYZE SELECT pg_terminate_backend(pid) FROM " + targets);
        awaitNoTargets();
    }

    @Test
    void aSessionThatEndsItselfEndsTheOthersToo() {
        assertThat(failure(first, "SELECT pg_terminate_backend(pid) FROM " + targets))
                .isNotNull();
        awaitNoTargets();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT pg_terminate_backend(pid) FROM %s LIMIT 1",
                "SELECT pg_terminate_backend(pid) FROM (SELECT pid FROM %s LIMIT 1) s",
                "SELECT DISTINCT ON (state) pg_terminate_backend(pid) FROM %s",
                "SELECT pid FROM %s AND pg_terminate_backend(pid)",
                "SELECT pg_terminate_backend(pid) FROM %s AND pg_terminate_backend(pid)",
                "SELECT CASE WHEN pid < 0 THEN pg_terminate_backend(pid) END FROM %s",
                "SELECT pid < 0 AND pg_terminate_backend(pid) FROM %s",
                "SELECT count(pg_terminate_backend(pid)) FILTER (WHERE pid < 0) FROM %s",
                "SELECT count(pg_terminate_backend(pid)) FROM %s GROUP BY pid HAVING pid < 0",
                "SELECT lag(pg_terminate_backend(pid)) OVER () FROM %s",
                "SELECT * FROM (SELECT pid, pg_terminate_backend(pid) FROM %s) s WHERE pid < 0",
                "SELECT pg_terminate_backend(pid) FROM %s AND random() < 2",
                "SELECT pg_terminate_backend(pid), pg_sleep(0) FROM %s",
                "SELECT pg_terminate_backend(pid) FROM numbers, %s",
                "DECLARE c CURSOR WITH HOLD FOR SELECT pg_terminate_backend(pid) FROM %s"
            })
    void aCallWhoseRowsAreUncertainIsRefused(String query) throws SQLException {
        assertThat(failure(owner, query.formatted(targets))).isEqualTo("0A000");
        assertTargetsLive();
    }

    private Connection target() throws SQLException {
        Connection target = server.connect();
        rows(target, "SET application_name = " + name);
        return target;
    }

    private void assertTargetsLive() throws SQLException {
        assertThat(rows(first, "SELECT 1")).containsExactly("1");
        assertThat(rows(second, "SELECT 1")).containsExactly("1");
    }

    private void awaitNoTargets() {
        Eventually.until("the sessions have ended", () -> {
            try {
                return rows(owner, "SELECT pid FROM " + targets).isEmpty();
            } catch (SQLException e) {
                throw new AssertionError(e);
            }
        });
    }
}
