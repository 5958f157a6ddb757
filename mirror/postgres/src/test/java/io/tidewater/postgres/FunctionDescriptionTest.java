package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceRoutine;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What capture publishes of functions, and when. */
@Slow
class FunctionDescriptionTest extends OnEachVersion {
    @Test
    void theTextOfAFunctionThatMayReadWhatIsExcludedStaysOut() {
        rig.sql("""
                CREATE SCHEMA vault; CREATE TABLE vault."Odd keys" (k text); CREATE TABLE vault.people (id int); CREATE EXTENSION citext;
                CREATE TABLE people (id int PRIMARY KEY, ssn text); CREATE VIEW numbers AS SELECT ssn AS n FROM people;
                CREATE FUNCTION earlier() RETURNS int LANGUAGE sql AS $$ SELECT id FROM public.PEOPLE WHERE SSN = 'private' $$""");
        rig.set("source.exclude_columns", "public.people.ssn");
        rig.set("source.exclude_tables", "vault.*");
        rig.start();
        rig.sql("""
                CREATE FUNCTION quoted() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM "vault" . "Odd keys" WHERE k = 'private' $$;
                CREATE FUNCTION by_view() RETURNS text LANGUAGE sql AS $$ SELECT n FROM numbers WHERE n = 'private' $$;
                CREATE FUNCTION bound(s text = 'private') RETURNS int RETURN (SELECT id FROM people WHERE ssn = s);
                CREATE FUNCTION by_row() RETURNS int RETURN (SELECT id FROM people p WHERE p::text ~ 'private');
                CREATE FUNCTION by_call() RETURNS int LANGUAGE sql AS $$ SELECT bound ('private') $$;
                CREATE FUNCTION by_text() RETURNS xml LANGUAGE sql AS $$ SELECT query_to_xml('TABLE peo' || 'ple', true, true, 'private') $$;
                CREATE FUNCTION by_sample() RETURNS name LANGUAGE sql AS $$ SELECT attname FROM pg_stats WHERE most_common_vals::text = '{private}' $$;
                CREATE FUNCTION unread() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'private'; END $$;
                CREATE FUNCTION by_unread() RETURNS bool RETURN unread() = 'private';
                CREATE FUNCTION by_argument(p people) RETURNS bool LANGUAGE sql AS $$ SELECT p.ssn = 'private' $$;
                CREATE FUNCTION by_array(a vault."Odd keys"[]) RETURNS bool LANGUAGE sql AS $$ SELECT a[1].k = 'private' $$;
                CREATE VIEW calling AS SELECT bound('private');
                ALTER TABLE people ENABLE ROW LEVEL SECURITY; CREATE POLICY calling ON people USING (id = bound('private'));
                CREATE FUNCTION harmless() RETURNS int LANGUAGE sql AS 'SELECT max(id) FROM public.people'""");

        Snapshot published = rig.settled();
        assertThat(published.database().values().toString()).doesNotContain("private");
        assertThat(text(published, "harmless")).isPresent();
    }

