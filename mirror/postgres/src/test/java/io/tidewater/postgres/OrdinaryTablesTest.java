package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.postgres.install.Readiness;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.UnmirroredKinds;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Only what is known to be an ordinary table, on a server of a tested version, is mirrored. */
@Slow
class OrdinaryTablesTest extends OnEachVersion {
    /** Two of PostgreSQL's own extensions get the names and the lists of tables that Citus and TimescaleDB have. */
    private static final String STAND_INS = """
            CREATE FUNCTION other_handler(internal) RETURNS table_am_handler LANGUAGE internal AS 'heap_tableam_handler';
            CREATE ACCESS METHOD columnar TYPE TABLE HANDLER other_handler;
            CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE SCHEMA lists;
            CREATE TABLE lists.pg_dist_partition (logicalrelid regclass); ALTER EXTENSION citext ADD TABLE lists.pg_dist_partition;
            CREATE TABLE lists.hypertable (schema_name name, table_name name); ALTER EXTENSION hstore ADD TABLE lists.hypertable;
            UPDATE pg_extension SET extname = CASE extname WHEN 'citext' THEN 'citus' ELSE 'timescaledb' END
            WHERE extname IN ('citext', 'hstore')""";

    @Test
    void theCheckSaysWhyATableIsLeftOut() {
        rig.sql(STAND_INS, """
                CREATE TABLE plain (id int); CREATE TABLE packed (id int) USING columnar;
                CREATE TABLE mixed (id int) PARTITION BY LIST (id); CREATE TABLE cold PARTITION OF mixed DEFAULT USING columnar;
                CREATE TABLE spread (id int); INSERT INTO lists.pg_dist_partition VALUES ('spread');
                CREATE TABLE readings (id int); INSERT INTO lists.hypertable VALUES ('public', 'readings');
                CREATE TABLE chunk () INHERITS (readings)""");

        assertThat(String.join("\n", Readiness.check(rig.config())))
                .contains(
                        "Mirrors public.plain.",
                        "public.packed (stored by the access method columnar",
                        "public.mixed (stored by the access method columnar",
                        "public.spread (managed by the extension citus",
                        "public.readings (managed by the extension timescaledb",
                        "public.chunk (managed by the extension timescaledb");
    }

    @Test
    void theMirrorKnowsWhyEachTableIsLeftOutButNoExcludedName() {
        rig.set("source.exclude_tables", "public.secret");
        rig.allowEverythingNew();
        rig.sql(STAND_INS, """
                CREATE TABLE plain (id int); CREATE UNLOGGED TABLE secret (id int); CREATE TABLE parent (id int); CREATE TABLE child () INHERITS (parent);
                CREATE TABLE mixed (id int) PARTITION BY LIST (id); CREATE TABLE warm PARTITION OF mixed FOR VALUES IN (1);
                CREATE UNLOGGED TABLE fleeting PARTITION OF mixed DEFAULT; CREATE TABLE packed (id int) USING columnar""");
        rig.start();

        Attributes database = rig.settled().database();
        Map.of(
                        "parent", "a table that is inherited from",
                        "mixed", "a table that is unlogged or foreign",
                        "warm", "a partition of a table that is unlogged or foreign",
                        "fleeting", "an unlogged table",
                        "packed", "a table that is stored by the access method columnar")
                .forEach((name, reason) -> assertThat(UnmirroredKinds.of(database, "public", name))
                        .hasValueSatisfying(kind -> assertThat(kind).startsWith(reason)));
        assertThat(UnmirroredKinds.of(database, "lists", "hypertable")).contains("part of an extension");
        assertThat(List.of("plain", "child", "secret"))
                .allMatch(name -> UnmirroredKinds.of(database, "public", name).isEmpty());
    }

