package io.tidewater.cluster.sql;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The source's own functions on a running cluster, against PostgreSQL. {@code -Dpostgres=18} tries that version. */
class FunctionsIT {
    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static Connection source;
    private static Connection live;

    /** What {@code postgres check} printed before anything was installed. */
    private static String checked;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(Integer.getInteger("postgres", 15), "jit = off");
        source = postgres.connect("postgres");
        // The driver cannot find the end of BEGIN ATOMIC.
        for (String statement :
                Corpus.resource(FunctionsIT.class, "functions-schema.sql").split("\n(?=CREATE)", -1)) {
            Corpus.execute(source, statement);
        }
        checked = TestCluster.execute(new ProcessBuilder(
                        TestCluster.ROOT.resolve("tidewater").toString(),
                        "postgres",
                        "check",
                        postgres.url("postgres"),
                        "--set",
                        "source.exclude_columns=orgs.secret",
                        "--set",
                        "source.exclude_tables=vault"))
                .succeeded()
                .out();
        assertThat(rows(source, "SELECT count(*) FROM pg_event_trigger")).containsExactly("0");
        cluster = TestCluster.ofPostgres(
                dir,
                postgres.url("postgres"),
                "source.exclude_columns=orgs.secret",
                "source.exclude_tables=vault",
                "companion.programs=off",
                "source.allow_tables=*",
                "source.allow_columns=*");
        cluster.awaitPostgres();
        live = cluster.mirror("live");
    }

    @AfterAll
    static void down() throws IOException, SQLException {
        try (TestPostgres _ = postgres;
                TestCluster _ = cluster;
                Connection _ = source) {
            live.close();
        }
    }

    static Stream<String> queries() {
        return Corpus.resource(FunctionsIT.class, "functions-queries.sql").lines();
    }

    /** Several times, so that its translation is reused with parameters and its answer maintained. */
    @ParameterizedTest
    @MethodSource("queries")
    void aCallGetsTheAnswerOrTheErrorOfPostgres(String query) {
        Object expected = outcome(source, query);
        for (int run = 0; run < 3; run++) {
            assertThat(outcome(live, query))
                    .as(() -> query + ": " + failure(live, query))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            procedural(1)        | procedural   | it is written in plpgsql
            kind(true)           | kind         | it is written in plpgsql
            relays()             | relays       | is written in plpgsql
            writes()             | writes       | it runs DELETE
            two_steps()          | two_steps    | it has several statements
            factorial_of(3)      | factorial_of | it calls itself
            zoned(now())         | zoned        | it sets timezone
            capped()             | capped       | it sets app.max_cost
            told_path()          | told_path    | it may read search_path
            age_of_trips()       | age_of_trips | by the type of a row
            checked(1)           | checked      | the domain public.tally has constraints
            any_org()            | any_org      | volatile
            relations()          | relations    | pg_class
            seven(unnest('{}'::int[])) | seven  | returns a set
            org_name(rank() OVER ()::int) | org_name | window
            sets()               | sets         | set_config
            product(1)           | product      | it is an aggregate
            soundex('a')         | soundex      | it belongs to the extension fuzzystrmatch
            knows()              | knows        | the column public.orgs.secret
            opens('a')           | opens        | public.vault
            asks()               | asks         | public.vault
            (TABLE asking)       | asking       | may show what is excluded
            """)
    void aFunctionThatCannotBeServedIsRefusedWithItsNameAndTheReason(String call, String name, String reason) {
        assertThat(failure(live, "SELECT " + call)).startsWith("0A000").contains('"' + name + '"', reason);
    }

    @Test
    void aFunctionMaySetTheTimeZoneThatTheSessionHas() throws SQLException {
        try (Connection tokyo = cluster.mirror("live")) {
            Corpus.execute(tokyo, "SET timezone = 'Asia/Tokyo'");
            assertThat(rows(tokyo, "SELECT zoned('2026-03-01 23:30-05')")).containsExactly("2026-03-02 13:30:00+09");
        }
    }

    @Test
    void aFunctionThatIsCalledLikeAColumnIsNotSaidToBeMissing() {
        assertThat(failure(live, "SELECT t.caption FROM trips t"))
                .startsWith("0A000")
                .contains("caption(t)");
    }

    @Test
    void aCallIsRefusedWherePostgresMayFail() throws SQLException {
        change("""
                CREATE FUNCTION rung(plan) RETURNS int IMMUTABLE RETURN 7; CREATE CAST (plan AS int) WITH FUNCTION rung AS IMPLICIT;
                CREATE FUNCTION quote_nullable(int) RETURNS text RETURN 'own'""");
        try {
            for (String query :
                    List.of("SELECT priced(nullif(id, 1)) FROM orgs", "SELECT quote_nullable(plan) FROM orgs")) {
                assertThat(failure(source, query)).containsPattern("^(23502|42725)");
                assertThat(failure(live, query)).startsWith("0A000");
            }
        } finally {
            change("DROP FUNCTION rung, public.quote_nullable(int) CASCADE");
        }
    }

    @Test
    void regclassRefusesANameThatFromRefuses() throws SQLException {
        try (Connection session = cluster.mirror("live")) {
            Corpus.execute(session, "CREATE SCHEMA models; CREATE VIEW models.trips AS SELECT 1 AS id");
            Corpus.execute(session, "SET search_path = models, public");
            String failure = failure(session, "SELECT relkind FROM pg_class WHERE oid = 'trips'::regclass");
            Corpus.execute(session, "DROP SCHEMA models CASCADE");
            assertThat(failure).startsWith("42P09");
        }
    }

    @Test
    void aViewsRowsThatAFunctionMakesHaveThatViewsCollations() throws SQLException {
        change("""
                CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
                CREATE VIEW logins AS SELECT 'a'::text AS login;
                CREATE FUNCTION made_logins() RETURNS SETOF logins LANGUAGE sql AS $$ SELECT 'Ann' COLLATE caseless $$""");
        String query = "SELECT count(*) FROM made_logins() WHERE login = 'ann'";
        try {
            Eventually.until(
                    "the collation is examined",
                    () -> !(outcome(live, "SELECT 'a' COLLATE caseless = 'A'") instanceof String));
            assertThat(outcome(live, query)).as("by the view's collation").isEqualTo(outcome(source, query));
        } finally {
            change("DROP VIEW logins CASCADE; DROP COLLATION caseless");
        }
    }

    @Test
    void checkListsJustWhatIsRefused() {
        assertThat(checked.substring(checked.indexOf("will be refused"))
                        .lines()
                        .skip(1)
                        .map(line -> line.replaceFirst("  - (.*?): .*", "$1")))
                .containsExactly(
                        "view public.asking",
                        "view public.cataloguing",
                        "function public.age_of_trips()",
                        "function public.any_org()",
                        "function public.asks()",
                        "function public.capped()",
                        "function public.checked(integer)",
                        "function public.factorial_of(integer)",
                        "function public.kind(boolean)",
                        "function public.knows()",
                        "function public.opens(text)",
                        "function public.procedural(integer)",
                        "function public.product(numeric)",
                        "function public.relations()",
                        "function public.relays()",
                        "function public.searches(text)",
                        "function public.sets()",
                        "function public.told_path()",
                        "function public.two_steps()",
                        "function public.writes()",
                        "function public.zoned(timestamp with time zone)",
                        "functions of the extension fuzzystrmatch",
                        "policy by_search on public.memos");
        assertThat(checked)
                .contains(
                        "public.writes(): it runs DELETE",
                        "on public.memos: function \"searches\" cannot be called here");
    }

    @Test
    void aStoredColumnHasTheValuesThatItsFunctionGaveOrIsRefused() throws SQLException {
        change("""
                CREATE FUNCTION base() RETURNS int IMMUTABLE RETURN 1;
                CREATE FUNCTION next_to(t text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT t::int + public.base()';
                CREATE FUNCTION local_day(t timestamptz) RETURNS date IMMUTABLE RETURN t::date;
                CREATE TABLE made (id int PRIMARY KEY, t text, at timestamptz,
                  next int GENERATED ALWAYS AS (next_to(t)) STORED, day date GENERATED ALWAYS AS (local_day(at)) STORED);
                SET TimeZone = 'Asia/Tokyo'; INSERT INTO made VALUES (1, '4', '2026-01-01 20:00 UTC'); RESET TimeZone""");
        assertThat(settled("SELECT next FROM made")).isEqualTo(ask(source, "SELECT next FROM made"));
        assertThat(settled("SELECT day FROM made")).isIn("0A000", ask(source, "SELECT day FROM made"));

        change("ALTER FUNCTION next_to RENAME TO beside");
        assertThat(settled("SELECT next FROM made")).isEqualTo(ask(source, "SELECT next FROM made"));
        change("CREATE OR REPLACE FUNCTION base() RETURNS int IMMUTABLE RETURN 2");
        assertThat(settled("SELECT next FROM made")).isIn("0A000", ask(source, "SELECT next FROM made"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            id FROM trips WHERE org = seven(id) AND within(km, 10, 40) | id FROM trips WHERE org = 7 AND km >= 10 AND km < 40
            id FROM trips_of(2) WHERE km > 1                           | id FROM (SELECT * FROM trips WHERE org = 2 ORDER BY id DESC LIMIT NULL) t WHERE km > 1
            org_name(2)                                                | (SELECT name FROM orgs WHERE id = 2)
            count(*) FROM trips WHERE org IN (SELECT paid_orgs())      | count(*) FROM trips WHERE org IN (SELECT id FROM orgs WHERE plan > 'free')
            """)
    void aCallNarrowsTheScansAsTheSameTextByHandDoes(String call, String byHand) throws SQLException {
        assertThat(scans(call)).isEqualTo(scans(byHand)).anyMatch(line -> line.contains("pushed down"));
    }

    private static List<String> scans(String select) throws SQLException {
        return rows(live, "EXPLAIN SELECT " + select).stream()
                .filter(line -> line.matches(".*(Scan on|Columns|pushed down).*"))
                .toList();
    }

    /** The first outcome that is not "try again". */
    private static Object settled(String query) {
        Eventually.until(query, () -> !outcome(live, query).equals("55000"));
        return outcome(live, query);
    }

    @Test
    void namesInAQuotedBodyFollowTheCallersSearchPathAndSettings() throws SQLException {
        try (Connection theirs = postgres.connect("postgres");
                Connection ours = cluster.mirror("live")) {
            for (String setting : List.of(
                    "search_path = auth, public",
                    "search_path = public, pg_catalog",
                    "request.jwt.claims = '{\"sub\": \"00000000-0000-0000-0000-000000000001\", \"role\": \"a\"}'",
                    "request.jwt.claims = '{\"sub\": \"00000000-0000-0000-0000-000000000002\"}'")) {
                update(theirs, "SET " + setting);
                update(ours, "SET " + setting);
                String query = "SELECT by_path(), own_path(), kind(1), upper('a'), auth.uid(), auth.jwt() ->> 'role'";
                assertThat(ask(ours, query)).isEqualTo(ask(theirs, query)).isInstanceOf(Answer.Table.class);
            }
        }
    }

    @Test
    void aFunctionChangesInTheCommitOfItsDdl() throws Exception {
        change("""
                CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0);
                CREATE FUNCTION edition() RETURNS int RETURN 0""");
        cluster.awaitPostgres();
        try (var pool = Executors.newSingleThreadExecutor();
                Connection writer = postgres.connect("postgres")) {
            Future<?> writing = pool.submit(() -> {
                for (int n = 1; n <= 100; n++) {
                    update(
                            writer,
                            "UPDATE counter SET n = %d; CREATE OR REPLACE FUNCTION edition() RETURNS int RETURN %1$d; SELECT pg_sleep(0.02)"
                                    .formatted(n));
                }
                return null;
            });
            Eventually.until("the last commit shows", () -> {
                List<String> row = ((Answer.Table) ask(live, "SELECT sum(n), sum(id * edition()) FROM counter"))
                        .rows()
                        .getFirst();
                assertThat(row.getLast()).isEqualTo(row.getFirst());
                return row.getFirst().equals("100");
            });
            writing.get();
        }
    }

    @Test
    void boundNamesFollowRenamesAndQuotedOnesDoNot() throws SQLException {
        change("""
                CREATE SCHEMA s; CREATE TABLE s.a (id int PRIMARY KEY, x int, y int); INSERT INTO s.a VALUES (1, 10, 20);
                CREATE FUNCTION s.one(id int) RETURNS int RETURN (SELECT x FROM s.a WHERE a.id = one.id);
                CREATE FUNCTION s.two(id int) RETURNS int RETURN 2;
                CREATE FUNCTION bound(n int = s.two(0)) RETURNS int RETURN s.one(1) + n;
                CREATE FUNCTION quoted() RETURNS int LANGUAGE sql AS 'SELECT s.one(1)';
                CREATE VIEW calling AS SELECT s.one(1), s.two(1)""");
        for (String ddl : List.of(
                "ALTER FUNCTION s.one RENAME TO three; ALTER FUNCTION s.two RENAME TO one; ALTER FUNCTION s.three RENAME TO two",
                "ALTER TABLE s.a RENAME x TO z; ALTER TABLE s.a RENAME y TO x; ALTER TABLE s.a RENAME TO b",
                "ALTER FUNCTION s.one STRICT")) {
            change(ddl);
            assertSame("SELECT bound(), quoted(), s.one(NULL), * FROM calling");
        }
        change("ALTER SCHEMA s RENAME TO t");
        assertSame("SELECT bound(), t.one(1), t.two(1), * FROM calling");
        assertThat(failure(live, "SELECT quoted()")).startsWith("0A000");
        change("DROP SCHEMA t CASCADE");
        assertThat(ask(live, "SELECT bound()")).isInstanceOf(Answer.Failure.class);
    }

    @Test
    void aFunctionTakesOverFromABuiltInOneAndGivesWayAgainAtItsCommit() throws SQLException {
        String query = "SELECT count(concat(name, code)) FROM orgs";
        assertSame(query);
        change("CREATE FUNCTION concat(text, varchar) RETURNS text RETURN $1 || $2");
        assertSame(query);
        change("DROP FUNCTION concat(text, varchar)");
        assertSame(query);
    }

    @Test
    void aFunctionFollowsItsTypes() throws SQLException {
        change("""
                CREATE TYPE size AS ENUM ('small', 'large'); CREATE TYPE duo AS (a int, b int);
                CREATE FUNCTION bigger(s size) RETURNS bool RETURN s > 'small';
                CREATE FUNCTION boxed() RETURNS duo LANGUAGE sql AS 'SELECT 1, 2'""");
        for (String ddl : List.of(
                "ALTER TYPE size ADD VALUE 'tiny' BEFORE 'small'",
                "ALTER TYPE size RENAME VALUE 'small' TO 'x'; ALTER TYPE size RENAME VALUE 'large' TO 'small'",
                "ALTER TYPE duo RENAME ATTRIBUTE a TO c",
                "ALTER TYPE size RENAME TO bulk")) {
            change(ddl);
            assertSame("SELECT bigger('tiny'), bigger('small'), * FROM boxed()");
        }
    }

    @Test
    void aDefinerReadsAsItsOwnerAndOthersAsTheirCaller() throws SQLException {
        change("""
                CREATE ROLE keeper; CREATE ROLE viewer LOGIN; CREATE SCHEMA private; GRANT USAGE ON SCHEMA auth TO PUBLIC;
                CREATE TABLE private.members (who uuid, org int, PRIMARY KEY (who, org));
                INSERT INTO private.members VALUES ('%1$s', 1), ('%1$s', 3), ('%2$s', 2);
                GRANT USAGE ON SCHEMA private TO keeper; GRANT SELECT ON private.members TO keeper;
                CREATE TABLE notes AS SELECT id, org FROM trips; ALTER TABLE notes ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY;
                CREATE FUNCTION my_orgs() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = private
                  AS 'SELECT org FROM members WHERE who = auth.uid()';
                CREATE FUNCTION private.is_member(o int) RETURNS bool LANGUAGE sql STABLE SECURITY DEFINER SET search_path = ''
                  AS 'SELECT EXISTS (SELECT 1 FROM private.members WHERE who = (SELECT auth.uid()) AND org = o + 1)';
                CREATE FUNCTION whose() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$ SELECT current_user || ' ' || session_user $$;
                ALTER FUNCTION my_orgs OWNER TO keeper; ALTER FUNCTION private.is_member OWNER TO keeper; ALTER FUNCTION whose OWNER TO keeper;
                CREATE POLICY mine ON notes USING (org IN (SELECT my_orgs()) OR private.is_member(org));
                CREATE FUNCTION note_count() RETURNS bigint RETURN (SELECT count(*) FROM notes);
                CREATE FUNCTION member_count() RETURNS bigint RETURN (SELECT count(*) FROM private.members);
                CREATE FUNCTION all_notes() RETURNS bigint SECURITY DEFINER RETURN note_count();
                CREATE FUNCTION reserved() RETURNS int RETURN 1; REVOKE EXECUTE ON FUNCTION reserved FROM PUBLIC;
                CREATE VIEW counting AS SELECT note_count(); CREATE VIEW peeking AS SELECT member_count(); CREATE VIEW lending AS SELECT reserved();
                CREATE FUNCTION all_members() RETURNS bigint SECURITY DEFINER RETURN member_count();
                CREATE TABLE tasks AS TABLE notes; ALTER TABLE tasks ENABLE ROW LEVEL SECURITY; CREATE POLICY mine ON tasks USING (org IN (SELECT my_orgs()));
                GRANT SELECT ON tasks, notes, counting, peeking, lending TO viewer""".formatted(new UUID(0, 1), new UUID(0, 2)));
        cluster.awaitPostgres();
        try (Connection theirs = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/postgres?user=viewer".formatted(postgres.port()));
                Connection ours = user("viewer", "--as-source")) {
            assertThat(rows(ours, "EXPLAIN ANALYZE SELECT all_members()")).noneMatch(line -> line.contains("Rows:"));
            assertThat(rows(ours, "EXPLAIN SELECT count(*) FROM tasks"))
                    .anyMatch(line -> line.contains("org = members.org"));
            for (int who : List.of(1, 2, 3, 1)) {
                String claims = "SET request.jwt.claims = '{\"sub\": \"%s\"}'".formatted(new UUID(0, who));
                update(theirs, claims);
                update(ours, claims);
                for (String query : List.of(
                        "SELECT org, count(*) FROM notes GROUP BY 1 ORDER BY 1",
                        "SELECT org, count(*) FROM tasks GROUP BY 1 ORDER BY 1",
                        "SELECT whose(), note_count(), all_notes(), * FROM counting",
                        "SELECT * FROM my_orgs() o WHERE 1 / (o - 2 + %d) < 2 ORDER BY 1".formatted(who == 2 ? 1 : 0),
                        "SELECT member_count()",
                        "TABLE peeking",
                        "SELECT reserved()",
                        "TABLE lending",
                        "SELECT private.is_member(1)")) {
                    assertThat(outcome(ours, query))
                            .as(() -> query + ": " + failure(ours, query))
                            .isEqualTo(outcome(theirs, query));
                }
            }
        }
    }

    /** Each body comes to {@code x} for the org 2, and not for 3. */
    @Test
    void whetherAnArgumentOfADefinerFailsTellsNothingOfItsRows() throws SQLException {
        change("""
                CREATE FUNCTION probe(k int, x int) RETURNS bigint STABLE SECURITY DEFINER
                  RETURN (SELECT count(*) FROM orgs WHERE id = k AND CASE WHEN name = 'birch' THEN x > 0 END);
                CREATE FUNCTION probes(k int, x int) RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER
                  AS $$ SELECT id FROM orgs WHERE id = k AND CASE WHEN name = 'birch' THEN x > 0 END $$;
                CREATE FUNCTION probe_all(k int, x int[]) RETURNS bigint STABLE SECURITY DEFINER
                  RETURN (SELECT count(*) FROM orgs WHERE id = k AND CASE WHEN name = 'birch' THEN id = ANY (x) END);
                CREATE FUNCTION probe_through(k int, x int) RETURNS bigint STABLE SECURITY DEFINER RETURN probe(k, x);
                CREATE FUNCTION probe_nothing(x int) RETURNS int SECURITY DEFINER RETURN x + 1""");
        for (Connection each : List.of(source, live)) {
            update(each, "SET probe.good = '2'; SET probe.bad = 'x'; SET probe.list = '{2,3}'");
        }
        for (String org : List.of("2", "3")) {
            for (String query : List.of(
                    "SELECT probe(id, 1 / (id - @)) FROM trips WHERE id = @",
                    "SELECT probes(id, 1 / (id - @)) FROM trips WHERE id = @",
                    "SELECT p FROM trips, probes(id, 1 / (id - @)) p WHERE id = @",
                    "SELECT probe_through(id, 1 / (id - @)) FROM trips WHERE id = @",
                    "SELECT probe(@, (SELECT id FROM trips))",
                    "SELECT probe(@, (SELECT 1 / (id - 1) FROM trips WHERE id = 1))")) {
                assertThat(failure(live, query.replace("@", org)))
                        .as(query)
                        .startsWith("0A000")
                        .contains("can fail");
            }
            for (String query : List.of(
                    "SELECT probe(@, current_setting('probe.bad')::int)",
                    "SELECT probe(@, current_setting('probe.good')::int)",
                    "SELECT probe(@, 1 / (current_setting('probe.good')::int - 2))",
                    "SELECT probe(@, (SELECT current_setting('probe.bad')::int))",
                    "SELECT probe(@, (SELECT current_setting('probe.good')::int))",
                    "SELECT probe(@, (SELECT org FROM trips WHERE id = current_setting('probe.good')::int))",
                    "SELECT probe(@, 1 / 0)",
                    "SELECT CASE WHEN count(*) > @ THEN id % current_setting('probe.good')::int END FROM trips GROUP BY id % current_setting('probe.good')::int ORDER BY 1",
                    "SELECT CASE WHEN id > @ THEN probe(@, current_setting('probe.bad')::int) END FROM trips WHERE id = 3",
                    "SELECT CASE WHEN id > @ THEN 0 ELSE probe(2, current_setting('probe.bad')::int) END FROM trips WHERE id = 3",
                    "SELECT CASE WHEN id > @ THEN probe(2, current_setting('probe.good')::int) END FROM trips WHERE id = 3",
                    "SELECT CASE WHEN id > @ THEN 0 WHEN probe(2, current_setting('probe.unset')::int) > 0 THEN 1 END FROM trips WHERE id = 3",
                    "SELECT CASE WHEN id > @ THEN CASE WHEN id > 2 THEN current_setting('probe.unset')::numeric END END FROM trips WHERE id = 3",
                    "SELECT CASE WHEN id > @ THEN (SELECT current_setting('probe.unset')) END FROM trips WHERE id = 3",
                    "SELECT CASE WHEN id > @ THEN current_setting('probe.good') END, count(*) FROM trips GROUP BY 1 ORDER BY 1",
                    "SELECT probe(@, CASE WHEN id > 0 THEN current_setting('probe.bad')::int END) FROM trips WHERE id = 3",
                    "SELECT probe(@, CASE WHEN id > 0 THEN current_setting('probe.unset')::int END) FROM trips WHERE id = 3",
                    "SELECT * FROM probes(@, current_setting('probe.bad')::int)",
                    "SELECT * FROM probes(@, current_setting('probe.good')::int)",
                    "SELECT probe_all(@, current_setting('probe.bad')::int[])",
                    "SELECT probe_all(@, current_setting('probe.list')::int[])",
                    "SELECT probe_through(@, current_setting('probe.bad')::int)",
                    "SELECT probe_through(@, current_setting('probe.good')::int)",
                    "SELECT probe(id, coalesce(org, 1)), probe_nothing(6 / id) FROM trips WHERE id = @",
                    "SELECT probe(@, max(6 / id)) FROM trips",
                    "SELECT probe(id, x) FROM (SELECT id, 6 / id AS x FROM trips WHERE id = @) t",
                    "SELECT probe(id, x) FROM (SELECT id, 1 / (id - @) AS x FROM trips WHERE id = @) t",
                    "SELECT p FROM (SELECT id, 1 / (id - @) AS x FROM trips WHERE id = @) t, probes(id, x) p")) {
                aCallGetsTheAnswerOrTheErrorOfPostgres(query.replace("@", org));
            }
        }
    }

    @Test
    void noFunctionReadsPastTheGrantsOfAUserOfTheMirror() throws SQLException {
        change("""
                CREATE FUNCTION lent_name(id int) RETURNS text SECURITY DEFINER RETURN org_name(id);
                CREATE FUNCTION unshared() RETURNS int RETURN 1; REVOKE EXECUTE ON FUNCTION unshared FROM PUBLIC""");
        cluster.awaitPostgres();
        try (Connection ana = user("ana", "trips", "trip_report")) {
            assertThat(rows(ana, "SELECT trip_count(1), spelt(1)")).containsExactly("12|2");
            for (String query : List.of(
                    "SELECT org_name(1)",
                    "SELECT lent_name(1)",
                    "TABLE trip_report",
                    "SELECT paid_orgs()",
                    "SELECT unshared()")) {
                assertThat(failure(ana, query)).as(query).startsWith("42501");
            }
        }
    }

    private static Connection user(String name, String... options) throws SQLException {
        URI url = URI.create(cluster.run("user add " + name, options)
                .succeeded()
                .out()
                .lines()
                .findFirst()
                .orElseThrow()
                .replaceFirst(".*?=", "")
                .replace("'", ""));
        String[] login = url.getUserInfo().split(":", 2);
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/live".formatted(url.getHost(), url.getPort()), login[0], login[1]);
    }

    /** Later reads of {@link #live} include it. */
    private static void change(String sql) throws SQLException {
        update(source, sql);
        update(
                live,
                "SET tidewater.min_position = "
                        + rows(source, TestCluster.WRITTEN_SO_FAR).getFirst());
    }

    private static void assertSame(String query) {
        Answer expected = ask(source, query);
        for (QueryExecutor executor : QueryExecutor.values()) {
            assertThat(ask(executor.chosenIn(live), query))
                    .as("%s in %s", query, executor)
                    .isEqualTo(expected)
                    .isInstanceOf(Answer.Table.class);
        }
    }

    private static Answer ask(Connection connection, String query) {
        return Answer.of(connection, Probe.of(query));
    }

    /** The rows, or the SQLSTATE. */
    private static Object outcome(Connection connection, String query) {
        Answer answer = ask(connection, query);
        return answer instanceof Answer.Failure failure ? failure.sqlState() : answer;
    }

    private static String failure(Connection connection, String query) {
        return ask(connection, query) instanceof Answer.Failure(String state, String message)
                ? state + " " + message
                : "an answer";
    }
}
