package io.tidewater.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.Installation;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Readiness;
import io.tidewater.query.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** What Tidewater does to the database, and the bound on the log that it holds there. */
class InstallationTest extends OnEachVersion {
    private static final String FOOTPRINT = """
            SELECT nspname::text FROM pg_namespace WHERE nspname !~ '^pg_' UNION ALL SELECT pubname FROM pg_publication
            UNION ALL SELECT evtname FROM pg_event_trigger UNION ALL SELECT tgname FROM pg_trigger WHERE NOT tgisinternal
            UNION ALL SELECT slot_name FROM pg_replication_slots
            UNION ALL SELECT concat(relname, relreplident) FROM pg_class WHERE relnamespace = 'public'::regnamespace""";

    @Test
    void theCheckListsItsPlanAndUninstallingUndoesIt() throws IOException {
        rig.sql(
                "CREATE TABLE plain (id int PRIMARY KEY); CREATE TABLE keyless (id int); CREATE UNLOGGED TABLE cache (id int)",
                "CREATE TABLE indexed (id int NOT NULL UNIQUE, v text); ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_id_key");
        rig.set("source.guard", "on");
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
        try (Link link = Database.of(rig.config()).connect()) {
            assertThat(Installation.uninstall(link, _ -> {})).isTrue();
            assertThat(Installation.uninstall(link, _ -> {})).isFalse();
        }
        rig.startCapture();
        rig.awaitProblem("is not set up for this mirror");
        assertThat(rig.query(FOOTPRINT)).isEqualTo(before);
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
        rig.set("source.guard", "on");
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
        assertThat(contents()).containsOnlyKeys("fenced");
        rig.sql("GRANT stranger TO keeper");
        Eventually.until("both tables appear", () -> contents().size() == 3);
        rig.assertMirrored();

        rig.sql("DROP TABLE theirs");
        rig.stopCapture();
        try (Link link = Database.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        assertThat(rig.query(FOOTPRINT)).isEqualTo(before);
    }

    @Test
    void thePublicationCannotBeNarrowedAndDisabledTriggersStopTheMirror() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)");
        rig.start();
        String mirror = Database.of(rig.config()).name();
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
    void whatTheFirstReleaseInstalledIsUpdatedWithoutACopy() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')");
        rig.start();
        List<TableSchema> tables = rig.settled().tables();
        rig.stopCapture();
        try (Link link = Database.of(rig.config()).connect();
                var released = new GZIPInputStream(
                        Resources.getResource("install-0.1.0.sql.gz").openStream())) {
            link.run(link.named("""
                    SET tidewater.preparing = on; COMMENT ON SCHEMA @mirror@ IS NULL; DROP TABLE @mirror@.history;
                    DROP FUNCTION @mirror@.current_position, @mirror@.owns, @mirror@.missing_grants, @mirror@.publishes_all, @mirror@.is_intact;
                    """ + new String(released.readAllBytes(), UTF_8)));
        }
        rig.sql("UPDATE t SET v = 'b'; CREATE TABLE later (id int); INSERT INTO later VALUES (1)");
        rig.startCapture();

        assertThat(rig.assertMirrored().tables()).containsAll(tables);
        rig.sql("ALTER TABLE t ADD n int DEFAULT 1");
        rig.assertMirrored();
    }

    @Test
    void partitionsAndChildrenKeepTheirParentsExclusions() {
        rig.sql(
                "CREATE TABLE users (id int, password text) PARTITION BY LIST (id); CREATE TABLE old PARTITION OF users DEFAULT",
                "CREATE TABLE admins (id int, password text); INSERT INTO users VALUES (1, 'hidden')");
        rig.set("source.exclude_columns", "users.password,admins.password");
        rig.start();
        rig.sql(
                "ALTER TABLE users DETACH PARTITION old",
                "CREATE TABLE chiefs () INHERITS (admins); INSERT INTO chiefs VALUES (2, 'hidden')");

        assertThat(contents()).isEqualTo(Map.of("users", List.of(), "old", List.of("1"), "chiefs", List.of("2")));
    }

    @Test
    void whatIsExcludedStaysOutEvenWhenRenamed() throws IOException {
        rig.sql(
                "CREATE TABLE users (id int PRIMARY KEY, password text); INSERT INTO users VALUES (1, 'hidden')",
                "CREATE TABLE tokens (password int PRIMARY KEY, owner int); INSERT INTO tokens VALUES (1, 7), (2, 7)",
                "CREATE TABLE audit_log (id int); INSERT INTO audit_log VALUES (1); CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app");
        rig.set("source.exclude_columns", "password");
        rig.set("source.exclude_tables", "public.audit_*");
        rig.start();
        rig.sql(
                "ALTER TABLE users RENAME password TO pass; INSERT INTO users VALUES (2, 'hidden'); UPDATE audit_log SET id = 2",
                "DELETE FROM tokens WHERE password = 1",
                "SET ROLE app; CREATE TABLE mine (id int, password text); INSERT INTO mine VALUES (3, 'hidden'); RESET ROLE");
        assertThat(contents())
                .isEqualTo(Map.of("users", List.of("1", "2"), "tokens", List.of("7"), "mine", List.of("3")));

        rig.stopCapture();
        rig.set("source.exclude_columns", "");
        rig.set("source.exclude_tables", "mine,tokens");
        rig.startCapture();
        Eventually.until(
                "the new settings hold",
                () -> contents().equals(Map.of("users", List.of("1|hidden", "2|hidden"), "audit_log", List.of("2"))));
    }

    @Test
    void pastTheBoundTheGuardRefusesWritesUntilTheMirrorHasCaughtUp() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE outside (id int)");
        rig.set("source.guard", "on");
        rig.set("source.max_backlog", "4MB");
        rig.set("source.exclude_tables", "outside");
        rig.start();
        rig.store.follow((verb, key) -> FaultyStore.Fault.REFUSED);
        rig.sql("INSERT INTO t SELECT generate_series(1, 50000)");
        rig.awaitProblem("Past that, writes to mirrored tables are refused");
        assertThatThrownBy(() -> rig.sql("DELETE FROM t"))
                .hasMessageContaining("source.max_backlog")
                .cause()
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("53000"));
        rig.sql("INSERT INTO outside VALUES (1)");

        rig.store.follow((verb, key) -> FaultyStore.Fault.NONE);
        awaitSlot();
        rig.sql("DELETE FROM t WHERE id > 1");
        assertThat(contents()).isEqualTo(Map.of("t", List.of("1")));

        rig.sql("INSERT INTO outside SELECT generate_series(1, 100000)");
        awaitSlot(); // It moves although no mirrored table changes.
    }

    private void awaitSlot() {
        String end = rig.query("SELECT pg_current_wal_lsn()").getFirst();
        Eventually.until("the slot has moved", () -> {
            rig.tick();
            return !rig.query("SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '%s'".formatted(end))
                    .isEmpty();
        });
    }

    private Map<String, List<String>> contents() {
        Snapshot mirror = rig.settled();
        return mirror.tables().stream()
                .collect(Collectors.toMap(TableSchema::name, table -> MirrorRig.rows(mirror, table)));
    }
}
