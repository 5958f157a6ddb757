package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.AccessBulletins;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.access.Selection;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.AskedSettings;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SessionDefaults;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What capture records of the source's roles, privileges and policies, and when. */
@Slow
class AccessRecordTest extends OnEachVersion {
    private static final String SECURED = """
            CREATE TABLE t (id int PRIMARY KEY, secret text); ALTER TABLE t ENABLE ROW LEVEL SECURITY;
            CREATE POLICY p ON t USING (id > 1); GRANT SELECT ON t TO PUBLIC""";

    @Test
    void rolesHaveTheRightsThatPostgresGivesThem() {
        rig.start();
        rig.sql("""
                CREATE ROLE ar_top; CREATE ROLE ar_middle NOINHERIT IN ROLE ar_top; CREATE ROLE ar_low CONNECTION LIMIT 3 IN ROLE ar_middle;
                CREATE ROLE ar_boss; ALTER ROLE ar_low SET app.region = 'north';
                DO $$ BEGIN
                  EXECUTE format('ALTER DATABASE %I OWNER TO ar_boss', current_database());
                  EXECUTE format('ALTER ROLE ar_low IN DATABASE %I SET app.region = south', current_database());
                END $$""");
        Eventually.until("the roles are known", () -> record().role("ar_boss").isPresent());

        for (String line : rig.query("""
                SELECT concat_ws(' ', a.rolname, b.oid, pg_has_role(a.oid, b.oid, 'USAGE')::text, pg_has_role(a.oid, b.oid, 'MEMBER')::text)
                FROM pg_roles a, pg_roles b WHERE a.rolname ~ '^(ar_|postgres)' AND b.rolname ~ '^(ar_|pg_database_owner)'""")) {
            String[] words = line.split(" ", -1);
            RoleRights role = record().role(words[0]).orElseThrow();
            long other = Long.parseLong(words[1]);
            assertThat("%s %d %s %s".formatted(role, other, role.hasPrivilegesOf(other), role.maySetRole(other)))
                    .isEqualTo(line);
        }
        RoleRights low = record().role("ar_low").orElseThrow();
        assertThat(low.role().connectionLimit()).isEqualTo(3);
        assertThat(record().settingsOf(low.role())).containsEntry("app.region", "south");
    }

    /** The table's privileges print the same before and after. */
    @Test
    void aRoleThatPassesOnItsNameAndPrivilegeLosesThat() {
        rig.sql("CREATE ROLE ar_app; CREATE TABLE t (id int PRIMARY KEY); GRANT SELECT ON t TO ar_app");
        rig.start();
        rig.settled();

        rig.sql("""
                REVOKE SELECT ON t FROM ar_app; ALTER ROLE ar_app RENAME TO ar_retired;
                CREATE ROLE ar_app; GRANT SELECT ON t TO ar_app""");
        Eventually.until(
                "the roles are known", () -> record().role("ar_retired").isPresent());

        RelationAccess table = record().relation(oid(rig.settled(), "t")).orElseThrow();
        assertThat(List.of("ar_app", "ar_retired"))
                .filteredOn(name -> record().role(name).orElseThrow().mayReadWhole(table))
                .containsExactly("ar_app");
    }

    @Test
    void theCommitOfAStricterRuleCarriesIt() {
        rig.sql(SECURED);
        rig.start();
        for (int bound = 2; bound < 8; bound++) {
            rig.sql("INSERT INTO t VALUES (%d); ALTER POLICY p ON t USING (id > %1$d)".formatted(bound));
            long afterCommit = rig.endOfLog();
            rig.tick();
            rig.caughtUp();
            assertThat(condition(rig.at(afterCommit)).flatMap(SourceView.Definition::query))
                    .contains("(id > %d)".formatted(bound));
        }
    }

    @Test
    void aLockLeavesAnUnchangedPolicyInForceAndANewOneUnknown() throws SQLException, IOException {
        rig.sql(SECURED, "CREATE TABLE other (id int PRIMARY KEY)");
        rig.start();
        rig.stopCapture();
        rig.sql("CREATE POLICY q ON t AS RESTRICTIVE USING (id IN (TABLE other))");
        try (Connection migration = rig.connect()) {
            migration.setAutoCommit(false);
            migration.createStatement().execute("LOCK TABLE t, other");
            rig.startCapture();
            Eventually.until(
                    "the new policy is listed", () -> policies(rig.published()).size() == 2);

            assertThat(policies(rig.published()))
                    .map(policy -> policy.condition().isPresent())
                    .containsExactly(true, false);
        }
        Eventually.until(
                "it is printed",
                () -> policies(rig.published()).getLast().condition().isPresent());
    }

