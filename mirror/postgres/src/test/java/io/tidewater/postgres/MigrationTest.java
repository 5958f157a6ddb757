package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** DDL beside other DDL, open writers and copies. No change may be lost over it. */
@Slow
class MigrationTest extends OnEachVersion {
    private static final String UPDATE_WHILE_UNLOGGED =
            "ALTER TABLE #_1 SET UNLOGGED; UPDATE # SET c = '2'; ALTER TABLE #_1 SET LOGGED";

    private static final String PARTED = """
            CREATE TABLE p (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
            CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (1000); INSERT INTO p VALUES (1, 0), (2, 0)""";
    private static final String STAGED =
            "CREATE TABLE p2 (id int PRIMARY KEY, v int); INSERT INTO p2 VALUES (1001, 0), (1002, 0)";
    private static final String ATTACH = "ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (1000) TO (2000)";

    @BeforeEach
    void sampleNoRows() {
        rig.set("source.audit_interval", "1h");
    }

    @Test
    void aTableThatLosesItsKeyAndBecomesAPartitionKeepsItsChanges() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, day int NOT NULL); INSERT INTO t VALUES (1, 1), (2, 2)");
        rig.start();
        rig.sql("""
                ALTER TABLE t RENAME TO old; ALTER TABLE old DROP CONSTRAINT t_pkey;
                CREATE TABLE t (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
                CREATE TABLE new PARTITION OF t FOR VALUES FROM (10) TO (20);
                ALTER TABLE t ATTACH PARTITION old FOR VALUES FROM (MINVALUE) TO (10)""");
        rig.assertMirrored();
        rig.sql("INSERT INTO t VALUES (3, 3); DELETE FROM t WHERE id = 1");
        rig.assertMirrored();
    }

    @Test
    void aColumnMayBeNullUntilItsConstraintIsValid() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, NULL)");
        rig.start();
        rig.sql("ALTER TABLE t ADD CONSTRAINT has_n %s NOT VALID"
                .formatted(version >= 18 ? "NOT NULL n" : "CHECK (n IS NOT NULL)"));
        assertThat(MirrorRig.table(rig.assertMirrored(), "t")
                        .columns()
                        .getLast()
                        .nullable())
                .isTrue();

        rig.sql("UPDATE t SET n = 1", "ALTER TABLE t VALIDATE CONSTRAINT has_n");
        assertThat(MirrorRig.table(rig.assertMirrored(), "t")
                        .columns()
                        .getLast()
                        .nullable())
                .isEqualTo(version < 18);
    }

    @Test
    void ddlAtAnOldSnapshotBesideAnAttachOrADetachLosesNoChange() throws SQLException {
        rig.sql(PARTED, STAGED);
        rig.start();
        atOldSnapshot("ALTER TABLE p2 ALTER v SET STATISTICS 200", ATTACH);
        atOldSnapshot(
                "ALTER TABLE p DETACH PARTITION p2", "CREATE TABLE p3 PARTITION OF p FOR VALUES FROM (2000) TO (3000)");
    }

    private void atOldSnapshot(String meanwhile, String ddl) throws SQLException {
        try (Connection migration = rig.connect()) {
            migration.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.sql(meanwhile);
            rig.settled();
            migration.createStatement().execute(ddl + "; COMMIT");
        }
        rig.assertMirrored();
        rig.sql("UPDATE p2 SET v = v + 1");
        rig.assertMirrored();
    }

    @Test
    void aTableThatIsAttachedWhileItsParentIsCopiedKeepsItsRows() {
        rig.sql(PARTED, "INSERT INTO p SELECT generate_series(3, 999), 0");
        rig.set("source.copy_rate", "1000");
        CopyGate gate = rig.holdCopy("p1", 1);
        rig.install();
        rig.startCapture();
        rig.awaitCopiedRows(1);
        rig.sql(STAGED, ATTACH);
        gate.open();

        rig.assertMirrored();
    }

    @Test
    void aWriterThatIsOpenWhileATypeChangesLeavesNoOldText() throws SQLException {
        rig.sql("""
                CREATE TYPE state AS ENUM ('new', 'sent'); CREATE TYPE size AS (w int, h int);
                CREATE TABLE listed (id int PRIMARY KEY, s state[]); CREATE TABLE keyed (s state[] PRIMARY KEY);
                CREATE TABLE sized (id int PRIMARY KEY, s size); CREATE TABLE bag (s size)""");
        rig.start();
        rig.sql("INSERT INTO listed VALUES (0, '{sent}')"); // The stream resumes as text, which drops copies in hand.
        rig.settled();
        try (Connection writer = rig.connect()) {
            writer.createStatement().execute("""
                    BEGIN; INSERT INTO listed VALUES (1, '{new}'); INSERT INTO keyed VALUES ('{new}');
                    INSERT INTO sized VALUES (1, (3, 4)); INSERT INTO bag VALUES ((3, 4))""");
            rig.sql("ALTER TYPE state RENAME VALUE 'new' TO 'open'; ALTER TYPE size DROP ATTRIBUTE w");
            rig.awaitProblem("A table can be read once it is copied");
            for (int commit = 0; commit < 3; commit++) { // At each, capture may start on a copy.
                rig.caughtUp();
            }
            writer.createStatement().execute("COMMIT");
        }
        rig.assertMirrored();
    }

    @Test
    void aDefaultSurvivesAKeyThatIsRebuiltAroundARewrite() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX by_id ON t (id); INSERT INTO t VALUES (1)");
        rig.start();
        rig.sql(
                "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD n int DEFAULT 5; CLUSTER t USING by_id; ALTER TABLE t ADD PRIMARY KEY (id)");

        rig.assertMirrored();
    }

    @Test
    void aCastToADomainThatCutsTextIsFollowed() {
        rig.sql(
                "CREATE DOMAIN code AS varchar(3); CREATE TABLE t (id int PRIMARY KEY, c text); INSERT INTO t VALUES (1, 'abcdef')");
        rig.start();
        rig.sql("ALTER TABLE t ALTER c TYPE code USING c::code");

        rig.assertMirrored();
    }

    @Test
    void aColumnOfAPartitionsRowTypeFollowsTheColumnsOfItsParent() {
        rig.sql("""
                CREATE TABLE p (n int) PARTITION BY LIST (n); CREATE TABLE mid PARTITION OF p DEFAULT PARTITION BY LIST (n);
                CREATE TABLE leaf PARTITION OF mid DEFAULT; CREATE TABLE t (id int PRIMARY KEY, r leaf); INSERT INTO t VALUES (1, '(1)')""");
        rig.start();
        rig.sql("ALTER TABLE p ADD m int");

        rig.assertMirrored();
    }

    @Test
    void aFieldThatGoesWithItsTypeCostsNoLaterCopy() {
        rig.sql("""
                CREATE DOMAIN d AS int; CREATE TYPE pair AS (a int);
                CREATE TABLE t (id int PRIMARY KEY, p pair); INSERT INTO t VALUES (1, '(1)')""");
        rig.start();
        rig.sql("ALTER TYPE pair ADD ATTRIBUTE b d");
        int id = MirrorRig.table(rig.assertMirrored(), "t").id();
        rig.sql("DROP DOMAIN d CASCADE");
        rig.assertMirrored();
        rig.sql("ALTER TABLE t ADD n int");

        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isEqualTo(id);
    }

    @Test
    void aCompositeThatLosesItsLastFieldIsFollowed() {
        rig.sql(
                "CREATE TYPE one AS (a int); CREATE TABLE t (id int PRIMARY KEY, o one); INSERT INTO t VALUES (1, '(1)')");
        rig.start();
        rig.sql("ALTER TYPE one DROP ATTRIBUTE a");
        rig.assertMirrored();
        rig.sql("ALTER TYPE one ADD ATTRIBUTE b int, ADD ATTRIBUTE c int");
        rig.assertMirrored();
    }

    /** A prepared transaction has run its deferred triggers, so the other one commits between those and its commit. */
    @Test
    void aTypeThatChangesWhileAColumnIsGivenItIsFollowed() {
        rig.sql("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        rig.sql(
                "BEGIN; ALTER TABLE t ADD m mood DEFAULT 'sad'; PREPARE TRANSACTION 'column'",
                "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
                "COMMIT PREPARED 'column'");
        rig.assertMirrored();

        rig.sql(
                "ALTER TABLE t DROP m",
                "BEGIN; ALTER TYPE mood RENAME VALUE 'blue' TO 'low'; PREPARE TRANSACTION 'label'",
                "ALTER TABLE t ADD n mood DEFAULT 'blue'");
        rig.sql("COMMIT PREPARED 'label'");
        rig.assertMirrored();

        rig.sql(
                "CREATE TYPE size AS (w int, h int)",
                "BEGIN; ALTER TABLE t ADD s size DEFAULT '(1,2)'; PREPARE TRANSACTION 'column'",
                "ALTER TYPE size DROP ATTRIBUTE h",
                "COMMIT PREPARED 'column'");
        rig.assertMirrored();
    }

    @Test
    void aColumnThatIsRewrittenWithEventTriggersOffIsReadAgain() {
        assumeTrue(version >= 17, "Older versions lack the setting");
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY, c int); INSERT INTO t VALUES (1, 1);
                CREATE TABLE bag (id serial); INSERT INTO bag DEFAULT VALUES; ALTER TABLE bag ADD n int DEFAULT 1""");
        rig.expectRepairs();
        rig.start();
        int bag = MirrorRig.table(rig.settled(), "bag").id();
        rig.sql("VACUUM FULL bag");
        rig.sql(
                "DROP SEQUENCE bag_id_seq CASCADE",
                "SET LOCAL event_triggers = off; ALTER TABLE t ALTER c TYPE int USING c * 100");

        Eventually.until("the values are new", () -> rig.contents().get("t").equals(List.of("1|100")));
        rig.sql("ALTER TABLE bag ADD m int");
        assertThat(MirrorRig.table(rig.assertMirrored(), "bag").id()).isEqualTo(bag);
    }

    @Test
    void ddlStraightAfterVacuumFullCopiesNothing() {
        rig.sql("CREATE TABLE bag (id serial); INSERT INTO bag DEFAULT VALUES");
        rig.start();
        int bag = MirrorRig.table(rig.settled(), "bag").id();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("VACUUM FULL bag", "DROP SEQUENCE bag_id_seq CASCADE", "ALTER TABLE bag ADD m int");
        rig.startCapture();
        assertThat(MirrorRig.table(rig.assertMirrored(), "bag").id())
                .as("nothing is copied")
                .isEqualTo(bag);
    }

    @Test
    void ddlDoesNotHideAnUnseenRewriteLaterInItsTransaction() {
        assumeTrue(version >= 17, "Older versions lack the setting");
        rig.set("source.audit_interval", "1h");
        String table = "CREATE TABLE # (id int PRIMARY KEY, c int); INSERT INTO # VALUES (1, 1)";
        String define = "ALTER TABLE # ALTER c SET NOT NULL;";
        String rewrite =
                "SET LOCAL event_triggers = off; ALTER TABLE # ALTER c TYPE int USING c * 100; SET LOCAL event_triggers = on;";
        Map<String, String> changes = Map.of(
                "alone", define + rewrite,
                "between", define + rewrite + "ALTER TABLE # ADD d int",
                "reloaded", "TRUNCATE #; INSERT INTO # VALUES (2, 2);" + rewrite + "ALTER TABLE # ADD d int",
                "followed", define + rewrite);
        changes.keySet().forEach(name -> rig.sql(table.replace("#", name)));
        rig.expectRepairs();
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        changes.forEach((name, change) -> rig.sql(change.replace("#", name)));
        rig.sql((table + ";" + rewrite).replace("#", "created"), "ALTER TABLE followed ADD d int");
        rig.startCapture();
        rig.assertMirrored();
    }

    @Test
    void clusterAfterATruncateDoesNotHideAnUnseenRewrite() {
        assumeTrue(version >= 17, "Older versions lack the setting");
        rig.set("source.audit_interval", "1h");
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, c int, note text)");
        rig.expectRepairs();
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("""
                TRUNCATE t; INSERT INTO t VALUES (1, 1);
                SET LOCAL event_triggers = off; ALTER TABLE t ALTER c TYPE int USING c * 100; SET LOCAL event_triggers = on;
                CLUSTER t USING t_pkey; ALTER TABLE t ADD d int""");
        rig.startCapture();
        rig.assertMirrored();
    }

    @Test
    void vacuumFullDoesNotHideAnUnseenRewrite() {
        assumeTrue(version >= 17, "Older versions lack the setting");
        rig.set("source.audit_interval", "1h");
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, c int); INSERT INTO t VALUES (1, 1)");
        rig.expectRepairs();
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        rig.sql(
                "ALTER TABLE t ALTER c SET NOT NULL; SET LOCAL event_triggers = off; ALTER TABLE t ALTER c TYPE int USING c * 100",
                "VACUUM FULL t");
        rig.startCapture();
        rig.assertMirrored();
    }

    @Test
    void anUpdateUnderAnotherIdentityThatWentUnseenLeavesNoSurplusRow() {
        rig.set("source.audit_interval", "1h");
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, b int NOT NULL UNIQUE); INSERT INTO t VALUES (1, 1)");
        rig.start();
        rig.settled();
        rig.unannounced(
                "ALTER TABLE t REPLICA IDENTITY USING INDEX t_b_key; UPDATE t SET id = 2; ALTER TABLE t REPLICA IDENTITY DEFAULT");
        rig.assertMirrored();
    }

    @Test
    void aPartitionThatIsMadeUnloggedUnseenTakesItsTableAway() {
        mirrorAPartition();
        rig.unannounced("ALTER TABLE part SET UNLOGGED; UPDATE t SET c = 2");
        assertThat(rig.contents()).isEmpty();
    }

    @Test
    void aPartitionThatWasUnloggedForAWhileIsNotServedAtTheNextCommit() {
        assertThat(readableAfter(UPDATE_WHILE_UNLOGGED, "t", "id int PRIMARY KEY, c text", "bag", "id int, c text"))
                .isEmpty();
        rig.assertMirrored();
    }

    @Test
    void oneWithoutLargeValuesIsRepaired() {
        readableAfter(UPDATE_WHILE_UNLOGGED, "t", "id int PRIMARY KEY, c int", "bag", "id int, c int");
        Eventually.until(
                "the rows are new", () -> rig.contents().equals(Map.of("t", List.of("1|2"), "bag", List.of("1|2"))));
    }

    @Test
    void aPartitionWithoutLargeValuesThatWasUnloggedIsNotServedMeanwhile() {
        assertThat(readableAfter(UPDATE_WHILE_UNLOGGED, "t", "id int PRIMARY KEY, c int"))
                .as("its old rows")
                .isEmpty();
    }

    @Test
    void laterStatementsDoNotHideThatAPartitionWasUnlogged() {
        Map<String, String> types =
                Map.of("vacuumed", "int", "vacuumed_wide", "text", "altered", "int", "altered_wide", "text");
        types.forEach((table, type) -> rig.sql("""
                CREATE TABLE # (id int PRIMARY KEY, c %s) PARTITION BY LIST (id); CREATE TABLE #_1 PARTITION OF # DEFAULT;
                INSERT INTO # VALUES (1, '1')""".formatted(type).replace("#", table)));
        rig.set("source.audit_interval", "1h");
        rig.expectRepairs();
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        types.keySet().forEach(table -> rig.unannounced(UPDATE_WHILE_UNLOGGED.replace("#", table)));
        rig.tick();
        long end = rig.endOfLog();
        rig.sql(
                "VACUUM FULL vacuumed_1, vacuumed_wide_1",
                "ALTER TABLE altered ADD n int; ALTER TABLE altered_wide ADD n int");
        rig.startCapture();
        rig.assertMirrored();

        assertThat(readableAt(end)).isEmpty();
    }

    @Test
    void aTableIsComparedAfterVacuumFullAndServedMeanwhile() {
        rig.set("source.audit_interval", "1h");
        rig.sql("""
                CREATE TABLE plain AS SELECT 1 AS id; CREATE TABLE parted (id int, c text) PARTITION BY LIST (id);
                CREATE TABLE part PARTITION OF parted DEFAULT; CREATE TABLE damaged AS TABLE plain""");
        rig.expectRepairs();
        rig.start();
        Snapshot before = rig.settled();
        rig.stopCaptureButKeepItsDisk();
        rig.unpublished("INSERT INTO damaged VALUES (2)");
        rig.sql("VACUUM FULL plain, parted, damaged");
        long end = rig.endOfLog();
        rig.startCapture();
        Eventually.until("the row is there", () -> rig.contents().get("damaged").size() == 2);

        assertThat(readableAt(end)).contains("plain", "parted");
        assertThat(rig.assertMirrored().tables())
                .extracting(TableSchema::id)
                .contains(
                        MirrorRig.table(before, "plain").id(),
                        MirrorRig.table(before, "parted").id());
    }

    @Test
    void aPartitionThatIsLoadedAnewKeepsItsTableReadable() {
        String reload = "TRUNCATE #_1; INSERT INTO # VALUES (2, '2'); ANALYZE #_1";
        assertThat(readableAfter(reload, "t", "id int, c int", "wide", "id int PRIMARY KEY, c text"))
                .containsExactlyInAnyOrder("t", "wide");
        rig.assertMirrored();
    }

    @Test
    void aTruncationThatIsOnItsWayClosesNoPartition() {
        List<String> tables = List.of("emptied", "reloaded", "altered");
        tables.forEach(table -> rig.sql("""
                CREATE TABLE # (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE #_1 PARTITION OF # DEFAULT;
                CREATE TABLE #_0 PARTITION OF # FOR VALUES IN (0); INSERT INTO # VALUES (0), (1)""".replace("#", table)));
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        List<Long> places = new ArrayList<>();
        for (String statement : List.of(
                "INSERT INTO emptied VALUES (2)",
                "TRUNCATE emptied_1",
                "TRUNCATE reloaded_1; INSERT INTO reloaded VALUES (3)",
                "TRUNCATE reloaded_1",
                "TRUNCATE altered_1; INSERT INTO altered VALUES (4)",
                "ALTER TABLE altered ADD n int")) {
            rig.sql(statement);
            places.add(rig.endOfLog());
        }
        rig.startCapture();
        rig.assertMirrored();

        assertThat(places).allSatisfy(place -> assertThat(readableAt(place)).hasSameElementsAs(tables));
    }

    @Test
    void aTruncationDoesNotExplainTheNextFileToo() {
        mirrorAPartition();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("INSERT INTO t VALUES (2, 1)", "TRUNCATE part", "INSERT INTO t VALUES (1, 1)");
        rig.startCapture();
        rig.assertMirrored();
        rig.unannounced("ALTER TABLE part SET UNLOGGED; UPDATE t SET c = 2; ALTER TABLE part SET LOGGED");
        rig.sql("CREATE TABLE other (id int)");
        long end = rig.endOfLog();
        rig.caughtUp();

        assertThat(readableAt(end)).doesNotContain("t");
    }

    /** Makes partitioned tables from pairs of a name and columns, and changes each unseen while capture is down. */
    private List<String> readableAfter(String change, String... namesAndColumns) {
        List<List<String>> tables = Lists.partition(List.of(namesAndColumns), 2);
        rig.set("source.audit_interval", "1h");
        tables.forEach(table -> rig.sql("""
                CREATE TABLE # (%s) PARTITION BY LIST (id); CREATE TABLE #_1 PARTITION OF # DEFAULT;
                INSERT INTO # VALUES (1, '1')""".formatted(table.getLast()).replace("#", table.getFirst())));
        rig.expectRepairs();
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        tables.forEach(table -> rig.unannounced(change.replace("#", table.getFirst())));
        rig.tick();
        long end = rig.endOfLog();
        rig.startCapture();
        rig.caughtUp();
        return readableAt(end);
    }

    private void mirrorAPartition() {
        rig.set("source.audit_interval", "1h");
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY, c int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF t DEFAULT;
                INSERT INTO t VALUES (1, 1)""");
        rig.expectRepairs();
        rig.start();
        rig.settled();
    }

    @Test
    void maintenanceAfterUnreadDdlHasNothingReadAgain() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, c int); INSERT INTO t VALUES (1, 1)");
        rig.sql("CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u TABLE t; CREATE TABLE other (id int)");
        rig.sql("CREATE TABLE reloaded (LIKE t INCLUDING ALL, note text); INSERT INTO reloaded TABLE t");
        rig.sql("CREATE TABLE chained (LIKE t INCLUDING ALL); INSERT INTO chained TABLE t");
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("INSERT INTO other VALUES (1)");
        long inserted = rig.endOfLog();
        rig.sql("ALTER TABLE t ALTER c SET NOT NULL", "VACUUM FULL t");
        rig.sql("ALTER TABLE u ALTER c TYPE bigint", "REINDEX TABLE u");
        rig.sql("TRUNCATE reloaded; ALTER TABLE reloaded ALTER c TYPE bigint; INSERT INTO reloaded VALUES (2, 2)");
        rig.sql(
                "ALTER TABLE chained ALTER c TYPE bigint",
                "ALTER TABLE chained ALTER c SET NOT NULL",
                "VACUUM FULL chained");
        rig.startCapture();
        rig.assertMirrored();

        Snapshot then = rig.at(inserted);
        assertThat(then.tables()).allMatch(table -> MirrorRig.isReadable(then, table));
    }

    @Test
    void aTableThatIsChangedUnseenIsNotServedAtTheNextCommit() {
        Map<String, String> changes = Map.of(
                "rewritten", "ALTER TABLE rewritten ALTER c TYPE int USING c * 100",
                "widened", "ALTER TABLE widened ADD d int DEFAULT 1",
                "narrowed", "ALTER TABLE narrowed DROP c",
                "swapped", "ALTER TABLE swapped RENAME c TO x; ALTER TABLE swapped RENAME b TO c",
                "gone", "DROP TABLE gone");
        changes.keySet()
                .forEach(name ->
                        rig.sql("CREATE TABLE %s (id int PRIMARY KEY, b int, c int); INSERT INTO %1$s VALUES (1, 2, 3)"
                                .formatted(name)));
        rig.sql("""
                CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE labelled AS SELECT 'calm'::mood;
                CREATE TABLE other (id int PRIMARY KEY);
                CREATE TABLE computed (id int, n numeric GENERATED ALWAYS AS (id / 3.0) STORED); INSERT INTO computed VALUES (1)""");
        rig.start();
        rig.stopCaptureButKeepItsDisk();
        rig.unannounced("ALTER TABLE computed ALTER n TYPE numeric(3, 1)");
        changes.values().forEach(rig::unannounced);
        rig.unannounced("ALTER TYPE mood RENAME VALUE 'calm' TO 'serene'");
        rig.sql("INSERT INTO other VALUES (1)");
        long inserted = rig.endOfLog();
        rig.sql("ALTER TABLE other ADD n int");
        rig.expectRepairs();
        rig.startCapture();
        rig.settled();
        rig.sql("DROP TABLE computed"); // The comparison knows no generated columns.
        rig.assertMirrored();

        Snapshot then = rig.at(inserted);
        assertThat(then.tables())
                .filteredOn(table -> MirrorRig.isReadable(then, table))
                .extracting(TableSchema::name)
                .containsExactly("other");
    }

    @Test
    void laterDdlDoesNotHideARewriteThatWentUnseen() {
        List<String> hiders = List.of(
                "ALTER TABLE # ALTER c SET NOT NULL",
                "ALTER TABLE # ALTER b TYPE bigint",
                "ALTER TABLE # ADD d int",
                "ALTER TABLE parent ATTACH PARTITION # DEFAULT");
        rig.set("source.audit_interval", "1h");
        rig.sql(
                "CREATE TABLE parent (id int PRIMARY KEY, b int, c int) PARTITION BY LIST (id); CREATE TABLE zero PARTITION OF parent FOR VALUES IN (0)");
        for (int i = 0; i < hiders.size(); i++) {
            rig.sql("CREATE TABLE t%d (LIKE parent INCLUDING ALL); INSERT INTO t%1$d VALUES (1, 2, 3)".formatted(i));
        }
        rig.expectRepairs();
        rig.start();
        rig.stopCaptureButKeepItsDisk();
        for (int i = 0; i < hiders.size(); i++) {
            rig.unannounced("ALTER TABLE t%d ALTER c TYPE int USING c * 100".formatted(i));
        }
        rig.sql("INSERT INTO parent VALUES (0, 0, 0)");
        long inserted = rig.endOfLog();
        for (int i = 0; i < hiders.size(); i++) {
            rig.sql(hiders.get(i).replace("#", "t" + i));
        }
        rig.startCapture();
        rig.assertMirrored();

        Snapshot then = rig.at(inserted);
        assertThat(List.of("t0", "t1", "t2"))
                .noneMatch(name -> MirrorRig.isReadable(then, MirrorRig.table(then, name)));
    }

    @Test
    void aTableThatWasMissingNothingIsNotBlamedForBeingPublishedLate() throws SQLException {
        rig.sql(STAGED);
        rig.start();
        try (Connection holder = rig.connect()) {
            holder.createStatement().execute("BEGIN; CREATE TABLE keeps_the_publication_locked ()");
            rig.sql("CREATE TABLE p (id int PRIMARY KEY, v int) PARTITION BY RANGE (id)", ATTACH);
            rig.caughtUp();
            rig.stopCaptureButKeepItsDisk();
        }
        rig.tick();
        rig.sql("SELECT %s.prepare_table('p'::regclass, true)"
                .formatted(SourceDatabase.of(rig.config()).name()));
        rig.startCapture();
        rig.sql("UPDATE p SET v = 1");
        rig.assertMirrored();
    }

    @Test
    void aPartitionThatIsDetachedAndAttachedUnseenKeepsItsChanges() {
        rig.set("source.audit_interval", "1h");
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY, c int) PARTITION BY LIST (id);
                CREATE TABLE part PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 1)""");
        rig.start();
        rig.expectRepairs();
        rig.unannounced(
                "ALTER TABLE t DETACH PARTITION part; UPDATE part SET c = 2; ALTER TABLE t ATTACH PARTITION part DEFAULT");
        rig.assertMirrored();
    }

    @Test
    void aTableThatLeavesThePublicationUnseenForAMomentKeepsItsChanges() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, c int); INSERT INTO t VALUES (1, 1)");
        rig.start();
        rig.settled();
        rig.expectRepairs();
        String alter = "ALTER PUBLICATION " + SourceDatabase.of(rig.config()).name();
        rig.unannounced("# DROP TABLE t; UPDATE t SET c = 2; # ADD TABLE t".replace("#", alter));
        rig.assertMirrored();
    }

    @Test
    void aTableWhosePublicationIsNarrowedUnseenForAMomentKeepsItsChanges() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, c int); INSERT INTO t VALUES (1, 1)");
        rig.start();
        rig.settled();
        String alter = "ALTER PUBLICATION " + SourceDatabase.of(rig.config()).name();
        rig.unannounced("# SET (publish = ''); UPDATE t SET c = 3; # SET (publish = 'insert, update, delete, truncate')"
                .replace("#", alter));
        rig.assertMirrored();
    }

    @Test
    void viewsThatAreChangedUnseenAreNotServedAtTheNextCommit() {
        rig.sql("""
                CREATE TABLE other (id int);
                CREATE VIEW replaced AS SELECT 1 n; CREATE VIEW renamed AS SELECT 1 n; CREATE VIEW kept AS SELECT 1 n""");
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        rig.unannounced("""
                CREATE OR REPLACE VIEW replaced AS SELECT 2 n; ALTER VIEW renamed RENAME TO moved""");
        rig.sql("INSERT INTO other VALUES (1)");
        long inserted = rig.endOfLog();
        rig.sql("CREATE OR REPLACE VIEW kept AS SELECT 2 n");
        rig.startCapture();
        rig.settled();

        Snapshot then = rig.at(inserted);
        assertThat(then.tables())
                .filteredOn(table -> MirrorRig.isReadable(then, table))
                .extracting(TableSchema::name)
                .containsExactly("other");
        assertThat(definedViews(then)).containsExactly("kept");
        Eventually.until(
                "the views are back", () -> definedViews(rig.published()).equals(List.of("kept", "moved", "replaced")));
    }

    private static List<String> definedViews(Snapshot snapshot) {
        return SourceView.all(snapshot.database()).stream()
                .filter(view -> view.definition().isPresent())
                .map(view -> view.heading().name())
                .sorted()
                .toList();
    }

    @Test
    void aFileThatCaptureHasSeenIsStillKnownAfterARestart() {
        rig.sql("CREATE TABLE bag (n int); INSERT INTO bag VALUES (1)");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "bag").id();
        rig.sql("VACUUM FULL bag");
        rig.caughtUp();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("ALTER TABLE bag ALTER n SET NOT NULL");
        rig.startCapture();
        assertThat(MirrorRig.table(rig.assertMirrored(), "bag").id()).isEqualTo(id);
    }

    @Test
    void unreadDdlDoesNotHideWhatWentUnseenBeforeIt() {
        String rewrite = "ALTER TABLE # ALTER c TYPE int USING c * 100";
        String addColumn = "ALTER TABLE # ADD d int";
        record Case(String earlier, String unseen, String later) {}
        Map<String, Case> cases = Map.of(
                "retyped", new Case("", rewrite, "ALTER TABLE # ALTER c TYPE bigint"),
                "narrowed", new Case("", rewrite, "ALTER TABLE # DROP c"),
                "attached", new Case("", rewrite, "ALTER TABLE parent ATTACH PARTITION # DEFAULT"),
                "chained", new Case("ALTER TABLE # ALTER b TYPE bigint", rewrite, "ALTER TABLE # ALTER c TYPE bigint"),
                "idle", new Case("ALTER TABLE # SET (fillfactor = 90)", rewrite, "ALTER TABLE # ALTER c TYPE bigint"),
                "swapped", new Case("", "ALTER TABLE # RENAME c TO x; ALTER TABLE # RENAME b TO c", addColumn),
                "replaced", new Case("", "ALTER TABLE # DROP c, ADD c int", addColumn),
                "labelled", new Case("", "ALTER TYPE mood RENAME VALUE 'calm' TO 'serene'", addColumn),
                "p", new Case("", "DROP TABLE p1", addColumn));
        rig.sql(PARTED, """
                CREATE TABLE parent (id int PRIMARY KEY, b int, c int) PARTITION BY LIST (id); CREATE TABLE other (id int);
                CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE labelled AS SELECT 'calm'::mood""");
        Sets.difference(cases.keySet(), Set.of("labelled", "p"))
                .forEach(name -> rig.sql("CREATE TABLE # (LIKE parent INCLUDING ALL); INSERT INTO # VALUES (1, 2, 3)"
                        .replace("#", name)));
        rig.start();
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        cases.forEach((name, it) -> rig.sql(it.earlier().replace("#", name)));
        cases.forEach((name, it) -> rig.unannounced(it.unseen().replace("#", name)));
        rig.sql("INSERT INTO other VALUES (1)");
        long inserted = rig.endOfLog();
        cases.forEach((name, it) -> rig.sql(it.later().replace("#", name)));
        rig.expectRepairs();
        rig.startCapture();
        rig.assertMirrored();

        assertThat(readableAt(inserted)).containsExactlyInAnyOrder("other", "parent");
    }

    @Test
    void unreadDdlThatOverwritesTheSameThingDoesNotHideWhatWentUnseen() {
        String rekey = "ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (%s)";
        record Case(String unseen, String later) {}
        Map<String, Case> cases = Map.of(
                "swapped",
                        new Case(
                                "ALTER TABLE # RENAME c TO x; ALTER TABLE # RENAME b TO c",
                                "ALTER TABLE # RENAME x TO y; ALTER TABLE # RENAME c TO z"),
                "widened",
                        new Case(
                                "ALTER TABLE # ADD d int", "ALTER TABLE # ALTER d SET DEFAULT 1; ALTER TABLE # DROP d"),
                "rekeyed", new Case(rekey.formatted("b"), rekey.formatted("c")),
                "renamed",
                        new Case(
                                "ALTER TABLE # RENAME TO aside; CREATE TABLE # ()",
                                "DROP TABLE #; ALTER TABLE aside RENAME TO #"),
                "narrowed", new Case("ALTER TABLE # DROP c", "DROP TABLE #"),
                "sound",
                        new Case(
                                "",
                                "ALTER TABLE # RENAME c TO x; ALTER TABLE # RENAME b TO c; " + rekey.formatted("x")));
        cases.keySet()
                .forEach(name -> rig.sql(
                        "CREATE TABLE # (id int PRIMARY KEY, b int NOT NULL, c int); INSERT INTO # VALUES (1, 2, 3)"
                                .replace("#", name)));
        rig.sql("CREATE TABLE other (id int)");
        rig.start();
        rig.sql("ALTER TABLE sound ADD e int", "ALTER TABLE swapped SET (fillfactor = 90)");
        rig.settled();
        rig.stopCaptureButKeepItsDisk();
        cases.forEach((name, it) -> rig.unannounced(it.unseen().replace("#", name)));
        rig.sql("INSERT INTO other VALUES (1)");
        long inserted = rig.endOfLog();
        cases.forEach((name, it) -> rig.sql(it.later().replace("#", name)));
        rig.expectRepairs();
        rig.startCapture();
        rig.assertMirrored();

        assertThat(readableAt(inserted)).containsExactlyInAnyOrder("other", "sound");
    }

    @Test
    void unreadDdlIsNotBlamedForWhatAnotherEventTriggerRunsWithinIt() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE other (id int)", """
                CREATE FUNCTION follow() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF (SELECT relnatts FROM pg_class WHERE relname = 't') = 2 THEN ALTER TABLE public.t ADD third int; END IF;
                END $$; CREATE EVENT TRIGGER early ON ddl_command_end EXECUTE FUNCTION follow()""");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("INSERT INTO other VALUES (1)", "ALTER TABLE t ADD second int");
        rig.startCapture();

        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isEqualTo(id);
    }

    @Test
    void theDropOfATableDoesNotHideItsUnseenRewrite() {
        rig.sql(
                "CREATE TABLE gone (id int PRIMARY KEY, c int); INSERT INTO gone VALUES (1, 1); CREATE TABLE other (id int)");
        rig.sql("CREATE TABLE sound AS TABLE gone");
        rig.sql("CREATE SCHEMA old; CREATE TABLE old.swept AS TABLE gone; CREATE TABLE old.spared AS TABLE gone");
        rig.start();
        rig.stopCaptureButKeepItsDisk();
        rig.unannounced("ALTER TABLE gone ALTER c TYPE int USING c * 100");
        rig.unannounced("ALTER TABLE old.swept ALTER c TYPE int USING c * 100");
        rig.sql("INSERT INTO other VALUES (1)");
        long inserted = rig.endOfLog();
        rig.sql("DROP TABLE IF EXISTS sound, public.gone", "DROP SCHEMA old CASCADE");
        rig.startCapture();
        rig.assertMirrored();

        assertThat(readableAt(inserted)).containsExactlyInAnyOrder("other", "sound", "spared");
    }

    @Test
    void unreadDdlIsNotBlamedOnceAStatementWithoutANoticeHasWrittenTheSameRowOfTheCatalog() {
        String filled = "ALTER TABLE # ADD d int NOT NULL DEFAULT 5; ALTER TABLE # ALTER d DROP DEFAULT";
        String dropFunction = "DROP FUNCTION #_f CASCADE";
        Map<String, List<String>> cases = Map.of(
                "vacuumed", List.of(filled, "VACUUM FULL #"),
                "clustered", List.of(filled, "CLUSTER # USING #_pkey"),
                "added", List.of("ALTER TABLE # ADD d int", "ALTER TABLE # ALTER d SET DEFAULT #_f()", dropFunction),
                "retyped", List.of("ALTER TABLE # ALTER c TYPE bigint, ALTER c SET DEFAULT #_f()", dropFunction),
                "saved", List.of("BEGIN; SAVEPOINT s; " + filled + "; COMMIT", "VACUUM FULL #"),
                "granted", List.of(filled, "BEGIN; SAVEPOINT s; GRANT SELECT (d) ON # TO PUBLIC; COMMIT"),
                // PostgreSQL numbers all labels anew once there is no room between two.
                "labelled", List.of("ALTER TYPE mood RENAME VALUE 'calm' TO 'serene'", """
                        DO $$ BEGIN FOR n IN 1..30 LOOP
                          EXECUTE format('ALTER TYPE mood ADD VALUE %L AFTER %L', n, 'serene');
                        END LOOP; EXCEPTION WHEN duplicate_object THEN NULL; END $$"""));
        rig.sql("CREATE TABLE other (id int); CREATE TYPE mood AS ENUM ('first', 'second', 'calm', 'wild')");
        rig.sql("ALTER TYPE mood ADD VALUE 'zeroth' BEFORE 'first'");
        cases.keySet().forEach(name -> rig.sql("""
                CREATE TABLE # (id int PRIMARY KEY, c int); INSERT INTO # VALUES (1, 2);
                CREATE FUNCTION #_f() RETURNS int RETURN 1""".replace("#", name)));
        rig.sql("ALTER TABLE labelled ADD m mood; UPDATE labelled SET m = 'calm'");
        rig.start();
        Snapshot before = rig.settled();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("INSERT INTO other VALUES (1)");
        cases.forEach((name, statements) -> statements.forEach(it -> rig.sql(it.replace("#", name))));
        rig.startCapture();
        Snapshot after = rig.assertMirrored();

        assertThat(cases.keySet())
                .as("tables that were copied again")
                .filteredOn(name -> MirrorRig.table(after, name).id()
                        != MirrorRig.table(before, name).id())
                .isEmpty();
    }

    private List<String> readableAt(long placeInLog) {
        Snapshot then = rig.at(placeInLog);
        return then.tables().stream()
                .filter(table -> MirrorRig.isReadable(then, table))
                .map(TableSchema::name)
                .toList();
    }

    @Test
    void aRowOfAPartitionThatWasNeverAnnouncedStopsItsTableAtThatCommit() {
        rig.sql(PARTED);
        rig.start();
        rig.stopCaptureButKeepItsDisk();
        rig.unannounced("CREATE TABLE p2 PARTITION OF p DEFAULT");
        rig.sql("INSERT INTO p VALUES (1001, 0)");
        long inserted = rig.endOfLog();
        rig.expectRepairs();
        rig.startCapture();
        Eventually.until("the row has arrived", () -> rig.contents().get("p").size() == 3);

        Snapshot then = rig.at(inserted);
        assertThat(MirrorRig.isReadable(then, MirrorRig.table(then, "p"))).isFalse();
    }
}
