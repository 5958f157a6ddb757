package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.base.Environment;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of tables without a key across crashes, and of many tables at once. */
@Slow
class CopyTest extends OnEachVersion {
    private static final int ROWS = 30_000;
    private static final int ROWS_PER_PAGE = 58;

    /** Full of duplicates, with room on its first pages. */
    private static final String LOG_TABLE = """
            CREATE TABLE "log?" AS SELECT i %% 10 AS n, repeat('x', 100) AS note FROM generate_series(1, %d) i;
            DELETE FROM "log?" WHERE ctid < '(20,0)' AND n = 0""".formatted(ROWS);

    private CopyGate gate;

    @Test
    void aKeylessTableThatOnlyGrowsGoesOnAfterEachCrash() throws IOException, SQLException {
        int id = crashDuringCopy();
        for (int round = 0; round < 2; round++) {
            rig.reconnect(); // A new session looks for free space from the table's start.
            assertThat(rig.query("INSERT INTO \"log?\" VALUES (1, repeat('x', 100)) RETURNING ctid < '(20,0)'"))
                    .as("the new row lies among the copied ones")
                    .containsExactly("t");
            rig.startCapture();
            awaitPublishedRows();
            rig.stopCapture();
        }
        rig.sql("INSERT INTO \"log?\" SELECT 2, 'appended' FROM generate_series(1, 500)");
        finishCopy();

        assertThat(rig.assertMirrored().tables().getFirst().id()).isEqualTo(id);
        assertThat(rig.report().gauge("copied_rows_total").orElseThrow()).isLessThan(ROWS - 5000);
    }

    /** A delete and an insert leave the count as it was. */
    @ParameterizedTest
    @ValueSource(strings = {"UPDATE \"log?\" SET n = -1 WHERE ctid = '(0,1)'", "VACUUM FULL \"log?\""})
    void aKeylessTableWhoseCopiedRowsChangedStartsOver(String change) throws IOException {
        int id = crashDuringCopy();
        rig.sql(change);
        finishCopy();

        assertThat(rig.assertMirrored().tables().getFirst().id()).isGreaterThan(id);
    }

    @Test
    void aRowOfATransactionThatWasOpenDuringTheFirstAttemptIsNotMissed() throws IOException, SQLException {
        rig.start();
        try (Connection open = rig.connect()) {
            open.createStatement().execute("BEGIN; SELECT pg_current_xact_id()");
            rig.stopCapture();
            crashDuringCopy("AND (xmin"); // No row counts as old, so only the second sweep brings any.
            open.createStatement().execute("INSERT INTO \"log?\" VALUES (-1, 'early transaction, late row'); COMMIT");
        }
        finishCopy();

        rig.assertMirrored();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyGoesOnWhilePartitionsThatItHasPassedAreDroppedOrTruncated(boolean dropsFirst) {
        rig.sql("""
                CREATE TABLE t (day int, id int, n int, PRIMARY KEY (day, id)) PARTITION BY LIST (day);
                CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2);
                CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3); CREATE TABLE t4 PARTITION OF t FOR VALUES IN (4);
                CREATE TABLE t5 PARTITION OF t FOR VALUES IN (5);
                INSERT INTO t SELECT day, id, 0 FROM generate_series(1, 5) day, generate_series(1, 100) id""");
        gate = rig.holdCopy("t4", 0);
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(300);
        int id = rig.published().tables().getFirst().id();

        String drop = "DROP TABLE t1";
        String truncation =
                "INSERT INTO t VALUES (3, 101, 2); TRUNCATE t3, t5; INSERT INTO t VALUES (3, 1, 3), (5, 1, 3)";
        rig.sql(
                "UPDATE t SET n = 1 WHERE id <= 3",
                dropsFirst ? drop : truncation,
                dropsFirst ? truncation : drop,
                "CREATE TABLE again PARTITION OF t FOR VALUES IN (1); INSERT INTO t VALUES (1, 1, 4), (1, 50, 4)",
                "UPDATE t SET n = n + 10 WHERE id = 1");
        rig.caughtUp();
        gate.open();

        Snapshot mirror = rig.assertMirrored();
        assertThat(MirrorRig.table(mirror, "t").id())
                .as("it never started over")
                .isEqualTo(id);
        FeedReplay.assertLeadsToTable(mirror, MirrorRig.table(mirror, "t"));
    }

    /**
     * After the drop it surveys the table anew, and finds the new file of the partition at which it stands. Without a
     * column of text, capture's look at the catalog could wait for the paused stream, and then take that file for a rewrite.
     */
    @Test
    void aCopyThatSeesATruncationAheadOfTheStreamGoesOn() {
        rig.sql("""
                CREATE TABLE t (day int PRIMARY KEY, note text) PARTITION BY LIST (day);
                CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2);
                CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3); INSERT INTO t VALUES (1), (2), (3)""");
        gate = rig.holdCopy("t3", 0);
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(2);
        int id = rig.published().tables().getFirst().id();
        var deleting = new CompletableFuture<Void>();
        var truncated = new CompletableFuture<Void>();
        rig.store.follow((verb, key) -> {
            if (verb == FaultyStore.Verb.GET && key.startsWith("changes/")) {
                deleting.complete(null);
                truncated.join();
            }
            return FaultyStore.Fault.NONE;
        });

        rig.sql("DROP TABLE t1");
        Eventually.until("the partition's rows are being deleted", deleting::isDone);
        try (var _ = new PausedSender(rig)) {
            rig.sql("TRUNCATE t2");
            truncated.complete(null);
            Eventually.until(
                    "they are deleted", () -> !rig.problems().toString().contains("looking up the rows"));
            Environment.SYSTEM.sleep(Duration.ofMillis(500)); // For the survey. A later one would see nothing early.
        } finally {
            truncated.complete(null);
        }
        rig.caughtUp();
        gate.open();

        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id())
                .as("it never started over")
                .isEqualTo(id);
    }

