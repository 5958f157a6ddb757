package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever worked on a database before it was mirrored works afterwards. Where sessions take turns, any wait fails. */
@Slow
class HarmlessTest extends OnEachVersion {
    private static final String NO_WAITS = "SET lock_timeout = '5s'; ";

    /** Each reading takes time in proportion to the locks that the migration holds. */
    @Test
    void aLongMigrationDoesNotReadItsLocksForEachRelation() throws SQLException {
        rig.sql(
                "DO $$ BEGIN FOR i IN 1..50 LOOP EXECUTE format('CREATE TABLE m%s (id int PRIMARY KEY, a int)', i); END LOOP; END $$");
        rig.start();
        try (Connection migration = rig.connect();
                Statement statement = migration.createStatement()) {
            statement.execute("SET track_functions = 'all'; BEGIN");
            for (int i = 1; i <= 10; i++) {
                statement.execute("ALTER TABLE m%d ALTER a TYPE bigint".formatted(i));
            }
            try (ResultSet readings = statement.executeQuery(
                    "SELECT calls FROM pg_stat_xact_user_functions WHERE funcname = 'own_transactions'")) {
                assertThat(readings.next()).isTrue();
                assertThat(readings.getLong(1)).isLessThan(300);
            }
        }
    }

    @Test
    void anOrdinaryOwnerCanDumpAndRefresh() {
        rig.sql(
                "CREATE ROLE shop LOGIN; GRANT CREATE ON SCHEMA public TO shop; SET ROLE shop",
                "CREATE TABLE t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW detached AS TABLE t",
                "CREATE UNIQUE INDEX ON detached (id)");
        rig.start();
        rig.sql("INSERT INTO t VALUES (4711); REFRESH MATERIALIZED VIEW /* detach */ CONCURRENTLY detached");

        assertThat(rig.query("TABLE detached")).containsExactly("4711");
        assertThat(postgres.client("pg_dump", rig.url().replace(TestPostgres.USER + "@", "shop@")))
                .contains("4711")
                .doesNotContain(SourceDatabase.of(rig.config()).messagePrefix());
    }

