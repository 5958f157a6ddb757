package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.read.Standby;
import io.tidewater.postgres.read.StandbyChoice;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies and audits read a standby, and whatever it does costs only time. */
@ParameterizedClass(name = "PostgreSQL {0}")
@ValueSource(ints = {15, 18})
@Timeout(180)
@Slow
class StandbyReadsTest {
    private static final String TABLES = """
            CREATE TABLE keyed (id int PRIMARY KEY, n int); INSERT INTO keyed SELECT generate_series(1, 20000), 0;
            CREATE TABLE bag AS TABLE keyed""";

    @Parameter
    int version;

    private TestPostgres primary;
    private TestPostgres standby;
    private MirrorRig rig;

    @BeforeEach
    void startServers(@TempDir Path folder) throws SQLException {
        primary = TestPostgres.start(version, "min_wal_size = 32MB");
        rig = new MirrorRig(primary, folder);
        standby = primary.baseBackup("--write-recovery-conf", "--create-slot", "--slot=second");
        standby.configure("hot_standby_feedback = on");
        standby.start();
        rig.set("source.url", rig.url().replace("@", "@%s,".formatted(host(standby))));
        rig.set("source.audit_interval", "1h");
    }

    @AfterEach
    void stop() throws IOException {
        rig.stopCapture();
        standby.close();
        primary.close();
    }

    /** A later transaction commits first, so the open one lies below the snapshot's end, and a standby does not list it. */
    @Test
    void aSnapshotDoesNotTakeAnUnlistedTransactionForSeen() {
        rig.install();
        SourceDatabase database = SourceDatabase.of(rig.config());
        try (var choice = new StandbyChoice(database);
                SourceConnection open = database.connect()) {
            Eventually.until("the standby is found", () -> choice.await().isPresent());
            Standby found = choice.await().orElseThrow();
            open.run("SET idle_in_transaction_session_timeout = 0; BEGIN");
            int unfinished = (int) open.number("SELECT pg_current_xact_id()::text::bigint");
            long beforeLater = rig.endOfLog();
            int later =
                    Integer.parseInt(rig.query("SELECT pg_current_xact_id(), pg_logical_emit_message(true, 'test', '')")
                            .getFirst()
                            .replaceFirst("[|].*", ""));
            found.awaitReplay(open.number("SELECT pg_current_wal_lsn() - '0/0'"));
            SourceConnection link = found.connect();
            List<VisibleTransactions> taken = new ArrayList<>();
            Eventually.until("replay stands still", () -> {
                found.tryExactSnapshot(link).ifPresent(taken::add);
                return !taken.isEmpty();
            });
            VisibleTransactions snapshot = taken.getFirst();

            assertThat(snapshot.running()).isEmpty();
            assertThat(snapshot.widen(unfinished)).isLessThan(snapshot.firstUnstarted());
            assertThat(snapshot.sees(unfinished)).isFalse();
            assertThat(snapshot.sees(unfinished, rig.endOfLog())).isFalse();
            assertThat(snapshot.sees(later, beforeLater)).isTrue();
        }
    }

