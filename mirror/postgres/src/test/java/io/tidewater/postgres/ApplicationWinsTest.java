package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Updates, migrations and backups work as they do without a mirror. Where both cannot be had, the table leaves the mirror. */
@Slow
class ApplicationWinsTest extends OnEachVersion {
    private static final String KEYED = """
            CREATE TABLE # (id int PRIMARY KEY, v int NOT NULL); CREATE UNIQUE INDEX #_wide ON # (v, id);
            ALTER TABLE # REPLICA IDENTITY USING INDEX #_wide; INSERT INTO # VALUES (1, 1)""";

    private static final String INDEXED = """
            CREATE TABLE # (id int NOT NULL UNIQUE, v int); ALTER TABLE # REPLICA IDENTITY USING INDEX #_id_key;
            INSERT INTO # VALUES (1, 1)""";

    @Test
    void updatesGoOnOnceTheIdentitysIndexIsDropped() {
        rig.sql(KEYED.replace("#", "a"), KEYED.replace("#", "b"));
        rig.start();
        rig.sql("DROP INDEX a_wide; UPDATE a SET v = 2", "DROP INDEX CONCURRENTLY b_wide", "UPDATE b SET id = 2");
        rig.assertMirrored();
    }

    @Test
    void aFullIdentityThatTheOwnerChoosesOverTheMirrorsIsKept() throws IOException {
        String full =
                "SELECT relname FROM pg_class WHERE relreplident = 'f' AND relnamespace = 'public'::regnamespace ORDER BY 1";
        rig.sql("CREATE TABLE early AS SELECT 1 AS id, 1 AS v; CREATE TABLE plain AS TABLE early");
        rig.start();
        rig.sql(
                "ALTER TABLE plain ALTER v SET NOT NULL; alter table only public.early replica identity full",
                "CREATE TABLE keyed AS TABLE early; ALTER TABLE keyed REPLICA IDENTITY FULL",
                "ALTER TABLE keyed ADD PRIMARY KEY (id)",
                "CREATE TABLE tree (LIKE early) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF tree DEFAULT",
                "DO $$ BEGIN EXECUTE 'ALTER TABLE leaf ALTER v SET DEFAULT 0, REPLICA IDENTITY FULL'; END $$",
                "CREATE TABLE undone AS TABLE early; ALTER TABLE undone REPLICA IDENTITY FULL; ALTER TABLE undone REPLICA IDENTITY DEFAULT",
                "CREATE PUBLICATION own FOR TABLE early, keyed WHERE (v > 0)",
                "UPDATE keyed SET v = 2; UPDATE undone SET v = 2");
        rig.assertMirrored();
        assertThat(rig.query(full)).containsExactly("early", "keyed", "leaf", "plain", "undone");

        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        assertThat(rig.query(full)).containsExactly("early", "keyed", "leaf");
        rig.sql("UPDATE early SET v = 3");
    }

    @Test
    void updatesGoOnWhileItIsDroppedConcurrently() throws SQLException {
        rig.sql(KEYED.replace("#", "t"));
        rig.start();
        try (Connection reader = rig.connect()) {
            reader.createStatement().execute("BEGIN; TABLE t");
            var dropping = CompletableFuture.runAsync(
                    () -> postgres.client("psql", "-X", "-c", "DROP INDEX CONCURRENTLY t_wide", rig.url()));
            try {
                Eventually.until("the drop waits for the reader, or has capture do so", () -> {
                    rig.sql("UPDATE t SET v = v + 1");
                    return !rig.query("SELECT 1 FROM pg_index WHERE NOT indisvalid")
                                    .isEmpty()
                            || rig.problems().toString().contains("public.t");
                });
                rig.sql("UPDATE t SET v = v + 1");
            } finally {
                reader.createStatement().execute("COMMIT");
            }
            Eventually.until("the index is gone", () -> {
                rig.sql("UPDATE t SET id = id + 1");
                return dropping.isDone();
            });
            dropping.join();
        }
        assertThat(rig.query("SELECT relreplident FROM pg_class WHERE relname = 't'"))
                .containsExactly("d");
        rig.assertMirrored();
    }

