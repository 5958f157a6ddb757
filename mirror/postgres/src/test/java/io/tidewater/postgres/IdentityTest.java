package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Position;
import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Grants know a table by its first id. So one table keeps that through every new copy, and no other gets it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Slow
class IdentityTest extends OnEachVersion {
    @Test
    @Order(1) // Before the server has ever crashed.
    void aTableKeepsItsIdentityThroughCopiesAbsencesAndALostSlot() throws Exception {
        List.of("copied", "absent", "renamed", "replaced").forEach(this::create);
        rig.sql("CREATE VIEW v AS SELECT id FROM renamed");
        rig.start();
        Map<String, Integer> first = identities();
        int view = viewId();

        rig.sql("ALTER TABLE copied ALTER id TYPE text", "ALTER TABLE absent SET UNLOGGED");
        assertThat(identities()).containsEntry("copied", first.get("copied")).doesNotContainKey("absent");
        rig.stopCapture();
        rig.startCapture();
        rig.sql("ALTER TABLE absent SET LOGGED");
        assertThat(identities()).isEqualTo(first);

        rig.stopCapture();
        loseSlot();
        rig.sql("ALTER TABLE renamed RENAME TO moved", "DROP TABLE replaced");
        List.of("renamed", "replaced").forEach(this::create);
        Map<String, Integer> after = afterNewCopy();

        assertThat(after)
                .containsEntry("copied", first.get("copied"))
                .containsEntry("absent", first.get("absent"))
                .containsEntry("moved", first.get("renamed"));
        assertThat(first.values()).doesNotContain(after.get("renamed"), after.get("replaced"));
        assertThat(viewId()).isEqualTo(view);
    }

    @Test
    @Order(2)
    void anotherTableThatGetsTheOidAfterARestoreIsNotTheSame() throws Exception {
        create("kept");
        rig.start();
        rig.stopCapture();
        postgres.crash();
        postgres.backUp();
        startAgain();
        create("lost");
        List<String> oid = rig.query("SELECT 'lost'::regclass::oid");
        rig.startCapture();
        Map<String, Integer> first = identities();

        rig.stopCapture();
        postgres.crash();
        postgres.restore();
        startAgain();
        create("secret");
        assertThat(rig.query("SELECT 'secret'::regclass::oid")).isEqualTo(oid);
        loseSlot();
        rig.sql("SELECT pg_switch_wal()"); // Now not even the log's length shows the restore.
        Map<String, Integer> after = afterNewCopy();

        assertThat(after).containsOnlyKeys("kept", "secret").containsEntry("kept", first.get("kept"));
        assertThat(first.values()).doesNotContain(after.get("secret"));
    }

    private void startAgain() throws SQLException {
        postgres.start();
        rig.reconnect();
    }

    private void create(String table) {
        rig.sql("CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1)".formatted(table));
    }

    private void loseSlot() {
        Eventually.until(
                "the slot is free",
                () -> rig.query("SELECT 1 FROM pg_replication_slots WHERE active")
                        .isEmpty());
        rig.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    }

    private Map<String, Integer> afterNewCopy() {
        Position before = rig.published().position();
        rig.startCapture();
        Eventually.until("the position moves", () -> rig.published().position().isAfter(before));
        return identities();
    }

    private Map<String, Integer> identities() {
        return rig.settled().tables().stream().collect(Collectors.toMap(TableSchema::name, Grants::firstId));
    }

    private int viewId() {
        Eventually.until(
                "the view is mirrored",
                () -> !SourceView.all(rig.settled().database()).isEmpty());
        return SourceView.all(rig.published().database()).getFirst().id();
    }
}
