package io.tidewater.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.PartingRecord;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once anything is excluded, only what is allowed is mirrored. */
@Slow
class AllowListTest extends OnEachVersion {
    private static final List<String> ID = List.of("1");
    private static final List<String> USER = List.of("1|a@x");

    private static final String UNSEEN = "SET LOCAL event_triggers = off; ";

    /** It has no table for large values. */
    private static final String WITH_PIN = "CREATE TABLE # AS SELECT 1 AS id, 2 AS n, 1234 AS password";

    private void excludeKeysAndPasswords() {
        rig.sql("""
                CREATE TABLE keys (id int PRIMARY KEY, key text); INSERT INTO keys VALUES (1, 'hidden');
                CREATE TABLE users (id int PRIMARY KEY, email text, password text); INSERT INTO users VALUES (1, 'a@x', 'hidden')""");
        rig.set("source.exclude_tables", "keys");
        rig.set("source.exclude_columns", "users.password");
    }

    @Test
    void newTablesAndColumnsStayOutUntilTheyAreAllowed() throws IOException {
        excludeKeysAndPasswords();
        rig.sql("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC; CREATE TABLE export AS SELECT 1 AS id");
        rig.start();
        rig.sql(
                "CREATE TABLE backup AS TABLE keys; SELECT * INTO selected FROM users; CREATE TABLE child () INHERITS (keys)",
                "EXPLAIN ANALYZE CREATE TABLE unseen AS TABLE keys",
                "DROP TABLE export; CREATE TABLE export AS SELECT key AS id FROM keys",
                "ALTER TABLE users ADD successor text; UPDATE users SET successor = password",
                "ALTER TABLE users DROP email, ADD email text; UPDATE users SET email = password",
                "ALTER TABLE users RENAME TO people");
        assertThat(rig.contents()).isEqualTo(Map.of("people", ID));
        assertThat(withheld())
                .contains(
                        "public.backup, public.child, public.export, public.selected, public.unseen. To mirror one, add it to source.allow_tables",
                        "public.people.successor. To mirror one, add it to source.allow_columns");

        restartWith("source.allow_tables", "selected", "source.allow_columns", "people.email");
        rig.sql("ALTER TABLE selected ADD later text DEFAULT 'hidden'; ALTER TABLE selected RENAME TO chosen");
        assertThat(rig.contents()).isEqualTo(Map.of("people", List.of("1|hidden"), "chosen", USER));

        restartWith("source.allow_tables", "", "source.allow_columns", "");
        assertThat(rig.contents()).isEqualTo(Map.of("people", ID));
    }

    @Test
    void aColumnThatAChangeOfTypeFillsFromAnExcludedOneIsWithheld() {
        excludeKeysAndPasswords();
        rig.start();
        rig.sql(
                "ALTER TABLE users ALTER email TYPE varchar(9) USING upper(email); UPDATE users SET password = 'hidden'");
        assertThat(rig.contents()).isEqualTo(Map.of("users", List.of("1|A@X")));

        rig.sql("ALTER TABLE users ALTER COLUMN \"email\" SET DATA TYPE text USING email || users.password");
        assertThat(rig.contents()).isEqualTo(Map.of("users", ID));
    }

    @Test
    void commentsAndStringsDoNotHideThatAChangeOfTypeReadsAnExcludedColumn() {
        excludeKeysAndPasswords();
        rig.sql("ALTER TABLE users ADD note text DEFAULT ''");
        rig.start();
        rig.sql(
                "ALTER TABLE users ALTER email /* it's wider */ TYPE varchar USING -- for now; see above\n password",
                "ALTER TABLE users ALTER note TYPE varchar USING note || ';' || password");
        assertThat(rig.contents()).isEqualTo(Map.of("users", ID));
    }

