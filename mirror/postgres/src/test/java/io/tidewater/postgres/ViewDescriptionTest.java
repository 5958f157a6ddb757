package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.schema.SourceView;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What capture publishes of views, and when. */
@Slow
class ViewDescriptionTest extends OnEachVersion {
    @Test
    void aViewIsDescribedAgainAfterDdlThatChangedNothing() {
        rig.sql("CREATE TYPE mood AS ENUM ('ok', 'renamed'); CREATE VIEW moody AS SELECT 'ok'::mood AS m");
        rig.start();
        rig.sql("ALTER TYPE mood ADD VALUE IF NOT EXISTS 'renamed'");
        rig.caughtUp();
        Eventually.until(
                "the view has a definition", () -> view("moody").definition().isPresent());
    }

    @Test
    void aHeadingFollowsTheTypesOfColumnsThatTheViewOnlyPassesOn() {
        rig.sql("""
                CREATE SCHEMA away; CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('ok'); CREATE DOMAIN temper AS mood;
                CREATE TABLE other (id int); CREATE TABLE t (id int PRIMARY KEY, m temper, c citext, o other);
                CREATE VIEW moods AS SELECT m FROM t; CREATE VIEW texts AS SELECT c FROM t; CREATE VIEW others AS SELECT o FROM t""");
        rig.start();
        rig.sql("ALTER TYPE mood ADD VALUE 'fine'");
        Eventually.until("the label shows", () -> firstType("moods").contains("'fine'"));

        rig.sql("ALTER EXTENSION citext SET SCHEMA away; ALTER TABLE other RENAME TO another");
        rig.caughtUp();
        assertThat(firstType("texts")).isEqualTo("away.citext");
        assertThat(firstType("others")).isEqualTo("public.another");
    }

    @Test
    void anOpenTransactionHoldsUpOnlyTheViewsThatItTouchedAndTheyAreNamed() throws SQLException {
        Roles.install(rig, true);
        rig.sql("""
                CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE secret (id int); GRANT SELECT ON secret TO owner;
                SET ROLE owner; CREATE VIEW apart AS TABLE secret; CREATE VIEW touched AS SELECT id, 'ok'::mood::text AS m FROM secret;
                RESET ROLE""");
        rig.start();
        try (Connection migration = rig.connect()) {
            migration.setAutoCommit(false);
            migration
                    .createStatement()
                    .execute("CREATE VIEW unrelated AS SELECT 1; ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'");
            rig.sql(
                    "SET lock_timeout = '20s'; ALTER VIEW touched SET (security_barrier); REVOKE SELECT ON secret FROM owner");
            Eventually.until(
                    "the revocation shows", () -> !view("apart").heading().permitted());
            rig.awaitProblem("Waiting for a lock on the view public.touched");
            migration.commit();
        }
        Eventually.until(
                "the other view follows", () -> query("touched").orElse("").contains("'fine'"));
        assertThat(view("touched").heading().permitted()).isFalse();
        Eventually.until("the problem has gone", () -> rig.problems().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"LOCK busy", "ALTER VIEW both_tables SET (security_barrier)"})
    void aLockedViewStillClosesWithItsOwnersPrivileges(String holder) throws SQLException {
        Roles.install(rig, true);
        rig.sql("""
                CREATE TABLE secret (id int); CREATE TABLE busy (id int); GRANT SELECT ON secret, busy TO owner;
                SET ROLE owner; CREATE VIEW both_tables AS TABLE secret UNION TABLE busy; RESET ROLE""");
        rig.start();
        try (Connection migration = rig.connect()) {
            migration.setAutoCommit(false);
            migration.createStatement().execute(holder);
            rig.sql("SET lock_timeout = '20s'; REVOKE SELECT ON secret FROM owner");
            Eventually.until(
                    "the revocation shows", () -> !view("both_tables").heading().permitted());
            assertThat(query("both_tables")).isPresent();
            rig.sql("SET lock_timeout = '20s'; GRANT SELECT ON secret TO owner");
            migration.rollback();
        }
        Eventually.until("the grant shows", () -> view("both_tables").heading().permitted());
    }

