package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Gauges;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Slow
class BoundsTest {
    private static final String TABLE = "CREATE TABLE t (id bigint PRIMARY KEY, note text)";
    private static final String INSERT = "INSERT INTO t VALUES (?, ?)";
    private static final String NOTE = "x".repeat(100_000);

    @TempDir
    Path directory;

    @Test
    void withTheStoreAwayWritesStopAtTheBoundAndResumeByThemselves() throws SQLException {
        try (TestSource source = new TestSource(directory, 1, Map.of("source.max_backlog", "2MB"));
                Sql sql = source.connect();
                Sql admitted = source.connect()) {
            sql.run(TABLE);
            admitted.run("BEGIN; INSERT INTO t VALUES (-1, 'admitted')");
            source.setStoreReachable(false);
            int rows = 0;
            while (sql.outcome(INSERT, rows, NOTE).equals("1")) {
                assertThat(++rows).isLessThan(25);
            }
            assertThat(rows).isGreaterThan(15);
            assertThat(sql.outcome(INSERT, rows, NOTE)).isEqualTo("!53000");
            assertThat(source.report(source.awaitLeader()).problems())
                    .anyMatch(problem -> problem.contains("source.max_backlog"));
            admitted.run("COMMIT");
            assertThat(sql.number("SELECT count(*) FROM t")).isEqualTo(rows + 1);

            source.setStoreReachable(true);
            Eventually.until("the backlog is gone", () -> source.gauge(Gauges.SOURCE_BACKLOG_BYTES) == 0);
            assertThat(sql.outcome(INSERT, rows, NOTE)).isEqualTo("1");
            Captured.assertEqualsSource(source);
        }
    }

    @Test
    void anAbandonedTransactionIsRolledBackWhenItHoldsTheLogAtTheBound() throws Exception {
        try (TestSource source = new TestSource(directory, 1, Map.of("source.max_backlog", "8MB"));
                Sql sql = source.connect();
                Sql abandoned = source.connect()) {
            sql.run(TABLE);
            abandoned.run("BEGIN");
            abandoned.load("t", -20_000, 20_000);
            for (int id = 0; source.gauge("source_open_large_transactions") == 1; id++) {
                assertThat(sql.outcome(INSERT, id, NOTE)).isIn("1", "!53000");
                source.awaitCaptured();
            }
            Eventually.until("the log is let go", () -> source.gauge(Gauges.SOURCE_BACKLOG_BYTES) == 0);
            assertThat(sql.outcome(INSERT, -20_000, "its key is free")).isEqualTo("1");
            assertThat(abandoned.outcome("COMMIT")).isEqualTo("!53000");
            assertThat(sql.number("SELECT count(*) FROM t WHERE id < 0")).isEqualTo(1);
            Captured.assertEqualsSource(source);
        }
    }

    @Test
    void writesStopWhenTooManyRowsWaitForApply() throws Exception {
        try (TestSource source = new TestSource(directory, 1, Map.of("source.max_pending_rows", "1000"));
                Sql sql = source.connect()) {
            sql.run(TABLE);
            sql.load("t", 0, 1000);
            Eventually.until(
                    "the bound is reached",
                    () -> source.report(source.awaitLeader())
                            .problems()
                            .toString()
                            .contains("refuses"));
            assertThat(sql.outcome(INSERT, -1, "one too many")).isEqualTo("!53000");
            assertThat(sql.number("SELECT count(*) FROM t")).isEqualTo(1000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewLeaderKnowsThatTooManyRowsWait(boolean storeReachable) throws Exception {
        try (TestSource source = new TestSource(directory, 3, Map.of("source.max_pending_rows", "1000"))) {
            try (Sql sql = source.connect()) {
                sql.run(TABLE);
                sql.load("t", 0, 1000);
            }
            source.awaitCaptured();
            Eventually.until(
                    "every node knows that the history was checked",
                    () -> source.nodes().stream()
                            .allMatch(node -> source.report(node)
                                            .gauge("source_history_checked")
                                            .orElse(0)
                                    == 1));
            source.setStoreReachable(storeReachable);
            source.stop(source.awaitLeader());
            source.awaitLeader();
            assertRefuses(source, 1000);
        }
    }

    @Test
    void rowsThatCaptureCannotPublishCountAsPending() throws Exception {
        try (TestSource source = new TestSource(directory, 1, Map.of("source.max_pending_rows", "1000"));
                Sql sql = source.connect()) {
            sql.run(TABLE);
            sql.load("t", 0, 500);
            source.awaitCaptured();
            source.setStoreReachable(false);
            sql.load("t", 500, 499);
            assertThat(sql.outcome(INSERT, 999, "the last")).isEqualTo("1");
            assertRefuses(source, 1000);
        }
    }

    @Test
    void aRestartedSourceKnowsThatTooManyRowsWaitBeforeItHearsFromApply() throws Exception {
        try (TestSource source = new TestSource(directory, 1, Map.of("source.max_pending_rows", "1000"))) {
            try (Sql sql = source.connect()) {
                sql.run(TABLE);
                sql.load("t", 0, 1000);
            }
            source.awaitCaptured();
            source.stop(source.nodes().getFirst());
            source.refuseKeys("versions/");
            source.start(source.nodes().getFirst());
            source.awaitLeader();
            source.awaitCaptured();
            assertRefuses(source, 1000);
        }
    }

    private static void assertRefuses(TestSource source, long rows) throws SQLException {
        try (Sql sql = source.connect()) {
            assertThat(sql.outcome(INSERT, -1, "one too many")).isEqualTo("!53000");
            assertThat(sql.number("SELECT count(*) FROM t")).isEqualTo(rows);
        }
    }
}