    @Test
    void aPausedCaptureDoesNotKeepTheDropOfAnIdentityWaiting() throws SQLException {
        rig.sql(KEYED.replace("#", "t"));
        rig.start();
        rig.stopCaptureButKeepItsDisk();
        // All that PostgreSQL sees of a paused node: its slot is in use, and nothing is asked.
        String name = SourceDatabase.of(rig.config()).name();
        try (Connection paused = rig.connect()) {
            paused.createStatement()
                    .execute("SELECT pg_create_physical_replication_slot('%s_1', true, true)".formatted(name));
            assertThatThrownBy(() -> rig.sql("SET statement_timeout = '30s'", "DROP INDEX CONCURRENTLY t_wide"))
                    .hasMessageContaining("Tidewater is not running");
        }
        rig.startCapture();
        rig.sql("UPDATE t SET v = 2");
        rig.assertMirrored();
    }

    @Test
    void aTableWithoutAKeyTakesUpdatesAfterAMoveToVersion18(@TempDir Path folder) throws IOException, SQLException {
        assumeTrue(version < 18);
        rig.sql("CREATE TABLE t (a int, b int GENERATED ALWAYS AS (a + 1) STORED); INSERT INTO t VALUES (1)");
        rig.start();
        String dump = folder.resolve("dump").toString();
        postgres.client("pg_dump", "-Fc", "-f", dump, rig.url());
        try (TestPostgres newer = TestPostgres.start(18);
                Connection application = newer.connect("postgres")) {
            newer.client("pg_restore", "-d", newer.url("postgres"), dump);

            assertThatCode(() -> application.createStatement().execute("UPDATE t SET a = 2"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void pgUpgradeStopsAtItsCheckOnlyWhereUpdatesWouldFailAfterIt(@TempDir Path folder) throws Exception {
        assumeTrue(version < 18);
        try (TestPostgres older = TestPostgres.start(version);
                TestPostgres newer = TestPostgres.start(18);
                var mirrored = new MirrorRig(older, folder)) {
            mirrored.sql("CREATE TABLE keyed (a int PRIMARY KEY, b int GENERATED ALWAYS AS (a + 1) STORED)");
            mirrored.start();
            mirrored.stopCapture();
            String blocker = "SELECT relname FROM pg_class WHERE relname = 'uninstall_before_pg_upgrade'";
            assertThat(mirrored.query(blocker)).isEmpty();

            mirrored.sql("CREATE TABLE keyless (LIKE keyed INCLUDING GENERATED)");
            older.stop();
            newer.stop();

            assertThatThrownBy(() -> newer.checkUpgradeFrom(older)).hasMessageContaining("reg* data types");
            older.start();
        }
    }

    @Test
    void whileCaptureIsDownTheDropOfAnIdentityIsRefusedWithItsRemedy() {
        rig.sql(KEYED.replace("#", "t"));
        rig.start();
        rig.stopCaptureButKeepItsDisk();

        assertThatThrownBy(() -> rig.sql("DROP INDEX CONCURRENTLY t_wide"))
                .rootCause()
                .hasMessageContaining("ALTER TABLE public.t REPLICA IDENTITY DEFAULT");

        rig.sql(
                "UPDATE t SET v = 2",
                "ALTER TABLE t REPLICA IDENTITY DEFAULT",
                "DROP INDEX CONCURRENTLY t_wide",
                "UPDATE t SET v = 3");
        rig.startCapture();
        rig.assertMirrored();
    }

    @Test
    void aTableLeavesTheMirrorRatherThanBreakAnotherPublication() {
        rig.sql(INDEXED.replace("#", "listed"), INDEXED.replace("#", "computed"));
        rig.start();
        rig.sql(
                "CREATE PUBLICATION partner FOR TABLE listed (id); UPDATE listed SET v = 2",
                "CREATE PUBLICATION plain FOR TABLE computed",
                "ALTER TABLE computed ADD twice int GENERATED ALWAYS AS (2 * v) STORED; UPDATE computed SET v = 2");
        rig.awaitProblem("public.listed is in need of REPLICA IDENTITY FULL, under which its column list");
        assertThat(rig.contents()).isEqualTo(version >= 18 ? Map.of() : Map.of("computed", List.of("1|2")));

        rig.sql("ALTER TABLE listed ADD PRIMARY KEY (id); UPDATE listed SET v = 3");
        Eventually.until(
                "it is back", () -> List.of("1|3").equals(rig.contents().get("listed")));
    }

    @Test
    void anIdentitysIndexIsKnownUnderANewName() throws IOException {
        rig.sql(INDEXED.replace("#", "listed"), INDEXED.replace("#", "t"));
        rig.start();
        rig.sql(
                "ALTER INDEX listed_id_key RENAME TO listed_key",
                "CREATE PUBLICATION partner FOR TABLE listed (id); UPDATE listed SET v = 2",
                "REINDEX INDEX CONCURRENTLY t_id_key",
                "ALTER TABLE t RENAME CONSTRAINT t_id_key TO t_key");
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        assertThat(rig.query("SELECT indexrelid::regclass FROM pg_index WHERE indisreplident"))
                .containsExactly("listed_key", "t_key");
    }

    @Test
    void updatesGoOnIfItsIndexIsDroppedWithDeferredChecksToCome() throws IOException {
        rig.sql(
                KEYED.replace("#", "t"),
                "CREATE TABLE ids (id int PRIMARY KEY); INSERT INTO ids VALUES (1), (2)",
                "ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES ids INITIALLY DEFERRED");
        rig.start();
        rig.stopCapture();
        rig.sql("INSERT INTO t VALUES (2, 2); DROP INDEX t_wide; UPDATE t SET v = 3");
        long updated = rig.endOfLog();
        rig.startCapture();
        rig.assertMirrored();
        Snapshot then = rig.at(updated);
        assertThat(MirrorRig.isReadable(then, MirrorRig.table(then, "t")))
                .as("it is served without the update")
                .isFalse();
    }

    @Test
    void aTableLeavesTheMirrorRatherThanStopItsSubscription(@TempDir Path folder) throws Exception {
        try (var publisher = new MirrorRig(postgres, folder)) {
            publisher.sql(
                    INDEXED.replace("#", "t"),
                    "CREATE PUBLICATION feed FOR TABLE t",
                    "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
            rig.sql(INDEXED.replace("#", "t"));
            rig.start();
            rig.sql(
                    "CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION feed WITH (create_slot = false, copy_data = false)"
                            .formatted(publisher.url()));
            try {
                assertThatThrownBy(() -> Readiness.check(rig.config()))
                        .hasMessageContainingAll("public.t", "the subscription that fills it would stop");
                publisher.sql("UPDATE t SET v = 2");
                Eventually.until(
                        "the update arrives", () -> rig.query("SELECT v FROM t").equals(List.of("2")));
                assertThat(rig.contents()).isEmpty();
            } finally {
                rig.sql("DROP SUBSCRIPTION feed");
            }
        }
    }

    @Test
    void ddlOnAPartitionDoesNotWaitForItsSiblings() throws SQLException {
        rig.sql("""
                CREATE TABLE p (id int PRIMARY KEY, v int) PARTITION BY LIST (id);
                CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)""");
        Roles.create(rig);
        rig.sql("ALTER TABLE p OWNER TO owner; ALTER TABLE p1 OWNER TO owner; ALTER TABLE p2 OWNER TO owner");
        Roles.install(rig, false);
        rig.start();
        try (Connection upkeep = rig.connect()) {
            upkeep.createStatement().execute("BEGIN; TRUNCATE p1");
            rig.sql(
                    "SET lock_timeout = '5s'; ALTER TABLE p2 SET (fillfactor = 90); INSERT INTO p VALUES (2, 2)",
                    "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE p2 SET (fillfactor = 80); COMMIT");
        }
        rig.assertMirrored();
    }

    @Test
    void ddlThatBringsATableIntoTheMirrorDoesNotWaitForItsOtherPartitions() throws SQLException {
        rig.sql("""
                CREATE TABLE p (id int) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
                CREATE UNLOGGED TABLE p2 PARTITION OF p FOR VALUES IN (2)""");
        rig.start();
        try (Connection writer = rig.connect()) {
            writer.createStatement().execute("BEGIN; INSERT INTO p1 VALUES (1)");
            rig.sql("SET lock_timeout = '5s'; ALTER TABLE p2 SET LOGGED", "INSERT INTO p VALUES (2)");
            writer.createStatement().execute("UPDATE p1 SET id = 1; COMMIT");
        }
        rig.assertMirrored();
        rig.sql("DELETE FROM p1");
        rig.assertMirrored();
    }

    @Test
    void aBackupRestoresOnceTheRoleIsNoSuperuser(@TempDir Path folder) throws Exception {
        Roles.install(rig, false);
        Roles.as(rig, "owner", "CREATE TABLE t AS SELECT 1 AS id");
        String dump = folder.resolve("dump").toString();
        postgres.client("pg_dump", "-Fc", "-f", dump, rig.url());
        try (var copy = new MirrorRig(postgres, folder)) {
            postgres.client("pg_restore", "--single-transaction", "-d", copy.url(), dump);
            assertThat(copy.query("TABLE t")).containsExactly("1");
        }
    }

    @Test
    void aTableWhoseOwnerGaveUpWritingIsMirrored() {
        Roles.create(rig);
        Roles.as(
                rig,
                "owner",
                "CREATE TABLE ledger AS SELECT 1 AS id; REVOKE UPDATE, DELETE, TRUNCATE, TRIGGER ON ledger FROM owner");
        List<String> privileges = rig.query("SELECT relacl FROM pg_class WHERE relname = 'ledger'");
        Roles.install(rig, false);
        rig.start();
        Roles.as(
                rig,
                "owner",
                "ALTER DEFAULT PRIVILEGES REVOKE UPDATE, DELETE, TRUNCATE, TRIGGER ON TABLES FROM owner",
                "CREATE TABLE journal (id int); INSERT INTO journal VALUES (1); INSERT INTO ledger VALUES (2)");
        rig.assertMirrored();
        assertThat(rig.query("SELECT DISTINCT relacl::text FROM pg_class WHERE relname IN ('ledger', 'journal')"))
                .isEqualTo(privileges);
        Roles.as(rig, "owner", "REVOKE SELECT ON ledger FROM owner"); // Uninstalling must still get at it.
    }

    @Test
    void anOwnerWhoIsTheMirrorsRoleKeepsItsPrivilegesOnColumns() {
        Roles.install(rig, false);
        Roles.as(
                rig,
                "mirror",
                "CREATE UNLOGGED TABLE ledger (id int PRIMARY KEY, note text); INSERT INTO ledger VALUES (1)",
                "REVOKE UPDATE ON ledger FROM mirror; GRANT UPDATE (note) ON ledger TO mirror",
                "ALTER TABLE ledger SET LOGGED",
                "UPDATE ledger SET note = 'paid'");
        assertThat(rig.query("SELECT has_column_privilege('mirror', 'ledger', 'id', 'UPDATE')"))
                .containsExactly("f");
        rig.start();
        rig.assertMirrored();
    }

    @Test
    void aMigrationCanCreateATablesTriggersAgain() {
        Roles.install(rig, true);
        Roles.as(rig, "owner", "CREATE TABLE docs (id int); CREATE TABLE shadow (LIKE docs)");
        rig.start();
        Roles.as(rig, "owner", """
                DO $$
                DECLARE guard record;
                BEGIN
                  SELECT tgname, pg_get_triggerdef(oid) AS definition INTO guard FROM pg_trigger WHERE tgrelid = 'docs'::regclass;
                  ALTER TABLE docs RENAME TO docs_old; ALTER TABLE shadow RENAME TO docs;
                  EXECUTE guard.definition;
                  EXECUTE format('DROP TRIGGER %I ON docs', guard.tgname);
                  EXECUTE guard.definition;
                END $$""", "INSERT INTO docs VALUES (1)");
        rig.assertMirrored();
        assertThat(rig.query("SELECT tgrelid::regclass, tgenabled FROM pg_trigger WHERE tgname ~ '_guard'"))
                .containsExactly("docs_old|A", "docs|A");
    }

    @Test
    void aTableWithDeferredChecksCanBeRenamedIntoTheMirror() {
        rig.sql("CREATE TABLE docs (id int PRIMARY KEY); INSERT INTO docs VALUES (1)");
        rig.set("source.tables", "docs,keyed,bag");
        rig.start();
        rig.sql(
                "CREATE TABLE new_keyed (id int PRIMARY KEY REFERENCES docs INITIALLY DEFERRED)",
                "CREATE TABLE new_bag (id int REFERENCES docs INITIALLY DEFERRED)",
                "INSERT INTO new_keyed VALUES (1); ALTER TABLE new_keyed RENAME TO keyed",
                "INSERT INTO new_bag VALUES (1); ALTER TABLE new_bag RENAME TO bag; UPDATE bag SET id = 1");
        rig.assertMirrored();
        Eventually.until(
                "all are guarded",
                () -> rig.query("SELECT 1 FROM pg_trigger WHERE tgname ~ '_guard' AND tgenabled = 'A'")
                                .size()
                        == 3);
    }

    @Test
    void aTableCanBeUnloggedForAStrangerAndBehindAComment() {
        Roles.install(rig, true);
        Roles.as(rig, "owner", """
                CREATE TABLE a (id int); CREATE TABLE b (id int);
                CREATE FUNCTION load() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN ALTER TABLE a SET UNLOGGED; END'""");
        rig.sql("CREATE SCHEMA AUTHORIZATION owner");
        rig.start();
        Roles.as(rig, "stranger", "SELECT load()");
        Roles.as(rig, "owner", "CREATE TABLE owner.c (id int); ALTER TABLE c SET UNLOGGED");
        Roles.as(rig, "owner", "ALTER TABLE /* nightly */ b -- load\n SET UNLOGGED");
        assertThat(rig.contents()).isEmpty();
    }

    @Test
    void aTableCanBeUnloggedHoweverThatIsSpelled() {
        rig.sql("CREATE TABLE t (id int)");
        rig.start();
        for (String words : List.of(
                " t SET (fillfactor = 50),SET",
                " public . t SET",
                " %s.public.t SET"
                        .formatted(rig.query("SELECT current_database()").getFirst()),
                "\"t\"SET",
                " ONLY (t) SET",
                " t /* a /* b */ ; */ SET",
                " t /* -- /* ; /* ; */ */ ; */ SET",
                " t ALTER id SET DEFAULT length($$;$$ || $a$ it's; $1 $a$ || ';'), SET",
                " t ALTER id SET DEFAULT length(E'\\';' || ';'), SET",
                " t ADD \"a;b\" int, ADD \"it's; --\" text DEFAULT ';', SET",
                " t ALTER id SET DEFAULT length(';'), SET")) {
            rig.sql("ALTER TABLE%s UNLOGGED".formatted(words), "ALTER TABLE t SET LOGGED; INSERT INTO t VALUES (1)");
            rig.assertMirrored();
        }
        rig.sql(
                "DO $x$ BEGIN ALTER TABLE t ADD \"c;\" text DEFAULT $$;$$, SET UNLOGGED; END $x$",
                "ALTER TABLE t SET LOGGED");
        rig.assertMirrored();
        // Outside ASCII, any character may be part of a name.
        rig.sql("ALTER TABLE t RENAME TO €t€", "ALTER TABLE €t€ SET UNLOGGED");
        assertThat(rig.contents()).isEmpty();
    }

    @Test
    void aTransactionCanTurnReadOnlyAfterAGrant() {
        rig.set("source.audit_interval", "1h");
        rig.sql(
                "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, m mood); INSERT INTO t VALUES (1, 'calm')");
        rig.start();
        for (String ddl : List.of(
                "GRANT SELECT (id) ON t TO PUBLIC",
                "ALTER TYPE mood RENAME VALUE 'calm' TO 'serene'",
                "CREATE TABLE u (m mood)")) {
            rig.sql("BEGIN; %s; SET TRANSACTION READ ONLY; COMMIT".formatted(ddl));
        }
        Eventually.until(
                "the grant has arrived",
                () -> MirrorRig.table(rig.settled(), "t")
                        .attributes()
                        .get("restricted")
                        .isPresent());
        rig.assertMirrored();
    }

    @Test
    void ddlUnderAnOldSnapshotWorksOnATableThatAnotherHasAltered() throws SQLException {
        rig.sql("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)");
        rig.start();
        for (String change : List.of("a ADD y int", "b RENAME TO c")) {
            try (Connection old = rig.connect()) {
                old.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
                rig.sql("ALTER TABLE %s ADD x int".formatted(change.charAt(0)));
                old.createStatement().execute("ALTER TABLE %s; COMMIT".formatted(change));
            }
        }
        rig.assertMirrored();
    }

    @Test
    void ddlUnderAnOldSnapshotWorksWhateverItSeesTwiceOrNotAtAll() throws SQLException {
        record Overlap(String setup, String meanwhile, String old) {}
        String parted = "CREATE TABLE p# (id int) PARTITION BY LIST (id); CREATE TABLE q# PARTITION OF p# DEFAULT";
        String table = "CREATE TABLE t# (id int PRIMARY KEY)";
        String typed = "CREATE TYPE e# AS ENUM ('a'); CREATE TABLE t# (e e#); CREATE VIEW v# AS TABLE t#";
        String indexed = table + "; CREATE UNIQUE INDEX i# ON t# (id); ALTER TABLE t# REPLICA IDENTITY USING INDEX i#";
        List<Overlap> overlaps = List.of(
                new Overlap(parted, "ALTER TABLE q# RENAME TO r#", "ALTER TABLE p# ADD n int"),
                new Overlap(parted, "ALTER TABLE p# DETACH PARTITION q#", "ALTER TABLE q# SET UNLOGGED"),
                new Overlap("SELECT", table, "ALTER TABLE t# SET UNLOGGED"),
                new Overlap(table, "ALTER TABLE t# RENAME TO u#", "ALTER TABLE u# SET UNLOGGED"),
                new Overlap(table, "ALTER TABLE t# SET UNLOGGED", "ALTER TABLE t# SET UNLOGGED"),
                new Overlap(typed, "GRANT SELECT ON v# TO PUBLIC", "ALTER VIEW v# RENAME TO w#"),
                new Overlap(typed, "ALTER TYPE e# RENAME TO f#", "ALTER TYPE f# RENAME TO g#"),
                new Overlap(typed, "DROP TABLE t# CASCADE", "ALTER TYPE e# ADD VALUE 'b'"),
                new Overlap(typed, "DROP TABLE t# CASCADE", "ALTER TYPE e# RENAME TO f#"),
                new Overlap(
                        indexed,
                        "ALTER INDEX i# RENAME TO j#",
                        "ALTER INDEX j# RENAME TO k#; ALTER TABLE t# ADD n int"),
                new Overlap(table, "ALTER INDEX t#_pkey RENAME TO j#", "ALTER TABLE t# RENAME CONSTRAINT j# TO k#"),
                new Overlap(
                        table,
                        "DO $$ BEGIN EXECUTE (SELECT format('ALTER TRIGGER %I ON t# RENAME TO g', tgname) FROM pg_trigger WHERE tgrelid = 't#'::regclass); END $$",
                        "ALTER TABLE t# DISABLE TRIGGER g"),
                new Overlap(
                        parted,
                        "ALTER TABLE p# DETACH PARTITION q#; CREATE TABLE r# PARTITION OF p# DEFAULT PARTITION BY LIST (id)",
                        "DROP TABLE r#; ALTER TABLE p# ATTACH PARTITION q# DEFAULT"));
        rig.start();
        for (Overlap overlap : overlaps) {
            UnaryOperator<String> own = text -> text.replace("#", Integer.toString(overlaps.indexOf(overlap)));
            rig.sql(own.apply(overlap.setup()));
            try (Connection old = rig.connect()) {
                old.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
                rig.sql(own.apply(overlap.meanwhile()));
                assertThatCode(() -> old.createStatement().execute(own.apply(overlap.old()) + "; COMMIT"))
                        .as("%s", overlap)
                        .doesNotThrowAnyException();
            }
        }
        rig.assertMirrored();
    }

    @Test
    void updatesGoOnAfterDdlUnderAnOldSnapshotHasTakenTheIdentityAway() throws SQLException {
        Map<String, String> changes = Map.of(
                "keyless", "ALTER TABLE keyless DROP CONSTRAINT keyless_pkey",
                "nothing", "ALTER TABLE nothing REPLICA IDENTITY NOTHING",
                "parted", "ALTER TABLE part REPLICA IDENTITY NOTHING");
        rig.sql("""
                CREATE TABLE keyless (id int PRIMARY KEY, v int); CREATE TABLE nothing (LIKE keyless INCLUDING ALL);
                CREATE TABLE parted (LIKE keyless INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT""");
        changes.keySet().forEach(table -> rig.sql("INSERT INTO %s VALUES (1, 1)".formatted(table)));
        rig.start();
        rig.stopCaptureButKeepItsDisk();
        for (Map.Entry<String, String> change : changes.entrySet()) {
            String update = "UPDATE %s SET v = v + 1".formatted(change.getKey());
            try (Connection old = rig.connect()) {
                old.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
                rig.sql("GRANT SELECT ON %s TO PUBLIC".formatted(change.getKey()));
                old.createStatement().execute("%s; %s; COMMIT".formatted(change.getValue(), update));
            }
            rig.sql(update);
        }
        rig.startCapture();
        rig.assertMirrored();
        changes.keySet().forEach(table -> rig.sql("UPDATE %s SET id = 2".formatted(table)));
        rig.assertMirrored();
    }

    @Test
    void aTableWithAVirtualColumnLeavesTheMirrorWhileItsIdentityIsFull() throws SQLException {
        assumeTrue(version >= 18);
        String key = "ALTER TABLE # ADD PRIMARY KEY (id);";
        String column = "ALTER TABLE # ADD g int GENERATED ALWAYS AS (id * 2) VIRTUAL;";
        String full = "ALTER TABLE # REPLICA IDENTITY FULL;";
        Map<String, String> orders = Map.of(
                "full_last", key + column + full, "column_last", key + full + column, "key_last", column + full + key);
        List<String> tables = List.of("full_last", "column_last", "key_last", "stale", "parted", "kept");
        for (String table : tables) {
            rig.sql(table.equals("parted") ? """
                    CREATE TABLE parted (id int, v int) PARTITION BY LIST (id);
                    CREATE TABLE part PARTITION OF parted DEFAULT""" : "CREATE TABLE %s (id int, v int)".formatted(table));
            rig.sql("INSERT INTO %s VALUES (1, 1)".formatted(table));
        }
        rig.sql((key + column).replace("#", "stale"), (key + column).replace("#", "parted"));
        rig.start();
        String update = "UPDATE # SET v = v + 1";
        orders.forEach((table, order) -> rig.sql((order + update).replace("#", table)));
        rig.sql(full.replace("#", "part") + update.replace("#", "parted"));
        try (Connection old = rig.connect()) {
            old.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.sql("GRANT SELECT ON stale TO PUBLIC");
            old.createStatement().execute((full + update + "; COMMIT").replace("#", "stale"));
        }
        // This one's FULL is the mirror's, which it no longer needs.
        rig.sql("ALTER TABLE kept ADD PRIMARY KEY (id), ADD g int GENERATED ALWAYS AS (id * 2) VIRTUAL");
        for (String table : tables.subList(0, 5)) {
            rig.awaitProblem("public.%s is in need of a replica identity other than FULL".formatted(table));
        }
        tables.forEach(table -> rig.sql(update.replace("#", table)));
        assertThat(rig.contents()).containsOnlyKeys("kept");
        for (String table : List.of("full_last", "column_last", "key_last", "stale", "part")) {
            rig.sql("ALTER TABLE %s REPLICA IDENTITY DEFAULT".formatted(table));
        }
        tables.forEach(table -> rig.sql("UPDATE %s SET id = 2".formatted(table)));
        tables.forEach(table -> rig.sql("ALTER TABLE %s DROP g".formatted(table)));
        rig.assertMirrored();
    }

    @Test
    void aTableThatLeavesTheRolesReachIsLetGoOrNamed() throws IOException {
        Roles.install(rig, false);
        Roles.as(
                rig,
                "owner",
                "CREATE TABLE moved (id int PRIMARY KEY); CREATE TABLE given (id int); CREATE TABLE stays (id int)");
        rig.start();
        rig.sql(
                "CREATE SCHEMA archive; ALTER TABLE given OWNER TO stranger",
                "ALTER TABLE moved SET SCHEMA archive; ALTER TABLE archive.moved DROP CONSTRAINT moved_pkey; UPDATE archive.moved SET id = 2",
                "INSERT INTO stays VALUES (1)");
        assertThat(rig.contents()).isEqualTo(Map.of("stays", List.of("1")));
        rig.stopCapture();
        List<String> said = new ArrayList<>();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, said::add);
        }
        assertThat(said).anyMatch(it -> it.endsWith("ALTER TABLE public.given REPLICA IDENTITY DEFAULT;"));
    }
}
