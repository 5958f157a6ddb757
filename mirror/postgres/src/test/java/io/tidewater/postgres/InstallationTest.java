package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Dependents;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.postgres.slot.SlotLease;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SourceNames;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Tidewater does to the database. */
@Slow
class InstallationTest extends OnEachVersion {
    private static final String WAITING =
            "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'";

    @Test
    void aNewClusterKeyLosesNoUnreadDdl() throws IOException {
        rig.sql("CREATE TABLE t AS SELECT 1 AS id");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();
        rig.stopCapture();
        rig.changeClusterKey();
        rig.sql("ALTER TABLE t RENAME TO u");
        long renamed = rig.endOfLog();
        rig.startCapture();

        rig.assertMirrored();
        assertThat(MirrorRig.table(rig.at(renamed), "u").id()).isEqualTo(id);
        rig.sql("ALTER TABLE u ADD n int DEFAULT 2");
        assertThat(MirrorRig.table(rig.assertMirrored(), "u").id()).isEqualTo(id);
    }

    private static final String FOOTPRINT = """
            SELECT nspname::text FROM pg_namespace WHERE nspname !~ '^pg_' UNION ALL SELECT pubname FROM pg_publication
            UNION ALL SELECT evtname FROM pg_event_trigger UNION ALL SELECT tgname FROM pg_trigger WHERE NOT tgisinternal
            UNION ALL SELECT slot_name FROM pg_replication_slots
            UNION ALL SELECT concat(relname, relreplident) FROM pg_class WHERE relnamespace = 'public'::regnamespace""";

    @Test
    void aDumpIsRestoredWithoutAnythingThatWasInstalled(@TempDir Path folder) throws IOException, SQLException {
        rig.sql("""
                CREATE TABLE keyed (id int PRIMARY KEY, pin text); CREATE TABLE parted (n int) PARTITION BY LIST (n);
                CREATE TABLE part PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (1)""");
        rig.set("source.exclude_columns", "keyed.pin");
        rig.start();
        rig.settled();
        String dump = folder.resolve("dump").toString();
        Path list = folder.resolve("list");
        String copy = postgres.createDatabase();

        postgres.client("pg_dump", "-Fc", "-f", dump, rig.url());
        Files.write(
                list,
                postgres.client("pg_restore", "-l", dump)
                        .lines()
                        .filter(Pattern.compile("tidewater_[0-9a-f]{12}")
                                .asPredicate()
                                .negate())
                        .toList());
        postgres.client("pg_restore", "--exit-on-error", "-L", list.toString(), "-d", postgres.url(copy), dump);

        assertThat(postgres.client("pg_dump", postgres.url(copy)))
                .contains("CREATE TABLE public.keyed", "ATTACH PARTITION public.part")
                .doesNotContainIgnoringCase("tidewater");
    }

    @Test
    void thePrintedSqlInstallsWhatAnInstallDoesAndHasNoSecret() {
        String printed = Installation.printed(rig.config());
        String functions =
                "SELECT proname || md5(prosrc) FROM pg_proc WHERE pronamespace::regnamespace::text ^@ 'tidewater' AND prorettype <> 'jsonb'::regtype ORDER BY 1";

        rig.sql("BEGIN", "SET LOCAL search_path = pg_catalog", printed);
        List<String> installed = rig.query(functions);
        rig.sql("ROLLBACK");
        rig.install();

        assertThat(installed).isNotEmpty().isEqualTo(rig.query(functions));
        assertThat(printed).doesNotContain(SourceDatabase.of(rig.config()).messagePrefix());
    }

    @Test
    void theCheckSaysWhatAHostedServiceDoesOtherwise() {
        assertThat(Readiness.check(rig.config())).noneMatch(line -> line.contains("Neon"));
        rig.sql("CREATE ROLE neon_superuser");
        try {
            assertThat(Readiness.check(rig.config())).anyMatch(line -> line.contains("Neon has dropped a slot"));
        } finally {
            rig.sql("DROP ROLE neon_superuser");
        }
    }