    @Test
    void aQuotedBodyThatUsesAWholeRowWithAnExcludedColumnStaysOut() {
        List<String> whole = List.of(
                "SELECT count(*) FROM people p WHERE p IS NOT NULL",
                "SELECT count(*) FROM public.People /* all */ AS \"P\" WHERE \"P\"::text ~ '--'",
                "SELECT count(people) FROM people",
                "SELECT count(*) FROM teams, people WHERE people IS NULL",
                "SELECT count(x) FROM (SELECT 1, people x FROM people) s",
                "SELECT count(to_jsonb(p.*)) FROM people p",
                "SELECT count(*) FROM (SELECT DISTINCT * FROM people) s",
                "SELECT count(DISTINCT s) FROM (TABLE people) s",
                "SELECT count(b) FROM people p (a, b)",
                "SELECT count(*) FROM people NATURAL JOIN teams",
                "SELECT count(*) FROM handed_on() p WHERE p IS NOT NULL",
                "SELECT count(handed_on) FROM public.handed_on()",
                "SELECT count(p) FROM handed_on() WITH ORDINALITY p",
                "SELECT count(p) FROM ROWS FROM (handed_on()) p",
                "SELECT count(x) FROM (SELECT 1, handed_on() x) s",
                "SELECT count(*) FROM (SELECT DISTINCT * FROM teams, handed_on()) s",
                "SELECT count(j) FROM (people JOIN teams USING (id)) j",
                "SELECT count(j) FROM ((teams JOIN people USING (id))) AS j",
                "SELECT count(p.to_jsonb) FROM people p",
                "SELECT count(p) FROM ONLY (people) p",
                "SELECT count(p) FROM people * p",
                "SELECT count(*) FROM people WHERE NULL IS DISTINCT FROM people",
                "SELECT count(*) FROM people p WHERE $x$it's$x$ > 'a' AND p IS NULL AND '' = ''",
                "SELECT count(*) FROM people p /* /* a */ it's */ WHERE p IS NULL AND '' = ''",
                "WITH n AS (SELECT * FROM people) SELECT count(n) FROM n",
                "SELECT count(p) AS p FROM people AS p, teams");
        List<String> named = List.of(
                "SELECT count(*) FROM people WHERE id * 2 > 1",
                "SELECT count(p.id) FROM people p JOIN people AS q ON q.id = p.id -- people, p",
                "SELECT count(people.id) FROM teams, people",
                "SELECT count(*) FROM people WHERE EXISTS (SELECT * FROM people WHERE id = 1)",
                "SELECT count(t) FROM teams t, people p",
                "SELECT count(p.id) FROM teams, public.handed_on() p",
                "SELECT count(id) FROM handed_on()",
                "SELECT (handed_on()).id::bigint",
                "SELECT count(p.id) FROM (people p JOIN teams t ON (t.id = p.id))",
                "SELECT coalesce((SELECT count(*) FROM people JOIN teams USING (id)), 0) n",
                "SELECT count(s) FROM (SELECT t.* FROM teams t JOIN people p ON p.id = t.id) s",
                "WITH n AS (SELECT count(id) FROM people) SELECT * FROM n",
                "SELECT count(*) AS people FROM people");
        List<String> bodies = Stream.concat(whole.stream(), named.stream()).toList();
        rig.sql("""
                CREATE TABLE people (id int PRIMARY KEY, ssn text); CREATE TABLE teams (id int PRIMARY KEY);
                CREATE FUNCTION handed_on() RETURNS SETOF people LANGUAGE sql AS 'SELECT * FROM people WHERE id > 1';
                CREATE FUNCTION of_field(p people) RETURNS int LANGUAGE sql AS 'SELECT p.id + $1.id';
                CREATE FUNCTION of_row(p people) RETURNS bool LANGUAGE sql AS 'SELECT $1 IS NULL'""");
        bodies.forEach(body -> rig.sql(
                "CREATE FUNCTION f%d() RETURNS bigint LANGUAGE sql AS $$%s$$".formatted(bodies.indexOf(body), body)));
        rig.set("source.exclude_columns", "public.people.ssn");
        rig.start();

        Snapshot published = rig.settled();
        assertThat(bodies)
                .filteredOn(body -> text(published, "f" + bodies.indexOf(body)).isPresent())
                .isEqualTo(named);
        assertThat(List.of("handed_on", "of_field", "of_row"))
                .filteredOn(name -> text(published, name).isPresent())
                .containsExactly("handed_on", "of_field");
    }

    @Test
    void aParsedQueryThatUsesTheWholeRowOfACallOrAJoinStaysOut() {
        rig.sql("""
                CREATE TABLE people (id int PRIMARY KEY, ssn text); CREATE TABLE teams (id int PRIMARY KEY);
                CREATE TABLE notes (id int PRIMARY KEY); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
                CREATE FUNCTION handed_on() RETURNS SETOF people LANGUAGE sql AS 'SELECT * FROM public.people'""");
        List<String> queries = List.of(
                "SELECT 1 FROM handed_on() p WHERE p::text = 'private'",
                "SELECT 1 FROM handed_on() p WHERE p.ssn = 'private'",
                "SELECT 1 FROM handed_on() WITH ORDINALITY p WHERE p::text = 'private'",
                "SELECT 1 FROM ROWS FROM (handed_on(), abs(1)) p WHERE p::text = 'private'",
                "SELECT handed_on()::text = 'private'",
                "SELECT (handed_on()).ssn = 'private'",
                "SELECT 1 FROM (people JOIN teams USING (id)) j WHERE j::text = 'private'",
                "SELECT 1 FROM (handed_on() p JOIN teams USING (id)) j WHERE j::text = 'private'",
                "SELECT 1 FROM handed_on() p WHERE p.id::text = 'by column'",
                "SELECT (handed_on()).id::text = 'by field'");
        queries.forEach(query -> rig.sql("""
                CREATE VIEW v%1$d AS %2$s; CREATE FUNCTION f%1$d() RETURNS bool RETURN EXISTS (%2$s);
                CREATE POLICY p%1$d ON notes USING (EXISTS (%2$s))""".formatted(queries.indexOf(query), query)));
        rig.set("source.exclude_columns", "public.people.ssn");
        rig.start();

        assertThat(rig.settled().database().values().toString())
                .doesNotContain("private")
                .contains("by column", "by field");
    }

