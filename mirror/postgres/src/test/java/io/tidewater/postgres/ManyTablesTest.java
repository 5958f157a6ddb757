package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Comment;
import io.tidewater.table.schema.Description;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void ddlReadsNoMoreOfTheCatalogAmongManyNamesakes() {
        String tenants = """
                DO $$ BEGIN FOR i IN %d..%d LOOP
                  EXECUTE format('CREATE SCHEMA s%%s; CREATE TABLE s%%1$s.t (id int PRIMARY KEY); CREATE VIEW s%%1$s.v AS TABLE s%%1$s.t', i);
                END LOOP; END $$""";
        rig.install();
        rig.sql(tenants.formatted(1, 20));
        List<String> statements = List.of(
                "ALTER TABLE s1.t ADD n int",
                "CREATE TEMP TABLE x (n int); ALTER TABLE x ADD m int; DROP TABLE x",
                "GRANT UPDATE (id) ON s1.t TO PUBLIC",
                "REVOKE SELECT ON ALL TABLES IN SCHEMA s1 FROM PUBLIC",
                "ALTER SCHEMA s1 RENAME TO other",
                "COMMENT ON TABLE s1.t IS 'has no trigger'");
        List<Long> amongFew = statements.stream().map(this::rowsRead).toList();

        rig.sql(tenants.formatted(21, 320));

        Streams.forEachPair(
                statements.stream(),
                amongFew.stream(),
                (statement, few) ->
                        assertThat(rowsRead(statement)).as(statement).isLessThan(few + 150));
    }

    /** The second time, so that planning does not count. */
    private long rowsRead(String statement) {
        String read = """
                SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM unnest('{pg_class,pg_type,pg_attribute,pg_rewrite,pg_trigger,pg_depend}'::regclass[]) t,
                  unnest(t::oid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = t)) oid""";
        rig.sql("BEGIN", statement, "ROLLBACK", "BEGIN");
        long before = Long.parseLong(rig.query(read).getFirst());
        rig.sql(statement);
        long after = Long.parseLong(rig.query(read).getFirst());
        rig.sql("ROLLBACK");
        return after - before;
    }

    @ParameterizedTest
    @ValueSource(strings = {"PRIMARY KEY", ""})
    void aChangeOfAPartitionedTablesColumnsIsOneDescription(String key) {
        rig.sql("""
                CREATE TABLE t (id int %s, n int) PARTITION BY LIST (id);
                DO $$ BEGIN FOR i IN 1..20 LOOP EXECUTE format('CREATE TABLE p%%s PARTITION OF t FOR VALUES IN (%%1$s)', i); END LOOP; END $$;
                INSERT INTO t SELECT generate_series(1, 20), 0""".formatted(key));
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();
        String mirror = SourceDatabase.of(rig.config()).name();

        for (String action : List.of("ADD note text", "RENAME note TO remark", "DROP n")) {
            rig.sql("BEGIN", "ALTER TABLE t " + action);
            assertThat(rig.query(
                            "SELECT relation::regclass FROM %s.receipts WHERE writer = pg_current_xact_id() AND relation IS NOT NULL"
                                    .formatted(mirror)))
                    .containsExactly("t");
            assertThat(rig.query(
                            "SELECT cardinality(%s.fitting_partitions(t, %1$s.key(t), %1$s.parts(t))) FROM CAST('t' AS regclass) t"
                                    .formatted(mirror)))
                    .containsExactly("20");
            rig.sql("COMMIT", "DELETE FROM t WHERE id = (SELECT min(id) FROM t)");
        }

        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isEqualTo(id);
    }

    /** Capture is away, so that the catalog is ahead of an earlier notice. */
    @Test
    void thePartitionsOfAnAttachedTableAreNoSignOfUnseenDdl() throws IOException {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE tree (LIKE t INCLUDING ALL) PARTITION BY LIST (id);
                CREATE TABLE leaf PARTITION OF tree DEFAULT; INSERT INTO tree VALUES (1)""");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();
        rig.stopCapture();
        rig.sql("INSERT INTO tree VALUES (2)", "ALTER TABLE t ATTACH PARTITION tree DEFAULT");

        rig.startCapture();

        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isEqualTo(id);
    }

    /** No trigger tells which table a grant is on. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "GRANT SELECT (n) ON \"A b\".\"T;\" TO PUBLIC",
                "SET LOCAL search_path = \"A b\"; /* \" */ GRANT SELECT (n) ON \"T;\" TO PUBLIC",
                "DO $$ BEGIN EXECUTE 'GRANT SELECT (n) ON \"A' || ' b\".\"T' || ';\" TO PUBLIC'; END $$",
                "GRANT SELECT (n) ON ALL TABLES IN SCHEMA \"A b\" TO PUBLIC",
                "GRANT SELECT (n) ON \"A b\".U&\"T\\003B\" TO PUBLIC",
                "SELECT hidden()"
            })
    void aGrantOnAColumnIsNoticedHoweverItNamesItsTable(String grant) {
        rig.install();
        rig.sql("""
                CREATE SCHEMA "A b"; CREATE TABLE "A b"."T;" (n int);
                CREATE FUNCTION hidden() RETURNS void LANGUAGE sql AS 'GRANT SELECT (n) ON "A b"."T;" TO PUBLIC'""");

        rig.sql("BEGIN", grant);

        assertThat(rig.query("SELECT relname FROM %s.at_commit JOIN pg_class ON oid = ANY (relations)"
                        .formatted(SourceDatabase.of(rig.config()).name())))
                .containsExactly("T;");
        rig.sql("ROLLBACK");
    }

    /** A connection's options give a search path as it was typed, without the quotes that SET adds. */
    @Test
    void aGrantOnAColumnIsNoticedThroughASearchPathWithoutQuotes() {
        rig.install();
        rig.sql("CREATE SCHEMA \"tenant-7\"; CREATE TABLE \"tenant-7\".t (n int)");

        rig.sql(
                "BEGIN",
                "SELECT set_config('search_path', 'public,Tenant-7', true)",
                "GRANT SELECT (n) ON t TO PUBLIC");

        assertThat(rig.query("SELECT relname FROM %s.at_commit JOIN pg_class ON oid = ANY (relations)"
                        .formatted(SourceDatabase.of(rig.config()).name())))
                .containsExactly("t");
        rig.sql("ROLLBACK");
    }

    @Test
    void aRecordOfExclusionsThatCouldNotBeWrittenAsksForAnotherLook() throws SQLException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, pin int)");
        rig.set("source.exclude_columns", "t.pin");
        rig.install();
        String mirror = SourceDatabase.of(rig.config()).name();
        rig.sql("DELETE FROM %s.findings".formatted(mirror));
        try (var installer = new OpenSession(rig)) {
            installer.run("LOCK TABLE %s.install_lock IN SHARE UPDATE EXCLUSIVE MODE".formatted(mirror));
            rig.sql("SELECT %s.remember(false)".formatted(mirror));
        }

        assertThat(rig.query("SELECT relation FROM %s.findings".formatted(mirror)))
                .containsExactly("0");
    }

    /** Its sweep is further off than this test may take. */
    @Test
    void aLargeCatalogIsReadAgainAfterDdlWithOrWithoutATrigger() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.sql(
                "DO $$ BEGIN FOR i IN 1..2500 LOOP EXECUTE format('CREATE TYPE c%s AS ()', i); END LOOP; END $$",
                // The size of pg_class stands for that of the catalog.
                "DO $$ BEGIN FOR i IN 1..20 LOOP UPDATE pg_class SET relpages = relpages WHERE relkind = 'c'; END LOOP; END $$");
        rig.start();
        rig.settled();

        rig.sql("COMMENT ON TABLE t IS 'first'");
        awaitFact("first");
        rig.unannounced("COMMENT ON TABLE t IS 'second'; ALTER TABLE t ALTER id SET STATISTICS 7");
        awaitFact("second");
    }

    private void awaitFact(String words) {
        Eventually.until(
                "the mirror has " + words,
                () -> rig.published().database().topic(Comment.TOPIC).toString().contains(words));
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

    @Test
    void copiedTablesAreServedWhileAnotherHasYetToJoin() throws SQLException {
        rig.sql("""
                DO $$ BEGIN FOR i IN 1..130 LOOP
                  EXECUTE format('CREATE TABLE t%s (id int %s); INSERT INTO t%1$s VALUES (%1$s)', i, CASE WHEN i % 2 = 0 THEN 'PRIMARY KEY' END);
                END LOOP; END $$""");
        rig.install();
        try (var writer = rig.connect();
                var open = writer.createStatement()) {
            open.execute("BEGIN; LOCK t120 IN ROW EXCLUSIVE MODE");
            rig.startCapture();
            rig.awaitProblem("Waiting for a lock on public.t120");
            Eventually.until(
                    "a commit is published",
                    () -> Bookmark.newestCursor(rig.config(), rig.store).isPresent());
            Eventually.until("the others are copied", () -> {
                Snapshot mirror = rig.published();
                return mirror.tables().stream()
                                .filter(table -> MirrorRig.isReadable(mirror, table))
                                .count()
                        == 129;
            });
            assertThat(Description.isAwaited(rig.config()).test(rig.published().database()))
                    .isFalse();
            assertThat(Description.isListing(rig.published().database())).isTrue();
            open.execute("INSERT INTO t120 VALUES (0); COMMIT");
        }

        Eventually.until("the first copy is done", () -> rig.report().serving());
        assertThat(Description.isListing(rig.assertMirrored().database())).isFalse();
    }

    private String catalogKey() {
        return Bookmark.of(Bookmark.newestCursor(rig.config(), rig.store).orElseThrow())
                .catalog();
    }
}