    @Test
    void aPolicyThatReadsAnExcludedColumnKeepsItsTextAtTheSource() {
        rig.sql(SECURED, "ALTER POLICY p ON t USING (secret <> 'hunter2')");
        rig.set("source.exclude_columns", "public.t.secret");
        rig.start();

        assertThat(condition(rig.published()).orElseThrow().omission().orElseThrow())
                .contains("t.secret");
        assertThat(rig.published().database().toString()).doesNotContain("hunter2");
    }

    @Test
    void aDroppedTableKeepsItsRuleUnlessAccessWasNarrowedUnseen() throws IOException {
        rig.sql("CREATE TABLE kept (id int); CREATE TABLE revoked (id int); GRANT SELECT ON kept, revoked TO PUBLIC");
        rig.start();
        long kept = oid(rig.published(), "kept");
        long revoked = oid(rig.published(), "revoked");
        rig.sql("DROP TABLE kept", "GRANT USAGE ON SCHEMA public TO PUBLIC");
        rig.caughtUp();
        assertThat(record().relation(kept)).isPresent();

        rig.stopCapture();
        rig.sql("REVOKE SELECT ON revoked FROM PUBLIC; INSERT INTO revoked VALUES (1)", "DROP TABLE revoked");
        rig.startCapture();
        rig.caughtUp();
        assertThat(record().relation(revoked)).isEmpty();
    }

    @Test
    void aRestoredDatabasesRecordKnowsNoTableOfOlderPositions() throws SQLException, IOException {
        rig.sql(SECURED);
        rig.start();
        Snapshot before = rig.published();
        rig.stopCapture();
        rig.reloadFromDump();
        rig.start();

        long now = oid(rig.settled(), "t");
        assertThat(record().about(rig.published().database()).relation(now)).isPresent();
        assertThat(record().about(before.database()).relation(now)).isEmpty();
    }

    @Test
    void acrossADumpATableIsKnownByItsName() throws SQLException, IOException {
        rig.sql(
                "CREATE TABLE staff (id int, pay int); GRANT SELECT (id) ON staff TO PUBLIC; CREATE TABLE plain (id int)");
        rig.start();
        rig.sql("REVOKE SELECT (id) ON staff FROM PUBLIC");
        Snapshot before = rig.settled();
        rig.stopCapture();
        rig.reloadFromDump();
        rig.start();

        long staff = oid(rig.settled(), "staff");
        assertThat(record().relation(staff).orElseThrow().restriction()).contains("column privileges");
        Rights ofAll = Rights.of("ana", new Grants(Selection.ALL, Selection.NONE), record().about(before.database()));
        assertThat(before.tables())
                .filteredOn(table -> ofAll.allows(table, Rights.Use.QUERY))
                .map(TableSchema::name)
                .containsExactly("plain");
    }

    @Test
    void aRoleThatWasDisabledBeforeTheFirstLookIsLockedOut() {
        rig.sql(
                "CREATE ROLE off_left NOLOGIN PASSWORD 'x'; CREATE ROLE off_peer LOGIN; ALTER ROLE off_peer NOLOGIN",
                "CREATE ROLE off_active LOGIN");
        rig.start();

        assertThat(List.of("off_left", "off_peer", "off_active"))
                .filteredOn(name -> record().role(name).orElseThrow().role().isLockedOut())
                .containsExactly("off_left", "off_peer");
    }

    @Test
    void aRolesSettingWithoutAFormInUtf8DoesNotGiveWayToTheDatabases(@TempDir Path folder) throws Exception {
        try (var legacy = new MirrorRig(postgres, folder, "ENCODING SQL_ASCII TEMPLATE template0")) {
            legacy.sql(
                    """
                    CREATE ROLE branch; ALTER DATABASE # SET app.region = 'all'; ALTER DATABASE # SET app.unit = 'all';
                    ALTER ROLE branch IN DATABASE # SET app.region = E's\\xfcd'""".replace("#", legacy.query("SELECT current_database()").getFirst()));
            legacy.start();

            SourceAccess record = SourceAccess.of(legacy.published().database());
            var session = new SessionSettings(List.of(), Map.of());
            session.inherit(
                    Map.of(),
                    record.settingsOf(record.role("branch").orElseThrow().role()),
                    ZoneDatabase.BUILT_IN);
            assertThat(session.known("app.unit")).isEqualTo("all");
            assertThatThrownBy(() -> session.known("app.region", true)).hasMessageContaining("unknown here");
        }
    }

