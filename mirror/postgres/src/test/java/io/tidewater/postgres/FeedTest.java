package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.PositionShift;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the change feed holds, and claims to hold. */
@Slow
class FeedTest extends OnEachVersion {
    @Test
    void aNewCopyKeepsTheEntriesBeforeIt() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)");
        rig.start();
        rig.sql("DELETE FROM t WHERE id = 1");
        rig.sql("ALTER TABLE t ALTER id TYPE bigint USING id + 1");

        Snapshot mirror = rig.assertMirrored();
        assertThat(FeedReplay.operationsAfter(mirror, MirrorRig.table(mirror, "t"), 0))
                .containsExactly("insert", "insert", "delete", "truncate", "insert");
        FeedReplay.assertLeadsToTable(mirror, MirrorRig.table(mirror, "t"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"id int", "id int PRIMARY KEY"})
    void anEmptyTableKeepsItsEntriesWhenAColumnThatTellsRowsApartIsRetyped(String column) {
        rig.sql("CREATE TABLE t (%s); INSERT INTO t VALUES (1)".formatted(column));
        rig.start();
        rig.settled();
        rig.sql("DELETE FROM t");
        assertRestarts(1, "ALTER TABLE t ALTER id TYPE text; INSERT INTO t VALUES ('a')");
        Snapshot mirror = rig.settled();
        assertThat(FeedReplay.operationsAfter(mirror, MirrorRig.table(mirror, "t"), 0))
                .containsExactly("insert", "delete", "truncate", "insert");
    }

    /** A table without a key is copied again for it. */
    @ParameterizedTest
    @ValueSource(strings = {"id int", "id int PRIMARY KEY"})
    void noEntryShowsAFieldThatHasBeenDropped(String key) {
        rig.sql("""
                CREATE TYPE card AS (pin text, holder int); CREATE TYPE wallet AS (cards card[]); CREATE TYPE size AS (w int);
                CREATE TABLE t (%s, c card, w wallet, s size); INSERT INTO t SELECT 1, c, ROW(ARRAY[c])::wallet, '(1)' FROM CAST('(secret,1)' AS card) x, LATERAL (SELECT x) l(c)""".formatted(key));
        rig.start();
        long before = rig.settled().position().value();
        rig.sql("ALTER TYPE card DROP ATTRIBUTE pin; ALTER TYPE size ADD ATTRIBUTE h int");

        Snapshot mirror = rig.assertMirrored();
        TableSchema table = MirrorRig.table(mirror, "t");
        for (String column : List.of("c", "w")) {
            assertThatThrownBy(() -> FeedReplay.texts(mirror, table, column, Filter.TRUE))
                    .hasMessageContaining("cannot hold exactly");
        }
        assertThat(FeedReplay.texts(mirror, table, "s", Filter.TRUE)).contains("(1)", "(1,)");
        assertThat(FeedReplay.texts(
                        mirror, table, "c", Filter.above(ChangeColumns.POSITION.id(), new Value.OfLong(before), false)))
                .containsOnly("(1)");
    }

    /** An upgrade cannot tell whether the field went before or after an entry. The larger commit is stored in chunks. */
    @Test
    void entriesFromBeforeAnUpgradeAreWithheldWhereATypeHasLostAField() throws IOException {
        rig.sql("""
                CREATE TYPE card AS (holder int, pin text); CREATE TYPE wallet AS (cards card[]); CREATE TYPE size AS (w int);
                ALTER TYPE card DROP ATTRIBUTE pin; CREATE TABLE t (id int PRIMARY KEY, c card, w wallet, s size)""");
        rig.start();
        rig.sql("INSERT INTO t SELECT generate_series(1, 50000), '(1)', ROW(ARRAY['(1)'::card])::wallet, '(1)'");
        Snapshot first = rig.settled();
        assertThat(FeedReplay.texts(first, MirrorRig.table(first, "t"), "c", Filter.TRUE))
                .as("without an upgrade")
                .hasSize(50_000);

        rig.stopCapture();
        rig.sql("DROP FUNCTION %s.fields_watched"
                .formatted(SourceDatabase.of(rig.config()).name()));
        rig.start();
        rig.sql("INSERT INTO t VALUES (0, '(2)')");
        int described = MirrorRig.table(first, "t").version();
        Eventually.until(
                "capture has described it again",
                () -> MirrorRig.table(rig.settled(), "t").version() > described);

        Snapshot mirror = rig.settled();
        TableSchema table = MirrorRig.table(mirror, "t");
        for (String column : List.of("c", "w")) {
            assertThatThrownBy(() -> FeedReplay.texts(mirror, table, column, Filter.TRUE))
                    .hasMessageContaining("may have a dropped field");
        }
        assertThat(FeedReplay.texts(mirror, table, "s", Filter.TRUE)).hasSize(50_000);
        Filter later = Filter.above(
                ChangeColumns.POSITION.id(), new Value.OfLong(first.position().value()), false);
        assertThat(FeedReplay.texts(mirror, table, "c", later)).containsExactly("(2)");
    }

    @Test
    void aFeedThatTakesThePlaceOfAnotherBeginsWithATruncation() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
        rig.start();
        Snapshot first = rig.settled();
        assertThat(FeedReplay.operationsAfter(first, MirrorRig.table(first, "t"), 0))
                .containsExactly("insert", "insert");

        rig.sql("DELETE FROM t WHERE id = 1");
        assertRestarts(1, "ALTER TABLE t ALTER id TYPE int USING id + 1");
        assertRestarts(0, "ALTER TABLE t SET UNLOGGED", "TRUNCATE t", "ALTER TABLE t SET LOGGED");
        // Large enough to be read while it is open.
        assertRestarts(
                5000,
                "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 5000)");
        assertRestarts(1, "ALTER TABLE t RENAME TO old", "CREATE TABLE t AS SELECT 1 AS id");

        long before = rig.settled().position().value();
        long history = rig.history();
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            SlotState.drop(link);
        }
        rig.startCapture();
        Eventually.until("every table has been copied again", () -> rig.history() != history);
        assertRestartedAfter(before, 1);
    }

    /** As a subscription that lags writes it. The larger one is streamed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void aReplicatedCommitIsDatedAfterThoseBeforeIt(int rows) {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)");
        rig.start();
        rig.settled();

        rig.sql("""
                BEGIN;
                SELECT pg_replication_origin_create(current_database());
                COMMIT;
                BEGIN;
                SELECT pg_replication_origin_session_setup(current_database());
                SELECT pg_replication_origin_xact_setup('0/1', now() - interval '1 hour');
                INSERT INTO t SELECT generate_series(1, %d);
                COMMIT;
                SELECT pg_replication_origin_session_reset();
                SELECT pg_replication_origin_drop(current_database())""".formatted(rows));

        Snapshot mirror = rig.assertMirrored();
        assertThat(FeedReplay.times(mirror, MirrorRig.table(mirror, "t")))
                .hasSizeGreaterThan(1)
                .isSorted();
        assertThat(ClockFall.all(mirror.database()))
                .noneMatch(fall -> fall.untilMicros() - fall.fromMicros() > 1_800_000_000L);
    }

    @Test
    void aReplicatedCommitIsNotDatedBeforeTheSourceMadeIt() throws IOException {
        rig.sql("CREATE TABLE t (made timestamptz PRIMARY KEY)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.sql("SELECT pg_replication_origin_create(current_database())", """
                BEGIN;
                SELECT pg_replication_origin_session_setup(current_database());
                SELECT pg_replication_origin_xact_setup('0/1', now() - interval '1 hour');
                INSERT INTO t VALUES (clock_timestamp());
                COMMIT;
                SELECT pg_replication_origin_session_reset();
                SELECT pg_replication_origin_drop(current_database())""");
        rig.startCapture();

        Snapshot mirror = rig.assertMirrored();
        TableSchema table = MirrorRig.table(mirror, "t");
        assertThat(FeedReplay.times(mirror, table).getLast())
                .as("the commit's time")
                .isGreaterThanOrEqualTo(
                        ((Value.OfLong) FeedReplay.values(mirror, table).getFirst()).number());
    }

    /** The start of the server in capture's trace stands for the age of a backup. */
    @Test
    void positionsPassWhatADoubleHoldsOnlyOnceTheOperatorHasAgreed() {
        rig.install();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            link.update(
                    "SELECT @mirror@.keep('history', jsonb_build_object('history', 1, 'server_start', now() - interval '105 days'))");
            assertThat(PositionShift.allowWide(link)).as("before capture asks").isFalse();

            rig.startCapture();
            Eventually.until("capture refuses", () -> rig.problems().toString().contains("past 2^53"));
            assertThat(Bookmark.newestCursor(rig.config(), rig.store)).isEmpty();

            assertThat(PositionShift.allowWide(link)).isTrue();
            Eventually.until(
                    "capture goes on",
                    () -> Bookmark.newestCursor(rig.config(), rig.store).isPresent());
            assertThat(rig.settled().position().value()).isGreaterThan(1L << 53);
        }
    }

    @Test
    void aLostSlotStopsTheReadersOfATableThatComesBackAfterTheNewCopy() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (LIKE t INCLUDING ALL)");
        rig.start();
        long before = rig.settled().position().value();
        long history = rig.history();
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            SlotState.drop(link);
        }
        rig.sql("INSERT INTO u VALUES (2)", "DROP TABLE u");
        rig.startCapture();
        Eventually.until("every table has been copied again", () -> rig.history() != history);
        long after = rig.assertMirrored().position().value();

        rig.sql("CREATE TABLE u (id int PRIMARY KEY)");

        Snapshot mirror = rig.assertMirrored();
        TableSchema table = MirrorRig.table(mirror, "u");
        assertThatThrownBy(() -> FeedReplay.countAfter(mirror, table, before))
                .hasMessageContaining("no longer has all entries");
        assertThat(FeedReplay.countAfter(mirror, table, after)).isPositive();
    }

    @Test
    void aReaderIsToldOfRowsThatCameAndWentDuringACopy() {
        Map<String, String> migrations = Map.of(
                "keyed", "ALTER TABLE # ALTER id TYPE numeric(20)",
                "keyless", "ALTER TABLE # DROP CONSTRAINT #_pkey, ALTER id TYPE text",
                "unlogged", "DROP TABLE #; CREATE UNLOGGED TABLE # (id int PRIMARY KEY)",
                "truncated", "ALTER TABLE # ALTER id TYPE numeric(20); INSERT INTO # VALUES (8); TRUNCATE #",
                "dropped",
                        "ALTER TABLE # ALTER id TYPE text; INSERT INTO # VALUES (8); DROP TABLE #; CREATE TABLE # (id int)");
        migrations
                .keySet()
                .forEach(name ->
                        rig.sql("CREATE TABLE # (id int PRIMARY KEY); INSERT INTO # VALUES (1)".replace("#", name)));
        rig.start();
        long last = rig.settled().position().value();

        migrations.forEach((name, migration) -> rig.sql((migration
                        + (migration.contains("VALUES")
                                ? ""
                                : "; INSERT INTO # VALUES (7); DELETE FROM # WHERE id = '7'"))
                .replace("#", name)));
        rig.sql("ALTER TABLE unlogged SET LOGGED");

        Snapshot mirror = rig.assertMirrored();
        assertAll(migrations.keySet().stream().map(name -> () -> assertMissed(mirror, name, last)));
        migrations.keySet().forEach(name -> rig.sql("INSERT INTO %s VALUES (9)".formatted(name)));
        Snapshot later = rig.assertMirrored();
        assertThat(later.tables())
                .allMatch(table ->
                        FeedReplay.countAfter(later, table, mirror.position().value()) == 1);
    }

    @Test
    void aReaderIsToldOfTheTimeInWhichATableWasNotPublished() throws Exception {
        rig.sql("CREATE TABLE old (id int PRIMARY KEY); INSERT INTO old VALUES (1)");
        rig.start();
        long last = rig.settled().position().value();
        String name = SourceDatabase.of(rig.config()).name();

        try (var slow = new OpenSession(rig)) {
            slow.run("CREATE TABLE slow ()");
            rig.sql(
                    "CREATE TABLE late (id int PRIMARY KEY); CREATE TABLE unused (id int PRIMARY KEY)",
                    "INSERT INTO late VALUES (1), (2)",
                    "DELETE FROM late WHERE id = 1");
            slow.run("COMMIT");
        }
        rig.assertMirrored();
        rig.sql(rig.asUnannounced("ALTER PUBLICATION %s DROP TABLE old".formatted(name))
                + "; INSERT INTO old VALUES (7); DELETE FROM old WHERE id = 7; ALTER TABLE old ADD n int");

        Snapshot mirror = rig.assertMirrored();
        assertAll(() -> assertMissed(mirror, "late", last), () -> assertMissed(mirror, "old", last));
        assertMissed(mirror, "late", 0);
        assertThatCode(() -> FeedReplay.countAfter(mirror, MirrorRig.table(mirror, "unused"), last))
                .doesNotThrowAnyException();
    }

    @Test
    void aReaderIsToldOfTheChangeThatStartsACopy() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v numeric(10, 2)); INSERT INTO t VALUES (1, 1)");
        rig.start();
        long last = rig.settled().position().value();
        rig.sql("UPDATE t SET v = 'NaN'");
        assertMissed(rig.assertMirrored(), "t", last);
    }

    @Test
    void aReaderIsToldOfALateTableWhileTheFirstCopyGoesOn() {
        rig.sql("CREATE TABLE large AS SELECT 1 AS n");
        CopyGate gate = rig.holdCopy("large", 0);
        rig.install();
        rig.startCapture();
        Eventually.until(
                "its copy has begun",
                () -> !rig.query(
                                "SELECT 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'")
                        .isEmpty());
        rig.sql("SELECT %s.emit('{\"kind\": \"listed\"}')"
                .formatted(SourceDatabase.of(rig.config()).name()));
        rig.caughtUp();
        long last = rig.published().position().value();

        rig.sql("CREATE TABLE late AS SELECT 7 AS id; DELETE FROM late");
        rig.caughtUp();
        gate.open();

        assertMissed(rig.assertMirrored(), "late", last);
    }

    @Test
    void aGapReachesToTheEndOfACopyThatCaptureHasResumed() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        rig.settled();
        CopyGate gate = rig.holdCopy("t", 0);
        rig.sql("ALTER TABLE t ALTER id TYPE numeric(20); INSERT INTO t VALUES (7); DELETE FROM t WHERE id = 7");
        rig.caughtUp();
        long last = rig.published().position().value();
        rig.sql("INSERT INTO t VALUES (8); DELETE FROM t WHERE id = 8");
        rig.caughtUp();

        rig.stopCapture();
        gate.open();
        rig.startCapture();

        assertMissed(rig.assertMirrored(), "t", last);
    }

    @Test
    void onlyTheCommitThatCreatesATableComesBeforeItsFeed() {
        rig.start();
        rig.settled();

        rig.sql(
                "CREATE TABLE t (id int, v int); INSERT INTO t VALUES (1, 1)",
                "ALTER TABLE t ADD PRIMARY KEY (id); UPDATE t SET v = 2");

        assertMissed(rig.assertMirrored(), "t", 0);
    }

    /** Capture is away, so that the copy cannot end before the update. */
    @Test
    void aReaderFromZeroIsToldOfAnUpdateThatANewTablesCopyFolds() throws IOException {
        rig.start();
        long before = rig.settled().position().value();
        rig.stopCapture();

        rig.sql(
                "CREATE TABLE t (id int, v int); INSERT INTO t VALUES (1, 1); ALTER TABLE t ADD PRIMARY KEY (id)",
                "UPDATE t SET v = 2");
        rig.startCapture();

        Snapshot mirror = rig.assertMirrored();
        FeedReplay.assertLeadsToTable(mirror, MirrorRig.table(mirror, "t"));
        assertMissed(mirror, "t", 0);
        assertMissed(mirror, "t", before);
    }

    /** A reader who is still at 0 shares this gap with those who go by time or through Iceberg. */
    @Test
    void aReaderIsToldOfWhatANewTableLosesOnceItHasTakenTheReadersName() throws IOException {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE v (id int PRIMARY KEY)");
        rig.start();
        rig.settled();
        rig.stopCapture();

        rig.sql("CREATE TABLE next AS SELECT 1 AS id");
        rig.sql("CREATE TABLE ready AS SELECT 1 AS id; DROP TABLE u; ALTER TABLE ready RENAME TO u");
        rig.sql(
                "CREATE TABLE ready AS SELECT 1 AS id; UPDATE ready SET id = 2; DROP TABLE v; ALTER TABLE ready RENAME TO v");
        rig.sql("DROP TABLE t; ALTER TABLE next RENAME TO t", "INSERT INTO t VALUES (7); DELETE FROM t WHERE id = 7");
        rig.startCapture();

        Snapshot mirror = rig.assertMirrored();
        assertMissed(mirror, "t", 0);
        assertMissed(mirror, "v", 0);
        assertThat(FeedReplay.countAfter(mirror, MirrorRig.table(mirror, "u"), 0))
                .as("it lost nothing under that name")
                .isEqualTo(2);
    }

    /** Capture is away, so that the copy cannot end before the update. */
    @Test
    void aReaderIsToldOfTheFormerTablesEntriesThoughItsNamesakeBeganLate() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        rig.settled();
        rig.sql("INSERT INTO t VALUES (9)");
        rig.settled();
        rig.stopCapture();

        rig.sql("CREATE TABLE next AS SELECT 1 AS id");
        rig.sql("UPDATE next SET id = 2");
        rig.sql("DROP TABLE t; ALTER TABLE next RENAME TO t");
        rig.startCapture();

        assertMissed(rig.assertMirrored(), "t", 0);
    }

    /** The table joins with a row, so its copy starts after the commit. */
    @Test
    void aReaderFromZeroGetsARowThatCameAndWentBeforeTheFirstCopyOrAnError() {
        rig.start();
        rig.settled();

        rig.sql("CREATE TABLE t AS SELECT 1 AS id; INSERT INTO t VALUES (7); DELETE FROM t WHERE id = 7");

        assertThat(rig.assertMirrored())
                .satisfiesAnyOf(
                        mirror -> assertThat(FeedReplay.operationsAfter(mirror, MirrorRig.table(mirror, "t"), 0))
                                .as("the row that came and went")
                                .contains("delete"),
                        mirror -> assertMissed(mirror, "t", 0));
    }

    /** Capture is away, so that no copy can end before its update. */
    @Test
    void theGapOfAPartitionsCopyBeginsAtItsAttachment() throws IOException {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY LIST (id); CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0)");
        rig.start();
        String attach = """
                CREATE TABLE t# (LIKE t INCLUDING ALL); INSERT INTO t# VALUES (#, 0);
                ALTER TABLE t ATTACH PARTITION t# FOR VALUES IN (#)""";
        for (String number : List.of("1", "2")) {
            long first = rig.settled().position().value();
            rig.sql("INSERT INTO t VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET v = 1");
            long last = rig.settled().position().value();
            rig.stopCapture();
            rig.sql(attach.replace("#", number), "UPDATE t SET v = 9 WHERE id = " + number);
            rig.startCapture();

            Snapshot mirror = rig.assertMirrored();
            assertThat(FeedReplay.countBetween(mirror, MirrorRig.table(mirror, "t"), first, last))
                    .isOne();
            assertMissed(mirror, "t", last);
        }
    }

    @Test
    void aReaderGoesOnThroughAPartitionsCopyThatMeetsNoUpdateOfItsRows() throws IOException {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY LIST (id); CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0); INSERT INTO t VALUES (0, 0)");
        rig.start();
        long last = rig.settled().position().value();
        rig.stopCapture();
        rig.sql(
                "CREATE TABLE t1 (LIKE t INCLUDING ALL); INSERT INTO t1 VALUES (1, 0); ALTER TABLE t ATTACH PARTITION t1 FOR VALUES IN (1, 2)",
                "UPDATE t SET v = 9 WHERE id = 0; INSERT INTO t VALUES (2, 0)");
        rig.startCapture();
        rig.assertMirrored();
        rig.sql("UPDATE t SET v = 1 WHERE id = 1", "DROP TABLE t1");

        Snapshot mirror = rig.assertMirrored();
        assertThat(FeedReplay.countAfter(mirror, MirrorRig.table(mirror, "t"), last))
                .isEqualTo(6);
    }

    private static void assertMissed(Snapshot mirror, String table, long last) {
        assertThatThrownBy(() -> FeedReplay.countAfter(mirror, MirrorRig.table(mirror, table), last), table)
                .hasMessageContaining("no longer has all entries");
    }

    @Test
    void aReaderGoesOnThroughACopy() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        for (String change : List.of(
                "ALTER TABLE t ALTER id TYPE numeric(20)",
                "DROP TABLE t; CREATE TABLE t AS SELECT 2 AS id",
                "ALTER TABLE t ALTER id TYPE text; TRUNCATE t; INSERT INTO t VALUES (3)")) {
            long last = rig.settled().position().value();

            rig.sql(change);

            Snapshot mirror = rig.assertMirrored();
            TableSchema table = MirrorRig.table(mirror, "t");
            assertThat(FeedReplay.operationsAfter(mirror, table, last)).containsExactly("truncate", "insert");
            assertThat(FeedReplay.countAfter(mirror, table, last)).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE t SET LOGGED", "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY)"})
    void theTimeInWhichATableWasOutOfTheMirrorIsAGap(String comeback) {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        long before = rig.settled().position().value();
        rig.sql("ALTER TABLE t SET UNLOGGED");
        long during = rig.settled().position().value();

        rig.sql("INSERT INTO t VALUES (1)", "DELETE FROM t", comeback);

        Snapshot mirror = rig.assertMirrored();
        TableSchema table = MirrorRig.table(mirror, "t");
        for (long last : List.of(before, during)) {
            assertThatThrownBy(() -> FeedReplay.countAfter(mirror, table, last))
                    .hasMessageContaining("no longer has all entries");
        }
        assertThat(FeedReplay.countAfter(
                        mirror, table, mirror.summary(table.id()).feedAfter().value()))
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostSlotStopsEarlierReadersAndGivesNoFeedToANamesake(boolean restarts) throws Exception {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO t VALUES (1); INSERT INTO u VALUES (4711)");
        rig.start();
        long before = rig.settled().position().value();
        long history = rig.history();
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            SlotState.drop(link);
        }
        rig.sql(
                "INSERT INTO t VALUES (2); DELETE FROM t WHERE id = 2; DROP TABLE u; CREATE TABLE u (LIKE t INCLUDING ALL)");
        if (restarts) {
            postgres.stop();
            postgres.start();
            rig.moveTo(postgres);
        }

        rig.startCapture();

        Eventually.until("every table has been copied again", () -> rig.history() != history);
        Snapshot mirror = rig.assertMirrored();
        TableSchema table = MirrorRig.table(mirror, "t");
        assertAll(
                () -> assertThatThrownBy(() -> FeedReplay.countAfter(mirror, table, before))
                        .hasMessageContaining("no longer has all entries"),
                () -> assertThat(FeedReplay.values(mirror, MirrorRig.table(mirror, "u")))
                        .doesNotContain(new Value.OfLong(4711)));
        assertThat(FeedReplay.countAfter(
                        mirror, table, mirror.summary(table.id()).feedAfter().value()))
                .isEqualTo(2);
        assertThat(FeedReplay.operationsAfter(mirror, table, 0)).containsExactly("insert", "truncate", "insert");
        assertThat(FeedReplay.countBetween(mirror, table, 0, before))
                .as("a window before the gap")
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"restored", "restored without the slot", "emptied without the slot"})
    void theFeedOfATableThatTheBucketHasForgottenBeginsWithATruncation(String bucket) throws IOException {
        rig.sql("CREATE TABLE older (id int)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        Map<String, byte[]> backup = rig.backUp();
        rig.startCapture();
        long backedUp = rig.endOfLog();
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE TABLE u (id int)",
                "CREATE TABLE v AS SELECT 9 AS id");
        long before = rig.settled().position().value();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Eventually.until(
                    "the slot has passed the backup",
                    () -> link.test(
                            "SELECT bool_and(confirmed_flush_lsn - '0/0' > ?) FROM pg_replication_slots WHERE database = current_database()",
                            backedUp));
        }
        long history = rig.history();
        rig.stopCapture();
        rig.restore(bucket.startsWith("emptied") ? Map.of() : backup);
        if (bucket.endsWith("without the slot")) {
            try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
                SlotState.drop(link);
            }
        }
        rig.sql("DELETE FROM t WHERE id = 1; DROP TABLE u, v");

        rig.startCapture();

        Eventually.until("every table has been copied again", () -> rig.report().serving() && rig.history() != history);
        assertRestartedAfter(before, 1);
        rig.sql("CREATE TABLE u (id int)");
        Snapshot mirror = rig.settled();
        assertThat(FeedReplay.operationsAfter(mirror, MirrorRig.table(mirror, "u"), before))
                .containsExactly("truncate");

        // The forgotten name's reader finds a truncation, and the table's own reader need not start anew.
        rig.sql("INSERT INTO t VALUES (3); ALTER TABLE t RENAME TO v");
        Snapshot renamed = rig.assertMirrored();
        assertThat(FeedReplay.operationsAfter(
                        renamed,
                        MirrorRig.table(renamed, "v"),
                        mirror.position().value()))
                .as("the feed since the rename")
                .containsExactly("insert");
        assertThat(FeedReplay.operationsAfter(renamed, MirrorRig.table(renamed, "v"), before))
                .containsExactly("truncate", "insert", "insert");
    }

    @Test
    void theFeedOfATableThatTakesAnothersNameBeginsWithATruncation() {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
                CREATE TABLE keyed (id int PRIMARY KEY); INSERT INTO keyed VALUES (2);
                CREATE TABLE keyless (id int); INSERT INTO keyless VALUES (3), (3), (4);
                CREATE TABLE large (LIKE keyed INCLUDING ALL);
                INSERT INTO large VALUES (0); CREATE TABLE empty (id int)""");
        rig.start();

        assertTakesOver("keyed", 1, "");
        assertTakesOver("keyless", 4, "INSERT INTO t VALUES (5)");
        rig.sql("DELETE FROM t WHERE id = 3");
        rig.assertMirrored();
        // Large enough to be read while it is open.
        assertTakesOver("large", 5001, "INSERT INTO t SELECT generate_series(1, 5000)");
        assertTakesOver("empty", 0, "");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t RENAME TO former | INSERT INTO next VALUES (6), (7)
            ALTER TABLE t RENAME TO former | ALTER TABLE next ADD n int DEFAULT 3
            INSERT INTO t VALUES (3)       | INSERT INTO next VALUES (6), (7); DROP TABLE t""")
    void aTableThatTakesAnothersNameAfterAChangeStaysOpenAndItsReadersAreTold(String earlier, String change) {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
                CREATE TABLE next (id int PRIMARY KEY); INSERT INTO next VALUES (2)""");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "next").id();
        rig.sql(earlier);
        long before = rig.settled().position().value();

        rig.sql(change + "; ALTER TABLE next RENAME TO t");

        Snapshot mirror = rig.assertMirrored();
        assertThat(MirrorRig.table(mirror, "t").id()).as("without a new copy").isEqualTo(id);
        assertMissed(mirror, "t", 0);
        assertMissed(mirror, "t", before);
        rig.sql("DELETE FROM t WHERE id = 2");
        Snapshot later = rig.assertMirrored();
        assertThat(FeedReplay.operationsAfter(
                        later, MirrorRig.table(later, "t"), mirror.position().value()))
                .containsExactly("delete");
    }

    private void assertTakesOver(String table, int rows, String afterwards) {
        int id = MirrorRig.table(rig.assertMirrored(), table).id();
        assertRestarts(rows, "DROP TABLE t; ALTER TABLE %s RENAME TO t; %s".formatted(table, afterwards));
        assertThat(MirrorRig.table(rig.settled(), "t").id())
                .as("without a new copy")
                .isEqualTo(id);
    }

    private void assertRestarts(int rows, String... transactions) {
        long before = rig.settled().position().value();
        rig.sql(transactions);
        assertRestartedAfter(before, rows);
    }

    private void assertRestartedAfter(long position, int rows) {
        Snapshot mirror = rig.assertMirrored();
        List<String> operations = FeedReplay.operationsAfter(mirror, MirrorRig.table(mirror, "t"), position);
        assertThat(operations).as("the feed's beginning").first().isEqualTo("truncate");
        assertThat(operations.subList(1, operations.size())).isEqualTo(Collections.nCopies(rows, "insert"));
    }

    @Test
    void aCopyThatIsKilledAndResumedGivesEachKeyOneInsert() throws IOException {
        rig.sql(
                "CREATE TABLE t (shop text, id int, n int, PRIMARY KEY (shop, id))",
                "INSERT INTO t SELECT 's' || i % 3, i, 0 FROM generate_series(1, 40000) i; DELETE FROM t WHERE id % 50 = 0",
                "VACUUM t");
        rig.set("source.copy_rate", "15000");
        CopyGate gate = rig.holdCopy("t", 0);
        rig.install();
        var random = new Random(version);
        int id = 0;
        for (int crash = 1; crash <= 3; crash++) {
            long rows = crash * 8000L;
            gate.moveTo(crash * 50L); // Of 217 pages, with 181 rows each.
            rig.startCapture();
            Eventually.until("the copy has brought " + rows + " rows", () -> {
                int key = random.nextInt(40_000);
                rig.sql(
                        "INSERT INTO t VALUES ('new', %d, 0) ON CONFLICT DO NOTHING".formatted(key),
                        "UPDATE t SET n = n + 1 WHERE shop = 's1' AND id BETWEEN %d AND %1$d + 9".formatted(key),
                        "DELETE FROM t WHERE shop = 's2' AND id BETWEEN %d AND %1$d + 2".formatted(key));
                return rig.copiedRows() >= rows;
            });
            rig.stopCapture();
            id = crash == 1 ? rig.published().tables().getFirst().id() : id;
            rig.sql("UPDATE t SET n = n + 1 WHERE id % 100 = 1");
        }
        gate.open();
        rig.startCapture();

        Snapshot mirror = rig.assertMirrored();
        assertThat(mirror.tables().getFirst().id()).as("it never started over").isEqualTo(id);
        FeedReplay.assertLeadsToTable(mirror, mirror.tables().getFirst());
    }

    @Test
    void aWithheldValueThatUnseenDdlPutsInAnothersPlaceIsNotKept() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, n int, pin int); INSERT INTO t VALUES (1, 1, 4711)");
        rig.set("source.exclude_columns", "t.pin");
        rig.expectRepairs();
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();

        rig.unannounced("ALTER TABLE t RENAME n TO other; ALTER TABLE t RENAME pin TO n; UPDATE t SET id = 2");

        Eventually.until(
                "it is copied again", () -> MirrorRig.table(rig.settled(), "t").id() != id);
        Snapshot mirror = rig.settled();
        assertThat(FeedReplay.values(mirror, MirrorRig.table(mirror, "t"))).doesNotContain(new Value.OfLong(4711));
    }

    @Test
    void norIsItIfOrdinaryDdlFollowsInTheSameTransaction() {
        rig.sql(
                "CREATE TABLE copied (id int PRIMARY KEY, n int, pin int); INSERT INTO copied VALUES (1, 1, 4711)",
                "CREATE TABLE altered (LIKE copied INCLUDING ALL); INSERT INTO altered VALUES (1, 1, 4711)");
        rig.set("source.exclude_columns", "*.pin");
        rig.expectRepairs();
        rig.start();
        rig.settled();

        String swap = "ALTER TABLE %1$s RENAME n TO other; ALTER TABLE %1$s RENAME pin TO n; ";
        String back = "ALTER TABLE %1$s RENAME n TO pin; ALTER TABLE %1$s RENAME other TO n";
        for (String table : List.of("copied", "altered")) {
            rig.sql(rig.asUnannounced((swap + "UPDATE %1$s SET id = 2; " + back).formatted(table))
                    + (table.equals("copied")
                            ? "; ALTER TABLE copied ALTER id TYPE text"
                            : "; ALTER TABLE altered ALTER n TYPE bigint"));

            Snapshot mirror = rig.settled();
            assertThat(FeedReplay.values(mirror, MirrorRig.table(mirror, table)))
                    .as(table)
                    .contains(new Value.OfLong(1))
                    .doesNotContain(new Value.OfLong(4711));
        }
    }

    @Test
    void aMessageOutsideAnyTransactionCostsNoChange() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        rig.sql(
                "INSERT INTO t SELECT generate_series(1, 5)",
                "SELECT pg_logical_emit_message(false, 'other', 'program')",
                "INSERT INTO t SELECT generate_series(6, 20)");

        rig.assertMirrored();
    }
}
