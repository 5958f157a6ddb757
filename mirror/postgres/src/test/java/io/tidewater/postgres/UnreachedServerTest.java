package io.tidewater.postgres;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A standby is promoted, and capture does not reach the server that it had followed. */
@Timeout(180)
@Slow
class UnreachedServerTest {
    private TestPostgres primary;
    private TestPostgres standby;
    private MirrorRig rig;
    private long history;

    @BeforeEach
    void mirrorThePrimary(@TempDir Path folder) throws IOException, SQLException {
        primary = TestPostgres.start(
                18, "hot_standby_feedback = on", "wal_receiver_status_interval = 1", "wal_keep_size = 128MB");
        rig = new MirrorRig(primary, folder);
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        history = rig.history();
        rig.stopCapture();
        standby = primary.baseBackup("--write-recovery-conf", "--create-slot", "--slot=standby");
        standby.start();
        Eventually.until(
                "the standby follows",
                () -> rig.query("SELECT state FROM pg_stat_replication WHERE application_name = 'walreceiver'")
                        .contains("streaming"));
    }

    @AfterEach
    void stop() throws IOException {
        try (TestPostgres _ = primary;
                TestPostgres _ = standby) {
            rig.stopCapture();
        }
    }

    @Test
    void aSwitchoverLeavesNoUnnoticedSlotOnAHostThatTheAddressDoesNotName() throws IOException, SQLException {
        switchOver("primary_slot_name = 'former'", "sync_replication_slots = on");

        String slot = SourceDatabase.of(rig.config()).name();
        rig.awaitProblem("The standby that uses the slot former keeps log");

        primary.client("psql", "-Xc", "SELECT pg_drop_replication_slot('%s')".formatted(slot), primary.url("postgres"));
        Eventually.until("the problem is gone", () -> rig.problems().isEmpty());
    }

    @Test
    @KnownBug(value = "Capture looks only at the hosts that its address names", failsWith = "the slot is gone or named")
    void aSwitchoverLeavesNoUnnoticedSlotOnAStandbyThatUsesNoSlot() throws IOException, SQLException {
        switchOver("primary_slot_name = ''");

        String slot = SourceDatabase.of(rig.config()).name();
        String left = "SELECT slot_name FROM pg_replication_slots WHERE NOT synced";
        Eventually.until(
                "the slot is gone or named",
                () -> rig.problems().toString().contains("keeps log for")
                        || !primary.client("psql", "-XAtc", left, primary.url("postgres"))
                                .contains(slot));
    }

    private void switchOver(String... formerPrimarysSettings) throws IOException, SQLException {
        primary.stop();
        standby.promote();
        rig.moveTo(standby);
        rig.set("source.url", rig.url());
        rig.sql("SELECT pg_create_physical_replication_slot('former', true)");
        primary.configure(formerPrimarysSettings);
        primary.startAsStandbyOf(standby);

        rig.startCapture();

        Eventually.until("the successor is copied", () -> rig.history() != history);
        rig.assertMirrored();
    }
}
