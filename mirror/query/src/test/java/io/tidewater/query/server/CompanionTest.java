package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Programs;
import io.tidewater.testkit.ResultRows;
import io.tidewater.testkit.Slow;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** The companion's limits and faults. {@code CompanionIT} compares its answers with a source's. */
@Slow
class CompanionTest {
    private static final String RARE = "SELECT count(*) FROM numbers WHERE to_jsonb(n) @@ '$ > 3' AND n <= 10";

    @TempDir
    static Path dir;

    private static TestServer server;

    @BeforeAll
    static void start() {
        server = new TestServer(
                dir,
                Map.of(
                        "companion.programs",
                        "auto",
                        "companion.rows",
                        "150000",
                        "companion.memory",
                        "128MB",
                        "companion.temp_size",
                        "8MB",
                        "companion.temp_sessions",
                        "2",
                        "query.spill",
                        "64MB"));
        server.commitNumbers(100_000);
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    /** A connection's end reaches the server a little later, so tests end their tables themselves. */
    private static Closeable discarding(Connection connection) {
        return () -> assertThat(failure(connection, "DISCARD ALL")).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT i FROM r WHERE i > n LIMIT 1) FROM numbers WHERE n = 2",
                "SELECT n FROM numbers WHERE n = 3 AND EXISTS (SELECT FROM r WHERE i > n)",
                "SELECT i FROM numbers, LATERAL (SELECT i FROM r WHERE i > n LIMIT 1) next WHERE n = 2",
                "SELECT (SELECT i FROM r LIMIT 1) + (SELECT i FROM r OFFSET 1 LIMIT 1)"
            })
    void itStopsTheEndlessRecursionsThatTheEngineCannot(String query) throws SQLException {
        try (Connection connection = server.connect()) {
            rows(connection, "SET statement_timeout = '60s'");
            assertThat(rows(connection, "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) " + query))
                    .containsExactly("3");
        }
    }

    @Test
    void explainNamesTheRouteAndWhatTheMirrorIsAskedFor() throws SQLException {
        try (Connection connection = server.connect()) {
            assertThat(rows(connection, RARE)).containsExactly("7");
            assertThat(rows(connection, "EXPLAIN " + RARE))
                    .contains("Route: companion")
                    .anyMatch(line -> line.startsWith("Not in the mirror, because that says: "))
                    .anyMatch(line -> line.endsWith("Remote SQL: SELECT n FROM public.numbers WHERE ((n <= 10))"));
            assertThat(rows(connection, "EXPLAIN (ANALYZE, FORMAT json) " + RARE)
                            .getFirst())
                    .contains("Route: companion", "Actual Rows");
        }
    }

    @Test
    void aFilterThatAnotherParameterTurnsOffDoesNotFail() throws SQLException {
        try (Connection connection = server.connect();
                var statement =
                        connection.prepareStatement("SELECT count(*) FROM numbers WHERE ? = '' OR n = ?::int")) {
            statement.setString(1, "");
            statement.setString(2, "");
            assertThat(ResultRows.of(statement.executeQuery())).containsExactly("100000");
        }
    }

    @Test
    void aSettingNarrowsTheScan() throws SQLException {
        try (Connection connection = server.connect()) {
            rows(connection, "SET app.n = 7; SET app.empty = ''");
            assertThat(
                            rows(
                                    connection,
                                    "EXPLAIN SELECT hashint8(n) FROM numbers WHERE n = coalesce(current_setting('app.none', true), nullif(current_setting('app.empty', true), ''), current_setting('app.n'))::int"))
                    .anyMatch(line -> line.endsWith("WHERE ((n = 7))"));
        }
    }

    @Test
    void theClockAndThePositionAreThoseOfTheSession() throws SQLException {
        String facts =
                "SELECT now(), current_timestamp, localtimestamp, current_database(), pg_backend_pid(), version(), tidewater_position(), current_user";
        try (Connection connection = server.connect()) {
            connection.setAutoCommit(false);
            assertThat(rows(connection, facts))
                    .isEqualTo(rows(connection, facts + " WHERE jsonb_path_exists('1', '$')"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT sum(hashint8(a.n)) FROM numbers a JOIN numbers b USING (n)                 | 54000
            SELECT hashtext(string_agg(repeat('x', 10000), '')) FROM numbers                  | 53200
            SELECT hashint8(n), repeat('x', 1000) FROM numbers                                | 53100
            SELECT hashint8(n), repeat('x', 33 * 1024 * 1024 * n::int) FROM numbers WHERE n = 1 | 53200 54000
            SELECT count(DISTINCT repeat(hashint8(n)::text, 100)) FROM numbers                | 53400
            CREATE TEMP TABLE t AS SELECT generate_series(1, 2000000000)                      | 53100
            """)
    void aStatementBeyondALimitFailsAndTheSessionGoesOn(String statement, String states) throws Exception {
        try (Connection connection = server.connect();
                Closeable _ = discarding(connection)) {
            rows(connection, "CREATE TEMP TABLE kept AS SELECT 1");
            assertThat(failure(connection, statement)).isSubstringOf(states);
            assertThat(rows(connection, "INSERT INTO kept TABLE kept RETURNING *"))
                    .containsExactly("1");
        }
    }

    @Test
    void theCatalogNamesATemporaryTableSoThatOnlyItsSessionFindsIt() throws Exception {
        String listed =
                "SELECT format('%I.%I.%I', table_catalog, table_schema, table_name) FROM information_schema.tables WHERE table_name = 'mine'";
        try (Connection connection = server.connect();
                Connection other = server.connect();
                Closeable _ = discarding(connection)) {
            assertThat(rows(other, listed)).isEmpty();
            rows(connection, "CREATE TEMP TABLE mine AS SELECT 1");
            String name = rows(connection, listed).getFirst();
            assertThat(rows(connection, "INSERT INTO %s TABLE %<s RETURNING *".formatted(name)))
                    .containsExactly("1");
            assertThat(rows(other, listed)).isEmpty();
            assertThat(failure(other, "TABLE " + name)).isEqualTo("42P01");
        }
    }

    @Test
    void aLimitEndsTheScans() throws SQLException {
        try (Connection connection = server.connect()) {
            assertThat(
                            rows(
                                    connection,
                                    "(SELECT hashint8(n) FROM numbers LIMIT 1) UNION ALL (SELECT hashint8(n) FROM numbers LIMIT 1)"))
                    .hasSize(2);
        }
    }

    @Test
    void aTimeOutEndsAStatementAndKeepsTheTemporaryTables() throws Exception {
        try (Connection connection = server.connect();
                Closeable _ = discarding(connection)) {
            rows(connection, "CREATE TEMP TABLE t AS SELECT 1 AS n");
            rows(connection, "SET statement_timeout = 200");
            assertThat(failure(connection, "INSERT INTO t SELECT 2 FROM numbers, pg_sleep(600)"))
                    .isEqualTo("57014");
            rows(connection, "RESET statement_timeout");
            assertThat(rows(connection, "TABLE t")).containsExactly("1");
        }
    }

    @Test
    void plainTemporaryTablesBelongToOneSessionToo() throws Exception {
        try (Connection first = server.connect();
                Connection second = server.connect();
                Closeable _ = discarding(first);
                Closeable _ = discarding(second)) {
            rows(first, "CREATE TEMP TABLE t AS SELECT 1 AS n");
            assertThat(failure(second, "TABLE t")).isEqualTo("42P01");
            rows(second, "CREATE TEMP TABLE t AS SELECT 2 AS n");
            assertThat(rows(first, "TABLE t")).containsExactly("1");
            assertThat(rows(second, "TABLE t")).containsExactly("2");
        }
    }

    @Test
    void temporaryTablesBelongToOneSessionAndFewMayHaveThem() throws Exception {
        try (Connection first = server.connect();
                Connection third = server.connect();
                Closeable _ = discarding(first);
                Closeable _ = discarding(third)) {
            try (Connection second = server.connect()) {
                rows(first, "CREATE TEMP TABLE t AS SELECT 1 AS n; CREATE INDEX ON t (n)");
                rows(second, "CREATE TEMP TABLE t AS SELECT 2 AS n; CREATE INDEX ON t (n)");
                assertThat(rows(first, "TABLE t")).containsExactly("1");
                assertThat(failure(third, "CREATE TEMP TABLE t ()")).isEqualTo("53300");
                assertThat(rows(third, RARE)).containsExactly("7");
            }
            Eventually.until(
                    "its place is free, and its table gone", () -> failure(third, "CREATE TEMP TABLE t ()") == null);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "binary"})
    void copyFillsATemporaryTableWholeOrNotAtAll(String format) throws Exception {
        try (Connection connection = server.connect();
                Closeable _ = discarding(connection)) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            String copyIn = "COPY t FROM STDIN (FORMAT %s)".formatted(format);
            var data = new ByteArrayOutputStream();
            copies.copyOut(
                    "COPY (SELECT n, 'é,' || n FROM numbers WHERE n <= 20000 ORDER BY n) TO STDOUT (FORMAT %s)"
                            .formatted(format),
                    data);
            rows(
                    connection,
                    "CREATE TEMP TABLE t (n bigint, twice bigint GENERATED ALWAYS AS (n * 2) STORED, name text CONSTRAINT short CHECK (n < 15000))");
            assertThatThrownBy(() -> copies.copyIn(copyIn, new ByteArrayInputStream(data.toByteArray())))
                    .hasMessageContaining("short");
            rows(connection, "ALTER TABLE t DROP CONSTRAINT short");
            assertThat(copies.copyIn(copyIn, new ByteArrayInputStream(data.toByteArray())))
                    .isEqualTo(20_000);
            var back = new ByteArrayOutputStream();
            copies.copyOut("COPY t TO STDOUT (FORMAT %s)".formatted(format), back);
            assertThat(back.size()).isEqualTo(data.size());
            assertThat(rows(connection, "SELECT count(*), max(name) FROM t JOIN numbers ON numbers.n = twice"))
                    .containsExactly("20000|é,9999");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP"})
    void aSignalToTheCompanionCostsAQueryOnlyTime(String signal) throws SQLException {
        try (Connection connection = server.connect()) {
            assertThat(rows(connection, RARE)).containsExactly("7");
            signalCompanion(signal);
            assertThat(rows(connection, RARE)).containsExactly("7");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE TEMP TABLE t AS "})
    void aStatementRunsAgainIfTheCompanionIsKilledUnderIt(String start) throws Exception {
        try (Connection connection = server.connect();
                Closeable _ = discarding(connection)) {
            assertThat(rows(connection, RARE)).containsExactly("7");
            double starts = server.metrics.gauge("companion_starts_total").orElseThrow();
            var killed = new AtomicBoolean();
            server.mirror.onScan = () -> {
                if (!killed.getAndSet(true)) {
                    signalCompanion("KILL");
                }
            };
            List<String> answer = rows(connection, start + RARE + " AND n <> -%d".formatted(start.length()));
            assertThat(start.isEmpty() ? answer : rows(connection, "TABLE t")).containsExactly("7");
            assertThat(server.metrics.gauge("companion_starts_total").orElseThrow())
                    .isGreaterThan(starts);
        }
    }

    @Test
    void aResultWithoutColumnsIsRefused() throws SQLException {
        try (Connection connection = server.connect()) {
            assertThat(failure(connection, "SELECT FROM numbers")).isEqualTo("0A000");
        }
    }

    @Test
    void aTableMayBeNamedWithItsDatabase() throws SQLException {
        try (Connection connection = server.connect()) {
            assertThat(rows(connection, RARE.replace("numbers", "\"live\".public.numbers")))
                    .containsExactly("7");
        }
    }

    @Test
    void aSessionIsToldOfLostTemporaryTablesBeforeTheirNamesMeanOthers() throws Exception {
        try (Connection reader = server.connect();
                Connection writer = server.connect()) {
            rows(reader, "CREATE TEMP TABLE numbers (n int UNIQUE)");
            rows(writer, "BEGIN; CREATE TEMP TABLE t (n int UNIQUE)");
            signalCompanion("KILL");
            assertThat(failure(writer, "COMMIT")).isEqualTo("58030");
            assertThat(failure(reader, "SELECT count(*) FROM numbers")).isEqualTo("58030");
            assertThat(rows(reader, RARE)).containsExactly("7");
            assertThat(rows(writer, RARE)).containsExactly("7");
        }
    }

    @Test
    void theCompanionsFolderIsPrivateAndEndsWithItsNode(@TempDir Path own) throws Exception {
        List<ProcessHandle> others = supervisors().toList();
        List<ProcessHandle> processes;
        Path folder;
        try (var node = new TestServer(own, Map.of("companion.programs", "auto"));
                Connection connection = node.connect()) {
            rows(connection, "SELECT hashtext('')");
            ProcessHandle supervisor = supervisors()
                    .filter(process -> !others.contains(process))
                    .findAny()
                    .orElseThrow();
            processes = supervisor.children().toList();
            folder = Path.of(arguments(supervisor).get(5));
            assertThat(folder.resolve("data")).isDirectory();
            if (System.getProperty("user.name").equals("root")) {
                String look = "for way in %s /proc/%d/fd/9; do [ -e $way/data ] && echo open || echo closed; done"
                        .formatted(folder, supervisor.pid());
                assertThat(Programs.run(List.of("runuser", "-u", "nobody", "--", "sh", "-c", look))
                                .lines())
                        .containsExactly("closed", "closed");
            }
        }
        Eventually.until(
                "it is gone",
                () -> Files.notExists(folder) && processes.stream().noneMatch(ProcessHandle::isAlive));
    }

    @Test
    void withoutTheProgramsARefusalSaysWhatToInstall(@TempDir Path own) throws SQLException {
        try (var node = new TestServer(own, Map.of("companion.programs", own.toString()));
                Connection connection = node.connect()) {
            for (String statement : List.of("SELECT hashtext('')", "CREATE TEMP TABLE t ()")) {
                assertThat(failure(connection, statement)).isEqualTo("0A000");
                assertThatThrownBy(() -> rows(connection, statement))
                        .hasMessageContaining("Install the package postgresql-15");
            }
            assertThat(failure(connection, "CREATE TABLE t ()")).isEqualTo("25006");
        }
    }

    @ParameterizedTest
    @CsvSource({"CREATE SEQUENCE s CASH 1, 25006", "SELECT 1 FOR UPDTE, 0A000"})
    void withoutTheProgramsNothingLastsAheadOfAStatementWhoseSyntaxIsNotChecked(
            String statement, String state, @TempDir Path own) throws SQLException {
        try (var node = new TestServer(own, Map.of("companion.programs", own.toString()));
                Connection connection = node.connectWith("preferQueryMode=simple")) {
            assertThat(failure(connection, "PREPARE q AS SELECT 1; " + statement))
                    .isEqualTo(state);
            assertThat(failure(connection, "EXECUTE q")).isEqualTo("26000");
        }
    }

    private static Stream<ProcessHandle> supervisors() {
        return ProcessHandle.current()
                .children()
                .filter(child -> arguments(child).contains("tidewater-companion"));
    }

    private static List<String> arguments(ProcessHandle process) {
        try {
            return Splitter.on('\0').splitToList(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")));
        } catch (IOException _) {
            return List.of();
        }
    }

    /** Some of its processes may end before their turn. */
    private static void signalCompanion(String signal) {
        String all = supervisors()
                .flatMap(ProcessHandle::descendants)
                .map(process -> Long.toString(process.pid()))
                .collect(joining(" "));
        assertThat(all).isNotEmpty();
        Programs.run(List.of("sh", "-c", "kill -%s %s; true".formatted(signal, all)));
    }
}
