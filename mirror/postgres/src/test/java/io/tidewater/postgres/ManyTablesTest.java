package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a commit or a change of one table costs must not depend on how many others there are. */
@Slow
class ManyTablesTest extends OnEachVersion {
    @Test
    void aLookAtManyDefinitionsDoesNotScanTheCatalogForEach() {
        rig.install();
        String look = "SELECT count(*) FROM %s.table_versions($1)"
                .formatted(SourceDatabase.of(rig.config()).name());
        String scanned = "SELECT pg_stat_get_xact_numscans('pg_class_oid_index'::regclass)";
        // Their transaction stays open, so no statistics know of these relations.
        rig.sql("""
                BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL jit = off; SET LOCAL plan_cache_mode = force_generic_plan;
                DO $$ BEGIN FOR i IN 1..500 LOOP EXECUTE format('CREATE TYPE t%%s AS ()', i); END LOOP; END $$;
                PREPARE look AS %s; EXECUTE look(NULL)""".formatted(look));

        long before = Long.parseLong(rig.query(scanned).getFirst());
        rig.sql("EXECUTE look(NULL)");
        long after = Long.parseLong(rig.query(scanned).getFirst());
        rig.sql("ROLLBACK");

        assertThat(after - before).isLessThan(500);
    }

    @Test
    void aChangeStoresAPatchOfTheCatalogFromWhichCaptureResumes() throws IOException {
        rig.sql("""
                DO $$ BEGIN FOR i IN 1..270 LOOP
                  EXECUTE format('CREATE TABLE t%s (id int %s); INSERT INTO t%1$s VALUES (%1$s)', i, CASE WHEN i > 12 THEN 'PRIMARY KEY' END);
                END LOOP; END $$; CREATE VIEW v AS TABLE t1""");
        rig.start();
        long history = rig.history();
        Eventually.until("a change is stored as a patch", () -> {
            rig.sql("ALTER TABLE t20 ADD n int", "ALTER TABLE t20 DROP n");
            rig.caughtUp();
            return catalogKey().endsWith(".patch");
        });
        rig.sql(
                "DROP TABLE t21; DROP VIEW v; ALTER TABLE t22 RENAME TO renamed; CREATE TABLE later (id int PRIMARY KEY)");
        Snapshot before = rig.settled();
        Eventually.until(
                "older ones are deleted",
                () -> rig.store.list("postgres/catalog/", "", 10).size() <= 2);
        rig.stopCapture();

        MirrorCatalog.Stored stored = new CatalogStore(Environment.SYSTEM, rig.store)
                .load(catalogKey())
                .orElseThrow();
        assertThat(stored.tables()).map(MirroredTable::schema).containsExactlyInAnyOrderElementsOf(before.tables());
        assertThat(stored.database()).isEqualTo(rig.published().database());
        rig.sql("INSERT INTO later VALUES (1); UPDATE renamed SET id = 0");
        rig.startCapture();

        assertThat(rig.assertMirrored().tables()).isEqualTo(before.tables());
        assertThat(rig.history()).isEqualTo(history);
    }

    @Test
    void ddlTripsOnlyTheWireOfItsTableAndWritesTripNone() {
        rig.sql(
                "CREATE TABLE a (n int) WITH (autovacuum_enabled = off); CREATE TABLE b (n int) WITH (autovacuum_enabled = off)");
        rig.install();
        String mirror = SourceDatabase.of(rig.config()).name();
        rig.sql("SELECT %s.lay_tripwires()".formatted(mirror));
        String plans =
                "SELECT id::regclass, %s.tripwire(wire) FROM %1$s.watched() WHERE id IN ('a'::regclass, 'b'::regclass)"
                        .formatted(mirror);

        // PostgreSQL may discard any plan at any time.
        Eventually.until("the other wire stays taut", () -> {
            List<String> before = rig.query(plans);
            rig.sql("INSERT INTO b VALUES (1)");
            rig.unannounced("ALTER TABLE a ALTER n SET DEFAULT 1");
            List<String> after = rig.query(plans);
            assertThat(after.getFirst()).isNotEqualTo(before.getFirst());
            return after.getLast().equals(before.getLast());
        });
    }

    private String catalogKey() {
        return Bookmark.of(Bookmark.newestCursor(rig.config(), rig.store).orElseThrow())
                .catalog();
    }
}
