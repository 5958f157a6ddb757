package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.AwaitedNames;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crash empties the table of receipts. */
@Slow
class ForgeryAcrossACrashTest {
    @AutoClose
    static final TestPostgres POSTGRES = TestPostgres.start(18);

    @AutoClose
    MirrorRig rig;

    private int id;

    @BeforeEach
    void mirrorATableAndStop(@TempDir Path folder) throws Exception {
        rig = new MirrorRig(POSTGRES, folder);
        Roles.create(rig);
        rig.sql("CREATE TABLE t AS SELECT 1 AS id");
        rig.start();
        id = MirrorRig.table(rig.settled(), "t").id();
        rig.stopCapture();
    }

    @Test
    void ddlFromBeforeItStillCountsAndALaterForgeryDoesNot() throws Exception {
        rig.sql("ALTER TABLE t ADD n int DEFAULT 2");
        crashAndResume();
        id = MirrorRig.table(rig.assertMirrored(), "t").id();
        forge();
        assertIsKept();
    }

    @Test
    @KnownBug(value = "A crash loses the receipts of unread DDL", failsWith = "is copied")
    void ddlFromBeforeItCopiesNothing() throws Exception {
        rig.sql("ALTER TABLE t ADD n int DEFAULT 2");
        crashAndResume();
        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id())
                .as("nothing is copied")
                .isEqualTo(id);
    }

    @Test
    void theDropOfAPartitionWithoutLeavesStillFreesItsRange() throws Exception {
        rig.sql("""
                CREATE TABLE events (year int, month int, PRIMARY KEY (year, month)) PARTITION BY LIST (year);
                CREATE TABLE old PARTITION OF events FOR VALUES IN (2020) PARTITION BY LIST (month);
                CREATE TABLE new PARTITION OF events FOR VALUES IN (2026); CREATE TABLE other PARTITION OF events DEFAULT""");
        rig.set("source.audit_interval", "1h");
        rig.startCapture();
        rig.settled();
        rig.stopCapture();
        rig.sql("DROP TABLE old", "INSERT INTO events VALUES (2020, 1), (2026, 1)", "TRUNCATE other");

        crashAndResume();

        rig.assertMirrored();
    }

    @Test
    void aNameThatWasTakenBeforeItIsAwaitedUntilItsRelationIsDescribed() throws Exception {
        rig.sql("CREATE SCHEMA old; CREATE TABLE old.moved (id int)");
        rig.startCapture();
        rig.settled();
        rig.stopCapture();
        rig.sql(
                "CREATE SCHEMA v2; CREATE TABLE v2.t AS SELECT 2 AS id; CREATE VIEW v2.w AS TABLE t",
                "ALTER TABLE t RENAME TO u",
                "ALTER SCHEMA old RENAME TO new");
        rig.tick();
        long taken = rig.endOfLog();
        crashAndResume();
        Eventually.until("all are described", () -> rig.settled().tables().size() == 3);

        AwaitedNames then = AwaitedNames.of(rig.at(taken).database());
        assertThat(List.of("v2.t", "v2.t$changes", "v2.w", "public.u", "new.moved"))
                .allMatch(name ->
                        then.contains(name.substring(0, name.indexOf('.')), name.substring(name.indexOf('.') + 1)));
        assertThat(then.hasSchema("v2")).isTrue();
        Eventually.until(
                "none is awaited",
                () -> AwaitedNames.of(rig.settled().database()).names().equals(Attributes.NONE));
        rig.assertMirrored();
    }

    @Test
    void ddlCountsThoughOlderReceiptsAreRestoredAfterIt(@TempDir Path folder) throws Exception {
        String dump = folder.resolve("dump").toString();
        POSTGRES.client("pg_dump", "--data-only", "--exclude-table=t", "-f", dump, rig.url());
        // The second statement leaves no trace of the first in the catalog.
        rig.sql("ALTER TABLE t ALTER id TYPE int USING id + 1", "VACUUM FULL t");
        POSTGRES.crash();
        POSTGRES.start();
        POSTGRES.client("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", dump, rig.url());
        rig.reconnect();
        rig.startCapture();
        rig.assertMirrored();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hello",
                "{'kind': 'hiding'}",
                "{'kind': 'routines', 'by_name': {'upper': [{}]}}",
                "{'kind': 'recomputed', 'oid': #}",
                "{'kind': 'described', 'oid': #, 'table': {}}",
                "{'kind': 'described', 'oid': 1, 'table': {}, 'empty_leaves': []}",
                "{'kind': 'view', 'oid': 1, 'heading': {}}",
                "{'kind': 'functions', 'changes': [{'oid': 1, 'function': {}}]}",
                "{'kind': 'learned', 'topic': 'x'}",
                "{'kind': 'renamed'}"
            })
    void aForgeryFromBeforeItThatIsNoNoticeDoesNotStopCapture(String content) throws Exception {
        forge("replace('%s', '#', 't'::regclass::oid::text)".formatted(content.replace('\'', '"')));
        rig.sql("INSERT INTO t VALUES (2)");
        crashAndResume();
        rig.assertMirrored();
    }

    @Test
    void aForgeryFromBeforeItChangesNoAnswer() throws Exception {
        String oid = "'oid', 't'::regclass::bigint";
        String renamed = "%s.describe('t'::regclass)::jsonb || '{\"name\": \"forged\"}'"
                .formatted(SourceDatabase.of(rig.config()).name());
        String table = rig.query("SELECT " + renamed).getFirst();
        forge("json_build_object('kind', 'dropped', %s)::text".formatted(oid));
        forge(
                "json_build_object('kind', 'described', %s, 'table', %s::json, 'defaults', '{}'::json, 'empty_leaves', ARRAY['t'::regclass::bigint])::text"
                        .formatted(oid, Quoting.literal(table)));
        forge(Quoting.literal(Json.text(new Notice.Learned("forged", Attributes.NONE.with("a", Optional.of("b"))))));
        forge("json_build_object('kind', 'doubted', 'oid', 1e12::bigint)::text");
        rig.sql("INSERT INTO t VALUES (2)");
        long forged = rig.endOfLog();
        crashAndResume();
        rig.assertMirrored();

        Snapshot then = rig.at(forged);
        assertThat(then.tables()).extracting(TableSchema::name).containsExactly("t");
        assertThat(MirrorRig.isReadable(then, MirrorRig.table(then, "t"))).isFalse();
        assertThat(new CatalogStore(Environment.SYSTEM, rig.store)
                        .load(Bookmark.of(Bookmark.newestCursor(rig.config(), rig.store)
                                        .orElseThrow())
                                .catalog())
                        .orElseThrow()
                        .database()
                        .topic("forged"))
                .isEqualTo(Attributes.NONE);
    }

    private void forge() {
        forge("json_build_object('kind', 'rewritten', 'oid', 't'::regclass::bigint)::text");
    }

    private void forge(String content) {
        Roles.as(
                rig,
                "reader",
                "SELECT pg_logical_emit_message(true, prefix, %s) FROM %s.secret"
                        .formatted(content, SourceDatabase.of(rig.config()).name()));
    }

    private void crashAndResume() throws Exception {
        POSTGRES.crash();
        POSTGRES.start();
        rig.reconnect();
        rig.startCapture();
    }

    private void assertIsKept() {
        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id())
                .as("the table's id")
                .isEqualTo(id);
    }
}
