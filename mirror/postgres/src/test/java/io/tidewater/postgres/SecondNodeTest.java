package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Role;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.slot.SlotLease;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two capture nodes on one database. The slot looks unused while the first catches up or resumes. */
@Slow
class SecondNodeTest extends OnEachVersion {
    @Test
    void aNodeThatReadAnOldHeadLeavesTheSlotAlone() throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        List<TableSchema> tables = rig.settled().tables();
        SourceCursor old = cursor().orElseThrow();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Eventually.until(
                    "the slot has moved on",
                    () -> SlotState.find(link).orElseThrow().confirmed()
                            > old.position().value());
        }
        rig.stopCapture();
        for (Optional<SourceCursor> head : List.of(Optional.of(old), Optional.<SourceCursor>empty())) {
            try (PostgresSource second = source()) {
                assertThatThrownBy(() -> second.resume(head)).isInstanceOf(ResumeRequest.class);
            }
        }
        rig.startCapture();
        assertThat(rig.assertMirrored().tables()).isEqualTo(tables);
    }

    @Test
    void aNodeWaitsWhileAnotherHasResumedThoughNoStreamIsOpen() throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        List<TableSchema> tables = rig.settled().tables();
        rig.stopCapture();
        try (PostgresSource first = source()) {
            Eventually.until("the last entry has landed", () -> resumes(first));
            rig.startCapture();
            Eventually.until("the second stands by", () -> rig.report().serving());
            assertThat(rig.report().leader()).isFalse();
            assertThat(rig.report().problems()).isEmpty();
        }
        assertThat(rig.assertMirrored().tables()).isEqualTo(tables);
    }

    @Test
    void aRoleWithoutRightsCannotKeepCaptureOut() throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE squatter LOGIN");
        rig.start();
        List<String> keys = rig.query(
                "SELECT classid::bigint << 32 | objid::bigint FROM pg_locks WHERE locktype = 'advisory' AND classid::bigint = (hashtextextended('%s', 0) >> 32) & 4294967295"
                        .formatted(SourceDatabase.of(rig.config()).name()));
        assertThat(keys).isNotEmpty();
        rig.stopCapture();
        ClusterConfig asSquatter =
                rig.config().withSettings(Map.of("source.url", rig.url().replace("postgres@", "squatter@")));
        try (SourceConnection squatter = SourceDatabase.of(asSquatter).connect()) {
            keys.forEach(key -> squatter.update("SELECT pg_advisory_lock(?::bigint)", key));
            rig.sql("INSERT INTO t VALUES (1)");
            rig.startCapture();
            rig.assertMirrored();
        }
    }

    @Test
    void aNodeThatFreezesInATransactionLosesTheLease() throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        rig.stopCapture();
        try (SlotLease lease = SlotLease.take(SourceDatabase.of(rig.config())).orElseThrow()) {
            Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().equals("postgres-lease"))
                    .forEach(Thread::interrupt);
            // As a resume does.
            lease.link().run(lease.link().named("BEGIN; LOCK @mirror@.commit_hook IN SHARE UPDATE EXCLUSIVE MODE"));
            rig.sql("INSERT INTO t VALUES (1)");
            rig.startCapture();
            rig.assertMirrored();
        }
    }

    @Test
    void aNodeThatAloneCannotWriteToTheStoreGivesWay(@TempDir Path folder) throws Exception {
        assumeTrue(version == 18, "It waits for ten seconds, and PostgreSQL plays little part.");
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.install();
        var own = new FaultyStore(rig.store);
        try (Node first = PostgresCaptureNode.start(
                new NodeContext(
                        rig.config(),
                        TestNodes.onLoopback(Role.CAPTURE, 1, folder).getFirst(),
                        false,
                        Environment.SYSTEM),
                own)) {
            Eventually.until("the first serves", () -> first.report().serving());
            List<TableSchema> tables = rig.published().tables();
            rig.startCapture();
            own.follow(
                    (verb, _) -> verb == FaultyStore.Verb.CREATE ? FaultyStore.Fault.REFUSED : FaultyStore.Fault.NONE);
            rig.sql("INSERT INTO t VALUES (1)");

            assertThat(rig.assertMirrored().tables()).isEqualTo(tables);
            assertThat(rig.report().leader()).isTrue();
            assertThat(first.report().problems()).isNotEmpty();
        }
    }

    private boolean resumes(PostgresSource source) {
        try {
            source.resume(cursor());
            return true;
        } catch (ResumeRequest _) {
            return false;
        }
    }

    private Optional<SourceCursor> cursor() {
        return Bookmark.newestCursor(rig.config(), rig.store);
    }

    private PostgresSource source() {
        return new PostgresSource(
                new NodeContext(rig.config(), rig.config().nodes().getFirst(), false, Environment.SYSTEM),
                new WatchedStore(rig.store, Environment.SYSTEM));
    }
}
