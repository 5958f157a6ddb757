package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.scan.ReadException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Which position each statement reads, and what the client is told of it. */
@Slow
class ReadsTest {
    private static final String COUNT = "SELECT count(*), tidewater_position() FROM numbers";
    private static final String ENDLESS = "SELECT n FROM generate_series(1, 1000000000000) n";

    @TempDir
    Path dir;

    private TestServer server;
    private Connection live;

    @BeforeEach
    void start() throws SQLException {
        server = new TestServer(dir, Map.of());
        server.commitNumbers(10);
        live = server.connect();
    }

    @AfterEach
    void stop() throws SQLException {
        live.close();
        server.close();
    }

    @Test
    void aTimeThatTheMirrorHasNotReachedIsAwaitedOnce() throws SQLException {
        rows(live, "SET tidewater.as_of = '2020-01-01 00:00+00'");

        assertThat(failure(live, COUNT)).isEqualTo("55000");

        assertThat(server.mirror.searchesOfPast).hasValue(1);
    }

    @Test
    void eachStatementOfAReadCommittedBlockIsANewRead() throws SQLException {
        live.setAutoCommit(false);
        assertThat(rows(live, COUNT)).containsExactly("10|1");
        assertThat(reportedPosition()).isEqualTo("1");

        server.commitNumbers(20);

        assertThat(rows(live, COUNT)).containsExactly("20|2");
        assertThat(reportedPosition()).isEqualTo("2");
        assertThat(rows(live, "SHOW tidewater.position")).containsExactly("2");
        assertThat(rows(live, "SELECT tidewater_commit_time() AT TIME ZONE 'UTC'"))
                .containsExactly("1970-01-01 00:00:02");
    }