    @Test
    void aTableThatStopsBeingOrdinaryUnseenIsNotServedAtThatCommit() throws IOException {
        Map<String, String> changes = Map.of(
                "parent", "CREATE TABLE aside.child () INHERITS (#); INSERT INTO aside.child VALUES (2)",
                "altered", "CREATE TABLE aside.other () INHERITS (#); INSERT INTO aside.other VALUES (2)",
                "rewritten", "CREATE TABLE aside.third () INHERITS (#); INSERT INTO aside.third VALUES (2)",
                "packed", "ALTER TABLE # SET ACCESS METHOD columnar",
                "spread", "INSERT INTO lists.pg_dist_partition VALUES ('#')",
                "readings", "INSERT INTO lists.hypertable VALUES ('public', '#')",
                "adopted", "ALTER EXTENSION citus ADD TABLE #");
        Map<String, String> laterDdl = Map.of(
                "altered", "ALTER TABLE altered ADD n int", "rewritten", "ALTER TABLE rewritten ALTER id TYPE bigint");
        rig.set("source.audit_interval", "1h");
        rig.set("source.tables", "public.*");
        rig.sql(STAND_INS, "CREATE SCHEMA aside; CREATE TABLE marks (id int PRIMARY KEY)");
        changes.keySet()
                .forEach(name ->
                        rig.sql("CREATE TABLE # (id int PRIMARY KEY); INSERT INTO # VALUES (1)".replace("#", name)));
        rig.expectRepairs();
        rig.start();
        rig.settled();

        changes.forEach((name, change) -> {
            boolean isAlteredLater = laterDdl.containsKey(name);
            if (isAlteredLater) {
                rig.stopCaptureButKeepItsDisk();
            }
            rig.unannounced(change.replace("#", name) + "; INSERT INTO marks SELECT count(*) FROM marks");
            long end = rig.endOfLog();
            if (isAlteredLater) {
                rig.sql(laterDdl.get(name));
                rig.startCapture();
            }
            rig.caughtUp();
            Snapshot then = rig.at(end);
            assertThat(then.tables())
                    .filteredOn(table -> MirrorRig.isReadable(then, table))
                    .extracting(TableSchema::name)
                    .contains("marks")
                    .doesNotContain(name);
        });
        assertThat(rig.contents()).containsOnlyKeys("marks");
    }

    @Test
    void maintenanceDoesNotMakeAnAnnouncedObstacleLookUnseen() {
        List<String> changes = List.of(
                "ALTER TABLE bag SET UNLOGGED",
                "TRUNCATE emptied",
                "ALTER TABLE emptied SET UNLOGGED",
                "TRUNCATE emptied",
                "ALTER TABLE packed SET ACCESS METHOD columnar",
                "ALTER TABLE leaf SET UNLOGGED",
                "CREATE UNLOGGED TABLE added PARTITION OF grown DEFAULT",
                "VACUUM FULL packed, leaf, added");
        rig.set("source.audit_interval", "1h");
        rig.sql(STAND_INS, """
                CREATE TABLE marks (id int PRIMARY KEY); CREATE TABLE bag AS SELECT 1 AS id;
                CREATE TABLE emptied (id int PRIMARY KEY); CREATE TABLE packed (id int PRIMARY KEY);
                CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF parted DEFAULT;
                CREATE TABLE grown (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF grown FOR VALUES IN (1)""");
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("INSERT INTO marks VALUES (1)", "INSERT INTO marks VALUES (2)");
        changes.forEach(rig::sql);
        rig.startCapture();

        assertThat(rig.contents()).containsOnlyKeys("marks");
        assertThat(rig.report().gauge("audit_repairs_total")).hasValue(0);
    }

    @Test
    void anUntestedVersionIsRefused() {
        assumeTrue(version == 18, "The server must have all that its newest tested version has");
        rig.sql("CREATE TABLE t AS SELECT 1 AS id");
        rig.install();
        rig.unannounced("""
                ALTER FUNCTION pg_catalog.current_setting(text) RENAME TO true_setting;
                CREATE FUNCTION pg_catalog.current_setting(text) RETURNS text
                RETURN CASE $1 WHEN 'server_version_num' THEN '190000' ELSE true_setting($1) END""");
        String refusal = "it is PostgreSQL 19, and this release of Tidewater has been tested only with 15 to 18";

        assertThatThrownBy(() -> Readiness.check(rig.config())).hasMessageContaining(refusal);
        rig.startCapture();
        rig.awaitProblem(refusal);
        assertThat(rig.query("SELECT slot_name FROM pg_replication_slots WHERE database = current_database()"))
                .isEmpty();

        rig.unannounced(
                "CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text) RETURNS text RETURN true_setting($1)");
        Eventually.until("capture serves", () -> rig.report().serving());
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1")));
    }
}