    @Test
    void aPublicationOfAllTablesGainsNone() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION everything FOR ALL TABLES");
        rig.start();
        assertThat(rig.query("SELECT tablename FROM pg_publication_tables WHERE pubname = 'everything'"))
                .containsExactly("t");
    }

    @Test
    void unrelatedMigrationsDoNotWaitForEachOther() throws SQLException {
        rig.sql(
                "CREATE TYPE ea AS ENUM ('x'); CREATE TYPE eb AS ENUM ('x'); CREATE TYPE common AS ENUM ('x')",
                "CREATE TABLE a (id int PRIMARY KEY, e ea, c common); CREATE TABLE b (id int PRIMARY KEY, e eb, c common)",
                "CREATE TABLE p (id int) PARTITION BY LIST (id); CREATE PUBLICATION theirs");
        rig.start();
        try (Connection one = rig.connect();
                Connection two = rig.connect();
                Statement first = one.createStatement();
                Statement second = two.createStatement()) {
            first.execute(NO_WAITS + "BEGIN; ALTER TABLE a ADD n int; CREATE TABLE mine (id int)");
            second.execute(NO_WAITS + "BEGIN; ALTER TABLE b ADD n int; CREATE TABLE yours (id int)");
            first.execute("ALTER TYPE ea ADD VALUE 'y'");
            second.execute("ALTER TYPE eb ADD VALUE 'y'");
            second.execute("ALTER TYPE common ADD VALUE 'y'");
            second.execute("ALTER PUBLICATION theirs ADD TABLE b; GRANT SELECT (id) ON b TO PUBLIC");
            second.execute("CREATE TABLE p1 PARTITION OF p DEFAULT; INSERT INTO p VALUES (1); UPDATE p SET id = 2");
            second.execute("INSERT INTO yours VALUES (3); COMMIT");
            first.execute("COMMIT");
        }
        rig.sql("INSERT INTO a VALUES (1, 'y', 'y')");
        rig.assertMirrored();

        try (Connection labeller = rig.connect()) {
            labeller.createStatement().execute("BEGIN; ALTER TYPE ea ADD VALUE 'z'");
            rig.sql(NO_WAITS + "ALTER TABLE a RENAME n TO m");
            labeller.createStatement().execute("COMMIT");
        }
        assertThat(MirrorRig.table(rig.assertMirrored(), "a")
                        .column("e")
                        .orElseThrow()
                        .type()
                        .sourceName())
                .contains("'z'");
    }

    @Test
    void aTableCanBeMadeUnloggedAndLoggedAgain() {
        rig.sql(
                "CREATE SCHEMA other; CREATE TABLE other.\"Big load\" (id int PRIMARY KEY)",
                "CREATE TABLE \"Big load\" (id int PRIMARY KEY)");
        rig.start();
        int namesake = rig.settled().tables().stream()
                .filter(table -> table.namespace().equals("public"))
                .findFirst()
                .orElseThrow()
                .id();
        rig.sql(
                "SET search_path = other, public",
                "alter table if exists only \"Big load\" add n int, set  unlogged",
                "INSERT INTO \"Big load\" VALUES (1); ALTER TABLE \"Big load\" SET LOGGED",
                "DO $$ BEGIN EXECUTE format('ALTER TABLE other.%I SET UNLOGGED', 'Big load'); END $$",
                "ALTER TABLE \"Big load\" SET LOGGED; INSERT INTO \"Big load\" VALUES (2)");
        assertThat(rig.assertMirrored().tables()).anyMatch(table -> table.id() == namesake);
    }

    @Test
    void aStatementThatOnlyLooksAsIfItWouldUnlogATableLosesNoRow() {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)");
        rig.start();
        rig.sql("ALTER TABLE u ADD n int /* ; ALTER TABLE t SET UNLOGGED */", "INSERT INTO t VALUES (1)");
        rig.assertMirrored();
    }

    @Test
    void aVirtualColumnCanBeGivenAnotherExpression() {
        assumeTrue(version >= 18);
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v int GENERATED ALWAYS AS (id) VIRTUAL)");
        rig.start();
        rig.sql("ALTER TABLE t ALTER v SET EXPRESSION AS (id * 2)", "INSERT INTO t VALUES (1)");
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1")));
    }

    @Test
    void oneSchemaCanBeRestoredWithoutLettingARenamedExclusionOut(@TempDir Path folder) {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, pin int); INSERT INTO t VALUES (1, 1234)");
        rig.set("source.allow_tables", "t");
        rig.set("source.exclude_columns", "t.pin");
        rig.start();
        rig.sql("ALTER TABLE t RENAME pin TO code");
        String dump = folder.resolve("dump").toString();
        postgres.client("pg_dump", "-Fc", "-f", dump, rig.url());
        rig.sql("DELETE FROM t");

        postgres.client("pg_restore", "--single-transaction", "--clean", "-n", "public", "-d", rig.url(), dump);
        rig.sql("INSERT INTO t VALUES (2, 1234)");
        Eventually.until("it is copied", () -> rig.contents().equals(Map.of("t", List.of("1", "2"))));
        assertThat(rig.query("SELECT count(*) FROM pg_trigger WHERE tgrelid = 't'::regclass"))
                .containsExactly("1");
    }

    @Test
    void theCheckNamesTheClashesThatAreLeft() {
        rig.sql(
                "CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'",
                "CREATE EVENT TRIGGER auditor ON ddl_command_end EXECUTE FUNCTION audit()");
        assertThat(String.join(" ", Readiness.check(rig.config()))).contains("must allow: auditor.");
        rig.sql(
                "CREATE TABLE t (id int NOT NULL UNIQUE, v int); ALTER TABLE t REPLICA IDENTITY USING INDEX t_id_key",
                "CREATE PUBLICATION search FOR TABLE t (id)");
        assertThatThrownBy(() -> Readiness.check(rig.config()))
                .hasMessageContainingAll("public.t is in need of REPLICA IDENTITY FULL", "publication search");
    }

    @Test
    void theCheckRefusesAVirtualColumnUnderAFullIdentity() {
        assumeTrue(version >= 18);
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, v int GENERATED ALWAYS AS (id) VIRTUAL)");
        rig.sql("ALTER TABLE t REPLICA IDENTITY FULL");
        assertThatThrownBy(() -> Readiness.check(rig.config()))
                .hasMessageContaining("public.t is in need of a replica identity other than FULL");
    }
}