    /** The driver asks the catalog about a column or a type when the application first does. */
    @ParameterizedTest
    @ValueSource(strings = {"read committed", "repeatable read"})
    void aDriversOwnLookupsLeaveThePositionOfItsResult(String isolation) throws SQLException {
        rows(live, "SET default_transaction_isolation = '" + isolation + "'");
        try (Statement statement = live.createStatement();
                ResultSet result = statement.executeQuery(
                        "SELECT n, interval '1 day', gen_random_uuid(), '{}'::jsonb, ARRAY[interval '1 day'] FROM numbers")) {
            server.commitNumbers(20);

            assertThat(result.next()).isTrue();
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                assertThat(result.getObject(column)).isNotNull();
                assertThat(result.getMetaData().getColumnTypeName(column)).isNotEmpty();
                assertThat(reportedPosition()).isEqualTo("1");
            }
        }
        assertThat(rows(live, "SHOW tidewater.position")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM pg_type, numbers",
                "SELECT count(*) FROM pg_type, tidewater.tables",
                "SELECT count(*) FROM pg_class JOIN pg_attribute ON attrelid = oid",
                "SELECT column_name, data_type FROM information_schema.columns",
                "SELECT max(tidewater_position()) FROM pg_type",
                "SELECT count(*) FROM pg_class WHERE EXISTS (SELECT FROM pg_type WHERE tidewater_commit_time() < now())"
            })
    void anyOtherQueryReportsItsPosition(String query) throws SQLException {
        rows(live, COUNT);
        server.commitNumbers(20);

        rows(live, query);

        assertThat(reportedPosition()).isEqualTo("2");
    }

    @Test
    void aRepeatableReadBlockIsFixedByItsFirstQueryAndSurvivesARollbackToASavepoint() throws SQLException {
        rows(live, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        server.commitNumbers(20);
        assertThat(rows(live, "SELECT current_setting('transaction_isolation')"))
                .containsExactly("repeatable read");
        server.commitNumbers(30);

        rows(live, "SAVEPOINT s");
        assertThat(failure(live, "SELECT n / 0 FROM numbers")).isEqualTo("22012");
        rows(live, "ROLLBACK TO s");

        assertThat(rows(live, COUNT)).containsExactly("20|2");
        rows(live, "COMMIT");
        assertThat(rows(live, COUNT)).containsExactly("30|3");
    }

    @Test
    void aLimitOfStalenessThatComesAfterABlocksFirstQueryIsNotIgnored() throws SQLException {
        rows(live, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        rows(live, COUNT);
        rows(live, "SET LOCAL tidewater.max_staleness = '1ms'");
        assertThat(failure(live, COUNT)).isEqualTo("55000");
        rows(live, "ROLLBACK");
    }

    @Test
    void aBlockThatOutlastsRetentionFailsEvenIfItsAnswerIsCached() throws Exception {
        try (var brief = new TestServer(dir.resolve("brief"), Map.of("tables.retention", "1s"));
                Connection connection = brief.connect()) {
            brief.commitNumbers(1);
            rows(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            String state;
            while ((state = failure(connection, COUNT)) == null) {
                Thread.sleep(50);
            }
            assertThat(state).isEqualTo("72000");
        }
    }

    @Test
    void anAnswerAtAPositionThatIsNotConfirmedIsComputedAgain() throws SQLException {
        server.mirror.confirmation = () -> {
            server.mirror.confirmation = () -> true;
            server.commitNumbers(20);
            return false;
        };

        assertThat(rows(live, COUNT)).containsExactly("20|2");
    }

    @Test
    void neitherRowsNorErrorsLeaveBeforeThePositionIsConfirmed() {
        server.mirror.confirmation = () -> {
            throw new ReadException(ReadException.Reason.UNAVAILABLE, "the store cannot be reached");
        };

        assertThat(failure(live, COUNT)).isEqualTo("57P03");
        assertThat(failure(live, "SELECT n / 0 FROM numbers")).isEqualTo("57P03");
        assertThat(failure(live, "SELECT * FROM missing")).isEqualTo("57P03");
    }

    @Test
    void aCutOffNodeStillTellsItsStateAndReadsOnlyIfAsked() throws SQLException {
        server.mirror.cutOff = true;

        assertThat(failure(live, COUNT)).isEqualTo("57P03");
        assertThat(rows(live, "SELECT name, role, up FROM tidewater.nodes")).containsExactly("query-1|query|t");
        rows(live, "SET tidewater.read_when_cut_off = on");
        assertThat(rows(live, COUNT)).containsExactly("10|1");
    }

    @Test
    void minPositionWaitsForATableThatDoesNotExistYet() throws SQLException {
        rows(live, "SET tidewater.min_position = 2");
        server.mirror.beforeRead = () -> {
            server.mirror.beforeRead = () -> {};
            server.mirror.commit(TestServer.numbers(2, "later"), RowBlock.of(LongVector.of(7)));
        };

        assertThat(rows(live, "SELECT * FROM later")).containsExactly("7");
    }

    @Test
    void theWaitForMinPositionEndsAtTheStatementTimeout() throws SQLException {
        rows(live, "SET tidewater.min_position = 99; SET statement_timeout = 50");

        assertThat(failure(live, COUNT)).isEqualTo("57014");
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void aColumnAddedBetweenParseAndExecuteIsInTheResult(String protocol) throws SQLException {
        var label = new Column(2, "label", ColumnType.of(ColumnType.Kind.TEXT), true);
        var wider = new TableSchema(
                1, 2, "public", "numbers", List.of(TestServer.NUMBERS.columns().getFirst(), label), List.of(1));
        try (Connection connection = server.connectWith("preferQueryMode=" + protocol)) {
            server.mirror.beforeRead =
                    () -> server.mirror.commit(wider, RowBlock.of(LongVector.of(1), BytesVector.of("one")));

            assertThat(rows(connection, "SELECT * FROM numbers")).containsExactly("1|one");
        }
    }

    @Test
    void javaReusesItsAnswerOfManyRowsOnlyAtItsOwnPosition() throws SQLException {
        server.commitNumbers(100_000);
        String sum = "SELECT sum(n) FROM (SELECT DISTINCT n % 10 AS n FROM numbers UNION ALL SELECT 1) s";

        assertThat(rows(live, sum)).containsExactly("46");
        assertThat(rows(live, sum)).containsExactly("46");

        assertThat(server.metrics.gauge("java_answers_total").orElseThrow()).isEqualTo(1);
        String greatest = "SELECT max(n) FROM (SELECT DISTINCT n FROM numbers UNION ALL SELECT 1) s";
        assertThat(rows(live, greatest)).containsExactly("100000");

        server.commitNumbers(100_001);

        assertThat(rows(live, greatest)).containsExactly("100001");
        String dice = "SELECT sum(random()) FROM numbers";
        assertThat(rows(live, dice)).isNotEqualTo(rows(live, dice));
        assertThat(server.metrics.gauge("duckdb_runs_total").orElseThrow()).isZero();
    }

    @Test
    void anAnswerIsReusedOnlyAtItsOwnPosition() throws SQLException {
        QueryExecutor.DUCKDB.chosenIn(live);
        String sum = "SELECT sum(n) FROM numbers";
        assertThat(rows(live, sum)).containsExactly("55");
        assertThat(rows(live, sum)).containsExactly("55");
        assertThat(server.mirror.scansPlanned).hasValue(1);

        server.commitNumbers(4);

        assertThat(rows(live, sum)).containsExactly("10");
        String dice = "SELECT max(random()) FROM numbers";
        assertThat(rows(live, dice)).isNotEqualTo(rows(live, dice));
    }

    @Test
    void equalQueriesThatArriveTogetherAreComputedOnce() throws Exception {
        server.commitNumbers(3000);
        var together = new Phaser(4);
        server.mirror.beforeRead = together::arriveAndAwaitAdvance;
        Callable<List<String>> analyst = () -> {
            try (Connection connection = QueryExecutor.DUCKDB.chosenIn(server.connect())) {
                return rows(connection, "SELECT max(a.n + b.n) FROM numbers a, numbers b");
            }
        };

        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(threads.invokeAll(Collections.nCopies(4, analyst)))
                    .map(Future::get)
                    .containsOnly(List.of("6000"));
        }
        assertThat(server.mirror.scansPlanned).hasValue(1);
    }

    @Test
    void aCursorKeepsThePositionOfItsDeclaration() throws SQLException {
        rows(live, "BEGIN; DECLARE c CURSOR FOR SELECT n FROM numbers ORDER BY n");
        server.commitNumbers(3);
        rows(live, COUNT);

        assertThat(rows(live, "FETCH 2 FROM c")).containsExactly("1", "2");
        assertThat(reportedPosition()).isEqualTo("1");
        rows(live, "MOVE FORWARD 6 IN c");
        assertThat(rows(live, "FETCH ALL c")).containsExactly("9", "10");
        assertThat(rows(live, "FETCH c")).isEmpty();
        rows(live, "DECLARE kept CURSOR WITH HOLD FOR SELECT max(n) FROM numbers; COMMIT");
        assertThat(failure(live, "FETCH c")).isEqualTo("34000");
        assertThat(failure(live, "FETCH PRIOR FROM kept")).isEqualTo("0A000");
        assertThat(rows(live, "FETCH NEXT FROM kept")).containsExactly("3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FETCH ALL c", "MOVE ALL c", "FETCH ABSOLUTE 2000000000 c"})
    void aCursorWhoseRowsWereDroppedDoesNotGoOn(String move) throws SQLException {
        rows(live, "BEGIN; DECLARE c CURSOR FOR " + ENDLESS + "; SAVEPOINT s");
        assertThat(rows(live, "FETCH c")).containsExactly("1");
        rows(live, "SET statement_timeout = 100");
        assertThat(failure(live, move)).isEqualTo("57014");
        rows(live, "ROLLBACK TO s");
        assertThat(failure(live, "FETCH c")).isEqualTo("55000");
        rows(live, "ROLLBACK TO s; CLOSE c");
    }

    @Test
    void aPortalWhoseRowsWereDroppedDoesNotGoOn() throws SQLException {
        live.setAutoCommit(false);
        try (Statement statement = live.createStatement()) {
            statement.setFetchSize(1);
            ResultSet result = statement.executeQuery(ENDLESS);
            assertThat(result.next()).isTrue();
            rows(live, "SAVEPOINT s; SET statement_timeout = 100");
            result.setFetchSize(Integer.MAX_VALUE);
            assertThat(catchThrowableOfType(SQLException.class, result::next).getSQLState())
                    .isEqualTo("57014");
            rows(live, "ROLLBACK TO s");
            result.setFetchSize(1);
            assertThatThrownBy(result::next).hasMessageContaining("cannot be run");
        }
    }

    @Test
    void aFetchMovesItsCursorPastRowsThatTheClientLeft() throws SQLException {
        live.setAutoCommit(false);
        rows(live, "DECLARE c CURSOR FOR SELECT n FROM numbers ORDER BY n");
        try (Statement statement = live.createStatement()) {
            statement.setFetchSize(2);
            assertThat(statement.executeQuery("FETCH 5 c").next()).isTrue();
        }
        assertThat(rows(live, "FETCH c")).containsExactly("6");
    }

    @Test
    void thereAreOnlyTwoDatabases() {
        assertThatThrownBy(() -> server.connect("postgres", "tidewater", "owner"))
                .hasMessageContaining("live or applied");
    }

    private String reportedPosition() throws SQLException {
        return live.unwrap(PGConnection.class).getParameterStatus("tidewater.position");
    }
}
