package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Cancellation;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.SmallBudget;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a session keeps, and what its parameters grow to, counts against the node's memory. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SessionLimitsTest {
    private static final long BUDGET = 2 << 20;

    private static TestServer server;

    @BeforeAll
    static void start(@TempDir Path dir) {
        server = new TestServer(dir, Map.of());
        server.commitNumbers(3);
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET app.s# = 'LONG'",
                "COMMENT ON SCHEMA models IS '#LONG'",
                "DECLARE c# CURSOR FOR SELECT repeat('x', 10000) || n FROM numbers"
            })
    void whatOutlivesItsStatementIsRefusedOnceThereIsNoRoom(String statement) throws SQLException {
        try (var budget = new SmallBudget(BUDGET);
                Connection connection = server.connect()) {
            rows(connection, "BEGIN; CREATE SCHEMA models");

            assertThat(IntStream.range(0, 200)
                            .mapToObj(i -> failure(
                                    connection, statement.replace("#", "" + i).replace("LONG", "x".repeat(30_000))))
                            .filter(Objects::nonNull)
                            .findFirst())
                    .contains("53200");

            rows(connection, "ROLLBACK");
            Eventually.until("all is given back", () -> budget.usedBytes() == 0);
        }
    }

    @Test
    void smallPortalsCountTogether() throws SQLException {
        try (var budget = new SmallBudget(BUDGET);
                Connection connection = server.connect()) {
            connection.setAutoCommit(false);

            SQLException refusal = catchThrowableOfType(SQLException.class, () -> {
                for (int i = 0; i < 200; i++) {
                    Statement halfRead = connection.createStatement();
                    halfRead.setFetchSize(1);
                    halfRead.execute("SELECT repeat('x', 10000) || n FROM numbers");
                }
            });

            assertThat((Throwable) refusal).hasMessageContaining("no memory to keep this portal");
            connection.rollback();
            Eventually.until("all is given back", () -> budget.usedBytes() == 0);
        }
    }

    /** postgres_fdw keeps one for each foreign partition. */
    @Test
    void aSessionMayHaveHundredsOfCursors() throws SQLException {
        try (Connection connection = server.connect()) {
            connection.setAutoCommit(false);
            for (int i = 0; i < 200; i++) {
                rows(connection, "DECLARE c%d CURSOR FOR SELECT count(*) FROM numbers".formatted(i));
                assertThat(rows(connection, "FETCH 100 FROM c" + i)).containsExactly("3");
            }
            assertThat(rows(connection, "FETCH c0")).isEmpty();
        }
    }

    @Test
    void aCursorThatHasBeenReadToItsEndHoldsNoResult() throws SQLException {
        try (var budget = new SmallBudget(100 * BUDGET);
                Connection connection = server.connect()) {
            rows(connection, "BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', 100000) || n FROM numbers");
            assertThat(budget.usedBytes()).isPositive();

            rows(connection, "MOVE ALL FROM c");

            assertThat(budget.usedBytes()).isZero();
        }
    }

    @Test
    void whatScansHoldIsCountedForTheirTurn() {
        var query = new RunningQuery("ann", Cancellation.NONE);
        long most = MemoryAccount.CLIENTS.limitBytes() / 3 * 2;
        for (int turn = 0; turn < 2; turn++) {
            PgException refusal = server.engine.lookUp(query, () -> {
                query.holdColumns(most);
                return catchThrowableOfType(PgException.class, () -> query.holdColumns(most));
            });
            assertThat(refusal.code()).isEqualTo("53200");
        }
    }

    @Test
    void aThreadThatOutlastsItsWorkLeavesNoCharge() {
        try (var budget = new SmallBudget(100 * BUDGET)) {
            Work.run(() -> {}, Work::charger).accept(BUDGET);

            Eventually.until("nothing is charged", () -> budget.usedBytes() == 0);
        }
    }

    @Test
    void aParameterIsCountedAsItsExponentsAreWrittenOut() throws SQLException {
        try (var _ = new SmallBudget(BUDGET);
                Connection connection = server.connect();
                PreparedStatement query =
                        connection.prepareStatement("SELECT n FROM numbers WHERE n = ANY (?::numeric[])")) {
            query.setObject(1, "{" + "1e131000,".repeat(100_000) + "1}", Types.OTHER);

            assertThat(catchThrowableOfType(SQLException.class, query::execute).getSQLState())
                    .isEqualTo("53200");
        }
    }
}
