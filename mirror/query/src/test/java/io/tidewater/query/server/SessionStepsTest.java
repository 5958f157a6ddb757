package io.tidewater.query.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.ResultRows;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions go step by step as they do in PostgreSQL. */
class SessionStepsTest {
    private static final String FIVE = " CURSOR FOR SELECT n FROM generate_series(1, 5) n";

    private static TestPostgres postgres;
    private static TestServer server;

    @BeforeAll
    static void start(@TempDir Path dir) {
        postgres = TestPostgres.start(15);
        server = new TestServer(dir, Map.of());
        server.commitNumbers(3);
        postgres.client(
                "psql",
                "-Xc",
                "CREATE TABLE numbers AS SELECT generate_series(1, 3::int8) AS n",
                postgres.url("postgres"));
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
        postgres.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PREPARE p(text) AS SELECT n FROM numbers WHERE $1 = '' OR n = $1::int ORDER BY n | EXECUTE p('') | EXECUTE p('2') | EXECUTE p('x')",
                "PREPARE p(text) AS SELECT n FROM numbers WHERE ($1 ~ '^[0-9]+$' AND n = $1::int) OR 'n' = $1 ORDER BY n | EXECUTE p('n') | EXECUTE p('3')",
                "PREPARE p(int) AS SELECT count(*) FROM numbers WHERE $1 > 0 AND n > 4 / $1 | EXECUTE p(0) | EXECUTE p(2)",
                "SELECT now() = statement_timestamp()",
                "SET client_encoding = '''utf-8''' | SHOW client_encoding",
                "BEGIN | SELECT now() < statement_timestamp()",
                "BEGIN | COMMIT AND CHAIN | SELECT now() < statement_timestamp()",
                "SELECT 1; COMMIT; SELECT now() = statement_timestamp()",
                "SELECT clock_timestamp() - statement_timestamp() >= '50 ms' FROM pg_sleep(0.05)",
                "SELECT set_config('a.b', 'new', false) FROM numbers WHERE n < 0 | SHOW a.b",
                "SELECT set_config('a.b', 'new', false) FROM numbers WHERE n = 1 | SHOW a.b",
                "SELECT set_config('a.b', 'new', false) LIMIT 0 | SHOW a.b",
                "SELECT set_config('a.b', 'new', false), current_setting('a.b') | SHOW a.b",
                "SELECT set_config('TimeZone', 'Asia/Tokyo', false), timestamptz '2024-01-01Z'",
                "SELECT set_config('a.b', NULL, false) | SHOW a.b",
                "SELECT set_config('a.b', current_setting('a.b') || '+', false) | SHOW a.b",
                "SELECT set_config('a.b', 'new', false), upper(current_setting('a.b')), current_setting('a.b')",
                "SELECT current_setting('a.b'), set_config('a.c', 'new', false) FROM numbers",
                "EXPLAIN SELECT set_config('a.b', 'new', false) | SHOW a.b",
                "EXPLAIN ANALYZE SELECT set_config('a.b', 'new', false) | SHOW a.b",
                "EXPLAIN SELECT pg_terminate_backend(pg_backend_pid()) | SELECT 1",
                "BEGIN | DECLARE c CURSOR FOR SELECT set_config('a.b', 'new', false) | SHOW a.b | FETCH c | SHOW a.b",
                "SET a.b = new; COMMIT; SELECT FROM FROM | SHOW a.b",
                "SET a.b = new; COMMIT; PREPARE p AS SELECT 1 + | SHOW a.b",
                "SET a.b = new; COMMIT; SET | SHOW a.b",
                "SET a.b = new; COMMIT; SELECT missing | SHOW a.b",
                "BEGIN | DECLARE b" + FIVE + " | SAVEPOINT s | DECLARE c" + FIVE
                        + " | ROLLBACK TO s | DECLARE c CURSOR FOR SELECT 2 | FETCH c | FETCH b",
                "BEGIN | SAVEPOINT s | SAVEPOINT t | DECLARE c CURSOR WITH HOLD FOR SELECT 1 | RELEASE t | ROLLBACK TO s | COMMIT | FETCH c",
                "DECLARE c CURSOR WITH HOLD FOR SELECT 1 | DISCARD ALL | FETCH c",
                "SELECT 1; DISCARD ALL | SHOW a.b",
                "DISCARD ALL; SELECT 1 | SHOW a.b",
                "SELECT pg_advisory_unlock_all()",
                // How asyncpg and Npgsql reset a connection of their pools.
                "DECLARE c CURSOR WITH HOLD FOR SELECT 1 | SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL; | FETCH c",
                "SET SESSION AUTHORIZATION DEFAULT;RESET ALL;CLOSE ALL;UNLISTEN *;SELECT pg_advisory_unlock_all();DISCARD SEQUENCES;DISCARD TEMP",
                "BEGIN | DECLARE c CURSOR FOR SELECT timestamptz '2024-01-01Z', n FROM numbers ORDER BY n | SET TimeZone = 'Asia/Tokyo' | FETCH c",
                "BEGIN | DECLARE c NO SCROLL" + FIVE
                        + " | FETCH FIRST c | FETCH ABSOLUTE 3 c | MOVE 0 c | FETCH RELATIVE 2 c | FETCH RELATIVE 2 c | FETCH 0 c",
                "BEGIN | DECLARE c NO SCROLL" + FIVE
                        + " | FETCH 0 c | MOVE ABSOLUTE 2 c | FETCH BACKWARD -2 c | FETCH ABSOLUTE 4 c",
                "BEGIN ISOLATION LEVEL REPEATABLE READ | PREPARE p AS SELECT 1 | SET TRANSACTION ISOLATION LEVEL READ COMMITTED"
            })
    void eachStepGetsPostgresAnswer(String steps) throws SQLException {
        try (Connection theirs = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/postgres?preferQueryMode=simple".formatted(postgres.port()),
                TestPostgres.USER,
                "")) {
            assertThat(play(steps)).isEqualTo(play(theirs, steps));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN | DECLARE c CURSOR FOR SELECT n * interval '1 day' FROM numbers | SET IntervalStyle = iso_8601 | FETCH c",
                "BEGIN | DECLARE c CURSOR FOR SELECT ARRAY[now()] | SET TimeZone = 'Asia/Tokyo' | FETCH c",
                "BEGIN | DECLARE c SCROLL" + FIVE + " | FETCH LAST c",
                "SELECT CASE WHEN n > 5 THEN set_config('a.b', 'new', false) END FROM numbers",
                "SELECT count(*) FROM (SELECT set_config('a.b', 'new', false)) s",
                "SELECT set_config('a.b', 'new', false) FROM numbers WHERE current_setting('a.b') = 'old'",
                "SELECT current_setting('a.b'), set_config('a.b', 'new', false) FROM numbers",
                "SELECT current_setting('a.b'), set_config('a.c', 'new', false) FROM numbers | SELECT current_setting('a.b'), set_config('a.d', 'new', false) FROM numbers | SELECT current_setting('a.b'), set_config('a.e', 'new', false) FROM numbers | SELECT current_setting('a.b'), set_config('A.b', 'new', false) FROM numbers",
                "SELECT upper(current_setting('a.b')), set_config('a.b', 'new', false), upper(current_setting('a.b'))",
                "SELECT set_config('a.b', 'new', false), was FROM (SELECT current_setting('a.b') AS was OFFSET 0) s",
                "SELECT pg_terminate_backend(pg_backend_pid()) FROM numbers WHERE n < 0"
            })
    void whatWouldGoOtherwiseIsRefused(String steps) throws SQLException {
        assertThat(play(steps).getLast()).isEqualTo("0A000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO numbers VALEUS (1) | 42601
            CREATE TABEL t () | 42601
            WITH w AS (DELETE FORM numbers) SELECT 1 | 42601
            PREPARE p AS UPDATE numbers ST n = 1 | 42601
            SELECT n FROM numbers FOR UPDTE | 42601
            """)
    void nothingLastsAheadOfAMistakeThatOnlyTheCompanionFinds(String statement, String state) throws SQLException {
        assertThat(play("SET a.b = new; COMMIT; %s | SHOW a.b".formatted(statement)))
                .containsExactly(state, "[old]");
        assertThat(play("PREPARE q AS SELECT 1; %s | EXECUTE q".formatted(statement)))
                .containsExactly(state, "26000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT i FROM r WHERE NOT EXISTS (SELECT FROM numbers WHERE n = i) LIMIT 1 | [4]
            SELECT i FROM r WHERE i NOT IN (SELECT n FROM numbers) LIMIT 2 | [4, 5]
            SELECT n FROM numbers JOIN r ON n = i LIMIT 2 OFFSET 1 | [2, 3]
            SELECT coalesce(n, 0) FROM r LEFT JOIN numbers ON n = i AND 6 / i < 6 LIMIT 4 | [0, 2, 3, 0]
            SELECT (SELECT sum(n) FROM numbers WHERE n <= i) FROM r LIMIT 4 | [1, 3, 6, 6]
            SELECT n FROM r, LATERAL (SELECT n FROM numbers WHERE n > i ORDER BY n LIMIT 1) s LIMIT 2 | [2, 3]
            SELECT EXISTS (SELECT FROM r JOIN numbers ON n + 5 = i) | [t]
            , j AS (SELECT n FROM r JOIN numbers ON n = i) SELECT n FROM j WHERE n > 1 LIMIT 2 | [2, 3]
            , u(k) AS (SELECT 1 UNION SELECT k + 1 FROM u) SELECT k / 9 FROM u JOIN numbers ON n = k LIMIT 3 | [0, 0, 0]
            """)
    void aLimitStopsAnEndlessRecursionThatMeetsAJoinOrSubquery(String query, String rows) throws SQLException {
        assertThat(
                        play("SET statement_timeout = '20s' | WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) "
                                        + query)
                                .getLast())
                .isEqualTo(rows);
    }

    @Test
    void aLimitStopsARecursionWhoseConditionAlwaysHolds() throws SQLException {
        assertThat(play("""
                SET statement_timeout = '60s' | WITH RECURSIVE r(i) AS (SELECT 1000 UNION ALL SELECT i + 1 FROM r WHERE i > 0)
                SELECT i FROM r WHERE NOT EXISTS (SELECT FROM numbers WHERE n = i) LIMIT 1""").getLast()).isEqualTo("[1000]");
    }

    @Test
    void aLimitStopsAWalkRoundACycle() throws SQLException {
        assertThat(play("""
                SET statement_timeout = '60s' | WITH RECURSIVE c(k) AS (SELECT 1::int8 UNION ALL SELECT n % 3 + 1 FROM c JOIN numbers ON n = k)
                SELECT n FROM c JOIN numbers ON n = k LIMIT 5""").getLast()).isEqualTo("[1, 2, 3, 1, 2]");
    }

    @Test
    @KnownBug(
            value = "A LIMIT within a correlated subquery does not stop a recursion that has a condition",
            failsWith = "57014")
    void aLimitWithinACorrelatedSubqueryStopsARecursionWhoseConditionAlwaysHolds() throws SQLException {
        assertThat(play("""
                SET statement_timeout = '1s' | WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i > 0)
                SELECT (SELECT i FROM r WHERE i > n LIMIT 1) FROM numbers ORDER BY n""").getLast()).isEqualTo("[2, 3, 4]");
    }

    @Test
    @KnownBug(value = "A union that is read twice is computed whole under a subquery's filter", failsWith = "57014")
    void aLimitStopsAUnionThatIsReadTwice() throws SQLException {
        assertThat(play("""
                SET statement_timeout = '1s' | WITH u AS (SELECT a * b AS q FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b WHERE a::int8 * b < 3
                UNION ALL SELECT 0) SELECT q FROM u WHERE q IN (TABLE numbers) AND EXISTS (TABLE u) LIMIT 1""").getLast()).isEqualTo("[1]");
    }

    @Test
    @KnownBug(value = "A select with GROUP BY reads its settings before its first row", failsWith = "42704")
    void aCaseGuardsAMissingSettingInAGroupedSelect() throws SQLException {
        eachStepGetsPostgresAnswer(
                "SELECT CASE WHEN n > 5 THEN current_setting('a.unset') END FROM numbers GROUP BY n");
    }

    /** The other side has more rows than are held back, and the first prefixes are too short. */
    @Test
    void noRowOfAUnionIsSentAheadOfAnAttemptThatFails() throws SQLException {
        assertThat(play("""
                SET statement_timeout = '60s' | WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i > 0)
                SELECT 0 FROM generate_series(1, 300000) UNION ALL (SELECT i FROM r WHERE i - 1100 IN (SELECT n FROM numbers) LIMIT 1)""").getLast().replace("0, ", "")).isEqualTo("[1101]");
    }

    @Test
    void aLimitStopsARecursionWithinAUnion() throws SQLException {
        assertThat(play("""
                SET statement_timeout = '60s' | WITH RECURSIVE r(i) AS (SELECT 1000 UNION ALL SELECT i + 1 FROM r WHERE i > 0)
                (SELECT i FROM r WHERE NOT EXISTS (SELECT FROM numbers WHERE n = i) LIMIT 1) UNION ALL SELECT 1000""").getLast()).isEqualTo("[1000, 1000]");
    }

    @Test
    void nothingRunsAheadOfAMisspeltWrite() throws SQLException {
        assertThat(
                        play("DECLARE c CURSOR WITH HOLD FOR SELECT n FROM numbers ORDER BY n | MOVE c; INSERT numbers | FETCH c")
                                .getLast())
                .as("the cursor's next row")
                .isEqualTo("[1]");
    }

    @Test
    void theClockGoesOnDuringASleep() throws SQLException {
        assertThat(
                        play(
                                "SELECT b - a >= '10 ms' FROM (SELECT clock_timestamp() a, pg_sleep(0.01), clock_timestamp() b) s"))
                .containsExactly("[t]");
    }

    @Test
    void theTimeOfABlockIsThatOfItsBegin() throws SQLException {
        try (Connection block = server.connect();
                Connection other = server.connect()) {
            TestServer.rows(block, "BEGIN");
            String later = TestServer.rows(other, "SELECT now()").getFirst();

            assertThat(TestServer.rows(block, "SELECT now() < '" + later + "'")).containsExactly("t");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void preparingAQueryFixesTheSnapshotOfItsBlock(boolean byProtocol) throws SQLException {
        String table = "prepared_" + byProtocol;
        TableSchema schema = TestServer.numbers(byProtocol ? 2 : 3, table);
        server.mirror.commit(schema, RowBlock.of(LongVector.of(1)));
        try (Connection block = server.connect();
                var described = block.prepareStatement("TABLE " + table)) {
            TestServer.rows(block, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            if (byProtocol) {
                assertThat(described.getMetaData().getColumnCount()).isOne();
            } else {
                TestServer.rows(block, "PREPARE p AS TABLE " + table);
            }
            server.mirror.commit(schema, RowBlock.of(LongVector.of(2)));

            assertThat(TestServer.rows(block, "TABLE " + table)).containsExactly("1");
        }
    }

    private static List<String> play(String steps) throws SQLException {
        try (Connection ours = server.connectWith("preferQueryMode=simple")) {
            return play(ours, steps);
        }
    }

    /** For each step its SQLSTATE, or its last rows or count. */
    private static List<String> play(Connection connection, String steps) throws SQLException {
        TestServer.rows(connection, "SET a.b = old");
        List<String> outcomes = new ArrayList<>();
        for (String step : Splitter.on(" | ").split(steps)) {
            try (var statement = connection.createStatement()) {
                String outcome = "";
                for (boolean rows = statement.execute(step);
                        rows || statement.getUpdateCount() >= 0;
                        rows = statement.getMoreResults()) {
                    outcome = rows
                            ? ResultRows.of(statement.getResultSet()).toString()
                            : "count " + statement.getUpdateCount();
                }
                outcomes.add(step.startsWith("EXPLAIN") ? "a plan" : outcome);
            } catch (SQLException e) {
                outcomes.add(e.getSQLState());
            }
        }
        return outcomes;
    }
}