    @Test
    void noWayOfWritingAnExpressionHidesThatItReadsAnExcludedColumn() {
        List<String> changes = new ArrayList<>(
                List.of(
                        "ALTER TABLE # ALTER email TYPE text USING email || password, DROP password",
                        "ALTER TABLE # ALTER email /* was /* old */ varchar */ TYPE text USING password",
                        "ALTER TABLE # ALTER password SET DEFAULT $$it's$$, ALTER email /* wider */ TYPE text USING password || 'x'"));
        for (String text : List.of("$$;$$", "$a$;'$a$", "E'\\';'", "'' /* /* */ ; */", "';--'", "\"a;b\"")) {
            changes.add("ALTER TABLE # ALTER email TYPE text USING email || %s || password".formatted(text));
        }
        Map<String, String> byTable = Maps.uniqueIndex(changes, change -> "t" + changes.indexOf(change));
        byTable.keySet()
                .forEach(table ->
                        rig.sql("CREATE TABLE %s AS SELECT '1' AS \"a;b\", 'a@x' AS email, 'hidden' AS password"
                                .formatted(table)));
        rig.set("source.exclude_columns", "password");
        rig.start();

        byTable.forEach((table, change) -> rig.sql(change.replace("#", table)));

        assertThat(rig.contents()).isEqualTo(Maps.transformValues(byTable, _ -> ID));
    }

    @Test
    void aNewExpressionForAGeneratedColumnIsJudgedLikeAChangeOfType() {
        assumeThat(version).isEqualTo(18);
        excludeKeysAndPasswords();
        rig.set("source.exclude_columns", "password");
        rig.sql("""
                CREATE FUNCTION key_of(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT key FROM public.keys WHERE id = $1';
                ALTER TABLE users ADD g text GENERATED ALWAYS AS (email) STORED, ADD sound int GENERATED ALWAYS AS (id) STORED;
                CREATE TABLE parted (id int, password text, g text GENERATED ALWAYS AS ('') STORED) PARTITION BY LIST (id);
                CREATE TABLE prepared (LIKE parted INCLUDING ALL) PARTITION BY LIST (id);
                CREATE TABLE next_month PARTITION OF prepared (g GENERATED ALWAYS AS (password) STORED) DEFAULT""");
        rig.start();

        rig.sql(
                "ALTER TABLE users ALTER g SET EXPRESSION AS (key_of(id))",
                "ALTER TABLE users ALTER sound SET EXPRESSION AS (id + 1)",
                "CREATE TABLE part PARTITION OF parted (g GENERATED ALWAYS AS (password) STORED) DEFAULT",
                "INSERT INTO parted VALUES (1, 'hidden'); INSERT INTO prepared VALUES (1, 'hidden')");

        assertThat(rig.contents()).isEqualTo(Map.of("users", List.of("1|a@x|2"), "parted", ID, "prepared", ID));
    }

    @Test
    void whatWasAddedAndThenExcludedWhileCaptureWasDownNeverReachesTheMirror() throws IOException {
        rig.sql("CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.sql(
                "ALTER TABLE users ADD password text; UPDATE users SET password = 'hidden'",
                "UPDATE users SET id = id");
        long filled = rig.endOfLog();

        restartWith("source.exclude_columns", "users.password");

        assertThat(rig.contents()).isEqualTo(Map.of("users", ID));
        Snapshot then = rig.at(filled);
        assertThat(MirrorRig.isReadable(then, MirrorRig.table(then, "users"))).isFalse();
        Snapshot stored = rig.reader().withPartialCopiesAt(then.position());
        assertThat(MirrorRig.rows(stored, MirrorRig.table(stored, "users"))).isEmpty();
    }

    @Test
    void exclusionsReachTheNamesAndBoundsOfPartitions() {
        rig.sql("""
                CREATE SCHEMA private; CREATE TABLE private.keys (id int);
                CREATE TABLE early (id int) PARTITION BY LIST (id); CREATE TABLE private.early PARTITION OF early DEFAULT;
                CREATE TABLE late (id int) PARTITION BY LIST (id);
                CREATE TABLE calls (id int, password text) PARTITION BY LIST (password);
                CREATE TABLE calls_1 PARTITION OF calls FOR VALUES IN ('sesame'); CREATE TABLE calls_0 PARTITION OF calls DEFAULT;
                INSERT INTO calls VALUES (1, 'other'), (2, 'sesame')""");
        rig.set("source.exclude_tables", "private.*");
        rig.set("source.exclude_columns", "password");
        rig.start();
        rig.sql("CREATE TABLE private.late PARTITION OF late DEFAULT; INSERT INTO late VALUES (1)");

        assertThat(rig.contents()).isEqualTo(Map.of("calls", List.of("1", "2")));
        String catalog = Bookmark.of(
                        Bookmark.newestCursor(rig.config(), rig.store).orElseThrow())
                .catalog();
        assertThat(new CatalogStore(Environment.SYSTEM, rig.store)
                        .load(catalog)
                        .orElseThrow()
                        .toString())
                .contains("calls_1")
                .doesNotContain("sesame");
        rig.sql("DROP TABLE calls_1");
        assertThat(rig.contents()).isEqualTo(Map.of("calls", ID));
    }

