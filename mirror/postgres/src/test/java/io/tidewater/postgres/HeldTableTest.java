package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.postgres.history.Bookmark;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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

/** The mirror's rows cannot be read for a while, which stands for a table that takes longer than any promise allows. */
@Timeout(180)
@Slow
class HeldTableTest {
    private static final String COMPARISON_BEGINS =
            "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query ~ '^CREATE_REPLICATION_SLOT \\S+_verify'";

    private static TestPostgres postgres;
    private MirrorRig rig;
    private CompletableFuture<Void> reads = new CompletableFuture<>();

    @BeforeAll
    static void startPostgres() {
        postgres = TestPostgres.start(18, "logical_decoding_work_mem = 64kB");
    }

    @AfterAll
    static void stopPostgres() throws IOException {
        postgres.close();
    }

    @BeforeEach
    void createTables(@TempDir Path folder) throws SQLException {
        rig = new MirrorRig(postgres, folder);
        rig.set("source.max_table_wait", "50ms");
        rig.sql("""
                CREATE TABLE other (id int PRIMARY KEY);
                CREATE TABLE hits AS SELECT g % 3 AS n FROM generate_series(1, 9) g;
                CREATE TYPE mood AS ENUM ('sad', 'glad');
                CREATE TABLE moods (id int PRIMARY KEY, m mood); INSERT INTO moods VALUES (1, 'sad'), (2, 'glad'), (3, 'sad');
                CREATE TABLE docs (id int PRIMARY KEY, n int, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
                INSERT INTO docs SELECT g, 0, repeat(md5(g::text), 80) FROM generate_series(1, 9) g;
                CREATE EXTENSION citext; CREATE TABLE mails (LIKE docs INCLUDING ALL); ALTER TABLE mails ALTER id TYPE citext;
                INSERT INTO mails TABLE docs;
                CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
                CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (10) TO (20);
                CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (20) TO (30); INSERT INTO t SELECT g, 0 FROM generate_series(0, 29) g;
                CREATE TABLE t3 (LIKE t INCLUDING ALL); INSERT INTO t3 VALUES (30, 0), (31, 0);
                CREATE TABLE log (n int) PARTITION BY RANGE (n);
                CREATE TABLE log0 PARTITION OF log FOR VALUES FROM (0) TO (10); CREATE TABLE rest PARTITION OF log DEFAULT;
                INSERT INTO log SELECT g % 20 FROM generate_series(1, 40) g""");
    }

    @AfterEach
    void uninstall() throws Exception {
        reads.complete(null);
        rig.close();
    }