    @Test
    void aQuotedBodyStaysOutWhenWhatItNamesIsRenamedOrDropped() throws Exception {
        rig.sql("""
                CREATE TABLE keys (k text); CREATE TABLE people (id int PRIMARY KEY, ssn text, pin text); CREATE TABLE staff (id int, pin text);
                CREATE FUNCTION of_table() RETURNS text LANGUAGE sql AS $$ SELECT k FROM Keys WHERE k = 'private' $$;
                CREATE FUNCTION of_renamed() RETURNS int LANGUAGE sql AS $$ SELECT id FROM people WHERE ssn = 'private' $$;
                CREATE FUNCTION of_dropped() RETURNS int LANGUAGE sql AS $$ SELECT id FROM people WHERE pin = 'private' $$;
                CREATE FUNCTION of_moved() RETURNS int LANGUAGE sql AS $$ SELECT id FROM public.staff WHERE pin = 'private' $$""");
        rig.set("source.exclude_tables", "keys");
        rig.set("source.exclude_columns", "people.ssn,*.pin");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.sql("""
                ALTER TABLE keys RENAME TO old_keys; ALTER TABLE people RENAME ssn TO number; ALTER TABLE people DROP pin;
                ALTER TABLE staff RENAME TO crew;
                CREATE FUNCTION harmless(pin int) RETURNS int LANGUAGE sql AS 'SELECT id AS keys FROM people WHERE id = pin'""");
        rig.startCapture();

        Snapshot published = rig.settled();
        assertThat(published.database().values().toString()).doesNotContain("private");
        assertThat(text(published, "harmless")).isPresent();
    }

    @Test
    void aLockedTableHoldsUpOnlyTheBodiesThatAreBoundToIt() throws Exception {
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION free() RETURNS int RETURN 1;
                CREATE UNLOGGED TABLE busy (id int); CREATE FUNCTION abs(text) RETURNS bigint RETURN (SELECT count(*) FROM busy)""");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.sql("ALTER FUNCTION abs(text) STRICT; CREATE OR REPLACE FUNCTION free() RETURNS int RETURN 2");
        try (Connection migration = rig.connect()) {
            migration.createStatement().execute("BEGIN; LOCK busy");
            rig.sql("SET lock_timeout = '20s'; ALTER FUNCTION abs(text) RENAME TO sign");
            rig.startCapture();
            rig.caughtUp();

            assertThat(text(rig.published(), "free")).contains("RETURN 2");
            assertThat(text(rig.published(), "sign").orElseThrow()).contains("public.busy");
        }
    }

    @Test
    void aFunctionThatIsMadeWhileItsSchemaIsRenamedIsFoundUnderTheNewName() throws Exception {
        rig.sql("CREATE SCHEMA before; CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        rig.settled();
        rig.stopCapture();
        try (Connection slow = rig.connect()) {
            slow.createStatement().execute("BEGIN; CREATE FUNCTION before.abs(text) RETURNS int RETURN 1");
            rig.sql("ALTER SCHEMA before RENAME TO after");
            slow.createStatement().execute("COMMIT");
        }
        rig.sql("INSERT INTO t VALUES (1)");
        long end = rig.endOfLog();
        rig.startCapture();
        rig.caughtUp();

        assertThat(function(rig.at(end), "abs").namespace()).isEqualTo("after");
        Eventually.until(
                "it is described again", () -> text(rig.published(), "abs").isPresent());
    }

    @Test
    void anUnseenOverloadCountsAtOnceThoughOtherDdlOnFunctionsIsUnread() throws Exception {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION other() RETURNS int RETURN 1");
        rig.start();
        rig.settled();
        rig.stopCapture();
        rig.unannounced("CREATE FUNCTION abs(text) RETURNS int RETURN 1");
        rig.sql("INSERT INTO t VALUES (1)");
        long end = rig.endOfLog();
        rig.sql("CREATE OR REPLACE FUNCTION other() RETURNS int RETURN 2");
        rig.startCapture();
        rig.caughtUp();

        assertThat(SourceFunction.all(rig.at(end).database()))
                .extracting(SourceFunction::name)
                .contains("abs");
        assertThat(text(rig.at(end), "other")).contains("RETURN 1");
    }

    @Test
    void anOverloadThatIsMadeWhileItsTypeIsRenamedCountsFromTheLaterCommit() throws Exception {
        rig.sql("CREATE TYPE before AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        try (Connection slow = rig.connect()) {
            slow.createStatement().execute("BEGIN; ALTER TYPE before RENAME TO after");
            rig.sql("""
                    CREATE FUNCTION concat(before, text) RETURNS text RETURN 'own';
                    CREATE OPERATOR || (LEFTARG = before, RIGHTARG = text, FUNCTION = concat)""");
            rig.settled();
            slow.createStatement().execute("COMMIT");
        }
        rig.sql("INSERT INTO t VALUES (1)");
        long end = rig.endOfLog();
        rig.caughtUp();

        assertThat(function(rig.at(end), "concat").signature().toString()).contains("after");
        assertThat(SourceRoutine.byName(rig.at(end).database()).toString()).contains("after");
    }

    private static Optional<String> text(Snapshot snapshot, String name) {
        return function(snapshot, name).body().flatMap(body -> body.definition().query());
    }

    private static SourceFunction function(Snapshot snapshot, String name) {
        return SourceFunction.all(snapshot.database()).stream()
                .filter(function -> function.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
