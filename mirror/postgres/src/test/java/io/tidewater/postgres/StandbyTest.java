package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The mirror serves nothing that a failover to a standby would lose. */
@ParameterizedClass(name = "PostgreSQL {0}")
@ValueSource(ints = {15, 18})
@Timeout(180)
@Slow
class StandbyTest {
    private static final String BACKLOG = "INSERT INTO t SELECT generate_series(10, 50000)";

    @Parameter
    int version;

    private TestPostgres primary;
    private TestPostgres standby;
    private MirrorRig rig;

    @BeforeEach
    void mirrorAPrimary(@TempDir Path folder) throws SQLException {
        primary = TestPostgres.start(version, "min_wal_size = 32MB");
        rig = new MirrorRig(primary, folder);
        rig.sql("SET synchronous_commit = local; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        standby = primary.baseBackup("--write-recovery-conf", "--create-slot", "--slot=second");
        standby.configure("cluster_name = second");
        standby.start();
        rig.set("source.catch_up_backlog", "1MB");
        rig.start();
    }

    @AfterEach
    void stop() throws IOException {
        rig.stopCapture();
        standby.close();
        primary.close();
    }

    @Test
    void anAddressWithoutThePrimaryIsRefusedInPlainWords() {
        String host = "127.0.0.1:" + standby.port();
        rig.set("source.url", rig.url().replace("127.0.0.1:" + primary.port(), host));
        assertThatThrownBy(() -> Readiness.check(rig.config()))
                .hasMessageContaining("It is a standby. Give the primary's address.");

        rig.set("source.url", rig.url().replace("127.0.0.1:" + primary.port(), host + "," + host));
        assertThatThrownBy(() -> Readiness.check(rig.config()))
                .hasMessageContaining("is a standby or read-only. The address must include the primary.");
    }

    /** The open connection stands for that of a node which froze while the standby decoded for it. */
    @Test
    void theTemporarySlotsThatAnEarlierNodeHasOnAStandbyGo() throws IOException {
        assumeTrue(version >= 16);
        String host = "127.0.0.1:" + standby.port();
        rig.stopCapture();
        rig.set("source.url", rig.url().replace("@", "@" + host + ","));
        Eventually.until(
                "the standby has the database",
                () -> catchThrowable(() -> onHost(host).close()) == null);
        try (SourceConnection frozen = onHost(host);
                SourceConnection bystander = onHost(host)) {
            frozen.update("SELECT pg_create_physical_replication_slot('@mirror@_1', true, true)");
            bystander.run("SELECT pg_create_physical_replication_slot('other', true, true)");

            rig.startCapture();

            Eventually.until(
                    "the slot has gone",
                    () -> bystander.test(
                            "SELECT NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '@mirror@_1')"));
            assertThat(bystander.test("SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'other')"))
                    .isTrue();
        }
    }

    private SourceConnection onHost(String host) {
        return SourceDatabase.of(rig.config()).only(host).connect();
    }

    @Test
    void aCommitIsServedOnlyOnceTheSynchronousStandbyHasIt() throws IOException {
        configure("synchronous_standby_names", "second");
        standby.crash();
        CompletableFuture<Void> commit = commitInBackground("INSERT INTO t VALUES (2)");
        assertHeldBack("the synchronous standby");
        rig.sql(
                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'tidewater'");

        rig.sql(BACKLOG, "CREATE TABLE copied AS SELECT 1 AS n");
        assertHeldBack("the synchronous standby");
        rig.stopCapture();
        rig.startCapture();
        assertHeldBack("the synchronous standby");
        assertThat(rig.report().gauge("catch_ups_total").orElseThrow()).isPositive();

        standby.start();
        commit.join();
        rig.assertMirrored();
    }

    @Test
    void underAWildcardTheStreamDoesNotStandInForTheStandby() {
        configure("synchronous_standby_names", "*");
        standby.crash();
        CompletableFuture<Void> commit = commitInBackground("INSERT INTO t VALUES (2)");
        assertHeldBack("the synchronous standby");
        assertThat(commit).isNotDone();

        standby.start();
        commit.join();
        String end = rig.query("SELECT pg_current_wal_lsn()").getFirst();
        commitInBackground(
                        "INSERT INTO t VALUES (3); SELECT pg_switch_wal(); INSERT INTO t VALUES (4); SELECT pg_switch_wal()")
                .join();
        rig.assertMirrored();
        Eventually.until(
                "the slot has moved",
                () -> rig.query(
                                "SELECT bool_and(confirmed_flush_lsn > '%s') FROM pg_replication_slots WHERE plugin IS NOT NULL"
                                        .formatted(end))
                        .equals(List.of("t")));
        assertThat(rig.query("SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'"))
                .containsExactly("second");
    }

    @Test
    void statusNamesTheAbsentStandbyThatSilencesTheStream() throws IOException {
        assumeTrue(version >= 17);
        configure("synchronized_standby_slots", "second");
        standby.crash();
        rig.sql("INSERT INTO t VALUES (2)");
        assertHeldBack("the standby of the slot second. Start that standby");

        standby.start();
        rig.assertMirrored();
    }

    @Test
    void catchingUpHonoursSynchronizedStandbySlots() throws IOException {
        assumeTrue(version >= 17);
        configure("synchronized_standby_slots", "second");
        rig.stopCapture();
        standby.crash();
        rig.sql(BACKLOG);
        rig.startCapture();
        assertHeldBack("the standby of the slot second");

        standby.start();
        rig.assertMirrored();
    }

    @Test
    void heavyWritesAreDecodedOnAStandbyForAsLongAsItKeepsUp() throws IOException {
        assumeTrue(version >= 16);
        rig.sql("CREATE TABLE history (n int)");
        int id = MirrorRig.table(rig.settled(), "history").id();
        rig.stopCapture();
        rig.set("source.url", rig.url().replace("@", "@127.0.0.1:%d,".formatted(standby.port())));
        rig.set("source.catch_up_backlog", "16MB");
        String burst =
                "DO $$ BEGIN FOR i IN 1..20 LOOP INSERT INTO history SELECT generate_series(1, 1000); COMMIT; END LOOP; END $$";
        rig.sql(Collections.nCopies(20, burst).toArray(String[]::new));
        rig.startCapture();
        Eventually.until("the standby has decoded a stretch", () -> {
            rig.sql(burst);
            return rig.report().gauge("standby_stretches_total").orElse(0) > 0;
        });
        rig.sql(burst);
        standby.crash();
        rig.sql(burst);

        rig.assertDigestsMatch();
        assertThat(MirrorRig.table(rig.settled(), "history").id()).isEqualTo(id);
    }

    @Test
    void ddlThatFiresNoTriggerIsNoticedAtItsOwnCommitHoweverLongThatWaitsForTheStandby() {
        rig.expectRepairs();
        configure("synchronous_standby_names", "second");
        standby.crash();
        CompletableFuture<Void> commit = commitInBackground(
                rig.asUnannounced("INSERT INTO t VALUES (2); ALTER TABLE t ALTER id TYPE int USING id * 100"));
        Eventually.until(
                "the commit is in the log",
                () -> !rig.query(
                                "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name <> 'tidewater'")
                        .isEmpty());
        long afterCommit = rig.endOfLog();
        rig.awaitProblem("waiting for the synchronous standby");

        standby.start();
        commit.join();
        rig.assertMirrored();

        Snapshot then = rig.at(afterCommit);
        assertThat(MirrorRig.isReadable(then, MirrorRig.table(then, "t"))).isFalse();
    }

    private void configure(String name, String value) {
        rig.sql("ALTER SYSTEM SET %s = '%s'".formatted(name, value), "SELECT pg_reload_conf()");
        Eventually.until("the setting holds", () -> rig.query("SHOW " + name).equals(List.of(value)));
        rig.sql("CHECKPOINT"); // The checkpointer tells the others that commits must wait.
        rig.assertMirrored();
    }

    private CompletableFuture<Void> commitInBackground(String sql) {
        return CompletableFuture.runAsync(
                () -> {
                    try (Connection connection = rig.connect()) {
                        connection.createStatement().execute(sql);
                    } catch (SQLException e) {
                        throw new CompletionException(e);
                    }
                },
                Environment.SYSTEM.io());
    }

    private void assertHeldBack(String behind) {
        rig.awaitProblem("waiting for " + behind);
        Snapshot mirror = rig.published();
        assertThat(mirror.tables()).hasSize(1);
        assertThat(MirrorRig.rows(mirror, MirrorRig.table(mirror, "t"))).containsExactly("1");
    }
}