    @Test
    void aSettingOfTheServerIsKnownThoughAHelperPutsItsPrefixOn() {
        assertSettingIsKnown("""
                CREATE FUNCTION setting(name text) RETURNS text LANGUAGE sql AS $$SELECT current_setting('app.' || name, true)$$;
                CREATE TABLE t (id int); CREATE POLICY p ON t USING (setting('computed') IS NULL)""");
    }

    @Test
    void onlyASettingThatWasAskedForCountsAsMissing() {
        rig.sql(
                "CREATE VIEW v AS SELECT current_setting('app' || '.' || 'computed', true) AS a, current_setting('app.named', true) AS b");
        Roles.install(rig, false);
        rig.startCapture();
        Eventually.until("capture serves", () -> rig.report().serving());

        Attributes database = rig.settled().database();
        assertThat(AskedSettings.isKnown(database, "app.named")).isTrue();
        assertThat(AskedSettings.isKnown(database, "app.computed")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-c app.computed=on", "--app.computed=on", "-capp.computed=on"})
    void aSettingOfTheCommandLineIsNotTakenForMissing(String option, @TempDir Path folder) throws Exception {
        try (TestPostgres server = TestPostgres.start(version)) {
            server.stop();
            server.startWith(option);
            try (var own = new MirrorRig(server, folder)) {
                own.sql("CREATE VIEW v AS SELECT current_setting('app' || '.' || 'computed', true)");
                own.start();

                Attributes database = own.settled().database();
                assertThat(AskedSettings.isKnown(database, "app.computed")
                                && !SessionDefaults.of(database)
                                        .orElseThrow()
                                        .server()
                                        .containsKey("app.computed"))
                        .as("it counts as missing")
                        .isFalse();
            }
        }
    }

    @Test
    void withoutSuchAnOptionASuperuserKnowsEverySetting() {
        rig.start();

        assertThat(AskedSettings.areAllKnown(rig.settled().database())).isTrue();
    }

    private void assertSettingIsKnown(String reader) {
        rig.sql("SET app.computed = ''", "ALTER SYSTEM SET app.computed = 'on'", "SELECT pg_reload_conf()");
        try {
            Eventually.until("the server has it", () -> {
                rig.sql("RESET app.computed");
                return rig.query("SHOW app.computed").contains("on");
            });
            rig.sql(reader);
            Roles.install(rig, false);
            rig.startCapture();
            Eventually.until("capture serves", () -> rig.report().serving());

            assertThat(SessionDefaults.of(rig.settled().database())
                            .orElseThrow()
                            .server())
                    .as("the server's settings")
                    .containsEntry("app.computed", "on");
        } finally {
            rig.sql("ALTER SYSTEM RESET app.computed", "SELECT pg_reload_conf()");
        }
    }

    @Test
    void anUnchangedRecordIsRenewedWhileNothingIsPublished() {
        rig.start();
        Attributes published = rig.settled().database();
        var released = new CompletableFuture<Void>();
        rig.store.follow((verb, key) -> {
            if (verb == FaultyStore.Verb.CREATE && key.startsWith("metalog/")) {
                released.join();
            }
            return FaultyStore.Fault.NONE;
        });
        var bulletins = new AccessBulletins(rig.store, Environment.SYSTEM);
        try {
            Eventually.until("a bulletin says what the mirror says", () -> {
                bulletins.refresh();
                return bulletins
                        .current()
                        .filter(it ->
                                it.supersedes(published) && it.entries().equals(published.topic(SourceAccess.TOPIC)))
                        .isPresent();
            });
        } finally {
            released.complete(null);
        }
    }

    private SourceAccess record() {
        return SourceAccess.of(rig.published().database());
    }

    private static long oid(Snapshot snapshot, String table) {
        return SourceView.oidOf(MirrorRig.table(snapshot, table)).orElseThrow();
    }

    private static List<RelationAccess.Policy> policies(Snapshot snapshot) {
        return SourceAccess.of(snapshot.database())
                .relation(oid(snapshot, "t"))
                .orElseThrow()
                .policies();
    }

    private static Optional<SourceView.Definition> condition(Snapshot snapshot) {
        return policies(snapshot).getFirst().condition();
    }
}