    @Test
    void aTransactionThatIsOpenAcrossAKeylessTablesSnapshotIsNotLost() throws SQLException {
        rig.sql("CREATE TABLE bag AS SELECT generate_series(1, 100) AS id");
        CopyGate gate = rig.holdCopy("bag", Long.MAX_VALUE);
        try (var connection = rig.connect();
                var open = connection.createStatement()) {

            rig.start();
            gate.moveTo(0);
            long before = standbyReads();

            open.execute("BEGIN; SELECT pg_current_xact_id()");
            rig.sql("ALTER TABLE bag ALTER id TYPE bigint USING id + 1");
            Eventually.until("a piece waits on the standby", () -> {
                try (SourceConnection link = connectToStandby()) {
                    return link.test("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')");
                }
            });
            open.execute("INSERT INTO bag VALUES (0); COMMIT");
            rig.caughtUp();
            gate.open();

            rig.assertMirrored();
            assertThat(standbyReads()).isGreaterThan(before);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void tablesAreCopiedWhileTransactionsOverlap(long seed) {
        rig.sql(TABLES, "CREATE TABLE small AS SELECT * FROM keyed WHERE id < 300");
        rig.set("source.copy_rate", "15000");
        rig.install();
        rig.sql("SELECT %s.prepare_table(name::regclass, true) FROM unnest('{keyed,bag,small}'::text[]) name"
                .formatted(SourceDatabase.of(rig.config()).name()));
        rig.startCapture();
        writeUntilCopied(new Random(seed), List.of("keyed", "bag", "small"));

        Snapshot mirror = rig.assertMirrored();
        mirror.tables().forEach(table -> FeedReplay.assertLeadsToTable(mirror, table));
        assertThat(standbyReads()).isPositive();
    }

    /** Four sessions take turns, so at any moment some transactions are open, and they commit out of order. */
    private void writeUntilCopied(Random random, List<String> tables) {
        List<SourceConnection> sessions = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            sessions.add(SourceDatabase.of(rig.config()).connect());
            sessions.getLast().run("SET search_path = public; BEGIN");
        }
        int[] lastId = {100_000};
        Eventually.until("all is copied", () -> {
            for (int step = 0; step < 20; step++) {
                int turn = random.nextInt(sessions.size());
                String table = tables.get(random.nextInt(tables.size()));
                int id = 4 * random.nextInt(table.equals("small") ? 75 : 5000) + turn;
                sessions.get(turn).run("COMMIT");
                sessions.get(turn)
                        .run("BEGIN; "
                                + switch (random.nextInt(3)) {
                                    case 0 -> "INSERT INTO %s VALUES (%d, 0)".formatted(table, ++lastId[0]);
                                    case 1 -> "UPDATE %s SET n = n + 1 WHERE id = %d".formatted(table, id);
                                    default -> "DELETE FROM %s WHERE id = %d".formatted(table, id);
                                });
            }
            if (rig.report().problems().toString().contains("Waiting for a lock")) {
                sessions.forEach(session -> session.run("COMMIT"));
            }
            return rig.report().serving();
        });
        sessions.forEach(session -> session.run("COMMIT"));
        sessions.forEach(SourceConnection::close);
    }

    @Test
    void thePrimaryIsNotReadAndTheOwnersCodeRunsAsTheOwner() {
        rig.sql(TABLES, """
                CREATE ROLE app; ALTER TABLE keyed OWNER TO app; ALTER TABLE bag OWNER TO app;
                CREATE FUNCTION witness() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
                BEGIN
                  IF current_query() ~ 'ctid' AND current_user <> 'app' THEN RAISE 'It ran as %', current_user; END IF;
                  IF current_query() ~ 'ctid' AND NOT pg_is_in_recovery() THEN PERFORM nextval('public.on_primary'); END IF;
                  RETURN 0;
                END $$;
                CREATE SEQUENCE on_primary; GRANT ALL ON on_primary TO app;
                CREATE STATISTICS k ON (witness()) FROM keyed; CREATE STATISTICS b ON (witness()) FROM bag""");
        rig.set("source.audit_interval", "100ms");
        rig.start();
        Eventually.until(
                "samples are compared",
                () -> rig.report().gauge("audited_rows_total").orElse(0) > 0);

        rig.assertMirrored();
        assertThat(rig.query("SELECT is_called FROM on_primary")).containsExactly("f");
    }

    @Test
    void aTableThatHidesRowsFromItsOwnerComesFromThePrimary() {
        rig.sql(
                TABLES,
                "CREATE ROLE app; ALTER TABLE keyed OWNER TO app, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");
        rig.start();

        rig.assertMirrored();
        assertThat(standbyReads()).isPositive();
    }

    @Test
    void aWholeTableIsComparedWithTheStandby() {
        rig.sql(TABLES);
        rig.start();
        rig.stopCaptureButKeepItsDisk();
        rig.unpublished("UPDATE keyed SET n = 1 WHERE id = 7");
        rig.expectRepairs();
        rig.set("source.audit_period", "1s");

        rig.startCapture();

        Eventually.until(
                "it is repaired",
                () -> rig.report().gauge("audit_repairs_total").orElse(0) > 0);
        assertThat(standbyReads()).isPositive();
        rig.assertMirrored();
    }

    enum Fault {
        LAGS,
        CANCELS,
        DIES,
        IS_PROMOTED
    }

    @ParameterizedTest
    @EnumSource
    void aFaultDuringTheCopyCostsOnlyTime(Fault fault) {
        rig.sql(TABLES);
        rig.set("source.copy_rate", "15000");
        CopyGate gate = rig.holdCopy("keyed", 40);
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(1);
        assertThat(standbyReads()).isPositive();

        switch (fault) {
            case LAGS -> {
                onStandby("SELECT pg_wal_replay_pause()");
                onStandby("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'COPY%'");
            }
            case CANCELS ->
                onStandby(
                        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tidewater' AND pid <> pg_backend_pid()");
            case DIES -> standby.crash();
            case IS_PROMOTED -> {
                standby.promote();
                // Read-only by default, so that it is no rival for the slot.
                onStandby("ALTER SYSTEM SET default_transaction_read_only = on");
                onStandby("SELECT pg_reload_conf()");
                onStandby(
                        "UPDATE public.keyed SET n = -1; UPDATE public.bag SET n = -1; SELECT setval('gate.page', 1000)");
            }
        }
        rig.sql("UPDATE keyed SET n = 1 WHERE id % 100 = 0; CREATE TABLE later AS TABLE keyed");
        gate.open();

        rig.assertMirrored();
    }

    @Test
    void aStandbyOfAnotherClusterIsNotRead() throws IOException {
        try (TestPostgres other = TestPostgres.start(version)) {
            other.createDatabase();
            try (TestPostgres foreign = other.baseBackup("--write-recovery-conf")) {
                foreign.start();
                rig.set("source.url", rig.url().replace("@", "@%s,".formatted(host(foreign))));
                rig.sql(TABLES);
                rig.start();

                rig.assertMirrored();
                assertThat(standbyReads()).isZero();
            }
        }
    }

    private void onStandby(String sql) {
        try (SourceConnection link = connectToStandby()) {
            link.run(sql);
        }
    }

    private SourceConnection connectToStandby() {
        return SourceDatabase.of(rig.config()).only(host(standby)).connect();
    }

    private long standbyReads() {
        return (long) rig.report().gauge("standby_reads_total").orElse(0);
    }

    private static String host(TestPostgres server) {
        return "127.0.0.1:" + server.port();
    }
}