    @Test
    @KnownBug(value = "Only the copy of a table with a key can lose a partition", failsWith = "it never started over")
    void aKeylessCopyGoesOnWhenAPartitionIsDropped() {
        rig.sql("""
                CREATE TABLE t (day int) PARTITION BY LIST (day); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
                CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2); INSERT INTO t VALUES (1), (2)""");
        gate = rig.holdCopy("t2", 0);
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(1);
        int id = rig.published().tables().getFirst().id();

        rig.sql("DROP TABLE t1");
        rig.caughtUp();
        gate.open();

        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id())
                .as("it never started over")
                .isEqualTo(id);
    }

    /** The next job asks for the lock before the last gives it up, and keeps it for longer than a copy first waits. */
    @Test
    void aTableIsCopiedWhileJobsTakeTurnsAtLockingIt() throws Exception {
        assumeTrue(version == 18, "It waits for many turns, and the version plays no part.");
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.sql("ALTER TABLE t ALTER id TYPE text");
        var done = new AtomicBoolean();
        try (var jobs = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int job = 0; job < 3; job++) {
                    var _ = jobs.submit(() -> {
                        try (var session = new OpenSession(rig)) {
                            while (!done.get()) {
                                session.run("LOCK t; SELECT pg_sleep(0.25); COMMIT AND CHAIN");
                            }
                        }
                        return true;
                    });
                }
                Eventually.until(
                        "two jobs wait",
                        () -> rig.query("SELECT count(*) FROM pg_locks WHERE relation = 't'::regclass AND NOT granted")
                                .contains("2"));
                rig.startCapture();
                rig.caughtUp();

                Eventually.until("the table is copied", () -> {
                    Snapshot now = rig.published();
                    return MirrorRig.isReadable(now, MirrorRig.table(now, "t"));
                });
            } finally {
                done.set(true);
            }
        }
        rig.assertMirrored();
    }

    /** PostgreSQL prints a label as it is now, however old the snapshot. */
    @Test
    void aLabelThatIsRenamedDuringACopyDoesNotArriveBeforeItsCommit() {
        rig.sql("CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t AS SELECT 'calm'::mood");
        gate = rig.holdCopy("t", 0);
        rig.install();
        rig.startCapture();
        String readers =
                "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND query ^@ 'COPY (SELECT CASE' AND state = 'active'";
        Eventually.until("the copy has its snapshot", () -> !rig.query(readers).isEmpty());
        rig.caughtUp();
        String sender = rig.query("SELECT active_pid FROM pg_replication_slots WHERE database = current_database()")
                .getFirst();
        long beforeRename;
        rig.sql("COPY (SELECT WHERE false) TO PROGRAM 'kill -STOP %s'".formatted(sender));
        try {
            rig.tick();
            beforeRename = rig.endOfLog();
            rig.sql("ALTER TYPE mood RENAME VALUE 'calm' TO 'serene'");
            gate.open();
            Eventually.until("the rows are read", () -> rig.query(readers).isEmpty());
            rig.sql("SELECT pg_sleep(0.3)"); // Time enough to pass them on too early.
        } finally {
            rig.sql("COPY (SELECT WHERE false) TO PROGRAM 'kill -CONT %s'".formatted(sender));
        }
        rig.assertMirrored();

        Snapshot then = rig.at(beforeRename);
        assertThat(then.tables())
                .filteredOn(table -> MirrorRig.isReadable(then, table))
                .flatMap(table -> MirrorRig.rows(then, table))
                .doesNotContain("serene");
    }

    @Test
    void tablesThatAreReadAheadKeepTheChangesThatReachThemMeanwhile() {
        int tables = 30;
        IntStream.range(0, tables)
                .forEach(i -> rig.sql(
                        "CREATE TABLE t%d (id int %s, n int); INSERT INTO t%1$d SELECT generate_series(1, 200), 0"
                                .formatted(i, i % 3 == 0 ? "" : "PRIMARY KEY")));
        rig.set("source.copy_rate", "4000");
        rig.install();
        rig.startCapture();
        var rounds = new AtomicInteger();
        Eventually.until("the first copy is done", () -> {
            int round = rounds.getAndIncrement();
            for (int i = 0; i < tables; i++) {
                rig.sql("UPDATE t%d SET n = n + 1 WHERE id = %d; INSERT INTO t%1$d VALUES (%d, 0)"
                        .formatted(i, round % 200, 1000 + round));
            }
            return rig.report().serving();
        });

        rig.assertMirrored();
    }

    /** PostgreSQL could not see this deadlock, since the copy waits for the writer by polling. */
    @Test
    void aTableThatIsReadAheadDoesNotBlockTheWriterThatTheCopyWaitsFor() throws IOException, SQLException {
        rig.start();
        rig.stopCapture();
        rig.sql(
                "CREATE TABLE a AS SELECT 1 AS n",
                "CREATE TABLE b AS SELECT 1 AS n",
                "CREATE TABLE c AS SELECT 1 AS n");
        try (Connection writer = rig.connect()) {
            writer.createStatement().execute("BEGIN; INSERT INTO b VALUES (2)");
            rig.startCapture();
            rig.awaitProblem("Copying public.b: waiting");
            writer.createStatement().execute("SET LOCAL lock_timeout = '60s'; ALTER TABLE c ADD m int; COMMIT");
        }

        rig.assertMirrored();
    }

    @Test
    void tablesWithoutColumnsOrRowsOrWithMostlyLargeValuesAreCopied() {
        rig.sql(
                "CREATE TABLE bare (); INSERT INTO bare SELECT FROM generate_series(1, 3); CREATE TABLE hollow (n int) PARTITION BY LIST (n)",
                "CREATE TABLE vacated AS SELECT 1 AS n; DELETE FROM vacated",
                "CREATE TABLE heavy AS SELECT n, (SELECT string_agg(md5(n || '.' || i), '') FROM generate_series(1, 1000) i) FROM generate_series(1, 200) n");
        rig.start();
        rig.sql("DELETE FROM bare WHERE ctid = '(0,1)'; INSERT INTO bare SELECT FROM generate_series(1, 2)");

        rig.assertDigestsMatch();
    }

    @Test
    void aLongTransactionThatCreatedATableDoesNotKeepOthersFromCreatingOne() throws SQLException {
        rig.start();
        try (Connection slow = rig.connect()) {
            slow.createStatement().execute("BEGIN; CREATE TABLE slow (id int); INSERT INTO slow VALUES (1)");
            rig.sql(
                    "SET lock_timeout = '5s'; CREATE TABLE quick (id int PRIMARY KEY); INSERT INTO quick VALUES (1)",
                    "INSERT INTO quick VALUES (2)");
            Eventually.until("its copy has been tried, and waits for the publication", () -> {
                Snapshot mirror = rig.published();
                assertThat(mirror.tables()).noneMatch(table -> MirrorRig.isReadable(mirror, table));
                return String.join(" ", rig.problems()).contains("a lock on the publication");
            });
            rig.sql("DELETE FROM quick WHERE id = 1");
            rig.caughtUp();
            Snapshot waiting = rig.published();
            assertThat(waiting.tables()).isNotEmpty().noneMatch(table -> MirrorRig.isReadable(waiting, table));
            slow.createStatement().execute("COMMIT");
        }
        rig.sql("INSERT INTO quick VALUES (3)");

        rig.assertMirrored();
    }

    @Test
    void preparedAndUnflushedCommitsInALatin1DatabaseAreMirrored(@TempDir Path folder) throws Exception {
        try (var latin = new MirrorRig(postgres, folder, "ENCODING LATIN1 TEMPLATE template0")) {
            latin.sql(
                    "CREATE TYPE größe AS ENUM ('groß'); CREATE TABLE café (clé text PRIMARY KEY, g größe, j jsonb)",
                    "INSERT INTO café VALUES ('é', 'groß', '[\"ñ\"]')");
            latin.start();
            latin.sql(
                    "BEGIN; INSERT INTO café VALUES ('undone'); PREPARE TRANSACTION 'undone'",
                    "BEGIN; UPDATE café SET clé = 'è'; PREPARE TRANSACTION 'kept'",
                    "SET synchronous_commit = off; INSERT INTO café VALUES ('ü', 'groß', '\"ÿ\"')");
            latin.assertMirrored();
            latin.sql("ROLLBACK PREPARED 'undone'", "COMMIT PREPARED 'kept'");
            latin.sql(
                    "ALTER TABLE café ADD née text DEFAULT 'à', ADD a text[]",
                    "UPDATE café SET a = '{ö}' WHERE clé = 'ü'");

            latin.assertMirrored();
        }
    }

    @Test
    void theDatabasesOwnTimeLimitsDoNotEndACopy() {
        rig.sql(LOG_TABLE);
        rig.sql("ALTER DATABASE %s SET %s = '500ms'"
                .formatted(
                        rig.query("SELECT current_database()").getFirst(),
                        version >= 17 ? "transaction_timeout" : "idle_in_transaction_session_timeout"));
        rig.set("source.copy_rate", "20000");
        rig.start();

        rig.assertMirrored();
        assertThat(rig.report().gauge("copied_rows_total").orElseThrow()).isGreaterThan(ROWS - 1000);
    }

    private int crashDuringCopy() throws IOException {
        return crashDuringCopy("");
    }

    /** Returns the table's id in the mirror. */
    private int crashDuringCopy(String wordsOfHeldQuery) throws IOException {
        rig.sql(LOG_TABLE, "VACUUM \"log?\"");
        rig.set("source.copy_rate", "3000");
        gate = rig.holdCopy("\"log?\"", 0, wordsOfHeldQuery);
        rig.install();
        rig.startCapture();
        awaitPublishedRows();
        rig.stopCapture();
        return rig.published().tables().getFirst().id();
    }

    private void awaitPublishedRows() {
        long rows = rig.copiedRows() + 2000;
        gate.moveTo(rows / ROWS_PER_PAGE + 10);
        rig.awaitCopiedRows(rows);
    }

    private void finishCopy() {
        rig.set("source.copy_rate", "1000000");
        gate.open();
        rig.startCapture();
    }
}
