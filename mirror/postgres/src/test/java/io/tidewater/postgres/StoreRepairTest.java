package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.history.StoreRepair;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Selection;
import io.tidewater.table.access.User;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Checkpoint;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.table.state.VersionReader;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

@Slow
class StoreRepairTest extends OnEachVersion {
    @Test
    void aLostCatalogCostsACopyAndNeitherGrantsNorExclusions() throws IOException {
        rig.sql("CREATE TABLE kept AS SELECT 1 AS id, 'x' AS secret", "CREATE TABLE gone (id int)");
        rig.set("source.exclude_columns", "public.kept.secret");
        rig.start();
        rig.sql("ALTER TABLE kept RENAME secret TO harmless");
        int id = MirrorRig.table(rig.settled(), "kept").id();
        rig.stopCapture();
        rig.store.list("postgres/catalog/", "", 100).forEach(object -> rig.store.delete(object.key()));
        int granted = 500_000;
        var grants = new Grants(Selection.ofTables(Set.of(granted, Grants.OWN_IDS.lowerEndpoint())), Selection.NONE);
        new AccessStore(rig.store, Environment.SYSTEM)
                .update(list -> list.with(new User(UUID.randomUUID(), "ana", "", "", grants)));
        rig.sql("DROP TABLE gone", "INSERT INTO kept VALUES (2, 'y')");

        rig.startCapture();

        Snapshot after = rig.settled();
        TableSchema kept = MirrorRig.table(after, "kept");
        assertThat(after.tables()).containsExactly(kept);
        assertThat(MirrorRig.rows(after, kept)).containsExactly("1", "2");
        assertThat(Grants.firstId(kept)).isEqualTo(id);
        assertThat(kept.id()).isStrictlyBetween(granted, Grants.OWN_IDS.lowerEndpoint());
    }

    @Test
    void aMetalogThatEndsBeforeTheTablesIsBegunAgainPastThem() throws IOException {
        rig.sql("CREATE TABLE t AS SELECT 1 AS id");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();
        String copied =
                "metalog/%020d".formatted(metalog().head().orElseThrow().slot().value());
        rig.sql("INSERT INTO t VALUES (2)");
        rig.settled();
        rig.stopCapture();
        rig.restore(rig.backUp());
        Chain metalog = metalog();
        Entry last = metalog.head().orElseThrow();
        compactThrough(last);
        rig.store.list("metalog/", copied, 1000).forEach(object -> rig.store.delete(object.key()));

        rig.startCapture();
        Eventually.until("capture serves", () -> rig.report().serving());

        Entry foundation = metalog.foundation().orElseThrow();
        MetalogEntry begun = MetalogEntry.decode(foundation.payload());
        assertThat(foundation.slot()).isEqualTo(last.slot().next());
        assertThat(begun.through())
                .isEqualTo(MetalogEntry.decode(last.payload()).through());
        assertThat(begun.schemaChanges()).contains(new SchemaChange.Copying(begun.through(), id, true));
        List<MetalogEntry> later = metalog.readAfter(foundation, 1000).stream()
                .map(entry -> MetalogEntry.decode(entry.payload()))
                .toList();
        assertThat(later.stream().mapToLong(MetalogEntry::rows).sum()).isEqualTo(2);
        assertThat(later)
                .flatMap(MetalogEntry::schemaChanges)
                .anyMatch(change -> change instanceof SchemaChange.Drop drop && drop.tableId() == id)
                .anyMatch(
                        change -> change instanceof SchemaChange.Define define && Grants.firstId(define.table()) == id);
    }

    @Test
    void aNodeThatHasLedBeforeRaisesTheFloorToAnothersFoundation() {
        UUID mirror = rig.config().id();
        var repair =
                new StoreRepair(Environment.SYSTEM, rig.store, mirror, new CatalogStore(Environment.SYSTEM, rig.store));
        repair.fitLogs();
        var slot = new LogSlot(5);
        var _ = Metalog.chain(rig.store, Environment.SYSTEM, mirror)
                .found(slot, new Epoch(1), MetalogEntry.EMPTY.encode());
        rig.store.list("floors/", "", 100).forEach(object -> rig.store.delete(object.key()));

        repair.fitLogs();

        assertThat(Metalog.chain(rig.store, Environment.SYSTEM, mirror)
                        .foundation()
                        .map(Entry::slot))
                .contains(slot);
    }

    private Chain metalog() {
        return Metalog.chain(rig.store, Environment.SYSTEM, rig.config().id());
    }

    private void compactThrough(Entry last) {
        var span = new Span(
                new LogSlot(1),
                Span.of(last, MetalogEntry.decode(last.payload())).end(),
                List.of(),
                List.of());
        var entry =
                VersionEntry.after(MirrorState.EMPTY, "apply", 0, Checkpoint.NONE, List.of(new Change.Compacted(span)));
        var _ = new VersionReader(Environment.SYSTEM, rig.store, rig.config().id())
                .chain()
                .takeOver(Optional.empty(), new Epoch(1), entry.encode())
                .orElseThrow();
    }
}