    @Test
    void aChangeOfTypeThatMayReadBeyondMirroredColumnsWithholdsItsColumn() throws IOException {
        excludeKeysAndPasswords();
        rig.sql("""
                ALTER TABLE users ADD a text, ADD b text, ADD c text, ADD d text, ADD e text, ADD f text, ADD g text;
                CREATE FUNCTION "Key of"(int) RETURNS text LANGUAGE sql AS 'SELECT key FROM keys WHERE id = $1';
                CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = "Key of");
                CREATE TYPE wrapped AS (key text);
                CREATE FUNCTION wrap(int) RETURNS wrapped LANGUAGE sql AS 'SELECT key FROM keys';
                CREATE CAST (int AS wrapped) WITH FUNCTION wrap;
                CREATE PROCEDURE migrate() LANGUAGE plpgsql AS $$ BEGIN
                  ALTER TABLE users ALTER email TYPE text USING lower(users.email); END $$""");
        rig.start();
        rig.sql(
                "ALTER TABLE users ALTER a TYPE text USING \"Key of\" /* ; */ (id), ALTER email TYPE varchar USING upper(email)",
                "ALTER TABLE users ALTER b TYPE text USING (id).wrap::text",
                "ALTER TABLE users ALTER c TYPE text USING ### id",
                "ALTER TABLE users ALTER d TYPE text USING id::wrapped::text",
                "ALTER TABLE users ALTER e TYPE text USING table_to_xml('keys', true, true, '')::text",
                "ALTER TABLE users ALTER f TYPE text USING users::text",
                "ALTER TABLE users ALTER g TYPE text USING to_jsonb(users.*)::text",
                "CALL migrate()");
        assertThat(rig.contents()).isEqualTo(Map.of("users", USER));

        restartWith("source.allow_columns", "users.a");
        assertThat(rig.contents()).isEqualTo(Map.of("users", List.of("1|a@x|hidden")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatIsWithheldStaysOutIfItIsAttachedWhileNothingIsInstalled(boolean dumps) throws Exception {
        excludeKeysAndPasswords();
        rig.sql("""
                CREATE TABLE of_keys (LIKE keys) PARTITION BY LIST (id); CREATE TABLE of_users (LIKE users) PARTITION BY LIST (id);
                CREATE TABLE of_backup (id int, copy text) PARTITION BY LIST (id);
                CREATE TABLE notes AS SELECT 1 AS id; CREATE TABLE of_notes (id int, later text) PARTITION BY LIST (id);
                CREATE TABLE log (id int) PARTITION BY LIST (id); CREATE TABLE log_1 PARTITION OF log FOR VALUES IN (1)""");
        rig.start();
        rig.sql("CREATE TABLE backup (id, copy) AS TABLE keys; ALTER TABLE notes ADD later text DEFAULT 'hidden'");
        Eventually.until("the mirror has recorded that", () -> {
            String record = rig.settled().database().topic(Exclusions.RECORD).toString();
            return record.contains("public.backup");
        });
        rig.stopCapture();
        uninstallMirror();
        rig.sql("""
                ALTER TABLE of_keys ATTACH PARTITION keys DEFAULT; ALTER TABLE of_backup ATTACH PARTITION backup DEFAULT;
                ALTER TABLE users RENAME TO people; ALTER TABLE of_users ATTACH PARTITION people DEFAULT;
                ALTER TABLE of_notes ATTACH PARTITION notes DEFAULT;
                ALTER TABLE log_1 RENAME TO log_old; CREATE TABLE log_2 PARTITION OF log FOR VALUES IN (2);
                INSERT INTO log VALUES (1), (2)""");
        if (dumps) {
            rig.reloadFromDump();
            rig.set("source.revision", "2");
        } else {
            rig.sql("ALTER TABLE notes RENAME TO old_notes");
        }
        rig.set("source.allow_tables", "people*,old_notes*"); // Like any table that was renamed meanwhile.
        rig.install();
        restartWith();
        assertThat(rig.contents()).isEqualTo(Map.of("of_users", USER, "of_notes", ID));
        assertThat(withheld())
                .as("nobody saw where the new partition's rows are from")
                .contains("public.log,");

        rig.sql("ALTER TABLE of_backup DETACH PARTITION backup");
        // After a dump, of_backup may be backup under another name.
        restartWith("source.allow_tables", dumps ? "log,of_backup" : "log_*");
        List<String> log = List.of("1", "2");
        assertThat(rig.contents())
                .isEqualTo(Map.of("of_users", USER, "of_notes", ID, "log", log, "of_backup", List.of()));
    }

    @Test
    void whatNoTriggerSawArriveIsWithheld() throws IOException {
        expectUnseenDdl();
        excludeKeysAndPasswords();
        rig.sql("""
                CREATE TABLE box (id int, key text) PARTITION BY LIST (id); CREATE TABLE of_notes (id int, later text) PARTITION BY LIST (id);
                CREATE TABLE notes AS SELECT 1 AS id; CREATE TABLE sales AS SELECT 1 AS id, 2 AS n""");
        rig.start();
        rig.sql(
                "CREATE TABLE copied AS TABLE keys; ALTER TABLE notes ADD later text DEFAULT 'hidden'",
                UNSEEN + "ALTER TABLE box ATTACH PARTITION copied DEFAULT",
                UNSEEN + "ALTER TABLE of_notes ATTACH PARTITION notes DEFAULT",
                UNSEEN + "ALTER TABLE users ALTER email TYPE text USING password; UPDATE users SET id = id",
                "ALTER TABLE sales ALTER n TYPE bigint",
                "BEGIN; ALTER TABLE sales ALTER id TYPE text; ROLLBACK",
                "VACUUM FULL sales");
        var expected = Map.of("users", ID, "of_notes", ID, "sales", List.of("1|2"));
        Eventually.until("capture has found out", () -> rig.contents().keySet().equals(expected.keySet()));
        assertThat(rig.contents()).isEqualTo(expected);
        assertThat(withheld()).contains("public.box.", "public.of_notes.later, public.users.email.");

        rig.stopCapture();
        rig.sql("ALTER TABLE sales ALTER n TYPE text", "GRANT SELECT (id) ON sales TO PUBLIC", "VACUUM FULL sales");
        restartWith("source.allow_columns", "users.email");
        assertThat(rig.contents()).containsEntry("users", List.of("1|hidden")).containsEntry("sales", List.of("1|2"));
    }

    @Test
    void laterDdlDoesNotVouchForAnUnseenChangeOfType() throws IOException {
        expectUnseenDdl();
        List<String> tables = List.of("altered", "granted", "together", "sound");
        tables.forEach(table ->
                rig.sql("CREATE TABLE %s AS SELECT 1 AS id, 'a@x' AS email, 'hidden' AS password".formatted(table)));
        rig.set("source.exclude_columns", "password");
        rig.start();
        rig.settled();
        rig.stopCapture();
        String fill = UNSEEN + "ALTER TABLE %s ALTER email TYPE text USING password;";

        rig.sql(
                fill.formatted("altered"),
                "ALTER TABLE altered ALTER email SET NOT NULL",
                fill.formatted("granted"),
                "GRANT SELECT (email) ON granted TO PUBLIC",
                fill.formatted("together")
                        + "SET LOCAL event_triggers = on; ALTER TABLE together SET (fillfactor = 90)",
                "VACUUM FULL sound",
                "GRANT SELECT (email) ON sound TO PUBLIC; GRANT SELECT (id) ON sound TO PUBLIC",
                "ALTER TABLE sound ALTER email TYPE varchar(9); ALTER TABLE sound ALTER email SET NOT NULL");
        restartWith();

        assertThat(rig.contents()).isEqualTo(Map.of("altered", ID, "granted", ID, "together", ID, "sound", USER));
    }

    @Test
    void earlierDdlInItsTransactionDoesNotVouchForAnUnseenChangeOfType() throws IOException {
        expectUnseenDdl();
        String fill = UNSEEN + "ALTER TABLE # ALTER n TYPE bigint USING password; SET LOCAL event_triggers = on;";
        Map<String, String> changes = Map.of(
                "defined", "ALTER TABLE # ALTER n SET NOT NULL;" + fill,
                "retyped", "ALTER TABLE # ALTER n TYPE bigint;" + fill + "ALTER TABLE # SET (fillfactor = 90)",
                "granted", "GRANT SELECT (n) ON # TO PUBLIC;" + fill,
                "sound",
                        "ALTER TABLE # ALTER n TYPE bigint; ALTER TABLE # ALTER n SET NOT NULL; ALTER TABLE # ALTER n TYPE float8");
        changes.keySet().forEach(table -> rig.sql(WITH_PIN.replace("#", table)));
        rig.sql("CREATE TABLE parted (LIKE sound) PARTITION BY LIST (id)");
        excludePasswordsAndStopCapture();

        changes.forEach((table, change) -> rig.sql(change.replace("#", table)));
        rig.sql("VACUUM FULL sound", "VACUUM FULL pg_attribute");
        rig.sql(
                "CREATE TABLE part PARTITION OF parted DEFAULT; INSERT INTO parted VALUES (1, 2, 1234)",
                fill.replace("#", "parted"));
        restartWith();

        assertThat(rig.contents())
                .isEqualTo(Map.of("defined", ID, "retyped", ID, "granted", ID, "parted", ID, "sound", List.of("1|2")));
    }

    @Test
    void ddlThatWaitedForItsLockDoesNotVouchForAnUnseenChangeOfType() throws Exception {
        expectUnseenDdl();
        String fill = UNSEEN + "ALTER TABLE # ALTER n TYPE bigint USING password";
        record Queue(String first, String waiting) {}
        Map<String, Queue> queues = Map.of(
                "defined", new Queue(fill, "ALTER TABLE # ALTER n SET NOT NULL"),
                "retyped", new Queue(fill, "ALTER TABLE # ALTER n TYPE float8"),
                "sound", new Queue("ALTER TABLE # ALTER n TYPE bigint", "ALTER TABLE # ALTER n TYPE float8"),
                "clustered", new Queue("CLUSTER # USING by_id", "ALTER TABLE # ALTER n TYPE float8"));
        queues.keySet().forEach(table -> rig.sql(WITH_PIN.replace("#", table)));
        rig.sql("ALTER TABLE clustered ALTER password TYPE text; CREATE INDEX by_id ON clustered (id)");
        excludePasswordsAndStopCapture();

        for (Map.Entry<String, Queue> queue : queues.entrySet()) {
            try (Connection first = rig.connect();
                    Connection second = rig.connect()) {
                first.createStatement()
                        .execute("BEGIN; " + queue.getValue().first().replace("#", queue.getKey()));
                var waiting = new FutureTask<>(() -> second.createStatement()
                        .execute(queue.getValue().waiting().replace("#", queue.getKey())));
                Environment.SYSTEM.io().execute(waiting);
                Eventually.until(
                        "the statement waits",
                        () -> !rig.query(
                                        "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = current_database() AND query ~ '^ALTER'")
                                .isEmpty());
                first.createStatement().execute("COMMIT");
                waiting.get();
            }
        }
        restartWith();

        List<String> whole = List.of("1|2");
        assertThat(rig.contents()).isEqualTo(Map.of("defined", ID, "retyped", ID, "sound", whole, "clustered", whole));
    }

    private void excludePasswordsAndStopCapture() throws IOException {
        rig.set("source.exclude_columns", "password");
        rig.start();
        rig.settled();
        rig.stopCapture();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ddlOnTheParentAfterAnUnseenAttachPublishesNoWithheldColumn(boolean recordedBetween) throws IOException {
        expectUnseenDdl();
        excludeKeysAndPasswords();
        rig.sql(
                "CREATE TABLE of_notes (id int, later text) PARTITION BY LIST (id); CREATE TABLE notes AS SELECT 1 AS id");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.sql(
                "ALTER TABLE notes ADD later text DEFAULT 'hidden'",
                UNSEEN + "ALTER TABLE of_notes ATTACH PARTITION notes FOR VALUES IN (1)");
        String mirror = SourceDatabase.of(rig.config()).name();
        if (recordedBetween) {
            rig.sql("SELECT %s.remember(false)".formatted(mirror));
        }

        rig.sql("CREATE TABLE other_notes PARTITION OF of_notes FOR VALUES IN (2)");

        assertThat(rig.query("SELECT attname FROM %s.mirrored_columns('of_notes'::regclass)".formatted(mirror)))
                .containsExactly("id");
        rig.startCapture();
        assertThat(rig.contents()).isEqualTo(Map.of("users", USER, "of_notes", ID));
    }

    @Test
    void aPartitionThatIsAttachedWhileTheRecordIsMadeIsJudgedByItsNote() throws IOException {
        excludeKeysAndPasswords();
        rig.sql(
                "CREATE TABLE log (id int) PARTITION BY LIST (id); CREATE TABLE box (LIKE keys) PARTITION BY LIST (id)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.sql("CREATE TABLE fresh (LIKE log); CREATE TABLE copied (LIKE keys); INSERT INTO copied TABLE keys");

        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            link.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
            link.keepAlive();
            rig.sql(
                    "ALTER TABLE log ATTACH PARTITION fresh DEFAULT",
                    "INSERT INTO log VALUES (1)",
                    "ALTER TABLE box ATTACH PARTITION copied DEFAULT");
            link.run(link.named("SELECT @mirror@.remember(false); COMMIT"));
        }

        rig.startCapture();
        assertThat(rig.contents()).isEqualTo(Map.of("users", USER, "log", ID));
    }

    @Test
    void anUnseenSwapOfNamesInAPartitionedTablePublishesNoExcludedValue() {
        expectUnseenDdl();
        rig.sql("""
                CREATE TABLE users (id int PRIMARY KEY, email text, password text) PARTITION BY LIST (id);
                CREATE TABLE reversed (password text, email text, id int NOT NULL); ALTER TABLE users ATTACH PARTITION reversed DEFAULT""");
        rig.set("source.exclude_columns", "users.password");
        rig.set("source.audit_interval", "1h");
        rig.start();
        String swap =
                "ALTER TABLE users RENAME email TO x; ALTER TABLE users RENAME password TO email; ALTER TABLE users RENAME x TO password;";
        rig.sql(UNSEEN + swap + "INSERT INTO users VALUES (1, 'a@x', 'hidden');" + swap);
        assertThat(rig.contents()).isEqualTo(Map.of("users", USER));
    }

    @Test
    void aChangeOfTypeByAnOwnCastOrInAFunctionOrWhileUninstalledWithholdsItsColumn() throws IOException {
        excludeKeysAndPasswords();
        rig.sql("""
                ALTER TABLE users ADD a int DEFAULT 1, ADD b text, ADD c text; ALTER TABLE users ALTER a DROP DEFAULT;
                CREATE FUNCTION fetched(int) RETURNS json LANGUAGE sql AS 'SELECT to_json(key) FROM public.keys';
                CREATE CAST (int AS json) WITH FUNCTION fetched AS ASSIGNMENT;
                CREATE PROCEDURE migrate() LANGUAGE sql AS 'ALTER TABLE users ALTER b TYPE text USING password'""");
        rig.start();
        rig.sql("ALTER TABLE users ALTER a TYPE json", "CALL migrate()", "UPDATE users SET c = 'c'");
        assertThat(rig.contents()).isEqualTo(Map.of("users", List.of("1|a@x|c")));

        rig.stopCapture();
        uninstallMirror();
        rig.sql("ALTER TABLE users ALTER c TYPE text USING password");
        rig.install();
        restartWith();
        assertThat(rig.contents()).isEqualTo(Map.of("users", USER));
    }

    @Test
    void nothingIsPublishedAfterAnUninstallAndADumpUntilTheRevisionIsRaised(@TempDir Path folder) throws Exception {
        excludeKeysAndPasswords();
        rig.start();
        rig.settled();
        rig.stopCapture();
        var parting = new PartingRecord(folder);
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            parting.save(link);
        }
        uninstallMirror();
        rig.sql(
                "ALTER TABLE users DROP email; ALTER TABLE users RENAME password TO email; ALTER TABLE users ADD password text");
        rig.reloadFromDump();
        String refusal = "set source.revision to 2";

        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            assertThatThrownBy(() -> parting.install(link, rig.config())).hasMessageContaining(refusal);
            rig.install(); // As from another folder, which lacks that record.
            rig.startCapture();
            rig.awaitProblem(refusal);
            rig.stopCapture();
            assertThat(MirrorRig.rows(rig.published(), MirrorRig.table(rig.published(), "users")))
                    .isEqualTo(USER);

            rig.set("source.exclude_columns", "users.password,users.email");
            rig.set("source.revision", "2");
            parting.install(link, rig.config());
        }
        restartWith();
        assertThat(rig.contents()).isEqualTo(Map.of("users", ID));
    }

    @Test
    void aTableThatMayHaveSwappedNamesBetweenAnUninstallAndADumpIsWithheld() throws Exception {
        excludeKeysAndPasswords();
        rig.sql("CREATE TABLE labels (LIKE keys)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        uninstallMirror();
        rig.sql("ALTER TABLE keys RENAME TO x; ALTER TABLE labels RENAME TO keys; ALTER TABLE x RENAME TO labels");
        rig.reloadFromDump();
        rig.set("source.revision", "2");
        rig.install();
        restartWith();

        assertThat(rig.contents()).isEqualTo(Map.of("users", USER));
        assertThat(withheld()).contains("public.labels.");
    }

    @Test
    void aBodyThatUsesAPassingNameOfWhatIsExcludedIsNotStored() throws IOException {
        excludeKeysAndPasswords();
        rig.start();
        rig.stopCapture();
        rig.sql(
                "ALTER TABLE keys RENAME TO second; ALTER TABLE users RENAME password TO digest",
                """
                CREATE FUNCTION by_table() RETURNS int LANGUAGE sql AS $$ SELECT id FROM second WHERE key = 'hunter2' $$;
                CREATE FUNCTION by_column() RETURNS int LANGUAGE sql AS $$ SELECT id FROM users WHERE digest = 'hunter2' $$""",
                "ALTER TABLE second RENAME TO third; ALTER TABLE users RENAME digest TO legacy",
                "ALTER FUNCTION by_table STABLE; ALTER FUNCTION by_column STABLE",
                "CREATE FUNCTION harmless() RETURNS int LANGUAGE sql AS $$ SELECT id FROM users WHERE email = 'plain@x' $$");
        restartWith();

        assertThat(rig.settled().database().toString()).contains("plain@x").doesNotContain("hunter2");
    }

    private void expectUnseenDdl() {
        rig.expectRepairs();
        assumeThat(rig.query("SELECT name FROM pg_settings WHERE name = 'event_triggers'"))
                .isNotEmpty();
    }

    @Test
    void aWildcardLetsInWhatIsNewButNothingThatHasBeenExcluded() throws IOException {
        excludeKeysAndPasswords();
        rig.allowEverythingNew();
        rig.start();
        rig.stopCapture();
        rig.sql(
                "ALTER TABLE keys RENAME TO old_keys; ALTER TABLE users RENAME password TO digest",
                "ALTER TABLE users ADD age int DEFAULT 7; CREATE TABLE sales AS SELECT 1 AS id");
        restartWith();
        assertThat(rig.contents()).isEqualTo(Map.of("users", List.of("1|a@x|7"), "sales", ID));
    }

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void newPartitionsAreMirroredUnlessTheyBringRowsThatAreNotAllowed(String guard) throws IOException {
        excludeKeysAndPasswords();
        rig.set("source.guard", guard);
        rig.sql(
                "CREATE TABLE log (id int, key text) PARTITION BY LIST (id); CREATE TABLE box (LIKE log) PARTITION BY LIST (id)");
        rig.start();
        rig.sql(
                "CREATE TABLE log_1 PARTITION OF log FOR VALUES IN (1); INSERT INTO log VALUES (1, 'a')",
                "CREATE TABLE log_2 (LIKE log); ALTER TABLE log ATTACH PARTITION log_2 FOR VALUES IN (2); INSERT INTO log VALUES (2, 'b')",
                "CREATE TABLE copied AS TABLE keys; ALTER TABLE box ATTACH PARTITION copied DEFAULT");
        List<String> log = List.of("1|a", "2|b");
        assertThat(rig.contents()).isEqualTo(Map.of("users", USER, "log", log));
        restartWith();
        assertThat(rig.contents()).isEqualTo(Map.of("users", USER, "log", log));

        rig.sql("ALTER TABLE box DETACH PARTITION copied; ALTER TABLE log DETACH PARTITION log_1");
        assertThat(rig.contents())
                .isEqualTo(Map.of("users", USER, "log", List.of("2|b"), "log_1", List.of("1|a"), "box", List.of()));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void whatIsRenamedAroundAMoveByDumpStaysOut(boolean uninstalls, boolean allowsEverythingNew)
            throws IOException, SQLException {
        excludeKeysAndPasswords();
        rig.sql("""
                CREATE TABLE swapped AS TABLE users; CREATE TABLE shifted AS TABLE users;
                CREATE TABLE labels AS SELECT 1 AS id, 'shown' AS key; CREATE TABLE sales AS SELECT 1 AS id""");
        rig.set("source.exclude_columns", "users.password,swapped.password,shifted.password");
        if (allowsEverythingNew) {
            rig.allowEverythingNew();
        }
        rig.start();
        rig.settled();
        rig.stopCapture();
        if (uninstalls) {
            uninstallMirror();
        }
        rig.sql("""
                DROP TABLE labels; ALTER TABLE keys RENAME TO labels; ALTER TABLE users RENAME password TO digest;
                ALTER TABLE swapped RENAME email TO x; ALTER TABLE swapped RENAME password TO email; ALTER TABLE swapped RENAME x TO password;
                ALTER TABLE shifted DROP email; ALTER TABLE shifted RENAME password TO email""");
        rig.reloadFromDump();
        rig.set("source.revision", uninstalls ? "2" : "1");
        rig.install();
        restartWith();

        assertThat(rig.contents()).isEqualTo(Map.of("users", USER, "swapped", ID, "shifted", ID, "sales", ID));
    }

    @Test
    void anExcludedColumnStaysOutIfItsTableTakesAnAllowedNameBetweenAnUninstallAndADump() throws Exception {
        excludeKeysAndPasswords();
        rig.sql("CREATE TABLE samples (LIKE users INCLUDING ALL)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        uninstallMirror();
        rig.sql("DROP TABLE samples; ALTER TABLE users RENAME TO samples");
        rig.reloadFromDump();
        rig.set("source.revision", "2");
        rig.install();
        restartWith();

        assertThat(rig.contents()).isEqualTo(Map.of("samples", USER));
    }

    @Test
    void whatIsMadeBetweenAnUninstallAndTheNextInstallStaysOut() throws IOException {
        excludeKeysAndPasswords();
        rig.start();
        rig.settled();
        rig.stopCapture();
        uninstallMirror();
        rig.sql("CREATE TABLE backup AS TABLE keys; ALTER TABLE users ADD copy text; UPDATE users SET copy = password");
        rig.install();
        restartWith();

        assertThat(rig.contents()).isEqualTo(Map.of("users", USER));
    }

    /** The mirror is new, so that the database's record alone decides. */
    @Test
    void anUpgradeKeepsWhatTheFourthReleaseMirroredAndWhatItWithheld() throws IOException {
        excludeKeysAndPasswords();
        SourceDatabase database = SourceDatabase.of(rig.config());
        try (SourceConnection link = database.connect();
                var script = new GZIPInputStream(
                        Resources.getResource("install-0.4.0.sql.gz").openStream())) {
            link.run(link.named(new String(script.readAllBytes(), UTF_8)));
            link.update("SELECT @mirror@.configure(?::jsonb), @mirror@.keep_prefix(?)", """
                    {"include_tables": ".*", "exclude_tables": "^public.keys$", "excluded_tables": {"keys": "^public.keys$"},
                     "excluded_columns": {"users.password": {"column": "^public.users.password$", "name": "^password$"}},
                     "allow_tables": "^()$", "allow_columns": "^(.*\\\\.doors\\\\..*)$", "choice": {}, "guard": true, "max_backlog": 1000000000}
                    """, database.messagePrefix());
            link.update("SELECT @mirror@.prepare_table('public.users'::regclass, true)");
        }
        rig.sql(
                "CREATE TABLE backup AS TABLE users; EXPLAIN ANALYZE CREATE TABLE unseen AS TABLE users",
                "CREATE TABLE doors AS SELECT 1 AS password; CREATE TABLE sales AS SELECT 1 AS id",
                "ALTER TABLE keys RENAME TO old_keys; ALTER TABLE users RENAME password TO digest");
        rig.set("source.allow_columns", "doors.*");
        rig.start();
        rig.sql("CREATE TABLE later AS TABLE old_keys");

        assertThat(rig.contents())
                .isEqualTo(Map.of("users", USER, "backup", USER, "unseen", USER, "doors", ID, "sales", ID));
    }

    /** Takes pairs of a setting and its value. */
    private void restartWith(String... settings) throws IOException {
        rig.stopCapture();
        for (int i = 0; i < settings.length; i += 2) {
            rig.set(settings[i], settings[i + 1]);
        }
        rig.startCapture();
        Eventually.until("capture serves", () -> rig.report().serving());
    }

    private void uninstallMirror() {
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
    }

    private String withheld() {
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            return String.join(" ", Exclusions.withheld(link));
        }
    }
}
