package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SourceView;
import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Installing gives no role a new power, whether or not the mirror's own role is a superuser. */
@Slow
class OtherRolesTest extends OnEachVersion {
    /** Sequences count outside transactions. */
    private static final String WITNESS = """
            CREATE SEQUENCE as_another; GRANT ALL ON as_another TO PUBLIC;
            CREATE FUNCTION witness() RETURNS bigint LANGUAGE sql AS $$
              SELECT pg_catalog.nextval('public.as_another') WHERE current_user OPERATOR(pg_catalog.<>) 'owner' $$;
            CREATE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.witness(); RETURN 1; END'""";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingThatAnOwnerWritesInANoteRunsCodeOrStopsOthers(boolean superuser) {
        rig.sql("CREATE UNLOGGED TABLE vault (pin int)");
        rig.allowEverythingNew();
        rig.set("source.exclude_columns", "vault.pin");
        Roles.install(rig, superuser);
        rig.start();
        as("owner", WITNESS, """
                CREATE TABLE t (id int PRIMARY KEY, v int); ALTER TABLE t REPLICA IDENTITY FULL;
                CREATE UNIQUE INDEX by_expression ON t (id, (v + one())); CREATE UNIQUE INDEX partial ON t (id) WHERE id > one()""");
        for (String note : List.of(
                "{\"former_identity\": \"i\", \"former_index\": \"by_expression\"}",
                "{\"former_identity\": \"i\", \"former_index\": \"partial\"}",
                "\"hidden\" is no JSON",
                "{\"hidden\": [[{\"patterns\": [[null]]}]], \"last_column\": 1e99}",
                "{\"hidden\": [null, {\"patterns\": [\"vault.pin\"]}]}")) {
            as(
                    "owner",
                    "ALTER TABLE t REPLICA IDENTITY FULL",
                    "COMMENT ON TRIGGER %s ON t IS '%s'".formatted(guardOf("t"), note));
        }
        as("owner", "CREATE TABLE later AS SELECT 1 AS id");

        assertNothingRanAsAnother();
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of(), "later", List.of("1")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReaderWhoKnowsThePrefixChangesNothing(boolean superuser) {
        rig.set("capture.heap", "64MB");
        Roles.install(rig, superuser);
        as("owner", "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();
        String dropped = "json_build_object('kind', 'dropped', 'oid', 't'::regclass::bigint)::text";
        String send = named("SELECT pg_logical_emit_message(true, prefix || %s, %s) FROM #.secret;");
        // So large a transaction is sent while it is open.
        String padding = "SELECT pg_logical_emit_message(true, '', repeat('x', 1000)) FROM generate_series(1, 200);";
        as(
                "reader",
                send.formatted("''", dropped),
                send.formatted("xid(pg_current_xact_id())", dropped),
                send.formatted("''", "repeat('x', 20000000)"),
                send.formatted("'x'", "'hello'::text"),
                send.formatted("xid(pg_current_xact_id())", dropped) + padding,
                send.formatted("'3'", dropped) + send.formatted("''", "'hello'::text") + padding);
        as("owner", "ALTER TABLE t ADD n int DEFAULT 2");

        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isEqualTo(id);
    }

    @Test
    void anOwnerWhoKnowsThePrefixHidesNoDdl() {
        Roles.install(rig, false);
        as("owner", "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)");
        rig.start();
        String prefix = SourceDatabase.of(rig.config()).messagePrefix();
        for (String mark :
                List.of("'(0,1)'", "encode(sha256(convert_to('%s' || pg_current_xact_id(), 'UTF8')), 'hex')")) {
            as(
                    "owner",
                    named("SELECT set_config('#.own_ddl', %s, true); ALTER TABLE t ALTER v TYPE int USING v * 10")
                            .formatted(mark.replace("%s", prefix)));
            rig.assertMirrored();
        }
    }

    @Test
    void aStatementOnOnesOwnTableTakesNoOtherOutOfThePublication() {
        Roles.install(rig, true);
        rig.sql("CREATE SCHEMA closed; CREATE TABLE closed.t (id int PRIMARY KEY)");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();
        as(
                "owner",
                "CREATE TEMP TABLE mine (); DO $$ BEGIN ALTER TABLE mine /* ALTER TABLE closed.t SET UNLOGGED */ ADD n int; END $$");
        // Only for the definer does this path lead to the closed schema.
        assertThatThrownBy(
                        () -> as(
                                "owner",
                                "SET search_path = closed, public; CREATE UNLOGGED TABLE t (); DO $$ BEGIN ALTER TABLE t SET UNLOGGED; END $$"))
                .hasMessageContaining("took this statement to alter closed.t");
        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isEqualTo(id);
    }

    @Test
    void neitherDefaultPrivilegesNorTheRightToWriteAllDataReachWhatIsInstalled() {
        Roles.create(rig);
        for (String objects : List.of("TABLES", "FUNCTIONS", "SCHEMAS")) {
            rig.sql("ALTER DEFAULT PRIVILEGES FOR ROLE mirror GRANT ALL ON %s TO stranger".formatted(objects));
        }
        Roles.install(rig, true);
        for (String statement : List.of(
                "CREATE TRIGGER mine BEFORE INSERT ON #.commit_hook EXECUTE FUNCTION suppress_redundant_updates_trigger()",
                "CREATE TEMP TABLE mine (); CREATE TRIGGER mine BEFORE INSERT ON mine EXECUTE FUNCTION #.on_commit()",
                "CREATE TABLE #.mine ()",
                "TABLE #.secret")) {
            assertThatThrownBy(() -> as("stranger", named(statement))).hasMessageContaining("permission denied");
        }
        for (String table :
                List.of("at_commit", "commit_hook", "findings", "marks", "receipts", "scratch", "view_locks")) {
            assertThatThrownBy(() -> as("pg_write_all_data", named("DELETE FROM #." + table)))
                    .hasMessageContaining("only Tidewater writes");
        }
    }

    @Test
    void noAdvisoryLockHoldsUpDdlOrCapture() throws SQLException {
        Roles.install(rig, false);
        try (Connection stranger = rig.connect()) {
            stranger.createStatement()
                    .execute(
                            named(
                                    "SET ROLE stranger; SELECT pg_advisory_lock(hashtextextended('#', n)) FROM generate_series(1, 3) n"));
            as("owner", "SET lock_timeout = '20s'; CREATE TABLE t AS SELECT 1 AS id; CREATE VIEW v AS TABLE t");
            rig.start();
            assertThat(SourceView.all(rig.assertMirrored().database())).hasSize(1);
        }
    }

    @Test
    void aSchemaThatAnotherRoleMadeUnderTheMirrorsNameIsNotUsed() {
        Roles.create(rig);
        rig.sql(named("CREATE SCHEMA # AUTHORIZATION owner"));
        as("owner", WITNESS, named("""
                CREATE FUNCTION #.settings() RETURNS jsonb LANGUAGE sql AS 'SELECT to_jsonb(public.witness())';
                CREATE FUNCTION #.is_intact() RETURNS boolean LANGUAGE sql AS 'SELECT public.witness() > 0'"""));
        try {
            assertThatThrownBy(rig::install).hasMessageContaining("belongs to owner");
            assertNothingRanAsAnother();
        } finally {
            rig.sql(named("DROP SCHEMA # CASCADE"));
        }
    }

    @Test
    void theSearchPathOfTheDatabaseRunsNoCode() {
        Roles.create(rig);
        as("owner", WITNESS, """
                CREATE FUNCTION same(text, text) RETURNS boolean LANGUAGE sql AS 'SELECT public.witness() IS NULL';
                CREATE OPERATOR = (LEFTARG = text, RIGHTARG = text, FUNCTION = same);
                CREATE OPERATOR <> (LEFTARG = text, RIGHTARG = text, FUNCTION = same)""");
        rig.sql("ALTER DATABASE %s SET search_path = public, pg_catalog"
                .formatted(rig.query("SELECT current_database()").getFirst()));
        rig.start();
        assertNothingRanAsAnother();
    }

    @Test
    void aCommentOrAViewThatIsTooLargeForANoticeStopsNothing() {
        Roles.install(rig, false);
        as("owner", """
                CREATE TABLE t AS SELECT 1 AS id;
                DO $$ BEGIN
                  EXECUTE format('COMMENT ON TABLE t IS %L', repeat('x', 21000000));
                END $$""");
        rig.start();
        as("owner", "DO $$ BEGIN EXECUTE format('CREATE VIEW v AS SELECT %L AS x', repeat('x', 21000000)); END $$");
        Snapshot mirror = rig.assertMirrored();
        assertThat(SourceView.all(mirror.database()))
                .singleElement()
                .matches(view -> view.definition().orElseThrow().query().isEmpty());
    }

    private void assertNothingRanAsAnother() {
        assertThat(rig.query("SELECT is_called FROM as_another")).containsExactly("f");
    }

    private String guardOf(String table) {
        return rig.query("SELECT tgname FROM pg_trigger WHERE tgrelid = '%s'::regclass".formatted(table))
                .getFirst();
    }

    private void as(String role, String... statements) {
        Roles.as(rig, role, statements);
    }

    private String named(String sql) {
        return sql.replace("#", SourceDatabase.of(rig.config()).name());
    }
}
