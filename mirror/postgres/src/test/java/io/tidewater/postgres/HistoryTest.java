package io.tidewater.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import io.tidewater.base.AdminClient;
import io.tidewater.base.Gauges;
import io.tidewater.base.Json;
import io.tidewater.base.NodeReport;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Position;
import io.tidewater.base.Role;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Primaries;
import io.tidewater.postgres.history.Trace;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failovers, restores and invalidated slots, each on servers of its own. */
@ParameterizedClass(name = "PostgreSQL {0}")
@ValueSource(ints = {15, 18})
@Timeout(180)
@Slow
class HistoryTest {
    private static final String CHANGED = "because the database's history has changed";
    private static final String LOST_ROWS = "INSERT INTO t SELECT i, 'lost' FROM generate_series(100001, 120000) i";

    @Parameter
    int version;

    private final List<TestPostgres> servers = new ArrayList<>();
    private TestPostgres primary;
    private MirrorRig rig;
    private String mirror;

    @BeforeEach
    void mirrorThePrimary(@TempDir Path folder) throws SQLException {
        primary = TestPostgres.start(version, "hot_standby_feedback = on", "min_wal_size = 32MB");
        servers.add(primary);
        rig = new MirrorRig(primary, folder);
        mirror = SourceDatabase.of(rig.config()).name();
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t SELECT generate_series(1, 1000), 'kept'",
                "CREATE TABLE bag AS SELECT 1 AS n");
        rig.start();
    }

    @AfterEach
    void stop() throws IOException {
        rig.stopCapture();
        for (TestPostgres server : servers) {
            server.close();
        }
    }

    @Test
    void oldEntriesDoNotShowAColumnThatTookAnothersNameDuringAFailover() throws Exception {
        rig.sql("CREATE TABLE items (id int PRIMARY KEY, price int, cents int); INSERT INTO items VALUES (1, 5, 500)");
        TestPostgres standby = standby(false);
        rig.settled();
        long history = rig.history();
        rig.stopCapture();
        primary.stop();
        standby.promote();
        rig.moveTo(standby);
        rig.sql(
                "ALTER TABLE items RENAME price TO dollars; ALTER TABLE items RENAME cents TO price",
                "ALTER TABLE items RENAME dollars TO cents");

        rig.startCapture();

        Eventually.until("the new copy is published", () -> rig.history() != history);
        Snapshot now = rig.assertMirrored();
        assertThatThrownBy(() -> FeedReplay.values(now, MirrorRig.table(now, "items")))
                .hasMessageContaining("an entry at position");
    }

    @Test
    void aSwitchoverWithTheSlotNeedsNoCopy() throws Exception {
        TestPostgres standby = standby(true);
        var tables = rig.settled().tables();
        rig.sql("UPDATE t SET v = 'before' WHERE id < 5");
        primary.stop();
        standby.promote();
        rig.moveTo(standby);
        rig.sql("DELETE FROM t WHERE id = 1; ALTER TABLE bag ADD m int");

        assertThat(MirrorRig.table(rig.assertMirrored(), "t")).isIn(tables);
        rig.assertDigestsMatch();
    }

    /** The successor's log ends before the last published commit, or has grown past its place. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40_000})
    void aFailoverWithTheSlotThatLosesCommitsIsNoticed(int rowsAfter) throws Exception {
        TestPostgres standby = standby(true);
        standby.crash();
        rig.sql(LOST_ROWS, "DROP TABLE bag");
        Snapshot old = rig.assertMirrored();
        rig.stopCapture();
        primary.crash();
        standby.start();
        standby.promote();
        rig.moveTo(standby);
        rig.sql("INSERT INTO t SELECT -i, 'new' FROM generate_series(1, %d) i".formatted(rowsAfter));

        assertRebuilt(old, CHANGED, rig::startCapture);
    }

    @Test
    void aFailoverWithoutTheSlotIsFollowedByRunningCapture() throws Exception {
        TestPostgres standby = standby(false);
        Snapshot old = rig.assertMirrored();
        primary.stop();
        rig.awaitProblem("Capture has stopped");
        Snapshot last = rig.published();
        assertThat(contents(last)).isEqualTo(contents(old));

        assertRebuilt(last, "because the replication slot was dropped", () -> {
            standby.promote();
            rig.moveTo(standby);
        });
    }

    @Test
    void aRestoreFromABaseBackupIsCopiedAgainAndWritersStillReadTheirWrites() throws Exception {
        TestPostgres restored = primary.baseBackup();
        servers.add(restored);
        rig.sql("SELECT pg_switch_wal()", LOST_ROWS, "SELECT pg_switch_wal()", "ALTER TABLE t ADD lost int");
        Snapshot old = rig.assertMirrored();
        rig.stopCapture();
        primary.crash();
        restored.start();
        rig.moveTo(restored);
        rig.set("source.url", rig.url());
        assertThatThrownBy(this::currentPosition).hasMessageContaining("has not yet seen");

        assertRebuilt(old, CHANGED, rig::startCapture);
        rig.stopCapture();
        rig.sql("CREATE ROLE app; DELETE FROM t; SET ROLE app");
        long written = currentPosition();
        assertThat(written).isGreaterThan(rig.published().position().value());
        rig.sql("RESET ROLE");
        rig.startCapture();
        Snapshot then =
                rig.reader().at(new Position(written), Duration.ofMinutes(1)).orElseThrow();
        assertThat(MirrorRig.rows(then, MirrorRig.table(then, "t"))).isEmpty();

        // The server from before the restore has a timeline of the same number.
        List<String> kept = contents(rig.settled());
        long history = rig.history();
        rig.stopCapture();
        primary.start();
        rig.moveTo(primary);
        rig.set("source.url", rig.url());
        rig.startCapture();
        assertIsRefused(history, kept);
    }

    @Test
    void positionsGoOnRisingWhenTheBucketIsRestoredAfterTheDatabaseWas() throws Exception {
        rig.stopCapture();
        Map<String, byte[]> unshifted = rig.backUp();
        TestPostgres restored = primary.baseBackup();
        servers.add(restored);
        rig.startCapture();
        writeSegments(4);
        Snapshot old = rig.assertMirrored();
        rig.stopCapture();
        primary.crash();
        restored.start();
        rig.moveTo(restored);
        rig.set("source.url", rig.url());
        assertRebuilt(old, CHANGED, rig::startCapture);
        rig.stopCapture();

        for (Map<String, byte[]> backup : List.of(rig.backUp(), unshifted)) {
            rig.startCapture();
            long written = rig.endOfLog();
            writeSegments(1);
            Eventually.until(
                    "the slot has passed the backup",
                    () -> holds(
                            "bool_and(confirmed_flush_lsn - '0/0' > %d) FROM pg_replication_slots".formatted(written)));
            Position before = rig.settled().position();
            rig.stopCapture();
            rig.restore(backup);
            long history = rig.history();
            rig.startCapture();
            Eventually.until("the new copy is published", () -> rig.history() != history);
            assertThat(rig.published().position()).isGreaterThan(before);
            rig.stopCapture();
        }
    }

    /** The two backups fit each other, and the database's has the slot. */
    @Test
    void positionsGoOnRisingWhenTheBucketAndTheDatabaseAreBothRestored() throws Exception {
        assertPositionsRise(restoreBoth(true));
    }

    @Test
    void theClockSeesToThatIfTheSlotAndEveryFolderAreLost() throws Exception {
        Snapshot old = restoreBoth(false);
        rig.sql("SELECT pg_drop_replication_slot('%s')".formatted(mirror));

        assertPositionsRise(old);
    }

    @Test
    void theClockKeepsPositionsRisingIfTheBucketIsLostToo() throws Exception {
        Snapshot old = restoreBoth(false);
        rig.sql("SELECT pg_drop_replication_slot('%s')".formatted(mirror));
        rig.restore(Map.of());

        rig.startCapture();

        Eventually.until("the copy is done", () -> rig.report().serving());
        assertThat(rig.assertMirrored().position()).isGreaterThan(old.position());
    }

    @Test
    void aQueryNodeThatRemembersMoreThanTheClockAllowsKeepsPositionsRisingHoweverLateItStarts(@TempDir Path folder)
            throws Exception {
        restoreBoth(false);
        long remembered = 2 * SkippedPositions.LEAST_SHIFT;
        long history = rig.history();
        NodeSpec query = TestNodes.onLoopback(Role.QUERY, 1, folder).getFirst();
        rig.addNode(query);
        rig.startCapture();
        Eventually.until("capture goes on without it", () -> rig.report().serving());
        byte[] report = Json.text(new NodeReport(false, false, List.of(), Map.of(Gauges.HIGHEST_POSITION, remembered)))
                .getBytes(UTF_8);
        HttpServer admin =
                HttpServer.create(new InetSocketAddress(query.host(), query.adminPort()), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.getResponseHeaders()
                                .add(
                                        AdminClient.CLUSTER_HEADER,
                                        rig.config().id().toString());
                        exchange.sendResponseHeaders(200, report.length);
                        exchange.getResponseBody().write(report);
                    }
                });
        admin.start();
        try {
            Eventually.until("the new copy is published", () -> rig.history() != history);
        } finally {
            admin.stop(0);
        }

        assertThat(rig.assertMirrored().position().value()).isGreaterThan(remembered);
    }

    @Test
    void positionsGoOnRisingWhenEverythingIsTakenBackToOneMoment() throws Exception {
        Snapshot old = restoreBoth(false);
        long restored = rig.published().position().value();

        assertFirstPositionIsPast(old);

        Snapshot now = rig.assertMirrored();
        assertThatThrownBy(() -> FeedReplay.countAfter(
                        now, MirrorRig.table(now, "t"), old.position().value()))
                .hasMessageContaining("lost in a restore");
        assertThat(FeedReplay.countAfter(now, MirrorRig.table(now, "t"), restored))
                .isOne();
    }

    @Test
    void aRestartSkipsPositionsButNeedsNoCopyAndLosesNoEntry() throws Exception {
        Snapshot before = rig.settled();
        for (int restart = 1; restart <= 2; restart++) {
            rig.stopCapture();
            rig.sql("DELETE FROM t WHERE id = " + restart);
            long written = rig.endOfLog();
            primary.stop();
            primary.start();
            rig.reconnect();
            // This capture leaves its shift in the database, and publishes nothing.
            rig.store.follow((verb, key) -> verb == FaultyStore.Verb.CREATE && key.startsWith("postgres/catalog/")
                    ? FaultyStore.Fault.REFUSED
                    : FaultyStore.Fault.NONE);
            rig.startCapture();
            Eventually.until(
                    "capture has seen the server",
                    () -> holds("(%s.history() ->> 'server_start')::timestamptz = pg_postmaster_start_time()"
                            .formatted(mirror)));
            rig.stopCapture();
            rig.store.follow((_, _) -> FaultyStore.Fault.NONE);
            rig.startCapture();
            Eventually.until("the commit is published", () -> {
                Snapshot now = rig.published();
                return SkippedPositions.of(now.database())
                        .includes(now.position().value(), written);
            });

            Snapshot now = rig.published();
            assertThat(now.tables()).isEqualTo(before.tables());
            assertThat(SkippedPositions.of(now.database()).skips()).hasSize(restart);
            assertThat(FeedReplay.countAfter(
                            now, MirrorRig.table(now, "t"), before.position().value()))
                    .isEqualTo(restart);
            rig.assertMirrored();
        }
    }

    /** Leaves capture down, and returns the mirror from before. */
    private Snapshot restoreBoth(boolean keepsFolder) throws Exception {
        rig.stopCapture();
        Map<String, byte[]> backup = rig.backUp();
        primary.stop();
        primary.backUp();
        primary.start();
        rig.reconnect();
        rig.startCapture();
        writeSegments(2);
        rig.sql("DELETE FROM t WHERE id > 500");
        Snapshot old = rig.assertMirrored();
        if (keepsFolder) {
            rig.stopCaptureButKeepItsDisk();
        } else {
            rig.stopCapture();
        }
        rig.restore(backup);
        primary.stop();
        primary.restore();
        primary.start();
        rig.reconnect();
        return old;
    }

    private void assertPositionsRise(Snapshot old) {
        assertFirstPositionIsPast(old);
        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id())
                .isGreaterThan(MirrorRig.table(old, "t").id());
    }

    private void assertFirstPositionIsPast(Snapshot old) {
        Position restored = rig.published().position();
        rig.startCapture();
        rig.sql("DELETE FROM t WHERE id = 1");

        Eventually.until("capture publishes", () -> rig.published().position().isAfter(restored));
        assertThat(rig.published().position()).as("the first new position").isGreaterThan(old.position());
    }

    /** After a cold backup the same oids are handed out again. The early copies are made while the database lacks the pattern. */
    @Test
    void aCopyOfAnExcludedColumnIsWithheldThoughItGetsTheOidOfALostTable() throws Exception {
        String tables = "DO $$ BEGIN FOR i IN 1..12 LOOP EXECUTE format('CREATE TABLE %s', i); END LOOP; END $$";
        String oids = "SELECT oid FROM pg_class WHERE relkind = 'r' AND relname ~ '^%s'";
        rig.sql("CREATE TABLE users AS SELECT 1 AS id, 4711 AS pin, 1 AS other");
        rig.stopCapture();
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "users.other");
        rig.install();
        primary.stop();
        primary.backUp();
        primary.start();
        rig.reconnect();
        rig.sql("CREATE TABLE copy_again AS SELECT 1 AS id, 2 AS note");
        List<String> lostNamesake = rig.query(oids.formatted("copy_again"));
        for (int i = 0; i < 8; i++) {
            rig.sql(tables.formatted("lost_" + i + "_%s AS SELECT 1 AS a, 2 AS b"));
        }
        List<String> lost = rig.query(oids.formatted("lost"));
        var before = rig.published().database().topic(Exclusions.IN_FORCE);
        rig.set("source.exclude_columns", "users.other,users.pin");
        rig.startCapture();
        Eventually.until(
                "the mirror has recorded the exclusion",
                () -> !rig.settled().database().topic(Exclusions.IN_FORCE).equals(before)
                        && rig.published()
                                .database()
                                .topic(Exclusions.RECORD)
                                .toString()
                                .contains("users.pin"));
        rig.stopCapture();
        primary.stop();
        primary.restore();
        primary.start();
        rig.reconnect();

        rig.sql("CREATE TABLE copy_again AS TABLE users");
        assertThat(rig.query(oids.formatted("copy_again"))).isEqualTo(lostNamesake);
        rig.sql(tables.formatted("copy_early_%s AS TABLE users"));
        rig.startCapture();
        Eventually.until("a copy is mirrored", () -> rig.contents().containsKey("copy_early_1"));
        rig.sql(tables.formatted("copy_late_%s AS TABLE users"));

        assertThat(rig.query(oids.formatted("copy_early"))).containsAnyElementsOf(lost);
        assertThat(rig.query(oids.formatted("copy_late"))).containsAnyElementsOf(lost);
        assertThat(rig.contents()).containsKeys("copy_again", "copy_late_12").allSatisfy((name, rows) -> {
            if (name.startsWith("copy")) {
                assertThat(rows).as(name).containsExactly("1");
            }
        });
    }

    @Test
    void aSlotThatCameWithoutItsLogIsReplaced() throws Exception {
        Snapshot old = rig.assertMirrored();
        rig.stopCapture();
        TestPostgres restored = primary.baseBackup();
        servers.add(restored);
        restored.copySlotFrom(primary, mirror);
        restored.start();
        rig.moveTo(restored);
        rig.set("source.url", rig.url());

        assertRebuilt(old, "because PostgreSQL dropped log", rig::startCapture);
    }

    @Test
    void aSlotPastMaxSlotWalKeepSizeIsReplaced() throws Exception {
        rig.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '48MB'", "SELECT pg_reload_conf()");
        Snapshot old = rig.assertMirrored();
        rig.store.follow((verb, key) -> FaultyStore.Fault.REFUSED);
        writeSegments(3);
        rig.sql("SELECT pg_logical_emit_message(false, 'test', repeat(' ', 8 << 20))");
        rig.tick();
        rig.awaitProblem("max_slot_wal_keep_size makes PostgreSQL give up the slot");
        writeSegments(3);
        rig.sql("CHECKPOINT");
        assertThat(rig.query("SELECT wal_status FROM pg_replication_slots")).containsExactly("lost");

        assertRebuilt(old, "because PostgreSQL dropped log", () -> rig.sql("DELETE FROM t WHERE id > 500"));
    }

    /** Otherwise the limit that took the slot would take its successor too, for ever. */
    @Test
    void aNewCopyHoldsNoLog() throws Exception {
        rig.stopCapture();
        Eventually.until("the slot is free", () -> !holds("EXISTS (SELECT FROM pg_replication_slots WHERE active)"));
        rig.sql("SELECT pg_drop_replication_slot('%s')".formatted(mirror));
        rig.set("source.copy_rate", "1");
        rig.startCapture();
        rig.awaitProblem("Copying public.");
        String end = rig.query("SELECT pg_current_wal_insert_lsn()").getFirst();

        Eventually.until(
                "the slot moves", () -> holds("confirmed_flush_lsn > '%s' FROM pg_replication_slots".formatted(end)));
        assertThat(String.join(" ", rig.report().problems())).contains("Copying every table again");
    }

    /** PostgreSQL waits for a reader of its log to confirm everything, or to leave. */
    @Test
    void aMirrorThatCannotPublishLetsTheDatabaseShutDown() throws Exception {
        rig.store.follow((verb, key) -> FaultyStore.Fault.REFUSED);
        rig.sql("DELETE FROM t WHERE id > 500");
        rig.awaitProblem("Capture");
        primary.stop();
        primary.start();
        rig.reconnect();
        rig.store.follow((verb, key) -> FaultyStore.Fault.NONE);

        rig.assertMirrored();
    }

    @Test
    void aFrozenHostDoesNotHideTheNext() throws Exception {
        rig.stopCapture();
        try (var frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            rig.set(
                    "source.url",
                    rig.url().replace("@", "@127.0.0.1:%d,".formatted(frozen.getLocalPort())) + "?connect_timeout=2");
            rig.sql("DELETE FROM t WHERE id > 500");
            rig.startCapture();

            rig.assertMirrored();
        }
    }

    @Test
    void aFormerPrimaryThatReturnsIsNotFollowed() throws Exception {
        TestPostgres successor = standby(true);
        rig.stopCapture();
        rig.set("source.url", urlOf(primary.port(), successor.port()));
        primary.stop();
        successor.promote();
        rig.moveTo(successor);
        rig.startCapture();
        rig.sql("INSERT INTO t VALUES (-1, 'only on the successor')");
        rig.assertMirrored();
        long history = rig.history();
        primary.start();
        rig.stopCapture();
        rig.startCapture();
        rig.awaitProblem("The former primary at 127.0.0.1:" + primary.port());
        rig.sql("ALTER TABLE t ALTER id TYPE bigint USING id + 1");
        List<String> kept = contents(rig.assertMirrored());
        rig.assertDigestsMatch();
        assertThatThrownBy(() -> Primaries.sole(rig.config())).hasMessageContaining("each take writes");
        assertThat(Primaries.askLastFollowed(
                        rig.config(), Duration.ofMinutes(1), link -> link.number("SELECT inet_server_port()")))
                .contains((long) successor.port());

        successor.stop();
        rig.awaitProblem("leads to a former primary");
        assertThat(contents(rig.published())).isEqualTo(kept);
        successor.start();
        rig.reconnect();
        rig.assertMirrored();
        assertThat(rig.history()).isEqualTo(history);

        successor.stop();
        rig.moveTo(primary);
        overrule();
        Eventually.until("the operator's choice is copied", () -> rig.history() != history);
        rig.assertMirrored();
    }

    @Test
    void aFormerPrimaryThatHasLostTheSlotIsNotFollowed() throws Exception {
        TestPostgres successor = standby(false);
        long first = rig.history();
        rig.stopCapture();
        Eventually.until(
                "the slot is free",
                () -> !holds("active FROM pg_replication_slots WHERE slot_name = '%s'".formatted(mirror)));
        rig.sql("SELECT pg_drop_replication_slot('%s')".formatted(mirror));
        primary.stop();
        successor.promote();
        rig.moveTo(successor);
        rig.sql("INSERT INTO t VALUES (-1, 'only on the successor')");
        rig.startCapture();
        Eventually.until("the successor is copied", () -> rig.history() != first);
        List<String> kept = contents(rig.assertMirrored());
        long second = rig.history();
        successor.stop();
        primary.start();

        assertIsRefused(second, kept);

        rig.moveTo(primary);
        overrule();
        Eventually.until("the operator's choice is copied", () -> rig.history() != second);
        List<String> chosen = contents(rig.assertMirrored());
        long third = rig.history();
        primary.stop();
        successor.start();
        assertIsRefused(third, chosen);
    }

    private void assertIsRefused(long history, List<String> kept) {
        Eventually.until(
                "capture has judged it",
                () -> rig.history() != history || rig.problems().toString().contains("leads to a former primary"));
        assertThat(rig.history()).as("the history with the successor's commits").isEqualTo(history);
        assertThat(contents(rig.published())).isEqualTo(kept);
    }

    /** What {@code postgres install} does. */
    private void overrule() {
        try (SourceConnection link = Primaries.sole(rig.config()).connect()) {
            assertThat(Trace.overrule(link)).isTrue();
        }
    }

    @Test
    void captureStopsWhileTwoServersMayBeThePrimary() throws Exception {
        TestPostgres trial = standby(false);
        long history = rig.history();
        trial.promote();
        rig.awaitProblem("cannot tell which is the primary");
        assertThat(rig.report().serving()).isFalse();
        rig.sql("DELETE FROM t WHERE id > 500");
        trial.stop();

        rig.assertMirrored();
        assertThat(rig.history()).isEqualTo(history);
    }

    @Test
    void aTrialIsNotFollowedWhileThePrimaryRestarts() throws Exception {
        TestPostgres trial = standby(false);
        long history = rig.history();
        trial.promote();
        rig.awaitProblem("cannot tell which is the primary");
        rig.sql("DELETE FROM t WHERE id > 500");
        rig.stopCapture();
        primary.stop();
        rig.startCapture();

        Eventually.until(
                "capture has judged it",
                () -> rig.history() != history || rig.problems().toString().contains("took writes beside the primary"));
        assertThat(rig.history()).as("the primary's history").isEqualTo(history);
        primary.start();
        rig.awaitProblem("cannot tell which is the primary");

        primary.stop();
        rig.moveTo(trial);
        overrule();
        Eventually.until("the operator's choice is copied", () -> rig.history() != history);
        rig.assertMirrored();
    }

    @Test
    void norIsATrialThatCaptureNeverReachedBesideThePrimary() throws Exception {
        TestPostgres trial = standby(false);
        long history = rig.history();
        rig.stopCapture();
        trial.promote();
        trial.stop();
        rig.startCapture();
        rig.sql("SELECT pg_sleep(6)", "DELETE FROM t WHERE id > 500");
        rig.settled();
        rig.stopCapture();
        primary.stop();
        trial.start();

        rig.startCapture();

        Eventually.until(
                "capture has judged it",
                () -> rig.history() != history || rig.problems().toString().contains("took writes beside the primary"));
        assertThat(rig.history()).as("the primary's history").isEqualTo(history);
        rig.moveTo(trial);
        overrule();
        Eventually.until("the operator's choice is copied", () -> rig.history() != history);
    }

    @Test
    void captureMovesWithTheAddressThoughTheFormerPrimaryRuns() throws Exception {
        TestPostgres successor = standby(false);
        try (var address = new Relay(primary.port())) {
            rig.stopCapture();
            rig.set("source.url", urlOf(address.port()));
            rig.startCapture();
            rig.caughtUp();
            long history = rig.history();
            SourceDatabase before = Primaries.followed(rig.config(), rig.store);
            successor.promote();
            address.moveTo(successor.port());
            rig.moveTo(successor);
            rig.sql("INSERT INTO t VALUES (-1, 'only on the successor')");

            Eventually.until("the successor is copied", () -> rig.history() != history);
            List<String> kept = contents(rig.assertMirrored());
            assertThatThrownBy(before::connect).hasMessageContaining("has restarted or been replaced");

            address.moveTo(primary.port());
            rig.awaitProblem("leads to a former primary");
            assertThat(contents(rig.published())).isEqualTo(kept);
        }
    }

    /** The copy of the disk has the slot, as a former primary does. */
    @Test
    void aRestoreToALowerTimelineIsFollowedThoughTheOtherHostIsDown() throws Exception {
        TestPostgres successor = standby(false);
        primary.stop();
        primary.backUp();
        primary.start();
        rig.reconnect();
        rig.sql(LOST_ROWS);
        rig.caughtUp();
        long first = rig.history();
        primary.stop();
        successor.promote();
        rig.moveTo(successor);
        Eventually.until("the successor is copied", () -> rig.history() != first);
        successor.stop();
        long second = rig.history();
        primary.restore();
        primary.start();
        rig.moveTo(primary);

        Eventually.until("the backup is copied", () -> rig.history() != second);
        rig.assertMirrored();
    }

    @Test
    void aRestoreToBeforeWhatThePatternsNameIsFollowedAndKeepsThem() throws Exception {
        primary.stop();
        primary.backUp();
        primary.start();
        rig.reconnect();
        String migration = """
                ALTER TABLE bag ADD ssn text DEFAULT 'hidden'; CREATE TABLE keys AS SELECT 'hidden' AS key;
                CREATE TABLE later AS SELECT 1 AS n""";
        rig.sql(migration);
        rig.stopCapture();
        rig.set("source.tables", "bag,keys,later");
        rig.set("source.allow_tables", "later");
        rig.set("source.exclude_tables", "keys");
        rig.set("source.exclude_columns", "bag.ssn");
        rig.startCapture();
        Eventually.until("capture serves", () -> rig.report().serving());
        long history = rig.history();
        primary.stop();
        primary.restore();
        primary.start();
        rig.reconnect();

        Eventually.until("the backup is copied", () -> rig.history() != history);
        assertThat(rig.contents()).isEqualTo(Map.of("bag", List.of("1")));
        rig.sql(migration);
        assertThat(rig.contents()).isEqualTo(Map.of("bag", List.of("1"), "later", List.of("1")));
    }

    private String urlOf(int... ports) {
        return rig.url()
                .replaceFirst(
                        "@[^/]+",
                        IntStream.of(ports)
                                .mapToObj(port -> "127.0.0.1:" + port)
                                .collect(joining(",", "@", "")));
    }

    @Test
    void aSwitchoverLeavesNoSlotThatNothingMoves() throws Exception {
        TestPostgres standby = standby(false);
        primary.stop();
        standby.promote();
        rig.moveTo(standby);
        rig.sql("SELECT pg_create_physical_replication_slot('former', true)");
        primary.configure("primary_slot_name = 'former'");
        if (version >= 17) {
            primary.configure("sync_replication_slots = on");
        }
        primary.startAsStandbyOf(standby);

        rig.sql("UPDATE t SET v = 'after' WHERE id = 7");
        rig.assertMirrored();
        String own =
                "SELECT count(*) FROM pg_replication_slots s WHERE slot_name = '%s' AND to_json(s) ->> 'synced' IS DISTINCT FROM 'true'"
                        .formatted(mirror);
        Eventually.until(
                "the former primary's slot is gone",
                () -> primary.client("psql", "-XAtc", own, primary.url("postgres"))
                        .strip()
                        .equals("0"));
        assertThat(rig.query(own)).containsExactly("1");
    }

    @Test
    void aStandbyThatStopsSynchronizingKeepsNoLogWithoutBound() throws Exception {
        assumeTrue(version >= 17, "Earlier versions synchronize no slots.");
        TestPostgres standby = standby(true);
        standby.stop();
        standby.configure("sync_replication_slots = off", "max_wal_size = 32MB");
        standby.start();
        String passed = rig.query("SELECT pg_current_wal_lsn()").getFirst();

        for (int segment = 0; segment < 4; segment++) {
            rig.sql("UPDATE bag SET n = n + 1", "SELECT pg_switch_wal()");
        }

        Eventually.until("the standby's slot has moved", () -> {
            rig.sql("SELECT pg_log_standby_snapshot()");
            String moved = "SELECT restart_lsn > '%s' FROM pg_replication_slots".formatted(passed);
            return standby.client("psql", "-XAtc", moved, standby.url("postgres"))
                    .strip()
                    .equals("t");
        });
    }

    /** Capture then has both addresses. */
    private TestPostgres standby(boolean withSlot) throws Exception {
        TestPostgres standby = primary.baseBackup("--write-recovery-conf", "--create-slot", "--slot=standby");
        servers.add(standby);
        if (withSlot && version < 17) {
            String end = rig.query("SELECT pg_current_wal_insert_lsn()").getFirst();
            Eventually.until("the slot needs no log from before the backup", () -> {
                rig.sql("CHECKPOINT");
                rig.tick();
                return holds(
                        "restart_lsn > '%s' FROM pg_replication_slots WHERE slot_name = '%s'".formatted(end, mirror));
            });
            standby.copySlotFrom(primary, mirror);
        }
        if (withSlot && version >= 17) {
            standby.configure("sync_replication_slots = on");
        }
        rig.stopCapture();
        standby.start();
        rig.set("source.url", rig.url().replace("@", "@127.0.0.1:%d,".formatted(standby.port())));
        rig.startCapture();
        if (withSlot && version >= 17) {
            try (Connection connection = standby.connect("postgres")) {
                Eventually.until("the standby has the slot", () -> hasSlot(connection));
            }
        }
        String end = rig.query("SELECT pg_current_wal_lsn()").getFirst();
        Eventually.until(
                "the standby has caught up",
                () -> holds("replay_lsn >= '%s' FROM pg_stat_replication WHERE application_name = 'walreceiver'"
                        .formatted(end)));
        return standby;
    }

    private boolean hasSlot(Connection standby) {
        rig.sql("SELECT pg_log_standby_snapshot()");
        rig.tick();
        try (var statement = standby.createStatement()) {
            return statement
                    .executeQuery("SELECT 1 FROM pg_replication_slots WHERE synced AND NOT temporary")
                    .next();
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }

    private interface Step {
        void run() throws Exception;
    }

    /** Once capture can go on, it says why it copies, and the next position that differs holds all of the new state. */
    private void assertRebuilt(Snapshot old, String reason, Step letCaptureGoOn) throws Exception {
        List<String> before = contents(old);
        rig.store.follow((verb, key) -> key.startsWith("postgres/catalog/") && verb == FaultyStore.Verb.CREATE
                ? FaultyStore.Fault.REFUSED
                : FaultyStore.Fault.NONE);
        letCaptureGoOn.run();
        rig.awaitProblem(reason);
        assertThat(contents(rig.published())).isEqualTo(before);
        rig.store.follow((verb, key) -> FaultyStore.Fault.NONE);

        int oldId = MirrorRig.table(old, "t").id();
        List<Long> positions = new ArrayList<>(List.of(old.position().value()));
        Eventually.until("the new copy is published", () -> {
            Snapshot now = rig.published();
            positions.add(now.position().value());
            assertThat(now.tables()).allMatch(table -> MirrorRig.isReadable(now, table));
            return MirrorRig.table(now, "t").id() != oldId;
        });
        assertThat(positions).isSorted();
        rig.sql("UPDATE t SET v = 'after' WHERE id = 7");
        rig.assertMirrored();
        rig.assertDigestsMatch();
    }

    private static List<String> contents(Snapshot snapshot) {
        return snapshot.tables().stream()
                .flatMap(table -> MirrorRig.rows(snapshot, table).stream())
                .toList();
    }

    private long currentPosition() {
        return Long.parseLong(
                rig.query("SELECT %s.current_position()".formatted(mirror)).getFirst());
    }

    private void writeSegments(int count) {
        for (int i = 0; i < count; i++) {
            rig.tick();
            rig.sql("SELECT pg_switch_wal()");
        }
    }

    private boolean holds(String condition) {
        return rig.query("SELECT " + condition).equals(List.of("t"));
    }
}
