package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A slip in the cluster's file must cost neither the slot nor a table's feed. */
@Slow
class MistypedSettingsTest extends OnEachVersion {
    @Test
    void captureRefusesAnEmptyStoreAndATableThatIsNotThere() throws IOException {
        rig.sql("CREATE TABLE orders (id int PRIMARY KEY)");
        rig.set("source.tables", "orders,expected");
        rig.start();
        List<TableSchema> tables = rig.settled().tables();
        rig.stopCapture();
        rig.sql("INSERT INTO orders VALUES (1)");

        assertThat(firstWord(new MemoryStore())).contains("The store is empty", "Check store.url");
        for (String list : List.of("order,expected", "pubic.*", "")) {
            rig.set("source.tables", list);
            assertThat(firstWord(rig.store)).contains("source.tables names", "does not have");
        }

        rig.set("source.tables", "expected,public.*");
        rig.startCapture();
        assertThat(rig.assertMirrored().tables()).isEqualTo(tables);
    }

    @Test
    void whatWasExcludedAndRenamedStaysOutOfANewStore() throws IOException {
        rig.sql(
                "CREATE TABLE users AS SELECT 1 AS id, 'hidden' AS password; CREATE TABLE keys AS SELECT 'hidden' AS key");
        rig.set("source.exclude_columns", "users.password");
        rig.set("source.exclude_tables", "keys");
        rig.start();
        rig.sql("ALTER TABLE users RENAME password TO legacy; ALTER TABLE keys RENAME TO keys_old");
        rig.stopCapture();
        assertThat(firstWord(new MemoryStore())).contains("pg_drop_replication_slot");

        rig.restore(Map.of());
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            SlotState.drop(link);
            rig.startCapture();
            Eventually.until("the copy is done", () -> rig.report().serving());
            assertThat(rig.contents()).isEqualTo(Map.of("users", List.of("1")));

            rig.stopCapture();
            Installation.uninstall(link, _ -> {});
        }
        rig.install();
        assertThat(firstWord(new MemoryStore())).contains("names 'keys', which the database does not have");
        rig.set("source.exclude_tables", "keys_old");
        assertThat(firstWord(new MemoryStore())).contains("names 'users.password', which the database does not have");
    }

    @Test
    void aFirstStartThatMadeOnlyTheSlotGoesOn() throws IOException {
        rig.sql("CREATE TABLE orders AS SELECT 1 AS id");
        rig.install();
        rig.store.follow((verb, key) -> verb == FaultyStore.Verb.CREATE && key.startsWith("metalog/")
                ? FaultyStore.Fault.REFUSED
                : FaultyStore.Fault.NONE);
        rig.startCapture();
        rig.awaitProblem("cannot reach the store");
        rig.stopCapture();
        rig.store.follow((_, _) -> FaultyStore.Fault.NONE);

        rig.start();
        rig.assertMirrored();
    }

    /** What a capture node reports once it has stopped, or nothing if it leads. */
    private String firstWord(ObjectStore store) {
        try (Node node = PostgresCaptureNode.start(
                new NodeContext(rig.config(), rig.config().nodes().getFirst(), false, Environment.SYSTEM), store)) {
            Eventually.until(
                    "it has tried",
                    () -> node.report().leader()
                            || String.join(" ", node.report().problems()).contains("has stopped"));
            return String.join(" ", node.report().problems());
        }
    }
}
