package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.read.SlotSnapshot;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Slow
class SlotSnapshotTest {
    /** A standby that never comes holds the commit between its place in the log and its end. */
    @ParameterizedTest(name = "PostgreSQL {0}")
    @ValueSource(ints = {15, 18})
    void nothingIsReadUntilTheCommitsThatItCountsHaveEnded(int version, @TempDir Path folder) throws Exception {
        try (var postgres = TestPostgres.start(
                        version, "synchronous_standby_names = 'absent'", "synchronous_commit = local");
                var rig = new MirrorRig(postgres, folder);
                var links = new SourceConnections(SourceDatabase.of(rig.config()))) {
            rig.sql("CREATE TABLE t (id int)");
            SourceConnection reader = links.connect();
            SourceConnection first = links.connect();
            SourceConnection second = links.connect();
            SourceConnection stalled = links.connect();

            // A new slot outlasts two generations of writers, and takes the third's commits from the log.
            long firstId = beginWriting(first);
            var begun = CompletableFuture.supplyAsync(() -> SlotSnapshot.begin(reader, links), Environment.SYSTEM.io());
            awaitWaitFor(rig, firstId);
            long secondId = beginWriting(second);
            first.run("ROLLBACK");
            awaitWaitFor(rig, secondId);
            var commit = CompletableFuture.runAsync(
                    () -> stalled.run("SET synchronous_commit = on; INSERT INTO public.t VALUES (1)"),
                    Environment.SYSTEM.io());
            String waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
            Eventually.until(
                    "the commit stalls", () -> !rig.query("SELECT 1 " + waiting).isEmpty());
            second.run("ROLLBACK");
            Eventually.until(
                    "the slot has served",
                    () -> rig.query("TABLE pg_replication_slots").isEmpty());

            assertThat(Environment.SYSTEM.await(begun, Duration.ofSeconds(1))).isFalse();

            rig.sql("SELECT pg_cancel_backend(pid) " + waiting);
            commit.join();
            assertThat(begun.join()).isLessThanOrEqualTo(rig.endOfLog());
            assertThat(reader.number("SELECT count(*) FROM public.t")).isEqualTo(1);
        }
    }

    private static long beginWriting(SourceConnection link) {
        link.run("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0");
        return link.number("SELECT pg_current_xact_id()::text::bigint");
    }

    private static void awaitWaitFor(MirrorRig rig, long transaction) {
        Eventually.until(
                "the slot waits for transaction " + transaction,
                () -> !rig.query("SELECT 1 FROM pg_locks WHERE NOT granted AND transactionid = " + transaction)
                        .isEmpty());
    }
}
