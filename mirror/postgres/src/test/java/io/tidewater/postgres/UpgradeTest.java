package io.tidewater.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Resources;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.objects.CreateResult;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.install.Announcer;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.postgres.install.Installation;
import io.tidewater.table.access.Grants;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What released versions installed is taken over by capture. */
@Slow
class UpgradeTest extends OnEachVersion {
    private static final List<String> NEWER_FIELDS = List.of("\"unlogged\"", "\"was_unwatched\"", "\"left\"");

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void aReleasedInstallationIsUpdatedWithoutACopy(String release) throws IOException, SQLException {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, v text, pin int); INSERT INTO t VALUES (1, 'a', 1234)",
                "CREATE TABLE bag (n int NOT NULL UNIQUE); ALTER TABLE bag REPLICA IDENTITY USING INDEX bag_n_key",
                "CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)");
        rig.set("source.allow_columns", "t.n");
        rig.set("source.exclude_columns", "t.pin");
        rig.start();
        List<Integer> ids = ids();
        rig.stopCapture();
        replaceWith(release);
        rig.sql(
                "UPDATE t SET v = 'b'; ALTER TABLE t RENAME pin TO code; ALTER TABLE t ADD pin int",
                "CREATE TABLE later (id int); INSERT INTO later VALUES (1); INSERT INTO p VALUES (1)");
        upgradeBesideADump();
        rig.stopCapture();
        rig.startCapture();
        Eventually.until(
                "the old tables are gone",
                () -> rig.query("SELECT tablename FROM pg_tables WHERE schemaname ~ '^tidewater_'")
                        .equals(List.of(
                                "at_commit", "commit_hook", "findings", "marks", "receipts", "scratch", "view_locks")));

        rig.sql(
                "ALTER TABLE t ADD n int DEFAULT 5",
                "CREATE TABLE p2 PARTITION OF p DEFAULT; INSERT INTO p VALUES (2); INSERT INTO bag VALUES (3)");
        assertThat(rig.contents())
                .isEqualTo(Map.of(
                        "t", List.of("1|b|5"), "later", List.of("1"), "p", List.of("1", "2"), "bag", List.of("3")));
        assertThat(ids()).containsAll(ids);
        Eventually.until("t has its own identity", () -> identities().contains("t|d"));
        assertThat(rig.query("SELECT tgrelid::regclass FROM pg_trigger WHERE tgname ~ '_guard' AND tgenabled = 'A'"))
                .containsExactly("bag", "later", "p", "p1", "p2", "t");

        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        assertThat(rig.query("SELECT relname, relreplident FROM pg_class WHERE relname IN ('t', 'bag')"))
                .containsExactly("bag|i", "t|d");
    }

    /** A standby of that release may take over, and it refuses a notice with a field that it does not know. */
    @Test
    void theNoticesOfPlainDdlHaveNoFieldThatTheFifthReleaseLacks() throws IOException {
        assertThat(noticesOf("CREATE TABLE later (id int PRIMARY KEY)", "ALTER TABLE t ADD n int"))
                .contains("\"described\"", "\"rewritten\"")
                .doesNotContain(NEWER_FIELDS);
    }

    private String noticesOf(String... ddl) throws IOException {
        rig.sql("CREATE TABLE t AS SELECT 1 AS id; CREATE MATERIALIZED VIEW m AS SELECT 1 AS id");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.sql("SELECT pg_create_logical_replication_slot('notices_' || pg_backend_pid(), 'pgoutput', true)");
        rig.sql("SET synchronous_commit = local");
        rig.sql(ddl);
        List<String> messages = rig.query("""
                SELECT encode(data, 'escape') FROM pg_publication, pg_logical_slot_peek_binary_changes('notices_' || pg_backend_pid(),
                  NULL, NULL, 'proto_version', '1', 'publication_names', pubname::text, 'messages', 'true')""");
        rig.sql("SELECT pg_drop_replication_slot('notices_' || pg_backend_pid())");
        return String.join("\n", messages);
    }

    @Test
    void theUpgradeFromTheSecondReleaseDoesNotWaitForADumpOfTheApplicationsTables() throws IOException, SQLException {
        stopUnderTheSecondRelease();
        List<Integer> ids =
                rig.published().tables().stream().map(TableSchema::id).toList();
        try (Connection _ = lockAsADump()) {
            startWithoutWaiting();
            rig.sql(
                    "UPDATE t SET id = 2; UPDATE p SET n = 2",
                    "SET statement_timeout = '30s'; CREATE INDEX ON t (id); ALTER INDEX p1_id_n_key RENAME TO wide");
            assertThat(rig.contents()).containsEntry("p", List.of("1|2|a"));
            assertThat(identities()).containsExactly("bag|f", "p1|f", "t|f");
        }
        Eventually.until("the identities are given back", () -> identities().equals(List.of("bag|f", "p1|i", "t|d")));

        rig.sql("UPDATE t SET id = 3; UPDATE p SET n = 3");
        assertThat(rig.contents())
                .isEqualTo(Map.of("t", List.of("3|" + large()), "p", List.of("1|3|a"), "bag", List.of()));
        assertThat(ids()).isEqualTo(ids);
    }

    @Test
    void anIdentityThatWouldFailUpdatesIsGivenBackAtOnce() throws IOException, SQLException {
        stopUnderTheSecondRelease();
        try (Connection _ = lockAsADump()) {
            startWithoutWaiting();
            rig.stopCapture();
        }
        rig.sql("CREATE PUBLICATION search FOR TABLE t (id), p (id, n) WITH (publish_via_partition_root)");
        rig.sql("UPDATE t SET id = 2; UPDATE p SET n = 2");
        rig.startCapture();
        assertThat(rig.contents())
                .isEqualTo(Map.of("t", List.of("2|" + large()), "p", List.of("1|2|a"), "bag", List.of()));
    }

    @Test
    void anyRoleCanDumpOnceTheDumpBesideTheUpgradeHasEnded() throws IOException, SQLException {
        Roles.create(rig);
        stopUnderTheSecondRelease();
        rig.sql("GRANT SELECT ON ALL TABLES IN SCHEMA public TO stranger");
        upgradeBesideADump();
        Eventually.until(
                "the old tables are gone",
                () -> rig.query("SELECT 1 FROM pg_tables WHERE tablename = 'settings'")
                        .isEmpty());
        assertThat(postgres.client("pg_dump", "--role=stranger", rig.url())).contains("COPY public.t ");
    }

    /** That release gives each of these tables {@code REPLICA IDENTITY FULL}, which only {@code bag} still needs. */
    @Test
    void anInstallationWhoseNotesLackOnlyTheirFilesIsUpdated() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, pin int); INSERT INTO t VALUES (1, 1234)");
        rig.set("source.exclude_columns", "t.pin");
        rig.start();
        rig.stopCapture();
        String schema = rig.query("SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidewater_'")
                .getFirst();
        rig.sql(rig.asUnannounced("ALTER TYPE %1$s.table_note DROP ATTRIBUTE files; COMMENT ON SCHEMA %1$s IS 'older'"
                .formatted(schema)));

        rig.startCapture();

        Eventually.until(
                "notes have their files",
                () -> !rig.query(
                                "SELECT 1 FROM pg_attribute WHERE attrelid = '%s.table_note'::regclass AND attname = 'files'"
                                        .formatted(schema))
                        .isEmpty());
        rig.sql("INSERT INTO t VALUES (2, 1234)");
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1", "2")));
    }

    private void stopUnderTheSecondRelease() throws IOException {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, v text, pin int); ALTER TABLE t ALTER v SET STORAGE EXTERNAL",
                "CREATE TABLE bag (n int NOT NULL UNIQUE); ALTER TABLE bag REPLICA IDENTITY USING INDEX bag_n_key",
                "CREATE TABLE p (id int PRIMARY KEY, n int NOT NULL, v text) PARTITION BY LIST (id)",
                "CREATE TABLE p1 PARTITION OF p (UNIQUE (id, n)) FOR VALUES IN (1)",
                "ALTER TABLE p1 REPLICA IDENTITY USING INDEX p1_id_n_key",
                "INSERT INTO t VALUES (1, '%s'); INSERT INTO p VALUES (1, 1, 'a')".formatted(large()));
        rig.set("source.exclude_columns", "t.pin");
        rig.start();
        rig.stopCapture();
        replaceWith("0.2.0");
    }

    private static String large() {
        return "large".repeat(1000);
    }

    private Connection lockAsADump() throws SQLException {
        Connection dump = rig.connect();
        dump.createStatement().execute("BEGIN; LOCK t, bag, p IN ACCESS SHARE MODE");
        return dump;
    }

    private void startWithoutWaiting() {
        rig.startCapture();
        Eventually.until("capture serves beside the dump", () -> {
            var report = rig.report();
            assertThat(report.problems()).noneMatch(problem -> problem.contains("Waiting for a lock"));
            return report.serving();
        });
    }

    private List<String> identities() {
        return rig.query("SELECT relname, relreplident FROM pg_class WHERE relname IN ('t', 'bag', 'p1')");
    }

    @Test
    void theInstallationOfTheThirdReleaseIsMendedWithoutACopy() throws IOException, SQLException {
        Roles.create(rig);
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, v text, pin int); INSERT INTO t VALUES (1, 'a', 1234)",
                "CREATE TABLE keys AS SELECT 1 AS id");
        rig.set("source.allow_columns", "t.m");
        rig.set("source.exclude_columns", "t.pin");
        rig.set("source.exclude_tables", "keys");
        rig.start();
        List<Integer> ids = ids();
        rig.stopCapture();
        SourceDatabase database = SourceDatabase.of(rig.config());
        try (SourceConnection link = database.connect()) {
            link.run(link.named("""
                    BEGIN; DROP FUNCTION @mirror@.on_ddl CASCADE; DROP SCHEMA @mirror@ CASCADE;
                    ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO stranger;
                    """ + script("0.3.0")));
            link.update("SELECT @mirror@.configure(?::jsonb), @mirror@.keep_prefix(?)", """
                    {"include_tables": ".*", "exclude_tables": "^public.keys$", "excluded_tables": ["keys"], "allow_columns": "^$",
                     "excluded_columns": {"t.pin": {"column": "^public.t.pin$", "name": "^pin$"}}, "guard": true, "max_backlog": 1000000000}
                    """, database.messagePrefix());
            link.update("SELECT @mirror@.prepare_table('public.t'::regclass, true)");
            link.run("COMMIT");
        }
        forgetExclusions();
        // Its notices have no receipts.
        rig.sql("ALTER TABLE t RENAME pin TO code; ALTER TABLE t ADD n int DEFAULT 5; UPDATE t SET v = 'b'");
        upgradeBesideADump();

        Roles.as(
                rig,
                "reader",
                "SELECT pg_logical_emit_message(true, '%s', json_build_object('kind', 'dropped', 'oid', 't'::regclass::bigint)::text)"
                        .formatted(database.messagePrefix()));
        rig.sql("ALTER TABLE keys RENAME TO keys_old", """
                DO $$ BEGIN EXECUTE (SELECT format('DROP TRIGGER %I ON t', tgname) FROM pg_trigger WHERE tgrelid = 't'::regclass); END $$;
                ALTER TABLE t ADD m int DEFAULT 6""");
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1|b|5|6")));
        assertThat(ids()).isEqualTo(ids);
        assertThat(rig.query("SELECT has_table_privilege('stranger', '%s.commit_hook', 'TRIGGER')"
                        .formatted(database.name())))
                .containsExactly("f");
    }

    @Test
    void ddlCountsWhileTheThirdReleaseHasItsFunctionsBack() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2)");
        rig.start();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            link.run(link.named(
                    "BEGIN; %s COMMENT ON SCHEMA @mirror@ IS 'Another script'; COMMIT".formatted(script("0.3.0"))));
        }
        // The second statement leaves no trace of the first in the catalog.
        String[] rewrite = {"ALTER TABLE t ALTER v TYPE int USING v + 1", "CLUSTER t USING t_pkey"};
        rig.sql(rewrite);
        rig.assertMirrored();

        rig.stopCapture();
        rig.sql(rewrite);
        rig.startCapture();
        rig.assertMirrored();
    }

    @Test
    void theSourceCountsAsDescribedOnlyOnceEveryTableIs() throws SQLException {
        rig.sql("CREATE TABLE t (v text COLLATE \"C\"); ALTER TABLE t ENABLE ROW LEVEL SECURITY");
        Predicate<Attributes> isAwaited = Description.isAwaited(rig.config());
        rig.install();
        try (Connection holder = rig.connect()) {
            holder.setAutoCommit(false);
            holder.createStatement().execute("LOCK t IN SHARE MODE");
            rig.startCapture();
            rig.awaitProblem("Waiting for a lock on public.t");
            Eventually.until(
                    "the collations are published",
                    () -> Bookmark.newestCursor(rig.config(), rig.store).isPresent()
                            && rig.published().database().get("collations.list").isPresent());
            assertThat(isAwaited.test(rig.published().database())).isTrue();
        }
        Eventually.until(
                "the source is described", () -> !isAwaited.test(rig.published().database()));
        assertThat(Grants.restriction(MirrorRig.table(rig.published(), "t"))).contains("row security");
    }

    /** That release noted in the bookmark which tables were copied. Without that, a resume would copy each on top of its rows. */
    @Test
    void noNewBookmarkNamesACatalogOfTheSecondRelease() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        int id = ids().getFirst();
        rig.stopCapture();
        editCatalog(catalog -> catalog.remove("pending"));
        Chain metalog =
                Metalog.chain(rig.store, Environment.SYSTEM, rig.config().id());
        Entry head = metalog.head().orElseThrow();
        MetalogEntry last = MetalogEntry.decode(head.payload());
        ObjectNode token = Json.MAPPER.valueToTree(newestBookmark());
        String old = Json.text(token.put("copied_through", id));
        var entry = new MetalogEntry(
                last.through(),
                last.head(),
                last.served(),
                last.cursor().map(it -> new SourceCursor(it.identity(), it.position(), it.historyHash(), old)),
                last.totalRows(),
                List.of(),
                List.of(),
                List.of());
        assertThat(metalog.takeOver(Optional.of(head), head.epoch().next(), entry.encode()))
                .isPresent();

        String oldCatalog = newestBookmark().catalog();
        rig.sql(
                "DO $$ BEGIN FOR i IN 1..100 LOOP INSERT INTO t SELECT generate_series(i * 1000, i * 1000 + 999); COMMIT; END LOOP; END $$");

        rig.startCapture();

        rig.assertMirrored();
        assertThat(metalog.read(head.slot().next(), 10_000))
                .map(it ->
                        Bookmark.of(MetalogEntry.decode(it.payload()).cursor().orElseThrow()))
                .filteredOn(bookmark -> bookmark.copiedThrough() == 0)
                .isNotEmpty()
                .extracting(Bookmark::catalog)
                .doesNotContain(oldCatalog);
        assertThat(rig.report().gauge("copied_rows_total")).hasValue(0);

        rig.stopCapture();
        rig.startCapture();

        Eventually.until("capture serves", () -> rig.report().serving());
        rig.assertMirrored();
        assertThat(rig.report().gauge("copied_rows_total")).hasValue(0);
    }

    private Bookmark newestBookmark() {
        return Bookmark.of(Bookmark.newestCursor(rig.config(), rig.store).orElseThrow());
    }

    /** In one transaction, so that the slot finds a publication at every place in the log. */
    private void replaceWith(String release) throws IOException {
        SourceDatabase database = SourceDatabase.of(rig.config());
        try (SourceConnection link = database.connect()) {
            link.run(link.named("""
                    BEGIN; SET LOCAL tidewater.preparing = on; DROP FUNCTION @mirror@.on_ddl CASCADE;
                    DROP SCHEMA @mirror@ CASCADE; ALTER PUBLICATION @mirror@ DROP TABLE public.p;
                    ALTER TABLE public.t REPLICA IDENTITY DEFAULT; ALTER TABLE public.bag REPLICA IDENTITY USING INDEX bag_n_key;
                    ALTER PUBLICATION @mirror@ ADD TABLE public.p1;
                    """ + script(release)));
            link.update(
                    "INSERT INTO @mirror@.settings VALUES (true, ?, '.*', '^()$', '^public.t.pin$', NULL)",
                    database.messagePrefix());
            link.update("SELECT @mirror@.prepare(oid) FROM pg_class WHERE relname IN ('t', 'bag', 'p')");
            link.run("COMMIT");
        }
        forgetTies();
        forgetExclusions();
    }

    /** Starts capture while Tidewater's own tables are locked as by {@code pg_dump}, until it has described every table. */
    private void upgradeBesideADump() throws SQLException {
        List<String> tables =
                rig.query("SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname ~ '^tidewater_'");
        try (Connection dump = rig.connect();
                var locking = dump.createStatement()) {
            locking.execute("BEGIN; LOCK %s IN ACCESS SHARE MODE".formatted(String.join(", ", tables)));
            rig.startCapture();
            Eventually.until(
                    "capture serves beside the dump", () -> rig.report().serving());
            try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
                Announcer.setUp(link);
                Installation.endListing(link, table -> fail("It waits for " + table));
            }
        }
    }

    /** No release stored them, and they would tell that a table has just left the publication. */
    private void forgetTies() throws IOException {
        editCatalog(catalog -> catalog.findParents("ties").forEach(table -> ((ObjectNode) table).remove("ties")));
    }

    /** No release up to 0.3.0 kept a record of them in the mirror. */
    private void forgetExclusions() throws IOException {
        editCatalog(catalog -> catalog.withObjectProperty("database")
                .properties()
                .removeIf(attribute -> attribute.getKey().startsWith(Exclusions.RECORD + ".")));
    }

    private void editCatalog(Consumer<ObjectNode> edit) throws IOException {
        String key = newestBookmark().catalog();
        ObjectNode catalog = Json.MAPPER.valueToTree(
                new CatalogStore(Environment.SYSTEM, rig.store).load(key).orElseThrow());
        edit.accept(catalog);
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(Json.bytes(catalog));
        }
        rig.store.delete(key);
        assertThat(rig.store.create(key, bytes.toByteArray())).isInstanceOf(CreateResult.Created.class);
    }

    private static String script(String release) throws IOException {
        try (var script = new GZIPInputStream(
                Resources.getResource("install-%s.sql.gz".formatted(release)).openStream())) {
            return new String(script.readAllBytes(), UTF_8);
        }
    }

    private List<Integer> ids() {
        return rig.settled().tables().stream().map(TableSchema::id).toList();
    }
}
