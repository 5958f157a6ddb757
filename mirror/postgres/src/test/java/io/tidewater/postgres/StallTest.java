package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Role;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connections that fall silent without closing. */
@Slow
class StallTest extends OnEachVersion {
    @Test
    void aStreamThatStallsIsOpenedAgain() throws IOException {
        try (var relay = new Relay(postgres.port())) {
            startThrough(relay);
            relay.freeze(true);
            rig.sql("INSERT INTO t SELECT generate_series(1, 1000)");

            rig.assertMirrored();
            assertThat(rig.report().gauge("stream_stalls_total").orElseThrow()).isPositive();
        }
    }

    @Test
    void aCatchUpThatStallsGivesWayToTheStream() throws IOException {
        assumeTrue(version == 18, "It waits for ten seconds, and PostgreSQL plays little part.");
        try (var relay = new Relay(postgres.port())) {
            rig.set("source.catch_up_backlog", "1MB");
            startThrough(relay);
            rig.stopCapture();
            rig.sql(
                    "DO $$ BEGIN FOR i IN 0..99 LOOP INSERT INTO t SELECT i * 500 + generate_series(1, 500); COMMIT; END LOOP; END $$");
            relay.freezeAt("pg_logical_slot_peek_binary_changes");
            startCaptureThrough(relay);

            rig.assertMirrored();
            assertThat(rig.report().gauge("failed_catch_ups_total").orElseThrow())
                    .isPositive();
            rig.stopCapture();
        }
    }

    @Test
    void aStandbyTakesOverFromANodeThatIsCutOff(@TempDir Path folder) throws IOException {
        rig.sql("ALTER DATABASE %s SET wal_sender_timeout = 0"
                .formatted(rig.query("SELECT current_database()").getFirst()));
        ClusterConfig direct = rig.config();
        try (var relay = new Relay(postgres.port())) {
            startThrough(relay);
            List<TableSchema> tables = rig.settled().tables();
            try (Node standby = PostgresCaptureNode.start(
                    new NodeContext(
                            direct,
                            TestNodes.onLoopback(Role.CAPTURE, 1, folder).getFirst(),
                            false,
                            Environment.SYSTEM),
                    rig.store)) {
                Eventually.until("it stands by", () -> standby.report().serving());
                relay.freeze(false);
                rig.sql("INSERT INTO t VALUES (1)");

                assertThat(rig.assertMirrored().tables()).isEqualTo(tables);
                assertThat(standby.report().leader()).isTrue();
                relay.close();
                rig.stopCapture();
            }
        }
    }

    @Test
    void aNodeThatIsCutOffInALocksQueueDoesNotKeepTheLock() throws Exception {
        assumeTrue(version == 15, "It waits for 15 seconds, and the version plays no part.");
        try (var relay = new Relay(postgres.port());
                var slow = new OpenSession(rig)) {
            startThrough(relay);
            rig.settled();
            slow.run("CREATE TABLE slow ()");
            rig.sql("CREATE TABLE late (id int PRIMARY KEY)");
            String waiter = awaitSession("wait_event = 'relation' AND query ~ '^ *LOCK TABLE' AND backend_xmin IS NULL"
                    + " AND clock_timestamp() > query_start + interval '1s'");
            relay.freezeAt(""); // New connections too, on which capture would end the session itself.
            relay.freeze(false);
            slow.run("COMMIT");

            assertEnds(waiter, relay);
        }
    }

    @Test
    void aNodeThatIsCutOffWhileItReadsPrivilegesDoesNotKeepItsTransaction() throws IOException {
        assumeTrue(version == 18, "It waits for 15 seconds, and the version plays no part.");
        try (var relay = new Relay(postgres.port())) {
            startThrough(relay);
            rig.settled();
            relay.freezeAt("REPEATABLE READ READ ONLY");
            rig.sql("GRANT SELECT ON t TO PUBLIC");

            assertEnds(
                    awaitSession("state = 'idle in transaction' AND clock_timestamp() > state_change + interval '1s'"),
                    relay);
        }
    }

    /** Returns a query that finds the session's present transaction. */
    private String awaitSession(String condition) {
        List<String> found = new ArrayList<>();
        Eventually.until("a session has " + condition, () -> found.addAll(rig.query("""
                SELECT format('SELECT pid FROM pg_stat_activity WHERE pid = %s AND xact_start = %L', pid, xact_start)
                FROM pg_stat_activity WHERE datname = current_database() AND\s""" + condition)));
        return found.getFirst();
    }

    private void assertEnds(String transaction, Relay relay) throws IOException {
        try (relay) {
            Eventually.until(
                    "PostgreSQL ends the transaction",
                    () -> rig.query(transaction).isEmpty());
        }
        rig.stopCapture();
    }

    private void startThrough(Relay relay) {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.install();
        startCaptureThrough(relay);
    }

    private void startCaptureThrough(Relay relay) {
        rig.set("source.url", rig.url().replace(":" + postgres.port(), ":" + relay.port()));
        rig.startCapture();
        rig.set("source.url", rig.url());
        Eventually.until("the first copy is done", () -> rig.report().serving());
    }
}
