package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that PostgreSQL streams while they are open, which here is from about 500 rows. */
@Slow
class OpenTransactionsTest extends OnEachVersion {
    private static final String LARGE = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 4000) i)";

    @BeforeEach
    void start() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE bag (id int, v text)");
        rig.start();
    }

    @Test
    void interleavedTransactionsArriveEarlyAndAppearOnlyWithTheirCommit() throws SQLException {
        rig.sql("ALTER TABLE t REPLICA IDENTITY FULL");
        long epoch = rig.epoch();
        interleave();
        assertThat(rig.epoch()).as("capture did not resume").isEqualTo(epoch);
        assertThat(rig.report().gauge("transactions_read_again_total")).hasValue(0);
    }

    /** Here the first update that leaves out a large value costs a resume. */
    @Test
    void interleavedTransactionsKeepTheLargeValuesThatTheLogLeavesOut() throws SQLException {
        interleave();
    }

    private void interleave() throws SQLException {
        try (var first = new OpenSession(rig);
                var second = new OpenSession(rig);
                var aborted = new OpenSession(rig)) {
            first.stream(insert("t", 1, 3000));
            second.stream(insert("t", 5001, 8000), insert("bag", 1, 3000));
            aborted.stream(insert("t", 10_001, 13_000), "CREATE TABLE never (id int)", insert("bag", 1, 3000));
            first.stream("UPDATE t SET id = -id", "UPDATE t SET v = %s WHERE id > -4".formatted(LARGE));
            rig.sql("INSERT INTO t VALUES (0, 'passes them')");
            rig.assertMirrored();
            second.run("COMMIT");
            rig.assertMirrored();
            aborted.run("ROLLBACK");
            first.run("UPDATE t SET id = id - 20000", "COMMIT");
        }
        rig.assertMirrored();
    }

    @Test
    void ddlTruncationsAndReleasedSavepointsNeedNoSecondReading() throws SQLException {
        long epoch = rig.epoch();
        rig.sql("CREATE TABLE other (id int)");
        rig.settled();
        try (var session = new OpenSession(rig)) {
            session.stream(insert("t", 1, 2000), "TRUNCATE t", insert("t", 1, 3000));
            session.stream("ALTER TABLE t RENAME v TO w; SAVEPOINT a; SAVEPOINT b", "UPDATE t SET w = 'no'");
            session.stream("RELEASE b; ALTER TABLE t ADD n int DEFAULT 7", "UPDATE t SET n = id WHERE id > 500");
            rig.sql("ALTER TABLE bag ADD n int", insert("bag", 1, 3000));
            session.stream("CREATE TABLE fresh (id int PRIMARY KEY, v text)", insert("fresh", 1, 3000));
            rig.sql("ALTER TABLE other ALTER id TYPE text"); // Takes the next table id.
            session.stream(insert("fresh", 3001, 6000));
            session.run("COMMIT");
        }
        rig.assertMirrored();
        assertThat(rig.report().gauge("transactions_read_again_total")).hasValue(0);
        assertThat(rig.report().gauge("copied_rows_total")).hasValue(0);
        assertThat(rig.epoch()).isEqualTo(epoch);
    }

    @Test
    void rollbacksToSavepointsNeedNoSecondReading() throws SQLException {
        long epoch = rig.epoch();
        List<Integer> ids = ids(rig.settled());
        try (var session = new OpenSession(rig)) {
            session.stream(insert("t", 1, 2000), "TRUNCATE t", insert("t", 1, 3000));
            session.stream("ALTER TABLE t RENAME v TO w; SAVEPOINT a; SAVEPOINT b", "UPDATE t SET w = 'no'");
            session.stream("RELEASE b", insert("t", 3001, 5000));
            session.stream("ROLLBACK TO a; ALTER TABLE t ADD n int DEFAULT 7", "UPDATE t SET n = id WHERE id > 500");
            session.stream("CREATE TABLE fresh (id int PRIMARY KEY, v text)", insert("fresh", 1, 3000));
            session.stream("SAVEPOINT c; DELETE FROM fresh");
            session.run("ROLLBACK TO c; DELETE FROM fresh WHERE id < 9", "COMMIT");
        }
        assertThat(ids(rig.assertMirrored())).containsAll(ids);
        assertThat(rig.report().gauge("transactions_read_again_total")).hasValue(0);
        assertThat(rig.report().gauge("copied_rows_total")).hasValue(0);
        assertThat(rig.epoch()).isEqualTo(epoch);
    }

    /** PostgreSQL's sender fails on the rows that follow the truncation. */
    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE t", "ALTER TABLE t RENAME v TO w; DROP TABLE bag"})
    void ddlThatIsRolledBackLeavesNoTrace(String ddl) throws SQLException {
        List<Integer> ids = ids(rig.settled());
        try (var session = new OpenSession(rig)) {
            session.stream(insert("t", 1, 2000), "SAVEPOINT a", ddl, insert("t", 2001, 4000));
            session.run("ROLLBACK TO a", insert("t", 4001, 6000), "COMMIT");
        }
        assertThat(ids(rig.assertMirrored())).isEqualTo(ids);
    }

    /** After a restart PostgreSQL streams the savepoint's rows from its disk, and then omits their abort. */
    @Test
    void aRollbackThatPostgresDoesNotReportIsFoundOut() throws Exception {
        try (var session = new OpenSession(rig)) {
            session.stream("INSERT INTO t VALUES (0, 'kept'); SAVEPOINT a; DROP TABLE bag", insert("t", 1, 20_000));
            restartCapture();
            session.stream("SAVEPOINT b", insert("t", 30_001, 32_000));
            session.run("ROLLBACK TO a; COMMIT");
        }
        rig.assertMirrored();
    }

    @Test
    void crashesInTheMiddleKeepOnlyWhatCommitted() throws Exception {
        try (var committed = new OpenSession(rig);
                var lost = new OpenSession(rig)) {
            committed.stream(insert("t", 1, 3000), insert("bag", 1, 3000));
            lost.stream(insert("t", 5001, 8000));
            restartCapture();
            committed.stream(insert("bag", 1, 3000));
            committed.run("COMMIT");
            lost.stream(insert("bag", 1, 3000));
            postgres.crash();
        }
        postgres.start();
        rig.reconnect();
        rig.sql(insert("t", 6001, 9000));
        rig.assertMirrored();
    }

    /** Read whole, such a transaction is not sent at all, and a resume that looked for it would take the history for lost. */
    @Test
    void aTransactionWithNothingLeftIsNotWhereCaptureResumes() throws Exception {
        List<Integer> ids = ids(rig.settled());
        try (var session = new OpenSession(rig)) {
            session.stream("SAVEPOINT a", insert("t", 1, 3000));
            session.run("ROLLBACK TO a; COMMIT");
        }
        long end = Long.parseLong(
                rig.query("SELECT pg_current_wal_insert_lsn() - '0/0'").getFirst());
        Eventually.until(
                "the mirror is past it", () -> rig.published().position().value() >= end);
        rig.stopCapture();
        rig.startCapture();
        assertThat(ids(rig.assertMirrored())).isEqualTo(ids);
    }

    /** Truncating the only partition empties the table only if no other has come by the commit. */
    @ParameterizedTest
    @CsvSource({"SELECT, 0", "TRUNCATE old, 1"})
    void aPartitionThatIsAttachedBesideALoadNeedsNoSecondReading(String first, int rereads) throws SQLException {
        rig.sql("""
                CREATE TABLE split (LIKE t INCLUDING ALL) PARTITION BY RANGE (id);
                CREATE TABLE old PARTITION OF split FOR VALUES FROM (0) TO (9000)""");
        rig.settled();
        try (var session = new OpenSession(rig)) {
            session.stream(first, insert("old", 1, 3000));
            rig.sql(
                    "ALTER TABLE split ATTACH PARTITION t FOR VALUES FROM (9000) TO (9999)",
                    insert("split", 9000, 9001));
            session.stream(insert("old", 3001, 6000));
            session.run("COMMIT");
        }

        rig.assertMirrored();
        assertThat(rig.report().gauge("transactions_read_again_total")).hasValue(rereads);
    }

    @Test
    void aTableThatChangesUnderAnOpenTransactionComesOutRight() throws SQLException {
        rig.sql("CREATE TABLE prices (id int PRIMARY KEY, v text, price numeric(9,2))");
        try (var session = new OpenSession(rig)) {
            session.stream(insert("prices", 1, 3000));
            rig.sql("INSERT INTO prices VALUES (0, 'makes the column text', 'NaN')");
            session.run(insert("t", 1, 3000), insert("prices", 3001, 6000));
            session.run("COMMIT");
        }
        rig.assertMirrored();
    }

    @Test
    void ddlThatTheFunctionsOfTheFirstReleaseNotedIsStillUndone() throws SQLException {
        rig.sql("""
                CREATE OR REPLACE FUNCTION #.emit(message json) RETURNS void LANGUAGE sql AS $$
                  SELECT pg_logical_emit_message(true, #.message_prefix(), convert_to(message::text, 'UTF8'))
                $$""".replace("#", SourceDatabase.of(rig.config()).name()));
        try (var session = new OpenSession(rig)) {
            session.stream(insert("t", 1, 3000), "SAVEPOINT a; DROP TABLE bag", insert("t", 3001, 6000));
            session.run("ROLLBACK TO a; COMMIT");
        }
        rig.assertMirrored();
    }

    /** Rows without a key wait on disk, savepoints fall inside chunks, and catching up takes streams away. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void randomWorkInNestedSavepointsComesOutRight(int seed) throws Exception {
        var random = new Random(seed);
        if (seed % 2 == 0) {
            rig.set("source.catch_up_backlog", "256kB");
            restartCapture();
        }
        int nextId = 1;
        for (int round = 0; round < 3; round++) {
            try (var session = new OpenSession(rig)) {
                List<String> savepoints = new ArrayList<>();
                for (int step = 0; step < 40; step++) {
                    String table = random.nextInt(8) == 0 ? "bag" : "t";
                    int choice = random.nextInt(savepoints.isEmpty() ? 9 : 12);
                    if (choice < 3) {
                        session.run(insert(table, nextId, nextId + random.nextInt(1500)));
                        nextId += 1500;
                    } else if (choice < 5) {
                        session.run((choice == 3 ? "DELETE FROM %s" : "UPDATE %s SET v = v || 'x'").formatted(table)
                                + " WHERE id % 7 = " + random.nextInt(7));
                    } else if (choice == 5) {
                        session.run(
                                random.nextInt(3) == 0
                                        ? "TRUNCATE " + table
                                        : "ALTER TABLE t ADD c%d_%d int DEFAULT 1".formatted(round, step));
                    } else if (choice < 9) {
                        savepoints.add("s" + step);
                        session.run("SAVEPOINT s" + step);
                    } else {
                        int target = random.nextInt(savepoints.size());
                        session.run((choice == 9
                                        ? "RELEASE "
                                        : "ROLLBACK TO #; RELEASE ".replace("#", savepoints.get(target)))
                                + savepoints.get(target));
                        savepoints.subList(target, savepoints.size()).clear();
                    }
                    if (step % 4 == 0) {
                        rig.settled();
                    }
                }
                session.run("COMMIT");
            }
            rig.assertMirrored();
        }
    }

    private static String insert(String table, int first, int last) {
        return "INSERT INTO %s SELECT i, 'row ' || i FROM generate_series(%d, %d) i".formatted(table, first, last);
    }

    private static List<Integer> ids(Snapshot mirror) {
        return mirror.tables().stream().map(TableSchema::id).toList();
    }

    /** With the slot confirmed past all that has been written. */
    private void restartCapture() throws Exception {
        long position = rig.settled().position().value();
        Eventually.until("the slot has moved", () -> {
            rig.tick();
            return !rig.query("SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn - '0/0' >= " + position)
                    .isEmpty();
        });
        rig.stopCapture();
        rig.startCapture();
        rig.settled();
    }
}
