package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.LogBound;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bound on the log that PostgreSQL holds for the mirror. */
@Slow
class GuardTest extends OnEachVersion {
    /** Vacuuming an earlier test's database can write more log than the small bounds here allow. */
    @BeforeEach
    void stopAutovacuum() {
        rig.sql("ALTER SYSTEM SET autovacuum = off", "SELECT pg_reload_conf()");
    }

    @Test
    void pastTheBoundTheGuardRefusesWritesUntilTheMirrorHasCaughtUp() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE outside (id int)");
        rig.set("source.max_backlog", "4MB");
        rig.set("source.exclude_tables", "outside");
        rig.start();
        rig.store.follow((verb, key) -> FaultyStore.Fault.REFUSED);
        rig.sql("INSERT INTO t SELECT generate_series(1, 50000)");
        rig.awaitProblem("Past that, writes to mirrored tables are refused");
        assertRefused("DELETE FROM t", "source.max_backlog");
        rig.sql("SET session_replication_role = replica; ALTER TABLE t DISABLE TRIGGER ALL");
        assertRefused("DELETE FROM t", "source.max_backlog");
        rig.sql("RESET session_replication_role");
        rig.sql("INSERT INTO outside VALUES (1)");

        rig.store.follow((verb, key) -> FaultyStore.Fault.NONE);
        awaitSlot();
        rig.sql("DELETE FROM t WHERE id > 1");
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1")));

