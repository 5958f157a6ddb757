package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What capture keeps of a table changes while an open transaction's rows are on their way to it. */
@Slow
class UncommittedRowsTest extends OnEachVersion {
    @BeforeEach
    void start() {
        rig.set("source.audit_interval", "1h");
        rig.set("source.max_table_wait", "1ms");
        rig.sql("""
                CREATE TABLE bag (n int); INSERT INTO bag VALUES (0);
                CREATE TABLE docs (id int PRIMARY KEY, n int, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
                INSERT INTO docs SELECT g, 0, repeat('old', 800) FROM generate_series(0, 200) g;
                CREATE TABLE split (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
                CREATE TABLE low PARTITION OF split FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF split FOR VALUES FROM (10) TO (MAXVALUE);
                INSERT INTO split VALUES (1, 0)""");
        rig.start();
        rig.settled();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT                     | COMMIT
            SELECT                     | ROLLBACK; INSERT INTO bag SELECT generate_series(3001, 6000)
            INSERT INTO bag VALUES (0) | COMMIT
            INSERT INTO bag VALUES (0) | ROLLBACK; INSERT INTO bag SELECT generate_series(3001, 6000)
            """)
    void theyStayOutOfAnIndexThatIsBuiltMeanwhile(String beforeTheDelete, String ending) throws SQLException {
        try (var load = new OpenSession(rig)) {
            load.stream("INSERT INTO bag SELECT generate_series(1, 3000)");
            besideAHold(beforeTheDelete + "; DELETE FROM bag WHERE n = 0");
            load.stream("INSERT INTO bag SELECT generate_series(3001, 6000)");
            load.run(ending);
        }
        rig.sql("DELETE FROM bag WHERE n % 2 = 0");
        rig.assertMirrored();
    }

    @Test
    void theirLargeValuesCompleteNoLaterUpdate() throws SQLException {
        try (var undone = new OpenSession(rig)) {
            undone.stream("UPDATE docs SET body = repeat('new', 800) WHERE id BETWEEN 1 AND 100");
            besideAHold("UPDATE docs SET n = 1 WHERE id = 0; DELETE FROM docs WHERE id = 0");
            undone.stream("UPDATE docs SET body = repeat('new', 800) WHERE id > 100");
            undone.run("ROLLBACK");
        }
        rig.sql("UPDATE docs SET n = 2 WHERE id BETWEEN 101 AND 110");
        rig.assertMirrored();
    }

    @Test
    void theyComeAfterTheChangesOfAHoldThatHasJustEnded() throws SQLException {
        try (var load = new OpenSession(rig)) {
            load.stream("INSERT INTO split SELECT generate_series(100, 3000), 0");
            CompletableFuture<Void> reads = rig.holdReadsOfRows();
            rig.sql("TRUNCATE low; INSERT INTO split VALUES (10, 1), (11, 1)");
            rig.awaitProblem("Holding");
            try (var _ = new PausedSender(rig)) {
                load.run("UPDATE split SET n = 2 WHERE id = 10; DELETE FROM split WHERE id = 11; COMMIT");
                reads.complete(null);
                Eventually.until(
                        "the hold has ended", () -> !rig.problems().toString().contains("Holding"));
            }
        }
        rig.assertMirrored();
    }

    /** Capture then holds the statement's table too, where it would otherwise resume. */
    private void besideAHold(String statements) {
        long epoch = rig.epoch();
        CompletableFuture<Void> reads = rig.holdReadsOfRows();
        try {
            rig.sql("TRUNCATE low", statements);
            rig.caughtUp();
        } finally {
            reads.complete(null);
        }
        rig.settled();
        assertThat(rig.epoch()).isEqualTo(epoch);
    }
}
