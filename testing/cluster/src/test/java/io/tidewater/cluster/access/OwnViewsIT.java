package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The mirror's own views over a PostgreSQL source: who reads what through them, and what the source's DDL does to them. */
class OwnViewsIT {
    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static Connection source;
    private static Connection owner;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18);
        source = postgres.connect("postgres");
        update(source, """
                CREATE ROLE ann LOGIN;
                CREATE TABLE pay (id int PRIMARY KEY, amount int); INSERT INTO pay VALUES (1, 10), (2, 20);
                CREATE TABLE parts (id int PRIMARY KEY, size int, colour text); INSERT INTO parts VALUES (1, 5, 'red');
                CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1), (2);
                ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (id = 2);
                GRANT SELECT ON notes TO ann""");
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"));
        cluster.awaitPostgres();
        owner = cluster.mirror("live");
        update(owner, """
                CREATE SCHEMA m; CREATE VIEW m.payroll AS SELECT sum(amount) FROM pay; CREATE VIEW m.noted AS TABLE notes;
                CREATE VIEW m.history AS SELECT id FROM "notes$changes";
                CREATE VIEW m.own_pay WITH (security_invoker) AS TABLE pay""");
    }

    @AfterAll
    static void down() throws IOException, SQLException {
        try (TestPostgres _ = postgres;
                TestCluster _ = cluster;
                Connection _ = source) {
            owner.close();
        }
    }

    private static void assertDenied(Connection user, String... statements) {
        for (String sql : statements) {
            assertThatThrownBy(() -> update(user, sql), sql).as(sql).hasFieldOrPropertyWithValue("SQLState", "42501");
        }
    }

    @Test
    void theOwnersViewLendsGrantsButLiftsPoliciesOnlyIfGrantedUnrestricted() throws SQLException {
        try (Connection bob = cluster.newUser("bob", "--schema", "m")) {
            assertThat(rows(bob, "TABLE m.payroll")).containsExactly("30");
            assertThat(rows(bob, "SELECT sum FROM m.payroll WHERE to_jsonb(sum) @@ '$ > 3'"))
                    .containsExactly("30");
            assertDenied(
                    bob,
                    "TABLE pay",
                    "TABLE m.own_pay",
                    "TABLE m.noted",
                    "TABLE m.history",
                    "DROP VIEW m.payroll",
                    "CREATE SCHEMA b",
                    "CREATE VIEW m.v AS SELECT 1",
                    "CREATE VIEW v AS SELECT 1");
            cluster.run("user grant bob", "m.noted", "--unrestricted").succeeded();
            assertThat(rows(bob, "TABLE m.noted")).containsExactlyInAnyOrder("1", "2");
            assertDenied(bob, "SELECT * FROM m.noted, notes");
        }
    }

    @Test
    void aUserAsAtTheSourceNeedsAGrantAndKeepsItsRolesLimits() throws SQLException {
        try (Connection ann = cluster.newUser("ann", "--as-source")) {
            assertDenied(ann, "TABLE m.noted");
            assertThat(rows(ann, "SELECT viewname FROM pg_views WHERE schemaname = 'm'"))
                    .isEmpty();
            cluster.run("user grant ann", "--schema", "m").succeeded();
            assertThat(rows(ann, "TABLE m.noted")).containsExactly("2");
            assertDenied(ann, "TABLE m.payroll", "TABLE m.history");
        }
    }

    @Test
    void anAnalystsViewsLendNothing() throws SQLException {
        try (Connection carl = cluster.newUser("carl", "pay")) {
            update(owner, "CREATE SCHEMA AUTHORIZATION carl; CREATE VIEW carl.lent AS SELECT 1 AS id");
            update(carl, "CREATE SCHEMA IF NOT EXISTS carl; CREATE VIEW top AS SELECT max(amount) FROM pay");
            assertThat(rows(carl, "TABLE carl.top")).containsExactly("20");
            assertDenied(
                    carl,
                    "CREATE VIEW p AS TABLE parts",
                    "CREATE OR REPLACE VIEW lent AS SELECT id FROM pay",
                    "ALTER VIEW top SET SCHEMA m");
            update(owner, "CREATE VIEW m.around AS TABLE carl.top");
            try (Connection dora = cluster.newUser("dora", "carl.top", "m.around")) {
                assertDenied(dora, "TABLE carl.top", "TABLE m.around");
            }
        }
    }

    @Test
    void aTablesRowsReachOnlyThoseWhoMayReadWhatTheyCameFrom() throws SQLException {
        update(owner, """
                CREATE SCHEMA kept; CREATE TABLE kept.pay AS TABLE pay; CREATE TABLE kept.notes AS TABLE m.noted;
                CREATE TABLE kept.feed AS SELECT id FROM "pay$changes"; CREATE VIEW kept.around AS TABLE kept.notes;
                CREATE TEMP TABLE step AS TABLE kept.notes; CREATE TABLE kept.later (id int); INSERT INTO kept.later TABLE step;
                DROP TABLE step""");
        try (Connection eve = cluster.newUser("eve", "--all");
                Connection fay = cluster.newUser("fay", "pay")) {
            assertThat(rows(eve, "SELECT sum(amount) FROM kept.pay")).containsExactly("30");
            assertDenied(
                    eve,
                    "TABLE kept.notes",
                    "TABLE kept.feed",
                    "TABLE kept.around",
                    "TABLE kept.later",
                    "TRUNCATE kept.pay");
            assertThat(rows(eve, "SELECT tablename FROM pg_tables WHERE schemaname = 'kept'"))
                    .containsExactly("pay");

            update(owner, "CREATE SCHEMA AUTHORIZATION fay");
            update(fay, "CREATE MATERIALIZED VIEW mine AS TABLE pay; REFRESH MATERIALIZED VIEW mine");
            assertDenied(
                    fay,
                    "CREATE TABLE p AS TABLE kept.pay",
                    "INSERT INTO kept.pay (absent) VALUES (1)",
                    "CREATE TABLE kept.t (n int)");
            update(fay, "CREATE TABLE ids (id int)");
            update(owner, "INSERT INTO fay.ids VALUES (1), (1 + 1); DELETE FROM fay.ids WHERE id = 2");
            assertDenied(
                    owner,
                    "REFRESH MATERIALIZED VIEW fay.mine",
                    "INSERT INTO fay.ids TABLE notes",
                    "DELETE FROM fay.ids WHERE id IN (TABLE notes)");
            update(
                    owner,
                    "SET tidewater.as_of = "
                            + rows(owner, "SELECT tidewater_position()").getFirst());
            update(owner, "CREATE TEMP TABLE past AS TABLE pay");
            update(owner, "RESET tidewater.as_of");
            update(owner, "CREATE TABLE kept.past AS TABLE past; DROP TABLE past");
            assertDenied(eve, "TABLE kept.past");
            assertDenied(eve, "TABLE fay.mine");

            cluster.run("user grant eve", "fay.mine", "kept.later").succeeded();
            cluster.run("user grant eve", "kept.notes", "--unrestricted").succeeded();
            assertThat(rows(eve, "SELECT count(*) FROM fay.mine, kept.notes")).containsExactly("4");
            assertDenied(eve, "TABLE kept.later");
        }
    }

    @Test
    void nobodyKeepsWhatAnotherUsersViewReads() throws SQLException {
        try (Connection gil = cluster.newUser("gil", "pay")) {
            update(owner, "CREATE SCHEMA AUTHORIZATION gil");
            update(gil, "CREATE TABLE given (id int)");
            update(owner, """
                    CREATE VIEW gil.around AS TABLE gil.given; CREATE MATERIALIZED VIEW gil.report AS TABLE gil.around;
                    CREATE TABLE gil.log AS TABLE gil.given""");
            update(gil, """
                    CREATE VIEW swapped AS SELECT id FROM pay; ALTER TABLE given RENAME TO former;
                    ALTER VIEW swapped RENAME TO given""");
            update(gil, "CREATE MATERIALIZED VIEW hers AS TABLE given; REFRESH MATERIALIZED VIEW hers");
            assertDenied(
                    owner,
                    "REFRESH MATERIALIZED VIEW gil.report",
                    "CREATE TABLE gil.copied AS TABLE gil.given",
                    "CREATE MATERIALIZED VIEW gil.copied AS TABLE gil.given",
                    "INSERT INTO gil.log TABLE gil.around",
                    "DELETE FROM gil.log WHERE id IN (TABLE gil.given)");
        }
        try (Connection hal = cluster.newUser("hal", "pay", "gil.given")) {
            update(owner, "CREATE SCHEMA AUTHORIZATION hal");
            assertDenied(hal, "CREATE TABLE copied AS TABLE gil.given");
            update(hal, "CREATE TEMP TABLE step AS TABLE gil.given");
            update(hal, "CREATE TEMP TABLE filled (id int)");
            update(hal, "INSERT INTO filled TABLE gil.given");
            assertThat(rows(hal, "SELECT count(*) FROM step, filled")).containsExactly("4");
            for (String table : List.of("step", "filled")) {
                assertThatThrownBy(() -> update(hal, "CREATE TABLE copied AS TABLE " + table))
                        .hasFieldOrPropertyWithValue("SQLState", "0A000");
            }
        }
    }

    @Test
    void aViewNeverStandsInForTheSourcesTableInTheCompanion() throws SQLException {
        update(source, """
                CREATE FUNCTION top_pay() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(amount) FROM pay';
                CREATE FUNCTION first_extra() RETURNS int LANGUAGE plpgsql STABLE
                    AS 'DECLARE n int; BEGIN FOR n IN SELECT id FROM extra LOOP RETURN n; END LOOP; END'""");
        cluster.awaitPostgres();
        try (Connection reader = cluster.mirror("live")) {
            update(
                    reader,
                    "CREATE SCHEMA early; CREATE VIEW early.pay AS SELECT 0 AS amount; CREATE VIEW early.extra AS SELECT 1 AS id");
            update(reader, "SET search_path = early, public");
            assertThat(rows(reader, "SELECT top_pay()")).containsExactly("20");
            assertThatThrownBy(() -> rows(reader, "SELECT top_pay() FROM early.pay"))
                    .hasMessageContaining("ambiguous");
            assertThatThrownBy(() -> update(reader, "CREATE TEMP TABLE kept AS TABLE pay"))
                    .hasMessageContaining("ambiguous");
            assertThatThrownBy(() -> rows(reader, "SELECT first_extra()"))
                    .hasFieldOrPropertyWithValue("SQLState", "0A000");
            assertThat(rows(reader, "SELECT pay.amount FROM early.pay, extra WHERE to_jsonb(id) @@ '$ > 0'"))
                    .containsExactly("0");
        }
    }

    @Test
    void theSourcesDdlBreaksOnlyWhatItMustAndNeverSilently() throws SQLException {
        update(owner, "CREATE VIEW m.whole AS TABLE parts; CREATE VIEW sizes AS SELECT size FROM parts");
        update(source, "ALTER TABLE parts ADD weight int DEFAULT 3");
        cluster.awaitPostgres();
        assertThat(rows(owner, "TABLE m.whole")).containsExactly("1|5|red");
        update(source, "ALTER TABLE parts DROP colour; CREATE TABLE sizes (id int PRIMARY KEY)");
        cluster.awaitPostgres();
        assertThatThrownBy(() -> rows(owner, "TABLE m.whole"))
                .hasMessageContainingAll("view \"whole\"", "column \"colour\"");
        assertThatThrownBy(() -> rows(owner, "TABLE public.sizes")).hasMessageContaining("ambiguous");
        assertThat(rows(owner, "SELECT name FROM tidewater.views WHERE problem IS NOT NULL"))
                .containsExactlyInAnyOrder("whole", "sizes");
        update(owner, "ALTER VIEW sizes RENAME TO part_sizes");
        assertThat(rows(owner, "TABLE part_sizes")).containsExactly("5");
        assertThat(rows(owner, "TABLE sizes")).isEmpty();
    }
}
