package io.tidewater.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.install.ChoiceHistory;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was excluded stays out, whatever happens to the guard, the installation or the table's name. */
@Slow
class LastingExclusionsTest extends OnEachVersion {
    private static final List<String> ID = List.of("1");

    /** Capture is down meanwhile, so that the database alone must remember. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRenamedColumnOutlastsItsGuard(boolean superuser) throws IOException {
        Map<String, String> losses = Map.of(
                "dropped", "DROP TRIGGER %I ON %s",
                "cleared", "COMMENT ON TRIGGER %I ON %s IS NULL",
                "emptied", "COMMENT ON TRIGGER %I ON %s IS ''{}''",
                "replaced",
                        "CREATE OR REPLACE TRIGGER %I BEFORE UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");
        Roles.create(rig);
        Roles.as(rig, "owner", "CREATE TABLE first AS SELECT 1 AS id, 'hidden' AS password");
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "password");
        Roles.install(rig, superuser);
        rig.start();
        rig.stopCapture();
        losses.forEach((table, statement) -> Roles.as(
                rig,
                "owner",
                "CREATE TABLE # AS TABLE first; ALTER TABLE # RENAME password TO digest_#".replace("#", table),
                "DO $$ BEGIN EXECUTE (SELECT format('%s', tgname, tgrelid::regclass) FROM pg_trigger WHERE tgrelid = '%s'::regclass); END $$"
                        .formatted(statement, table),
                "ALTER TABLE %s ALTER id SET NOT NULL".formatted(table)));
        rig.startCapture();

        assertThat(contentsOnceServing())
                .isEqualTo(Map.of("first", ID, "dropped", ID, "cleared", ID, "emptied", ID, "replaced", ID));
    }

    @Test
    void aRenamedColumnStaysOutWhenItsTableBecomesAPartition() {
        rig.sql("""
                CREATE TABLE cards AS SELECT 1 AS id, 4711 AS pin; CREATE TABLE chips AS SELECT 2 AS id, 4711 AS pin;
                CREATE TABLE coded (id int, code int) PARTITION BY LIST (id);
                CREATE TABLE pinned (id int, pin int) PARTITION BY LIST (id);
                CREATE TABLE boards (id int, pin int) PARTITION BY LIST (id)""");
        rig.set("source.exclude_columns", "cards.pin,chips.pin");
        rig.start();
        rig.sql(
                "ALTER TABLE cards RENAME pin TO code; ALTER TABLE coded ATTACH PARTITION cards DEFAULT",
                "ALTER TABLE chips RENAME TO old; ALTER TABLE pinned ATTACH PARTITION old DEFAULT",
                // A new partition takes nothing from its parent.
                "CREATE TABLE board (LIKE boards); ALTER TABLE boards ATTACH PARTITION board DEFAULT",
                "INSERT INTO boards VALUES (3, 13)");
        assertThat(rig.contents())
                .isEqualTo(Map.of("coded", List.of("1"), "pinned", List.of("2"), "boards", List.of("3|13")));
    }

    @Test
    void anAttachCountsAsAnExclusionOnlyIfItWithholdsAColumn() {
        rig.sql("""
                CREATE TABLE cards (id int PRIMARY KEY, pin int) PARTITION BY LIST (id);
                CREATE TABLE boards (LIKE cards INCLUDING ALL) PARTITION BY LIST (id);
                CREATE TABLE tree (LIKE cards INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF tree DEFAULT;
                CREATE TABLE bare (LIKE cards INCLUDING ALL); CREATE TABLE filled (LIKE cards INCLUDING ALL);
                CREATE TABLE card (LIKE cards INCLUDING ALL); INSERT INTO filled VALUES (2, 13); INSERT INTO card VALUES (1, 4711)""");
        rig.set("source.exclude_columns", "cards.pin");
        rig.start();
        Attributes before = rig.settled().database();

        for (String partition : List.of("bare FOR VALUES IN (1)", "filled FOR VALUES IN (2)", "tree DEFAULT")) {
            rig.sql("ALTER TABLE boards ATTACH PARTITION " + partition);
            assertThat(ChoiceMarks.mayHaveExcluded(before, rig.settled().database()))
                    .as(partition)
                    .isFalse();
        }

        rig.sql("ALTER TABLE cards ATTACH PARTITION card DEFAULT");
        assertThat(ChoiceMarks.mayHaveExcluded(before, rig.settled().database()))
                .isTrue();
    }

    @Test
    void makingATableUnloggedIsNoExclusion() {
        rig.sql("CREATE TABLE cards (id int PRIMARY KEY, pin int); CREATE TABLE scratch (id int PRIMARY KEY)");
        rig.set("source.exclude_columns", "cards.pin");
        rig.start();
        Attributes before = rig.settled().database();
        rig.sql("ALTER TABLE scratch SET UNLOGGED");
        assertThat(ChoiceMarks.mayHaveExcluded(before, rig.settled().database()))
                .as("counts as excluded")
                .isFalse();
    }

    @Test
    void aRenamedColumnStaysOutThoughItsTableIsNewerThanThePattern() {
        rig.sql("CREATE TABLE cards (pin int); CREATE TABLE coded (id int, code int) PARTITION BY LIST (id)");
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "cards*.pin");
        rig.start();
        rig.sql(
                "CREATE TABLE cards2 AS SELECT 1 AS id, 4711 AS pin",
                "ALTER TABLE cards2 RENAME pin TO nip; ALTER TABLE cards2 RENAME nip TO code",
                "ALTER TABLE coded ATTACH PARTITION cards2 DEFAULT");
        assertThat(rig.contents().get("coded")).containsExactly("1");
    }

    @Test
    void aPossibleCopyOfAColumnStaysOutIfItsTableBringsRows() {
        rig.sql("""
                CREATE TABLE cards AS SELECT 1 AS id, 4711 AS pin; CREATE TABLE flat (LIKE cards) PARTITION BY LIST (id);
                CREATE TABLE deep (LIKE cards) PARTITION BY LIST (id); CREATE TABLE boards (LIKE cards) PARTITION BY LIST (id)""");
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "cards.pin");
        rig.start();
        rig.sql(
                "CREATE TABLE backup AS TABLE cards",
                "ALTER TABLE flat ATTACH PARTITION backup DEFAULT",
                "CREATE TABLE tree (LIKE cards) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF tree DEFAULT",
                "INSERT INTO tree TABLE cards; ALTER TABLE deep ATTACH PARTITION tree DEFAULT",
                // Rows that a partition gets later are its parent's own.
                "CREATE TABLE board (LIKE boards); ALTER TABLE boards ATTACH PARTITION board DEFAULT",
                "INSERT INTO boards VALUES (3, 13); ALTER TABLE boards ALTER id SET NOT NULL");
        assertThat(rig.contents()).isEqualTo(Map.of("cards", ID, "flat", ID, "deep", ID, "boards", List.of("3|13")));
    }

    @Test
    void aColumnStaysOutWhenItsTableBecomesAPartition() {
        rig.sql(
                "CREATE TABLE everyone (id int PRIMARY KEY, pin int) PARTITION BY LIST (id)",
                "CREATE TABLE staff (LIKE everyone INCLUDING ALL); INSERT INTO staff VALUES (1, 1234)");
        rig.set("source.exclude_columns", "staff.pin");
        rig.start();
        rig.sql("CREATE TABLE two PARTITION OF everyone FOR VALUES IN (2); INSERT INTO two VALUES (2, 0)");
        assertThat(rig.contents()).containsEntry("everyone", List.of("2|0"));
        rig.sql("ALTER TABLE everyone ATTACH PARTITION staff DEFAULT; UPDATE staff SET pin = 4321");
        assertThat(rig.contents()).isEqualTo(Map.of("everyone", List.of("1", "2")));
    }

    @Test
    void allOutlastsUninstalling() throws IOException {
        rig.sql(
                "CREATE TABLE users AS SELECT 1 AS id, 'hidden' AS password; CREATE TABLE keys AS SELECT 'hidden' AS key",
                "CREATE TABLE doors AS SELECT 1 AS password");
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "users.password");
        rig.set("source.exclude_tables", "keys");
        rig.start();
        rig.sql(
                "CREATE TABLE backup AS TABLE users; ALTER TABLE users RENAME password TO legacy; ALTER TABLE users ADD password text",
                "ALTER TABLE keys RENAME TO keys_old");
        Eventually.until(
                "the mirror has recorded that",
                () -> rig.settled().database().toString().contains("keys_old")
                        || rig.contents().containsKey("keys_old"));
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        rig.sql(
                "ALTER TABLE users RENAME legacy TO older; ALTER TABLE keys_old RENAME TO keys_older",
                "CREATE TABLE meanwhile AS TABLE backup");
        assertThat(Readiness.checkAgain(rig.config())).isNotEmpty();
        rig.set("source.exclude_tables", "kyes");
        rig.install();
        rig.startCapture();
        rig.awaitProblem("names 'kyes', which the database does not have");
        rig.stopCapture();
        rig.set("source.exclude_tables", "keys");
        rig.install();
        rig.startCapture();

        assertThat(contentsOnceServing()).isEqualTo(Map.of("users", ID, "backup", ID, "meanwhile", ID, "doors", ID));
    }

    @Test
    void aRenamedColumnOutlastsTheLossOfBothRecords() {
        rig.sql("CREATE TABLE users AS SELECT 1 AS id, 'hidden' AS password");
        rig.set("source.exclude_columns", "users.password");
        rig.start();
        rig.sql("ALTER TABLE users RENAME password TO legacy; ALTER TABLE users ADD password text");
        assertThat(rig.contents()).isEqualTo(Map.of("users", ID));
        rig.stopCaptureButKeepItsDisk();
        rig.restore(Map.of());
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }

        rig.start();

        assertThat(rig.contents().toString()).as("the mirrored values").doesNotContain("hidden");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void copiesThatAreMadeAfterAMoveByDumpAreWithheld(boolean uninstalls) throws IOException, SQLException {
        rig.sql("""
                CREATE TABLE users AS SELECT 1 AS id, 'hidden' AS password; CREATE TABLE export (id int, note text);
                CREATE TABLE contacts AS SELECT 1 AS id, 0 AS fax; ALTER TABLE contacts DROP fax;
                CREATE TABLE doors AS SELECT 1 AS door, 0 AS fax, 2 AS password; ALTER TABLE doors DROP fax""");
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "users.password");
        rig.start();
        Eventually.until(
                "the mirror has recorded the tables",
                () -> rig.settled().database().topic(Exclusions.RECORD).values().values().stream()
                        .anyMatch(entry -> entry.contains("public.doors") && entry.contains("allowed_by")));
        rig.stopCapture();
        if (uninstalls) {
            try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
                Installation.uninstall(link, _ -> {});
            }
            rig.set("source.revision", "2");
        }
        rig.reloadFromDump();
        rig.sql("""
                ALTER TABLE contacts ADD password text; UPDATE contacts SET password = (SELECT password FROM users);
                DROP TABLE export; CREATE TABLE export AS TABLE users; CREATE TABLE backup AS TABLE users""");
        rig.install();
        rig.sql("ALTER TABLE backup ADD PRIMARY KEY (id)");
        rig.startCapture();

        assertThat(contentsOnceServing())
                .isEqualTo(Map.of("users", ID, "contacts", ID, "export", ID, "backup", ID, "doors", List.of("1|2")));
    }

    @Test
    void aTableThatADumpGivesTheOidOfAnExcludedOneIsMirrored() throws IOException, SQLException {
        rig.sql("CREATE TABLE keys AS SELECT 'hidden' AS key; CREATE TABLE sales AS SELECT 1 AS id");
        rig.set("source.exclude_tables", "keys");
        rig.start();
        rig.sql("ALTER TABLE keys RENAME TO old_keys");
        Eventually.until(
                "the mirror has recorded that",
                () -> rig.settled()
                        .database()
                        .topic(Exclusions.RECORD)
                        .toString()
                        .contains("old_keys"));
        rig.stopCapture();
        String formerOid = rig.query("SELECT 'old_keys'::regclass::oid").getFirst();
        rig.reloadFromDump();
        // One server never repeats an oid so soon, so the record is made to read as it would on another.
        rig.sql(
                "SELECT %1$s.keep('remembered', regexp_replace(%1$s.remembered()::text, '\\m%2$s\\M', 'sales'::regclass::oid::text, 'g')::jsonb)"
                        .formatted(SourceDatabase.of(rig.config()).name(), formerOid));
        rig.startCapture();

        assertThat(contentsOnceServing()).isEqualTo(Map.of("sales", ID));
    }

    @Test
    void aTableThatIsRenamedBetweenDownAndADumpStaysOut() throws IOException, SQLException {
        rig.sql("CREATE TABLE keys AS SELECT 'hidden' AS key; CREATE TABLE sales AS SELECT 1 AS id");
        rig.set("source.exclude_tables", "keys");
        rig.start();
        Eventually.until(
                "the mirror has recorded that",
                () -> rig.settled()
                        .database()
                        .topic(Exclusions.RECORD)
                        .toString()
                        .contains("public.keys"));
        rig.stopCapture();
        rig.sql("ALTER TABLE keys RENAME TO old_keys");
        rig.reloadFromDump();
        rig.startCapture();

        assertThat(contentsOnceServing()).as("the mirrored tables").containsOnlyKeys("sales");
    }

    /** Version 0.3.0 stored no record, but only each table's excluded columns. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void inAnotherDatabaseAColumnIsFoundByItsName(boolean hasRecord) throws IOException {
        rig.sql("CREATE TABLE users (id int, password text, city text)");
        rig.set("source.exclude_columns", "users.password");
        rig.start();
        rig.sql("ALTER TABLE users RENAME password TO legacy");
        Eventually.until(
                "the mirror has recorded that",
                () -> rig.settled()
                        .database()
                        .topic(Exclusions.RECORD)
                        .toString()
                        .contains("legacy"));
        rig.stopCapture();
        String catalog = Json.text(new CatalogStore(Environment.SYSTEM, rig.store)
                .load(Bookmark.of(Bookmark.newestCursor(rig.config(), rig.store).orElseThrow())
                        .catalog()));
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
            rig.sql("DROP TABLE users; CREATE TABLE users (legacy text, id int, city text)");
            rig.install();
            String stored = hasRecord ? catalog : catalog.replace('"' + Exclusions.RECORD + '.', "\"other.");
            Exclusions.recall(
                    link, rig.config(), Json.parse(stored.getBytes(UTF_8), MirrorCatalog.Stored.class), false);
            assertThat(Exclusions.withheld(link))
                    .singleElement()
                    .asString()
                    .contains(hasRecord ? ": public.users.legacy." : ": public.users.id, public.users.legacy.");

            String excluded = rig.config().get(Settings.SOURCE_EXCLUDE_COLUMNS);
            rig.set("source.exclude_columns", "");
            assertThat(
                            catchThrowable(() -> ChoiceHistory.inDatabase(link).refuseOldFile(rig.config()))
                                    instanceof UserError)
                    .as("a file without the exclusion is refused")
                    .isTrue();

            // Without a record, there may have been a file with a pattern that has been removed since.
            rig.set("source.exclude_columns", excluded);
            rig.set("source.allow_columns", "users.legacy");
            assertThat(
                            catchThrowable(() -> ChoiceHistory.inDatabase(link).refuseOldFile(rig.config()))
                                    instanceof UserError)
                    .as("a file that allows more is refused")
                    .isEqualTo(!hasRecord);
            rig.set("source.revision", "2");
            ChoiceHistory.inDatabase(link).refuseOldFile(rig.config());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theRowsOfAnExcludedTableStayOutUntilTheyAreAllowed(boolean superuser) throws IOException {
        Roles.create(rig);
        Roles.as(rig, "owner", """
                CREATE TABLE keys AS SELECT 1 AS id; CREATE TABLE pay (id int) PARTITION BY LIST (id);
                CREATE TABLE pay_1 PARTITION OF pay FOR VALUES IN (1); INSERT INTO pay VALUES (1);
                CREATE TABLE open (id int) PARTITION BY LIST (id); CREATE TABLE plain AS SELECT 1 AS id""");
        rig.set("source.exclude_tables", "keys*,pay");
        Roles.install(rig, superuser);
        rig.start();
        assertThat(rig.query("SELECT tgrelid::regclass FROM pg_trigger WHERE tgname ~ '_guard'"))
                .containsExactly("open", "plain");
        rig.stopCapture();
        Roles.as(
                rig,
                "owner",
                "ALTER TABLE keys RENAME TO renamed; ALTER TABLE pay DETACH PARTITION pay_1",
                "CREATE TABLE pay_2 PARTITION OF pay FOR VALUES IN (2); INSERT INTO pay VALUES (2)",
                "ALTER TABLE pay DETACH PARTITION pay_2 CONCURRENTLY",
                "CREATE TABLE keys_new AS SELECT 1 AS id; ALTER TABLE keys_new RENAME TO later",
                "CREATE TABLE keys_part AS SELECT 1 AS id; ALTER TABLE open ATTACH PARTITION keys_part DEFAULT");
        rig.startCapture();
        assertThat(contentsOnceServing()).isEqualTo(Map.of("plain", ID));
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            assertThat(Exclusions.withheld(link).getFirst())
                    .contains("public.later, public.open, public.pay_1, public.pay_2, public.renamed.");
        }

        rig.stopCapture();
        rig.set("source.allow_tables", "pay_1");
        rig.startCapture();
        assertThat(contentsOnceServing()).isEqualTo(Map.of("plain", ID, "pay_1", ID));
    }

    @ParameterizedTest
    @ValueSource(strings = {"LOCK unrelated", "CREATE TABLE later (id int, ssn int)"})
    void captureServesOnlyOnceANewExclusionIsInForce(String open) throws IOException, SQLException {
        rig.sql("CREATE TABLE unrelated (id int); CREATE TABLE users (id int, ssn int)");
        rig.start();
        rig.stopCapture();
        assertThat(awaitsRestart()).isFalse();
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "ssn");
        assertThat(awaitsRestart()).isTrue();
        try (Connection other = rig.connect()) {
            other.createStatement().execute("BEGIN; " + open);
            rig.startCapture();
            rig.settled();
            Eventually.until(
                    "capture waits",
                    () -> rig.report().serving() || rig.problems().toString().contains("Waiting for a lock"));
            assertThat(rig.report().serving()).isFalse();
            other.createStatement().execute("COMMIT");
        }
        Eventually.until("capture serves", () -> rig.report().serving());
        rig.sql(
                "CREATE TABLE IF NOT EXISTS later (id int, ssn int); INSERT INTO users VALUES (1, 2); INSERT INTO later VALUES (1, 2)");

        assertThat(rig.contents()).isEqualTo(Map.of("unrelated", List.of(), "users", ID, "later", ID));
        assertThat(awaitsRestart()).isFalse();
    }

    @Test
    void aLockKeepsNoNewlyExcludedValueFlowingToTheBucket() throws IOException, SQLException {
        rig.sql("CREATE TABLE unrelated (id int); CREATE TABLE users (id int PRIMARY KEY, ssn text)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.set("source.exclude_columns", "users.ssn");
        try (Connection other = rig.connect()) {
            other.createStatement().execute("BEGIN; LOCK unrelated");
            rig.startCapture();
            Eventually.until(
                    "capture has taken up the exclusion",
                    () -> rig.report().serving() || rig.problems().toString().contains("Waiting for a lock"));

            rig.sql("INSERT INTO users VALUES (1, 'hidden')");

            assertThat(rig.contents().toString()).as("the stored values").doesNotContain("hidden");
        }
    }

    @Test
    void norDoesAnOpenMigration() throws IOException, SQLException {
        rig.sql("""
                CREATE TABLE unrelated (id int); CREATE TABLE users (id int PRIMARY KEY, ssn text, name text);
                CREATE TABLE keys (key text); CREATE TABLE logins (ssn text PRIMARY KEY, n int)""");
        rig.start();
        int users = MirrorRig.table(rig.settled(), "users").id();
        rig.stopCapture();
        rig.set("source.exclude_columns", "ssn");
        rig.set("source.exclude_tables", "keys");
        try (Connection other = rig.connect()) {
            other.createStatement().execute("BEGIN; ALTER TABLE unrelated ADD n int");
            rig.startCapture();
            rig.awaitProblem("Waiting for a lock");

            rig.sql("""
                    INSERT INTO users VALUES (1, 'hidden', 'ann'); INSERT INTO keys VALUES ('hidden');
                    INSERT INTO logins VALUES ('hidden', 1)""");
            rig.caughtUp();

            Snapshot mirror = rig.published();
            Snapshot partial = rig.reader().withPartialCopiesAt(mirror.position());
            for (String closed : List.of("keys", "logins")) {
                assertThat(MirrorRig.rows(partial, MirrorRig.table(partial, closed)))
                        .isEmpty();
            }
            assertThat(mirror.tables())
                    .flatMap(TableSchema::columns)
                    .noneMatch(it -> it.name().equals("ssn"));
            assertThat(MirrorRig.rows(mirror, MirrorRig.table(mirror, "users"))).containsExactly("1|ann");
        }

        assertThat(rig.contents()).isEqualTo(Map.of("unrelated", List.of(), "users", List.of("1|ann"), "logins", ID));
        assertThat(MirrorRig.table(rig.settled(), "users").id()).isEqualTo(users);
    }

    @Test
    void aRowOfATableBringsNoExcludedValueIntoAnother() throws IOException {
        rig.sql("""
                CREATE TABLE users AS SELECT 1 AS id, 'hidden' AS ssn; CREATE TABLE keys AS SELECT 'hidden' AS key;
                CREATE TABLE spots AS SELECT 7 AS x; CREATE DOMAIN crowd AS users[]; CREATE TYPE event AS (who crowd);
                CREATE TABLE audit AS SELECT 1 AS id, u AS old, ROW(ARRAY[u])::event AS event, k AS ring, s AS spot
                FROM users u, keys k, spots s""");
        rig.set("source.exclude_columns", "users.ssn");
        rig.set("source.exclude_tables", "keys");
        rig.allowEverythingNew();
        rig.start();
        rig.sql("CREATE TABLE later AS SELECT 1 AS id, u FROM users u");

        assertThat(rig.contents()).containsEntry("audit", List.of("1|(7)")).containsEntry("later", ID);

        rig.stopCapture();
        rig.set("source.allow_columns", "audit.old");
        rig.startCapture();
        assertThat(contentsOnceServing()).containsEntry("audit", List.of("1|(1,hidden)|(7)"));
    }

    @Test
    void norDoesThatOfAViewOrOfATableWithAWithheldColumn() {
        rig.sql("""
                CREATE TABLE users AS SELECT 1 AS id, 'hidden' AS ssn; CREATE VIEW people AS TABLE users;
                CREATE TABLE seen AS SELECT 1 AS id, p FROM people p;
                CREATE TABLE orders AS SELECT 1 AS id; CREATE TABLE history (id int, old orders)""");
        rig.set("source.exclude_columns", "users.ssn");
        rig.start();

        rig.sql(
                "ALTER TABLE orders ADD buyer text; UPDATE orders SET buyer = 'hidden'; INSERT INTO history SELECT 1, o FROM orders o");

        assertThat(rig.contents()).isEqualTo(Map.of("users", ID, "seen", ID, "orders", ID, "history", ID));
    }

    @Test
    void aNodeThatStoodByWithOlderSettingsDoesNotLiftAnExclusion(@TempDir Path folder) throws IOException {
        rig.sql("CREATE TABLE users AS SELECT 1 AS id, 'hidden' AS ssn");
        rig.start();
        rig.stopCapture();
        var older = new NodeContext(
                rig.config(), TestNodes.onLoopback(Role.CAPTURE, 1, folder).getFirst(), false, Environment.SYSTEM);
        try (var second = new PostgresSource(older, new WatchedStore(rig.store, older.environment()))) {
            ThrowingCallable resume = () -> second.resume(Bookmark.newestCursor(rig.config(), rig.store));
            rig.startCapture();
            rig.caughtUp();
            Eventually.until("it stands by", () -> catchThrowable(resume) != null && second.isStandingBy());
            rig.stopCapture();
            rig.set("source.exclude_columns", "users.ssn");
            rig.startCapture();
            assertThat(contentsOnceServing()).isEqualTo(Map.of("users", ID));
            rig.stopCapture();

            Eventually.until("it has the lease", () -> catchThrowable(resume) == null || !second.isStandingBy());
            assertThatThrownBy(resume).hasMessageContaining("Restart it");
            assertThat(awaitsRestart()).isFalse();
        }
    }

    @Test
    void aNodeThatIsStartedWithAnOldFileDoesNotLiftAnExclusion() throws IOException {
        rig.sql("CREATE TABLE users AS SELECT 1 AS id, 'hidden' AS ssn");
        rig.start();
        rig.stopCapture();
        Map<String, byte[]> older = rig.backUp();
        rig.set("source.exclude_columns", "users.ssn");
        rig.startCapture();
        assertThat(contentsOnceServing()).isEqualTo(Map.of("users", ID));
        rig.stopCapture();
        Map<String, byte[]> newer = rig.backUp();
        rig.set("source.exclude_columns", "");

        rig.restore(older); // Only the database knows.
        assertRefusesOldFile();
        assertThatThrownBy(rig::install).hasMessageContaining("may be an old one");

        rig.restore(newer); // Only the mirror knows.
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        rig.install();
        assertRefusesOldFile();

        rig.set("source.revision", "2");
        rig.startCapture();
        assertThat(contentsOnceServing()).isEqualTo(Map.of("users", List.of("1|hidden")));
    }

    @Test
    void aNodeThatLeadsDoesNotUndoAChoiceThatIsInstalledBesideIt() throws IOException {
        rig.sql("CREATE TABLE users AS SELECT 1 AS id, 'shown' AS ssn");
        rig.set("source.exclude_columns", "users.ssn");
        rig.start();
        rig.set("source.exclude_columns", "");
        rig.set("source.revision", "2");
        rig.install();

        rig.awaitProblem("Restart it");
        rig.stopCapture();
        rig.startCapture();
        assertThat(contentsOnceServing()).isEqualTo(Map.of("users", List.of("1|shown")));
    }

    @Test
    void aNodeThatStoodByDoesNotUndoAChoiceThatNoneHasTakenUp(@TempDir Path folder) throws IOException {
        rig.sql("CREATE TABLE users AS SELECT 1 AS id, 'shown' AS ssn");
        rig.set("source.exclude_columns", "users.ssn");
        rig.start();
        var older = new NodeContext(
                rig.config(), TestNodes.onLoopback(Role.CAPTURE, 1, folder).getFirst(), false, Environment.SYSTEM);
        try (var second = new PostgresSource(older, new WatchedStore(rig.store, older.environment()))) {
            ThrowingCallable resume = () -> second.resume(Bookmark.newestCursor(rig.config(), rig.store));
            Eventually.until("it stands by", () -> catchThrowable(resume) != null && second.isStandingBy());
            rig.stopCapture();
            rig.set("source.exclude_columns", "");
            rig.set("source.revision", "2");
            rig.install();

            Eventually.until("it has the lease", () -> catchThrowable(resume) == null || !second.isStandingBy());
            try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
                assertThat(ChoiceHistory.inDatabase(link).present()).isEqualTo(Exclusions.choice(rig.config()));
            }
        }
    }

    @Test
    void aWiderExclusionNeedsNoRevisionUnlessItMissesWhatHasBeenRenamed() throws IOException {
        rig.sql("""
                CREATE TABLE users AS SELECT 1 AS id, 'hidden' AS ssn; CREATE TABLE drivers AS TABLE users;
                CREATE TABLE pay (id int); CREATE TABLE pay2 (id int)""");
        rig.start();
        rig.stopCapture();
        rig.set("source.exclude_columns", "users.ssn");
        rig.set("source.exclude_tables", "pay");
        rig.startCapture();
        assertThat(contentsOnceServing()).containsOnlyKeys("users", "drivers", "pay2");
        rig.stopCapture();
        rig.set("source.exclude_columns", "*.ssn");
        rig.set("source.exclude_tables", "pay*");
        rig.startCapture();
        assertThat(contentsOnceServing()).isEqualTo(Map.of("users", ID, "drivers", ID));

        rig.sql("ALTER TABLE users RENAME ssn TO legacy; ALTER TABLE pay RENAME TO wages");
        Eventually.until("the mirror has recorded that", () -> {
            String record = rig.settled().database().topic(Exclusions.RECORD).toString();
            return record.contains("legacy") && record.contains("wages");
        });
        rig.stopCapture();
        rig.set("source.exclude_columns", "ssn*");
        rig.set("source.exclude_tables", "pa*");
        String[] refusals = {"lacks '*.ssn'", "lacks 'pay*'"};
        assertThatThrownBy(rig::install).hasMessageContainingAll(refusals); // By the database's record.
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        rig.install();
        rig.startCapture();
        for (String refusal : refusals) {
            rig.awaitProblem(refusal); // By the mirror's.
        }
    }

    private void assertRefusesOldFile() throws IOException {
        rig.startCapture();
        Eventually.until(
                "it has tried",
                () -> rig.report().leader() || rig.problems().toString().contains("has stopped"));
        assertThat(rig.problems().toString())
                .contains("source.exclude_columns lacks 'users.ssn'", "set source.revision to 2");
        rig.stopCapture();
    }

    private boolean awaitsRestart() {
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            return Exclusions.awaitRestart(link, rig.config());
        }
    }

    private Map<String, List<String>> contentsOnceServing() {
        Eventually.until("capture serves", () -> rig.report().serving());
        return rig.contents();
    }
}