    @Test
    void theTextOfAViewThatReadsWhatIsExcludedStaysOut() {
        rig.sql("""
                CREATE TABLE people (id int PRIMARY KEY, ssn text); CREATE TABLE keys (k text);
                CREATE VIEW direct AS SELECT id, ssn FROM people WHERE ssn <> 'private';
                CREATE VIEW harmless AS SELECT id FROM people""");
        rig.set("source.exclude_columns", "people.ssn");
        rig.set("source.exclude_tables", "keys");
        rig.start();
        rig.sql("""
                CREATE VIEW above AS SELECT id FROM direct WHERE ssn = 'private';
                CREATE VIEW by_row AS SELECT 1 FROM people p WHERE to_jsonb(p) ->> 'ssn' = 'private';
                CREATE VIEW by_row_too AS SELECT id FROM people p WHERE to_jsonb(p) ->> 'ssn' = 'private';
                CREATE VIEW by_join AS SELECT id FROM (people CROSS JOIN (SELECT 1) one) j WHERE to_jsonb(j) ->> 'ssn' = 'private';
                CREATE VIEW by_subquery AS SELECT to_jsonb(s) FROM (SELECT id FROM people JOIN harmless USING (id)) s;
                CREATE FUNCTION ssn_of(int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT ssn FROM people WHERE id = $1); END';
                CREATE FUNCTION has_ssn(int, text) RETURNS boolean IMMUTABLE RETURN ssn_of($1) = $2;
                CREATE OPERATOR === (LEFTARG = int, RIGHTARG = text, FUNCTION = has_ssn);
                CREATE VIEW by_function AS SELECT id, ssn_of(id) FROM people WHERE ssn_of(id) <> 'private';
                CREATE VIEW above_function AS SELECT id FROM by_function WHERE ssn_of = 'private';
                CREATE VIEW by_operator AS SELECT 1 === 'private' AS found;
                CREATE VIEW by_text AS SELECT query_to_xml($$SELECT id FROM people WHERE ssn = 'private'$$, true, true, '');
                CREATE VIEW by_rewrite AS SELECT ts_rewrite('a', $$SELECT 'a'::tsquery, 'b'::tsquery FROM people WHERE ssn = 'private'$$);
                CREATE VIEW by_sample AS SELECT attname FROM pg_stats WHERE most_common_vals::text = '{private}';
                CREATE EXTENSION citext; CREATE VIEW by_citext AS SELECT 'a'::citext = 'A' AS same;
                CREATE VIEW by_key AS SELECT 1 FROM keys WHERE k = 'private'""");
        assertThat(rig.settled().database().values().toString()).doesNotContain("private");
        assertThat(query("harmless")).isPresent();
        assertThat(query("by_subquery")).isPresent();
        assertThat(query("by_citext")).isPresent();

        rig.sql(
                "DROP VIEW by_row, by_row_too; CREATE OR REPLACE VIEW direct AS SELECT id, ''::text AS ssn FROM people");
        Eventually.until(
                "a view that no longer reads it has its text",
                () -> query("above").isPresent());
    }

    @Test
    void aViewThatARenameOfASchemaExcludesUnseenHasNoText() throws Exception {
        rig.sql("""
                CREATE SCHEMA hidden; CREATE TABLE hidden.t (); CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA c; CREATE SCHEMA d;
                CREATE TABLE d.t (id int); CREATE VIEW moved AS SELECT 1""");
        rig.set("source.exclude_tables", "hidden*.*");
        rig.start();
        rig.settled();
        rig.stopCapture();
        try (Connection slow = rig.connect()) {
            slow.createStatement().execute("""
                    BEGIN; CREATE VIEW a.v AS SELECT 1; ALTER VIEW moved SET SCHEMA c; CREATE VIEW above AS SELECT id FROM d.t WHERE id = 7""");
            rig.sql(
                    "ALTER SCHEMA a RENAME TO hidden_a; ALTER SCHEMA c RENAME TO hidden_c; ALTER SCHEMA d RENAME TO hidden_d");
            slow.createStatement().execute("COMMIT; BEGIN; ALTER SCHEMA b RENAME TO hidden_b");
            rig.sql("CREATE VIEW b.v AS SELECT 1");
            slow.createStatement().execute("COMMIT");
        }
        long end = rig.endOfLog();
        rig.startCapture();
        rig.caughtUp();

        assertThat(SourceView.all(rig.at(end).database()))
                .allMatch(view ->
                        view.definition().flatMap(SourceView.Definition::query).isEmpty());
        Eventually.until(
                "the excluded views have gone, and the other is described",
                () -> SourceView.all(rig.published().database()).size() == 1
                        && view("above").definition().isPresent());
        assertThat(query("above")).isEmpty();
    }

    private String firstType(String name) {
        return view(name).heading().columns().getFirst().type();
    }

    private Optional<String> query(String name) {
        return view(name).definition().flatMap(SourceView.Definition::query);
    }

    private SourceView view(String name) {
        List<SourceView> views = SourceView.all(rig.published().database());
        return views.stream()
                .filter(view -> view.heading().name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