        rig.sql("INSERT INTO outside SELECT generate_series(1, 100000)");
        awaitHeldBelow(1 << 20); // It moves although no mirrored table changes.
    }

    @Test
    void logThatAnIdleTransactionHoldsCountsTowardsTheBound() {
        rig.sql("CREATE TABLE t (id serial PRIMARY KEY)");
        rig.set("source.max_backlog", "40MB");
        rig.start();
        try (SourceConnection idle = SourceDatabase.of(rig.config()).connect()) {
            idle.run("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0; INSERT INTO public.t DEFAULT VALUES");
            rig.sql("INSERT INTO t DEFAULT VALUES");
            for (int segment = 0; segment < 4; segment++) {
                rig.tick();
                rig.sql("SELECT pg_switch_wal()");
                awaitSlot();
                awaitMarkWithin(5 << 20);
            }
            assertRefused("INSERT INTO t DEFAULT VALUES", "source.max_backlog");
            rig.awaitProblem("An open transaction");
            assertThat(LogBound.measure(idle).orElseThrow().describe().getFirst())
                    .contains("is refusing writes");

            // The slot still holds that log, but not for this young transaction.
            idle.run("ROLLBACK; BEGIN; SELECT pg_current_xact_id()");
            rig.sql("INSERT INTO t DEFAULT VALUES");
        }
        awaitHeldBelow(10 << 20);
    }

    @Test
    void aTransactionThatHasAnalyzedEveryTableCountsTowardsTheBound() throws SQLException {
        assumeTrue(version == 18, "The version plays no part.");
        rig.sql("CREATE TABLE t (id serial PRIMARY KEY)");
        rig.set("source.max_backlog", "40MB");
        rig.start();
        rig.settled();
        try (var job = new OpenSession(rig)) {
            job.run("INSERT INTO t DEFAULT VALUES", "ANALYZE");
            rig.sql("INSERT INTO t DEFAULT VALUES");
            for (int segment = 0; segment < 4; segment++) {
                rig.tick();
                rig.sql("SELECT pg_switch_wal()");
                awaitSlot();
                awaitMarkWithin(5 << 20);
            }
            assertRefused("INSERT INTO t DEFAULT VALUES", "source.max_backlog");

            job.run("COMMIT");
            awaitSlot();
            rig.sql("INSERT INTO t DEFAULT VALUES");
        }
    }

    @Test
    void writesStopBeforePostgresGivesUpTheSlot() throws IOException {
        rig.sql("CREATE TABLE t (id serial PRIMARY KEY)");
        rig.start();
        List<TableSchema> tables = rig.settled().tables();
        rig.stopCapture();
        rig.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '96MB'", "SELECT pg_reload_conf()");
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            assertThatThrownBy(() -> {
                        for (int i = 0; i < 10; i++) {
                            rig.sql("INSERT INTO t DEFAULT VALUES", "SELECT pg_switch_wal()", "CHECKPOINT");
                        }
                    })
                    .hasMessageContaining("max_slot_wal_keep_size");
            assertThat(String.join(" ", LogBound.measure(link).orElseThrow().describe()))
                    .contains("is refusing writes", "raise max_slot_wal_keep_size");
            rig.startCapture();
            assertThat(rig.assertMirrored().tables()).isEqualTo(tables);
        } finally {
            rig.sql("ALTER SYSTEM RESET max_slot_wal_keep_size", "SELECT pg_reload_conf()");
        }
    }

    @Test
    void aRestoredCopyIsNeitherGuardedNorWatched(@TempDir Path folder) throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.set("source.max_backlog", "1MB");
        rig.start();
        rig.stopCapture();
        String dump = folder.resolve("dump").toString();
        postgres.client("pg_dump", "-Fc", "-f", dump, rig.url());
        rig.sql("INSERT INTO t SELECT generate_series(1, 50000)");
        assertRefused("DELETE FROM t", "source.max_backlog");

        try (var copy = new MirrorRig(postgres, folder)) {
            postgres.client("pg_restore", "--single-transaction", "-d", copy.url(), dump);
            copy.sql(
                    "INSERT INTO t VALUES (1); ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET id = 2",
                    "CREATE TABLE later (id int); DROP PUBLICATION "
                            + SourceDatabase.of(rig.config()).name());
            assertThat(copy.query("SELECT relreplident, relhastriggers FROM pg_class WHERE relname = 'later'"))
                    .containsExactly("d|f");
        }
    }

    @Test
    void anotherNodeReportsTheBacklogWhileCaptureIsDown() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.set("source.max_backlog", "1MB");
        rig.start();
        rig.stopCapture();
        rig.sql("INSERT INTO t SELECT generate_series(1, 50000)");
        var leader = new Node() {
            @Override
            public NodeReport report() {
                return new NodeReport(true, true, List.of(), Map.of());
            }

            @Override
            public void close() {}
        };
        var context = new NodeContext(rig.config(), rig.config().nodes().getFirst(), false, Environment.SYSTEM);
        try (Node watched = LogWatch.around(context, leader)) {
            Eventually.until(
                    "it has looked",
                    () -> !watched.report().with(context.metrics()).gauges().isEmpty());
            assertThat(watched.report()
                            .with(context.metrics())
                            .gauge(Gauges.SOURCE_BACKLOG_BYTES)
                            .orElseThrow())
                    .isGreaterThan(2 << 20);
            assertThat(watched.report()
                            .with(context.metrics())
                            .gauge("source_guard_used_ratio")
                            .orElseThrow())
                    .isGreaterThan(2);
        }
    }

    @Test
    void theBoundCanBeRaisedAndLiftedWhileTheStoreIsAway() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.set("source.max_backlog", "1MB");
        rig.start();
        rig.store.follow((verb, key) -> FaultyStore.Fault.REFUSED);
        rig.sql("INSERT INTO t SELECT generate_series(1, 50000)");

        restartWith("source.max_backlog", "1GB");
        rig.sql("DELETE FROM t WHERE id = 1");
        restartWith("source.max_backlog", "1MB");
        assertRefused("DELETE FROM t", "source.max_backlog");
        restartWith("source.guard", "off");
        rig.sql("DELETE FROM t WHERE id = 2");
    }

    private void restartWith(String setting, String value) throws IOException {
        rig.stopCapture();
        rig.set(setting, value);
        rig.startCapture();
    }

    @Test
    void aForgottenMirrorThatStopsWritesIsNamed() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        ClusterConfig forgotten =
                ClusterConfig.generate(List.of(), Map.of("source.url", rig.url(), "source.max_backlog", "4MB"));
        String slot = SourceDatabase.of(forgotten).name();
        try (SourceConnection link = SourceDatabase.of(forgotten).connect()) {
            Installation.install(link, forgotten);
            SlotState.createAnew(link);
            try {
                rig.start();
                rig.sql("INSERT INTO t SELECT generate_series(1, 50000)");
                assertRefused("DELETE FROM t", "source.max_backlog");
                rig.awaitProblem("Its guard is refusing the application's writes");

                String advice = "SELECT pg_drop_replication_slot('%s')".formatted(slot);
                rig.awaitProblem(advice);
                rig.sql(advice, "DELETE FROM t");
                Eventually.until("all is well", () -> rig.report().problems().isEmpty());
            } finally {
                Installation.uninstall(link, _ -> {});
            }
        }
    }

    @Test
    void writersAskForTheSlotOnlyNearTheBoundAndAreSlowedBeforeTheyAreRefused() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)", "SET track_functions = 'pl'");
        rig.set("source.max_backlog", "32MB");
        rig.start();
        String mirror = awaitHeadroom();
        rig.stopCapture();

        assertThat(checksAndWaitOfTwoWrites(mirror)).isEqualTo("0|f");
        growBacklogTo(20 << 20, mirror);
        assertThat(checksAndWaitOfTwoWrites(mirror)).isEqualTo("2|f");
        growBacklogTo(27 << 20, mirror);
        assertThat(checksAndWaitOfTwoWrites(mirror)).isEqualTo("2|t");
        growBacklogTo(33 << 20, mirror);
        assertRefused("DELETE FROM t", "source.max_backlog");
    }

    @Test
    void aLowerBoundCountsAtOnceWhileCaptureIsDown() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        String mirror = awaitHeadroom();
        rig.stopCapture();
        growBacklogTo(8 << 20, mirror);
        rig.sql("DELETE FROM t");

        rig.set("source.max_backlog", "1MB");
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            LogBound.record(link, rig.config());
        }

        assertRefused("DELETE FROM t", "source.max_backlog");
    }

    @Test
    void aLowerLimitOfTheServerEndsTheHeadroomWhileCaptureIsDown() throws IOException {
        rig.start();
        String near = "SELECT %s.may_be_near_bound()".formatted(awaitHeadroom());
        rig.stopCapture();
        try {
            rig.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '96MB'", "SELECT pg_reload_conf()");
            Eventually.until(
                    "it is in force",
                    () -> rig.query("SHOW max_slot_wal_keep_size").contains("96MB"));

            assertThat(rig.query(near)).containsExactly("t");
        } finally {
            rig.sql("ALTER SYSTEM RESET max_slot_wal_keep_size", "SELECT pg_reload_conf()");
        }
    }

    @Test
    void anIdleTransactionCountsThoughAnEventTriggerForbidsTheMarks() throws SQLException {
        assumeTrue(version == 18, "The version plays no part.");
        rig.sql("CREATE TABLE t (id serial PRIMARY KEY)");
        rig.set("source.max_backlog", "40MB");
        rig.start();
        forbidMoreHeadroom(SourceDatabase.of(rig.config()).name());
        try (var idle = new OpenSession(rig)) {
            idle.run("INSERT INTO t DEFAULT VALUES");
            for (int segment = 0; segment < 4; segment++) {
                rig.tick();
                rig.sql("SELECT pg_switch_wal()");
                awaitSlot();
                awaitMarkWithin(5 << 20);
            }

            assertThat(catchThrowable(() -> rig.sql("INSERT INTO t DEFAULT VALUES")))
                    .as("the write past the bound")
                    .hasMessageContaining("source.max_backlog");
        }
    }

    @Test
    @KnownBug(
            value = "The marks that tell a transaction's age come once a second",
            failsWith = "the write past the bound",
            intermittent = true)
    void anIdleTransactionCountsRightAfterABurstOfLog() throws SQLException {
        assumeTrue(version == 18, "The version plays no part.");
        rig.sql("CREATE TABLE t (id serial PRIMARY KEY)");
        rig.set("source.max_backlog", "40MB");
        rig.start();
        forbidMoreHeadroom(SourceDatabase.of(rig.config()).name());
        try (var idle = new OpenSession(rig)) {
            idle.run("INSERT INTO t DEFAULT VALUES");
            for (int segment = 0; segment < 4; segment++) {
                rig.tick();
                rig.sql("SELECT pg_switch_wal()");
                awaitSlot();
            }

            assertThat(catchThrowable(() -> rig.sql("INSERT INTO t DEFAULT VALUES")))
                    .as("the write past the bound")
                    .hasMessageContaining("source.max_backlog");
        }
    }

    @Test
    void aPreparedTransactionStillCountsAfterACrash() throws IOException, SQLException {
        rig.sql("CREATE TABLE t (id serial PRIMARY KEY)");
        rig.set("source.max_backlog", "40MB");
        rig.start();
        rig.settled();
        rig.sql("BEGIN; INSERT INTO t DEFAULT VALUES; PREPARE TRANSACTION 'forgotten'");
        try {
            for (int segment = 0; segment < 4; segment++) {
                rig.tick();
                rig.sql("SELECT pg_switch_wal()");
                awaitSlot();
                awaitMarkWithin(5 << 20);
            }
            rig.stopCapture();
            postgres.crash();
            postgres.start();
            rig.moveTo(postgres);
            rig.startCapture();
            awaitSlot();

            assertRefused("INSERT INTO t DEFAULT VALUES", "source.max_backlog");
        } finally {
            rig.sql("ROLLBACK PREPARED 'forgotten'");
        }
        rig.sql("INSERT INTO t DEFAULT VALUES");
    }

    private void forbidMoreHeadroom(String mirror) {
        rig.sql("""
                CREATE FUNCTION forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$
                  BEGIN IF current_query() ~ '^SELECT [^ ]*(grant_headroom|mark_log)' THEN RAISE insufficient_privilege; END IF; END $$;
                SELECT %s.withdraw_headroom();
                CREATE EVENT TRIGGER forbid ON ddl_command_start EXECUTE FUNCTION forbid();
                ALTER EVENT TRIGGER forbid ENABLE ALWAYS""".formatted(mirror));
    }

    @Test
    void captureGoesOnWhileAnEventTriggerForbidsMoreHeadroom() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        rig.settled();
        String mirror = awaitHeadroom();
        forbidMoreHeadroom(mirror);

        rig.sql("SELECT %s.grant_headroom()".formatted(mirror), "INSERT INTO t VALUES (1)");

        assertThat(rig.query("SELECT %s.may_be_near_bound()".formatted(mirror))).containsExactly("t");
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1")));
    }

    @Test
    void theGuardUsesNothingOnTheWritersSearchPath() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        awaitHeadroom();
        for (String function : List.of(
                "pg_current_wal_lsn()", "pg_lsn_ge(pg_lsn, pg_lsn)", "textne(text, text)", "current_setting(text)")) {
            rig.sql("CREATE FUNCTION public.%s RETURNS bool LANGUAGE plpgsql AS 'BEGIN RAISE no_data_found; END'"
                    .formatted(function));
        }

        rig.sql(
                "CREATE DOMAIN public.pg_lsn AS int CHECK (false); CREATE DOMAIN public.text AS int CHECK (false)",
                "SET search_path = public, pg_catalog; INSERT INTO t VALUES (1); RESET search_path");

        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1")));
    }

    /** Returns the mirror's name. */
    private String awaitHeadroom() {
        String mirror = SourceDatabase.of(rig.config()).name();
        Eventually.until(
                "writers pass unchecked",
                () -> rig.query("SELECT %s.may_be_near_bound()".formatted(mirror))
                        .contains("f"));
        return mirror;
    }

    private String checksAndWaitOfTwoWrites(String mirror) {
        rig.sql("SELECT pg_stat_force_next_flush()", "BEGIN; DELETE FROM t; DELETE FROM t");
        List<String> seen = rig.query("""
                SELECT coalesce(pg_stat_get_xact_function_calls('%s.keep_bound'::regproc), 0),
                  current_setting('%1$s.slowed', true) IS NOT DISTINCT FROM 'on'""".formatted(mirror));
        rig.sql("COMMIT");
        return seen.getFirst();
    }

    private void growBacklogTo(int bytes, String slot) {
        rig.sql("""
                SELECT pg_logical_emit_message(true, 'test', repeat('x', (%d - (pg_current_wal_lsn() - confirmed_flush_lsn))::int))
                FROM pg_replication_slots WHERE slot_name = '%s'""".formatted(bytes, slot));
    }

    @Test
    void theBoundIsToldInMinutes() {
        assertThat(new LogBound(true, 0, 0, 32L << 30, false, 256 << 20).whenReached())
                .isEqualTo("after 32.0 GB more of log: 2.1 minutes at the present 256.0 MB/s");
        assertThat(new LogBound(true, 0, 0, 1 << 20, false, 0).whenReached()).contains("over 10,080 minutes");
    }

    private void assertRefused(String write, String limit) {
        assertThatThrownBy(() -> rig.sql(write))
                .hasMessageContaining(limit)
                .cause()
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("53000"));
    }

    private void awaitMarkWithin(int bytes) {
        String marked = "SELECT pg_current_wal_lsn() - max(place) <= %d FROM %s.marks"
                .formatted(bytes, SourceDatabase.of(rig.config()).name());
        Eventually.until(
                "capture has seen the log grow", () -> rig.query(marked).contains("t"));
    }

    private void awaitHeldBelow(int bytes) {
        awaitSlot();
        Eventually.until(
                "the slot has let its log go",
                () -> rig.query(
                                "SELECT 1 FROM pg_replication_slots WHERE slot_name = '%s' AND pg_current_wal_lsn() - restart_lsn < %d"
                                        .formatted(
                                                SourceDatabase.of(rig.config()).name(), bytes))
                        .equals(List.of("1")));
    }

    private void awaitSlot() {
        String end = rig.query("SELECT pg_current_wal_lsn()").getFirst();
        Eventually.until("the slot has moved", () -> {
            rig.tick();
            return !rig.query("SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '%s'".formatted(end))
                    .isEmpty();
        });
    }
}