    @ParameterizedTest(name = "{1}, then {2}")
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            hits  | DELETE FROM hits WHERE n = 1 | INSERT INTO hits VALUES (1), (7); UPDATE hits SET n = n + 1
            hits  | DELETE FROM hits WHERE n = 1 | TRUNCATE hits; INSERT INTO hits VALUES (0), (2); DELETE FROM hits WHERE n = 0
            t     | DROP TABLE t0 | CREATE TABLE t0 PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 1); UPDATE t SET n = 2 WHERE id > 15
            t     | TRUNCATE t0 | INSERT INTO t VALUES (1, 1), (2, 1); TRUNCATE t0; INSERT INTO t VALUES (2, 2); DROP TABLE t1
            t     | ALTER TABLE t ATTACH PARTITION t3 DEFAULT | DELETE FROM t WHERE id = 30; UPDATE t SET n = 1; DROP TABLE t2
            log   | DROP TABLE log0 | INSERT INTO log VALUES (1), (1); DELETE FROM log WHERE n = 11; UPDATE log SET n = 2 WHERE n = 1
            moods | ALTER TYPE mood RENAME VALUE 'sad' TO 'blue' | UPDATE moods SET m = 'glad' WHERE id = 1; DELETE FROM moods WHERE id = 3
            docs  | UPDATE docs SET n = 1 WHERE id IN (1, 9); DELETE FROM docs WHERE id = 9 | UPDATE docs SET body = concat(body, 'x') WHERE id = 2; UPDATE docs SET id = -id
            mails | UPDATE mails SET n = 1 WHERE id = '1' | UPDATE mails SET body = concat(body, 'x') WHERE id = '2'; UPDATE mails SET id = concat('-', id)
            """)
    void otherTablesGoOnAndTheHeldOneFollowsWithoutACopy(String table, String slow, String meanwhile) {
        int id = hold(table, slow);
        rig.sql(meanwhile, "INSERT INTO other VALUES (1)");
        long end = awaitPosition();

        reads.complete(null);

        Snapshot mirror = rig.assertMirrored();
        assertThat(MirrorRig.table(mirror, table).id()).isEqualTo(id);
        Snapshot during = rig.at(end);
        assertThat(MirrorRig.rows(during, MirrorRig.table(during, "other"))).containsExactly("1");
        assertThat(MirrorRig.isReadable(during, MirrorRig.table(during, table))).isFalse();
        Eventually.until("status is clear", () -> rig.problems().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE t ADD m int DEFAULT 1",
                "ALTER TABLE t ALTER n TYPE int USING n + 1",
                "ALTER TABLE t ATTACH PARTITION t3 DEFAULT"
            })
    void ddlThatTheHeldChangesCannotFollowCopiesTheTable(String ddl) {
        int id = hold("t", "DROP TABLE t0");
        rig.sql("UPDATE t SET n = 5", ddl);
        awaitPosition();

        reads.complete(null);

        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isNotEqualTo(id);
    }

    @ParameterizedTest
    @CsvSource({"t, DROP TABLE t0, UPDATE t SET n = 5", "hits, DELETE FROM hits WHERE n = 1, UPDATE hits SET n = n + 1"
    })
    void aRestartLosesNoHeldChange(String table, String slow, String later) {
        hold(table, slow);
        rig.sql(later);
        awaitPosition();
        rig.stopCaptureButKeepItsDisk();

        reads.complete(null);
        rig.startCapture();

        rig.assertMirrored();
        rig.sql(later);
        rig.assertMirrored();
    }

    @Test
    void aTruncationComesAfterTheHeldChangesInTheFeed() {
        hold("hits", "DELETE FROM hits WHERE n = 1");
        long held = rig.published().position().value();
        rig.sql("INSERT INTO hits VALUES (7)", "TRUNCATE hits", "INSERT INTO hits VALUES (8)", "TRUNCATE hits");
        awaitPosition();

        reads.complete(null);

        Snapshot mirror = rig.assertMirrored();
        assertThat(FeedReplay.operationsAfter(mirror, MirrorRig.table(mirror, "hits"), held))
                .containsExactly("delete", "delete", "delete", "insert", "truncate", "insert", "truncate");
    }

    @Test
    void aHoldIsAGapSinceItsEntriesComeAfterTheirCommits() {
        long before = start().position().value();
        rig.sql("DELETE FROM hits WHERE n = 1");
        rig.awaitProblem("Holding public.hits");
        rig.sql("INSERT INTO hits VALUES (7); INSERT INTO other VALUES (7)");
        long committed = awaitPosition();
        reads.complete(null);

        Snapshot mirror = rig.assertMirrored();
        TableSchema hits = MirrorRig.table(mirror, "hits");
        assertThat(FeedReplay.countBetween(mirror, MirrorRig.table(mirror, "other"), before, committed))
                .isOne();
        assertThatThrownBy(() -> FeedReplay.countBetween(mirror, hits, before, committed))
                .hasMessageContaining("no longer has all entries");
        assertThatThrownBy(() -> FeedReplay.countAfter(mirror, hits, committed))
                .hasMessageContaining("no longer has all entries");
        assertThat(FeedReplay.countBetween(mirror, hits, 0, before)).isPositive();
        assertThat(FeedReplay.countAfter(mirror, hits, mirror.position().value()))
                .isZero();
        FeedReplay.assertLeadsToTable(mirror, hits);
    }

    @Test
    @KnownBug(
            value = "Held changes get the position at which their table opens",
            failsWith = "no longer has all entries")
    void aFeedsReaderGoesOnThroughAHoldAndGetsEachChangeAtItsCommit() {
        long before = start().position().value();
        rig.sql("DELETE FROM hits WHERE n = 1");
        rig.awaitProblem("Holding public.hits");
        rig.sql("INSERT INTO hits VALUES (7); INSERT INTO other VALUES (7)");
        long committed = awaitPosition();
        reads.complete(null);

        Snapshot mirror = rig.assertMirrored();
        assertThat(FeedReplay.countBetween(mirror, MirrorRig.table(mirror, "hits"), before, committed))
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewCopyThatDropsHeldChangesStopsTheFeedsEarlierReaders(boolean restarts) {
        long before = start().position().value();
        rig.sql("DELETE FROM hits WHERE n = 1");
        rig.awaitProblem("Holding public.hits");
        awaitPosition();
        long held = rig.published().position().value();
        rig.sql("INSERT INTO hits VALUES (7)", "DELETE FROM hits WHERE n = 7");
        rig.sql(restarts ? "SELECT" : "ALTER TABLE hits ADD note text");
        awaitPosition();

        if (restarts) {
            rig.stopCaptureButKeepItsDisk();
        }
        reads.complete(null);
        if (restarts) {
            rig.startCapture();
        }

        Snapshot mirror = rig.assertMirrored();
        TableSchema hits = MirrorRig.table(mirror, "hits");
        assertThatThrownBy(() -> FeedReplay.countAfter(mirror, hits, held))
                .hasMessageContaining("no longer has all entries");
        assertThat(FeedReplay.countAfter(
                        mirror, hits, mirror.summary(hits.id()).feedAfter().value()))
                .isPositive();
        assertThat(FeedReplay.countAfter(mirror, MirrorRig.table(mirror, "other"), held))
                .isZero();
        assertThat(FeedReplay.countBetween(mirror, hits, 0, before))
                .as("a window before the gap")
                .isPositive();
        assertThatThrownBy(() -> FeedReplay.countBetween(mirror, hits, before, held))
                .hasMessageContaining("no longer has all entries");
    }

    @Test
    void soDoesANamesakeOfATableThatWasDroppedWhileItWasHeld() {
        hold("hits", "DELETE FROM hits WHERE n = 1");
        long held = rig.published().position().value();
        rig.sql("INSERT INTO hits VALUES (7)", "DROP TABLE hits; CREATE TABLE hits (n int)");
        awaitPosition();
        reads.complete(null);

        Snapshot mirror = rig.assertMirrored();
        assertThatThrownBy(() -> FeedReplay.countAfter(mirror, MirrorRig.table(mirror, "hits"), held))
                .hasMessageContaining("no longer has all entries");
    }

    /** Its rows have gone to the store ahead of its commit, and so would pass those that are held. */
    @Test
    void aLargeTransactionThatWasOpenDoesNotOvertakeHeldChanges() throws SQLException {
        start();
        try (Connection open = rig.connect()) {
            open.createStatement().execute("BEGIN; INSERT INTO hits SELECT 5 FROM generate_series(1, 5000)");
            rig.sql("DROP TABLE t0");
            rig.awaitProblem("Holding public.t");
            rig.sql("DELETE FROM hits WHERE n = 1");
            rig.awaitProblem("Holding public.hits");
            reads.complete(null);
            rig.assertMirrored();
            open.createStatement().execute("COMMIT");
        }
        int id = MirrorRig.table(rig.assertMirrored(), "hits").id();

        rig.sql("DELETE FROM hits WHERE n = 5");

        assertThat(MirrorRig.table(rig.assertMirrored(), "hits").id()).isEqualTo(id);
    }

    @ParameterizedTest
    @CsvSource({"t, t1, DROP TABLE t2", "mails, mails, UPDATE mails SET n = 7 WHERE id = '1'"})
    void aTableThatIsBeingRefilledKeepsNoOtherWaiting(String table, String leaf, String slow) {
        start();
        CopyGate gate = rig.holdCopy(leaf, 0);
        rig.sql("ALTER TABLE %s ALTER n TYPE int USING n + 1".formatted(table));
        rig.awaitProblem("Copying public." + table);
        restartCapture();

        rig.sql(slow, "INSERT INTO other VALUES (1)");

        awaitPosition();
        reads.complete(null);
        gate.open();
        rig.assertMirrored();
    }

    /** A resume cannot take up a commit of which only the second half waits. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void aTableThatIsBeingCopiedKeepsNoOtherWaiting(boolean restarts, boolean inMidCommit) {
        rig.sql("""
                ALTER TABLE mails SET (fillfactor = 10); ALTER TABLE mails ADD pad text;
                INSERT INTO mails SELECT g, 0, '', repeat('x', 500) FROM generate_series(10, 700) g;
                INSERT INTO mails SELECT 'last', 0, concat(body), repeat('x', 500) FROM mails WHERE id = '1'""");
        CopyGate gate = rig.holdCopy("mails", 1);
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(100);
        restartCapture();
        rig.sql("UPDATE mails SET n = 1 WHERE id = 'last'"); // It may take a resume to track the table.
        int id = MirrorRig.table(rig.at(awaitPosition()), "mails").id();
        rig.awaitProblem("%, ");
        reads = rig.holdReadsOfRows();

        rig.sql((inMidCommit ? "UPDATE mails SET id = 'moved' WHERE id = '10';" : "")
                + "UPDATE mails SET n = 2 WHERE id = '1'");
        rig.sql("DELETE FROM mails WHERE id = '1'; UPDATE mails SET id = '1' WHERE id = '2'");

        awaitPosition();
        if (restarts) {
            restartCapture();
        }
        reads.complete(null);
        gate.open();
        Snapshot mirror = rig.assertMirrored();
        FeedReplay.assertLeadsToTable(mirror, MirrorRig.table(mirror, "mails"));
        assertThat(MirrorRig.table(mirror, "mails").id() != id)
                .as("its copy began again")
                .isEqualTo(restarts && inMidCommit);
    }

    /** The table does not fit the cache. Its transaction has changed it before, so it is held in place of a resume. */
    @Test
    void aHeldTableOpensUnderSteadyUpdatesThatNeedLookups() throws Exception {
        rig.set("source.max_table_wait", "1m");
        rig.set("source.row_cache", "4MB");
        rig.start();
        CopyGate gate = rig.holdCopy("moods", 0);
        rig.sql("ALTER TABLE moods DROP CONSTRAINT moods_pkey");
        restartCapture();
        awaitPosition();
        rig.sql("""
                CREATE TABLE busy (LIKE mails INCLUDING STORAGE, part int DEFAULT 1, PRIMARY KEY (id, part)) PARTITION BY LIST (part);
                CREATE TABLE busy0 PARTITION OF busy FOR VALUES IN (0); CREATE TABLE busy1 PARTITION OF busy FOR VALUES IN (1);
                INSERT INTO busy SELECT g / 80, 0, string_agg(md5(g::text), '') FROM generate_series(0, 239999) g GROUP BY 1""");
        awaitPosition();
        reads = rig.holdReadsOfRows();
        rig.sql("INSERT INTO busy VALUES ('new', 0, ''); UPDATE busy SET n = 1 WHERE id = '0'");
        rig.awaitProblem("Holding public.busy");
        rig.sql("TRUNCATE busy0", "TRUNCATE busy0"); // Over their scans, the cache sheds what the first has noted.
        var updates = new AtomicInteger();
        try (Connection writer = rig.connect()) {
            CompletableFuture<?> writing = CompletableFuture.runAsync(() -> {
                while (true) {
                    try (var statement = writer.createStatement()) {
                        statement.execute("UPDATE busy SET n = n + 1 WHERE id = '%d'; SELECT pg_sleep(0.002)"
                                .formatted(updates.incrementAndGet() * 1009L % 3000));
                    } catch (SQLException _) {
                        return; // Closed.
                    }
                }
            });
            Eventually.until("updates come", () -> updates.get() > 10);
            reads.complete(null);

            Eventually.until("the table is open", () -> {
                Snapshot now = rig.published();
                return MirrorRig.isReadable(now, MirrorRig.table(now, "busy"));
            });
            assertThat(writing).isNotDone();
        }
        gate.open();
        rig.assertMirrored();
    }

    @Test
    void aSmallCopyStartsOverOnlyOnceForOtherTables() {
        reads = new CompletableFuture<>();
        rig.sql("CREATE TABLE a AS SELECT generate_series(1, 500) n; CREATE TABLE b AS TABLE a");
        rig.set("source.max_table_wait", "1m");
        rig.start();
        rig.settled();
        CopyGate gate = rig.holdCopy("moods", 0);
        rig.sql("ALTER TABLE moods DROP CONSTRAINT moods_pkey");
        awaitPosition();
        long first = rig.epoch();
        // Only a table that the same transaction has changed needs a resume to be indexed.
        rig.sql("INSERT INTO a VALUES (0); DELETE FROM a");
        awaitPosition();
        long second = rig.epoch();

        rig.sql("INSERT INTO b VALUES (0); DELETE FROM b");
        awaitPosition();

        assertThat(rig.epoch()).isEqualTo(second).isGreaterThan(first);
        gate.open();
        rig.assertMirrored();
    }

    /** A comparison cannot begin while a transaction writes, so only the first one can find the difference. */
    @Test
    void aComparisonGoesOnPastATableThatIsHeldMeanwhile() throws SQLException {
        rig.set("source.audit_interval", "1h");
        rig.expectRepairs();
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        rig.unpublished("INSERT INTO moods VALUES (4, 'sad')");
        rig.sql("VACUUM FULL t1, moods");
        try (Connection writer = rig.connect()) {
            writer.createStatement().execute("BEGIN; SELECT pg_current_xact_id()");
            reads = rig.holdReadsOfRows();
            rig.startCapture();
            Eventually.until("the comparison waits", () -> {
                rig.tick();
                return !rig.query(COMPARISON_BEGINS).isEmpty();
            });
            rig.sql("DROP TABLE t0");
            rig.awaitProblem("Holding public.t");
            writer.createStatement().execute("COMMIT");
            Eventually.until("it has begun", () -> rig.query(COMPARISON_BEGINS).isEmpty());
            writer.createStatement().execute("BEGIN; SELECT pg_current_xact_id()");

            reads.complete(null);

            Eventually.until(
                    "it finds the difference",
                    () -> rig.report().gauge("audit_repairs_total").orElse(0) == 1);
        }
        rig.assertMirrored();
    }

    @Test
    void aPartitionThatComesWhileAComparisonWaitsIsNoDifference() throws SQLException {
        reads = new CompletableFuture<>();
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();
        try (var writer = new OpenSession(rig)) {
            writer.run("SELECT pg_current_xact_id()");
            rig.sql("VACUUM FULL t1");
            Eventually.until("the comparison waits", () -> {
                rig.tick();
                return !rig.query(COMPARISON_BEGINS).isEmpty();
            });
            rig.sql("CREATE TABLE t4 PARTITION OF t DEFAULT", "INSERT INTO t VALUES (40, 0)");
            writer.run("COMMIT");
        }
        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isEqualTo(id);
    }

    /** Returns the table's id. */
    private int hold(String table, String slow) {
        int id = MirrorRig.table(start(), table).id();
        rig.sql(slow);
        rig.awaitProblem("Holding public.%s, which cannot be read".formatted(table));
        return id;
    }

    /** That empties its cache of rows. */
    private void restartCapture() {
        awaitPosition();
        rig.stopCaptureButKeepItsDisk();
        rig.startCapture();
    }

    private Snapshot start() {
        rig.start();
        Snapshot mirror = rig.settled();
        reads = rig.holdReadsOfRows();
        return mirror;
    }

    /** Waits until the present end of the log is published, and returns that place. It reads no rows. */
    private long awaitPosition() {
        long end = rig.endOfLog();
        Eventually.until("the later commit is published", () -> {
            rig.tick();
            return Bookmark.of(Bookmark.newestCursor(rig.config(), rig.store).orElseThrow())
                            .commit()
                    > end;
        });
        return end;
    }
}