    @Test
    void theCheckNamesTheBoundThatDecides() {
        assertThat(String.join("\n", Readiness.check(rig.config()))).contains("past source.max_backlog (32.0 GB");
        rig.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '256MB'", "SELECT pg_reload_conf()");
        try {
            Eventually.until(
                    "the setting is in force",
                    () -> rig.query("SHOW max_slot_wal_keep_size").contains("256MB"));

            assertThat(String.join("\n", Readiness.check(rig.config())))
                    .contains("past half of max_slot_wal_keep_size (128.0 MB");
            rig.set("source.max_backlog", "64MB");
            assertThat(String.join("\n", Readiness.check(rig.config()))).contains("past source.max_backlog (64.0 MB");
        } finally {
            rig.sql("ALTER SYSTEM RESET max_slot_wal_keep_size", "SELECT pg_reload_conf()");
        }
    }

    @Test
    void theCheckListsItsPlanAndUninstallingUndoesIt() throws IOException {
        rig.sql(
                "CREATE TABLE plain (id int PRIMARY KEY); CREATE TABLE keyless (id int); CREATE UNLOGGED TABLE cache (id int)",
                "CREATE TABLE indexed (id int NOT NULL UNIQUE, v text); ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_id_key");
        rig.set("source.exclude_columns", "indexed.v");
        List<String> before = rig.query(FOOTPRINT);
        assertThat(String.join("\n", Readiness.check(rig.config())))
                .contains(
                        "Mirrors public.indexed, public.keyless, public.plain.",
                        "old row of public.indexed, public.keyless.")
                .contains("public.cache (unlogged", "columns public.indexed.v.");
        assertThat(rig.query(FOOTPRINT)).isEqualTo(before);

        rig.start();
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            assertThat(Installation.uninstall(link, _ -> {})).isTrue();
            assertThat(Installation.uninstall(link, _ -> {})).isFalse();
        }
        rig.startCapture();
        rig.awaitProblem("is not set up for this mirror");
        assertThat(rig.query(FOOTPRINT)).isEqualTo(before);
    }

    @Test
    void uninstallingKeepsCaptureNodesOutOrRefuses() throws Exception {
        rig.sql("CREATE TABLE keyless (n int)");
        rig.start();
        rig.stopCapture();
        SourceDatabase database = SourceDatabase.of(rig.config());
        List<String> before = rig.query(FOOTPRINT);
        try (SourceConnection link = database.connect();
                Connection reader = rig.connect();
                var statement = reader.createStatement()) {
            try (var _ = SlotLease.take(database).orElseThrow()) {
                assertThatThrownBy(() -> Installation.uninstall(link, _ -> {})).hasMessageContaining("capture node");
            }
            assertThat(rig.query(FOOTPRINT)).isEqualTo(before);

            reader.setAutoCommit(false);
            statement.execute("LOCK keyless");
            List<Boolean> leased = new ArrayList<>();
            Installation.uninstall(link, _ -> {
                Optional<SlotLease> lease = SlotLease.take(database);
                lease.ifPresent(SlotLease::close);
                leased.add(lease.isPresent());
                assertThatCode(reader::rollback).doesNotThrowAnyException();
            });
            assertThat(leased).containsOnly(false);
        }
    }

    @Test
    void uninstallingGetsATableThatSlowReadersNeverLeaveFree() throws Exception {
        rig.sql("CREATE TABLE t (n int)");
        rig.start();
        rig.stopCapture();
        var done = new AtomicBoolean();
        var waits = new AtomicInteger();
        SourceDatabase database = SourceDatabase.of(rig.config());
        try (SourceConnection link = database.connect();
                SourceConnection reader = database.connect()) {
            // Readers that overlap let go only if new ones have been kept out for as long as one takes.
            reader.run("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0; TABLE public.t");
            CompletableFuture<Void> readers = CompletableFuture.runAsync(
                    () -> {
                        Eventually.until("a lock has waited", () -> done.get() || reader.test("""
                                SELECT EXISTS (SELECT FROM pg_locks
                                  WHERE relation = 'public.t'::regclass AND waitstart < clock_timestamp() - interval '700ms')"""));
                        reader.run("COMMIT");
                    },
                    Environment.SYSTEM.io());
            try {
                assertThat(Installation.uninstall(
                                link,
                                wait -> assertThat(waits.addAndGet(wait.contains("public.t") ? 1 : 0))
                                        .isLessThan(8)))
                        .isTrue();
            } finally {
                done.set(true);
                readers.join();
            }
        }
    }

    @Test
    void uninstallingDropsNothingOfTheApplications() {
        rig.start();
        String position = SourceDatabase.of(rig.config()).name() + ".current_position()";
        rig.sql("CREATE VIEW seen AS SELECT #; CREATE TABLE receipts (at bigint DEFAULT #)".replace("#", position));
        String stray = SourceDatabase.of(rig.config()).name() + ".stray";
        rig.sql("CREATE TABLE # AS SELECT 1; CREATE FUNCTION #() RETURNS int RETURN 1; CREATE DOMAIN #_id int"
                .replace("#", stray));
        List<String> before = rig.query(FOOTPRINT);
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            assertThatThrownBy(() -> Installation.uninstall(link, _ -> {}))
                    .hasMessageContainingAll(
                            "view public.seen",
                            "column at of table public.receipts",
                            "table " + stray,
                            "function " + stray,
                            "type " + stray + "_id");
        }
        assertThat(rig.query(FOOTPRINT)).isEqualTo(before);
        rig.sql("DROP VIEW seen; ALTER TABLE receipts ALTER at DROP DEFAULT; DROP TABLE " + stray);
        rig.sql("DROP FUNCTION #; DROP DOMAIN #_id".replace("#", stray));
    }

    @Test
    void uninstallingKeepsWhatHasAReleasedName() {
        rig.install();
        String mirror = SourceDatabase.of(rig.config()).name();
        rig.sql("CREATE FUNCTION #.tokens(int, int, int) RETURNS int RETURN 1; CREATE TABLE #.history ()"
                .replace("#", mirror));
        rig.install();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            assertThatThrownBy(() -> Dependents.requireNone(link))
                    .hasMessageContainingAll("tokens(integer,integer,integer)", "table " + mirror + ".history");
        }
        rig.sql("DROP FUNCTION #.tokens(int, int, int); DROP TABLE #.history".replace("#", mirror));
    }

    @Test
    void uninstallingRestoresTheIdentityOfATableThatAnExtensionHasAdopted() throws Exception {
        rig.sql("CREATE TABLE adopted (n int); CREATE EXTENSION citext");
        rig.start();
        rig.stopCapture();
        rig.sql("ALTER EXTENSION citext ADD TABLE adopted");
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        assertThat(rig.query("SELECT relreplident FROM pg_class WHERE relname = 'adopted'"))
                .containsExactly("d");
    }

    @Test
    void ddlThatRunsDuringAnUninstallSucceeds() {
        var done = new AtomicBoolean();
        List<CompletableFuture<Void>> sessions = Stream.generate(() -> CompletableFuture.runAsync(
                        () -> {
                            try (SourceConnection link =
                                    SourceDatabase.of(rig.config()).connect()) {
                                while (!done.get()) {
                                    link.run("CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 1");
                                }
                            }
                        },
                        Environment.SYSTEM.io()))
                .limit(3)
                .toList();
        try {
            for (int round = 0; round < 3; round++) {
                rig.install();
                try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
                    Installation.uninstall(link, _ -> {});
                }
            }
        } finally {
            done.set(true);
        }
        assertThatCode(() -> sessions.forEach(CompletableFuture::join)).doesNotThrowAnyException();
    }

    @Test
    void captureMirrorsNothingAfterAnUninstallThatDidNotEnd() throws Exception {
        rig.sql("CREATE TABLE users (id int PRIMARY KEY, password text); CREATE TABLE busy (id int)");
        rig.set("source.exclude_columns", "users.password");
        rig.set("source.allow_tables", "events_*");
        rig.start();
        rig.stopCapture();
        try (SourceConnection locker = SourceDatabase.of(rig.config()).connect();
                SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            locker.run("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0; LOCK public.busy");
            assertThatThrownBy(() -> Installation.uninstall(link, _ -> {
                        throw new CancellationException();
                    }))
                    .isInstanceOf(CancellationException.class);
        }

        rig.startCapture();

        rig.awaitProblem("Run `tidewater postgres install` first");
        assertThatCode(rig::install).doesNotThrowAnyException();
    }

    @Test
    void captureResumesAfterAnUninstallThatEndedInItsLastWait() throws Exception {
        rig.sql("CREATE TABLE t AS SELECT 1 n");
        rig.start();
        rig.stopCapture();
        try (var _ = new OpenSession(rig);
                SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            assertThatThrownBy(() -> Installation.uninstall(link, wait -> {
                        if (wait.contains("the transaction")) {
                            throw new CancellationException();
                        }
                    }))
                    .isInstanceOf(CancellationException.class);
        }
        rig.sql("UPDATE t SET n = 2");

        rig.startCapture();

        rig.assertMirrored();
    }

    @Test
    void theCheckNamesWhatIsMissing() {
        rig.set("source.exclude_columns", "users.pasword");
        assertThatThrownBy(() -> Readiness.check(rig.config())).hasMessageContaining("names 'users.pasword'");
        rig.sql("CREATE ROLE modest LOGIN");
        rig.set("source.url", rig.url().replace(TestPostgres.USER + "@", "modest@"));
        assertThatThrownBy(() -> Readiness.check(rig.config()))
                .hasMessageContainingAll(
                        "ALTER ROLE modest SUPERUSER", "ALTER ROLE modest REPLICATION", "GRANT CREATE ON DATABASE");
        rig.set("source.url", rig.url());
    }

    /** As on a managed service, whose administrator may create event triggers and is otherwise an ordinary role. */
    @Test
    void aRoleThatIsNoSuperuserMirrorsWhatItOwnsAndNamesTheRest() throws IOException {
        rig.sql(
                "CREATE ROLE keeper LOGIN REPLICATION SUPERUSER; CREATE ROLE shop; CREATE ROLE stranger",
                "GRANT CREATE ON SCHEMA public TO shop, stranger; SET ROLE shop",
                "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a'); CREATE TABLE fenced AS SELECT 1 AS id",
                "ALTER TABLE fenced ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; RESET ROLE",
                "GRANT CREATE ON DATABASE %s TO keeper"
                        .formatted(rig.query("SELECT current_database()").getFirst()));
        rig.set("source.url", rig.url().replace(TestPostgres.USER + "@", "keeper@"));
        List<String> before = rig.query(FOOTPRINT);
        rig.install();
        rig.sql("ALTER ROLE keeper NOSUPERUSER");
        assertThatThrownBy(() -> Readiness.check(rig.config()))
                .hasMessageContainingAll(
                        "public.t is out of reach without GRANT shop TO keeper.",
                        "public.fenced is out of reach without ALTER ROLE keeper BYPASSRLS; GRANT shop TO keeper.");

        rig.sql("GRANT shop TO keeper; ALTER ROLE keeper BYPASSRLS");
        assertThat(String.join(" ", Readiness.check(rig.config()))).contains("Mirrors public.fenced, public.t.");
        rig.start();
        rig.sql("SET ROLE shop; ALTER TABLE t ADD n int DEFAULT 2; UPDATE t SET v = 'b'; RESET ROLE");
        rig.assertMirrored();
        rig.assertDigestsMatch();

        rig.sql(
                "SET ROLE stranger; CREATE TABLE theirs AS SELECT 1 AS id; UPDATE theirs SET id = 2; RESET ROLE",
                "ALTER TABLE t OWNER TO stranger; UPDATE t SET v = 'c'");
        rig.awaitProblem("public.theirs is out of reach without GRANT stranger TO keeper.");
        assertThat(rig.contents()).containsOnlyKeys("fenced");
        rig.sql("GRANT stranger TO keeper");
        Eventually.until("both tables appear", () -> rig.contents().size() == 3);
        rig.assertMirrored();

        rig.sql("DROP TABLE theirs");
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        assertThat(rig.query(FOOTPRINT)).isEqualTo(before);
    }

    @Test
    void thePublicationCannotBeNarrowedAndDisabledTriggersStopTheMirror() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)");
        rig.start();
        String mirror = SourceDatabase.of(rig.config()).name();
        for (String change : List.of(
                "DROP PUBLICATION #",
                "ALTER PUBLICATION # RENAME TO other",
                "ALTER PUBLICATION # SET (publish = 'insert')",
                "ALTER PUBLICATION # SET TABLE t WHERE (id > 5)")) {
            assertThatThrownBy(() -> rig.sql(change.replace("#", mirror))).hasMessageContaining("needs every change");
        }

        rig.sql(
                "ALTER EVENT TRIGGER %s_table_rewrite DISABLE".formatted(mirror),
                "ALTER TABLE t ALTER v TYPE int USING v * 10");
        rig.awaitProblem("Run `tidewater postgres install`");
        rig.install();
        rig.assertMirrored();
    }

    @Test
    void anUnmirroredRelationHidesALikeNamedTableFromItsOwnCommitOn() {
        rig.sql("CREATE SCHEMA mine; CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        assertThat(SourceNames.of(rig.settled().database()).hasRelation("mine", "t"))
                .isFalse();
        rig.sql("CREATE UNLOGGED TABLE mine.t AS SELECT 1 AS id; CREATE TABLE marker ()");
        Eventually.until("that commit is published", () -> {
            Snapshot mirror = rig.published();
            boolean committed = mirror.tables().size() == 2;
            assertThat(SourceNames.of(mirror.database()).hasRelation("mine", "t"))
                    .isEqualTo(committed);
            return committed;
        });
    }

    @Test
    void noSettingHidesDdl() {
        String mirror = SourceDatabase.of(rig.config()).name();
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 2, 3)");
        rig.start();
        rig.sql(
                "SET tidewater.preparing = on; SET %s.own_ddl = on; SET session_replication_role = replica"
                        .formatted(mirror),
                "SET standard_conforming_strings = off; SET array_nulls = off; SET transform_null_equals = on",
                "SET quote_all_identifiers = on; SET bytea_output = escape; SET DateStyle = 'ISO, DMY'; SET search_path = public, pg_catalog",
                "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t ADD d int DEFAULT 4",
                "RESET ALL");
        rig.assertMirrored();
    }

    @Test
    void nothingIsPublishedOfWhatFollowsAMomentWithoutTriggers() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)");
        rig.start();
        rig.sql("""
                ALTER EVENT TRIGGER #_table_rewrite DISABLE; ALTER TABLE t ALTER v TYPE int USING v * 10;
                ALTER EVENT TRIGGER #_table_rewrite ENABLE ALWAYS; INSERT INTO t VALUES (2, 2)
                """.replace("#", SourceDatabase.of(rig.config()).name()));
        Eventually.until("the table is copied again", () -> {
            Snapshot mirror = rig.published();
            List<String> rows = MirrorRig.rows(mirror, MirrorRig.table(mirror, "t"));
            assertThat(rows).isIn(List.of("1|1"), List.of("1|10", "2|2"));
            return rows.size() == 2;
        });
    }

    @Test
    void theMirrorFollowsARestoreOfTheWholeDatabase(@TempDir Path folder) {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, gone int, pin int); INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)");
        rig.set("source.allow_columns", "t.v");
        rig.set("source.exclude_columns", "t.pin");
        rig.start();
        rig.sql("ALTER TABLE t DROP gone, ADD v int; ALTER TABLE t RENAME pin TO code");
        String dump = folder.resolve("dump").toString();
        postgres.client("pg_dump", "-Fc", "-f", dump, rig.url());
        rig.sql("DELETE FROM t");
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of()));

        postgres.client("pg_restore", "--single-transaction", "--clean", "--if-exists", "-d", rig.url(), dump);
        rig.sql("INSERT INTO t VALUES (3, 3, 4)");
        Eventually.until("the table is copied again", () -> {
            Snapshot mirror = rig.published();
            return mirror.tables().stream()
                    .anyMatch(table -> MirrorRig.isReadable(mirror, table)
                            && MirrorRig.rows(mirror, table).equals(List.of("1|null", "2|null", "3|4")));
        });
    }

    /** A restore locks the receipts first, as it drops their indexes. If it is slow, a deadlock ends it and not capture. */
    @ParameterizedTest
    @ValueSource(strings = {"remember(false)", "emit('{\"kind\": \"learned\"}')"})
    void aRestoreMeetsNoLockOfACaptureThatWaitsForIt(String call) throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, pin int)");
        rig.set("source.exclude_columns", "t.pin");
        rig.install();
        rig.sql("ALTER TABLE t RENAME TO u");
        String schema = SourceDatabase.of(rig.config()).name();
        try (Connection capture = rig.connect();
                var restore = new OpenSession(rig);
                var calling = capture.createStatement()) {
            restore.run("LOCK TABLE %s.receipts".formatted(schema));
            var look = new FutureTask<>(() -> calling.execute("SELECT %s.%s".formatted(schema, call)));
            Thread.ofVirtual().start(look);
            Eventually.until(
                    "it waits or has ended",
                    () -> look.isDone() || !rig.query(WAITING).isEmpty());

            assertThat(rig.query("""
                            SELECT relname FROM pg_locks JOIN pg_class ON oid = relation
                            WHERE granted AND relnamespace = '%s'::regnamespace AND pid IN (%s)""".formatted(schema, WAITING))).isEmpty();
            restore.run("ROLLBACK");
            look.get();
        }
    }

    @Test
    void aRestoreMayDropWhatCaptureIsJustWriting() throws Exception {
        rig.install();
        String schema = SourceDatabase.of(rig.config()).name();
        try (Connection capture = rig.connect();
                Connection restore = rig.connect();
                var writing = capture.createStatement();
                var dropping = restore.createStatement()) {
            writing.execute("BEGIN; SELECT %s.keep('remembered', '{\"new\": 1}')".formatted(schema));
            var drop = new FutureTask<>(
                    () -> dropping.execute("BEGIN; DROP FUNCTION %s.remembered(); ROLLBACK".formatted(schema)));
            Thread.ofVirtual().start(drop);
            Eventually.until("the drop waits", () -> !rig.query(WAITING).isEmpty());
            writing.execute("COMMIT");

            assertThatCode(drop::get).doesNotThrowAnyException();
        }
    }

    /** Where PostgreSQL has the fault that this prevents, the writer's later rows would never be sent. */
    @Test
    void aTableIsNotPublishedBesideAnOpenWriter() throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.set("source.guard", "off");
        rig.set("source.exclude_tables", "t");
        rig.start();
        rig.stopCapture();
        rig.set("source.exclude_tables", "");
        rig.set("source.revision", "2");
        try (Connection writer = rig.connect()) {
            writer.createStatement().execute("BEGIN; INSERT INTO t VALUES (1)");
            rig.startCapture();
            rig.awaitProblem("Waiting for a lock on public.t");
            assertThat(rig.query("SELECT prrelid FROM pg_publication_rel")).isEmpty();
            writer.createStatement().execute("INSERT INTO t VALUES (2); COMMIT");
        }
        Eventually.until("the table is there", () -> !rig.contents().isEmpty());
        rig.assertMirrored();
    }
}
