package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static io.tidewater.testkit.tenants.TenantQueries.ask;
import static io.tidewater.testkit.tenants.TenantQueries.essence;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.tenants.HelperBodies;
import io.tidewater.testkit.tenants.Tenant;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A policy's function in PL/pgSQL gives PostgreSQL's rows and errors, or is refused. */
class PolicyHelpersIT {
    private static final int HELPERS_PER_SEED = 25;
    private static final Pattern LISTED_REFUSAL =
            Pattern.compile("it catches errors that depend on rows|catching an error of an expression that reads rows");
    private static final AtomicInteger TABLES = new AtomicInteger();

    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static Connection source;
    private static Connection pool;

    @BeforeAll
    static void up() throws SQLException, IOException {
        postgres = TestPostgres.start(Integer.getInteger("postgres", 18), "jit = off");
        source = postgres.connect("postgres");
        update(source, "CREATE ROLE alice LOGIN; " + HelperBodies.SCHEMA);
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"), "companion.programs=off");
        cluster.awaitPostgres();
        URI url = URI.create(cluster.run("user add alice", "--as-source")
                .succeeded()
                .out()
                .replaceFirst("(?s).*TIDEWATER_LIVE_URL='?([^'\\s]+).*", "$1"));
        String[] login = url.getUserInfo().split(":", 2);
        pool = DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/live".formatted(url.getHost(), url.getPort()), login[0], login[1]);
    }

    @AfterAll
    static void down() throws IOException, SQLException {
        try (TestPostgres _ = postgres;
                TestCluster _ = cluster;
                Connection _ = source) {
            pool.close();
        }
    }

    /** {@code -Dseeds=100 -DfirstSeed=1000} runs others. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 3)).map(seed -> seed + Long.getLong("firstSeed", 0));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void drawnHelpersGivePostgresRowsAndErrors(long seed) throws SQLException {
        var random = new Random(seed * 104_729);
        Map<String, String> tables = new LinkedHashMap<>();
        for (int i = 0; i < HELPERS_PER_SEED; i++) {
            String name = "t%d_%d".formatted(seed, i);
            tables.put(name, HelperBodies.securedTable(random, name));
        }
        update(source, String.join(";", tables.values()));
        cluster.awaitPostgres();

        List<Reading> readings = tables.entrySet().stream()
                .flatMap(
                        table -> read(table.getKey(), table.getValue(), 1 + random.nextInt(HelperBodies.ROWS)).stream())
                .toList();

        assertThat(readings.stream().filter(each -> !each.isExact() && !each.isRefused() && !each.hasAnotherError()))
                .isEmpty();
        List<Answer> refusals =
                readings.stream().filter(Reading::isRefused).map(Reading::given).toList();
        assertThat(refusals)
                .allMatch(refusal -> LISTED_REFUSAL.matcher(refusal.toString()).find());
        assertThat(refusals.size()).as("%s", Set.copyOf(refusals)).isLessThan(readings.size() / 4);
        assertThat(readings.stream().filter(Reading::hasAnotherError).count()).isLessThan(readings.size() / 10);
    }

    static Stream<Arguments> followed() {
        String rights = IntStream.rangeClosed(1, 30)
                .mapToObj(n -> "IF current_setting('app.who') = '%d' THEN %s END IF;".formatted(n, "@" + n + ";"))
                .collect(Collectors.joining());
        return Stream.of(
                Arguments.of("own_found", "bool", "@", """
                        DECLARE found bool; known bool; BEGIN
                        SELECT EXISTS (SELECT FROM staff WHERE who = me() AND shop = wanted) INTO found;
                        SELECT true INTO known FROM staff WHERE who = me(); RETURN found AND known; END"""),
                Arguments.of("raise_before_set", "SETOF int", "org NOT IN (SELECT @)", """
                        BEGIN IF NOT EXISTS (SELECT FROM staff WHERE who = me()) THEN RAISE 'stranger'; END IF;
                        RETURN QUERY SELECT shop FROM staff WHERE who = me(); END"""),
                Arguments.of("logging_handler", "bool", "@", """
                        BEGIN RETURN wanted = me()::int;
                        EXCEPTION WHEN OTHERS THEN RAISE WARNING '% %', SQLSTATE, SQLERRM; RETURN false; END"""),
                Arguments.of("error_of_declare", "int", "org = @", """
                        DECLARE mine int := me()::int; BEGIN RETURN mine; EXCEPTION WHEN OTHERS THEN RETURN 1; END"""),
                Arguments.of(
                        "many_assignments",
                        "int",
                        "org <= @",
                        "DECLARE n int := 0; BEGIN %s RETURN n; END".formatted(rights.replace("@", "n := "))),
                Arguments.of(
                        "many_returns",
                        "int",
                        "org <= @",
                        "BEGIN %s RETURN 0; END".formatted(rights.replace("@", "RETURN "))),
                Arguments.of(
                        "many_inner_returns",
                        "int",
                        "org <= @",
                        "BEGIN %s RETURN 0; END"
                                .formatted(rights.replaceAll("@(\\d+);", "IF wanted > 1 THEN RETURN $1; END IF;"))));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("followed")
    void aPlainHelperIsNotRefused(String table, String result, String policy, String body) throws SQLException {
        update(source, """
                CREATE FUNCTION %1$s_f(wanted int) RETURNS %2$s LANGUAGE plpgsql STABLE AS $$ %3$s $$;
                CREATE TABLE %1$s AS SELECT id, id AS org FROM generate_series(1, 4) id; GRANT SELECT ON %1$s TO alice;
                ALTER TABLE %1$s ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON %1$s USING (%4$s)""".formatted(table, result, body, policy.replace("@", table + "_f(org)")));
        cluster.awaitPostgres();

        assertThat(read(table, body, 1)).allMatch(Reading::isExact);
    }

    private static Stream<Policy> unreadCalls() {
        String procedure = "(o int) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE u int; BEGIN %s; RETURN true; END $$";
        String test = "(u int, o int) RETURNS bool LANGUAGE sql STABLE %s AS 'SELECT %s'";
        String set = "(u int) RETURNS SETOF int LANGUAGE sql %s AS 'SELECT shop FROM staff'";
        return Stream.of("own_shop()", "own_number()")
                .flatMap(call -> Stream.of(
                                new Policy("@(org)", procedure.formatted("PERFORM * FROM #")),
                                new Policy("@(org)", procedure.formatted("PERFORM * FROM abs(#)")),
                                new Policy("@(org)", procedure.formatted("SELECT 1 INTO u FROM #")),
                                new Policy(
                                        "@(org)", procedure.formatted("IF me() <> '0' THEN PERFORM * FROM #; END IF")),
                                new Policy(
                                        "EXISTS (SELECT FROM # u, staff WHERE shop = org)", "() RETURNS int RETURN 1"),
                                new Policy("EXISTS (SELECT FROM @())", "() RETURNS int RETURN #"),
                                new Policy("@(#, org)", test.formatted("SECURITY DEFINER", "o < 3")),
                                new Policy("@(#, org)", test.formatted("SECURITY DEFINER", "o < 9 OR u = 1")),
                                new Policy("@(#, org)", test.formatted("SET search_path = public", "o < 3")),
                                new Policy("@(#, org)", test.formatted("", "o IN (SELECT shop FROM staff)")),
                                new Policy("@(#, org)", test.formatted("", "o < 3")),
                                new Policy("org IN (SELECT @(#))", set.formatted("")),
                                new Policy("org IN (SELECT * FROM @(#))", set.formatted("SECURITY DEFINER")))
                        .map(form -> new Policy(
                                form.condition().replace("#", call),
                                form.function().replace("#", call))));
    }

    @Test
    void aHelperRaisesThoughItsValueIsUnread() throws SQLException {
        assertThat(readUnder(unreadCalls())).allMatch(Reading::isExact);
    }

    @Test
    void aHelperInAnUnreadColumnRaisesOrIsRefused() throws SQLException {
        update(source, "CREATE VIEW own_row AS SELECT 1 a, own_shop(); GRANT SELECT ON own_row TO alice");
        Stream<String> forms = Stream.of(
                "PERFORM * FROM own_row",
                "SELECT a INTO n FROM own_row",
                "PERFORM * FROM (SELECT own_shop()) u",
                "PERFORM * FROM (VALUES (own_shop()), (1)) u",
                "SELECT a INTO n FROM (SELECT * FROM (SELECT 1 a, own_shop()) u) v",
                "RETURN EXISTS (SELECT * FROM (SELECT own_shop()) u)",
                "RETURN EXISTS (WITH u AS (SELECT own_shop()) SELECT FROM u)",
                "RETURN EXISTS (WITH u AS (SELECT * FROM own_shop()) SELECT FROM u, own_number())",
                "RETURN o NOT IN (WITH u AS (SELECT * FROM own_shops()) SELECT * FROM u)");

        assertThat(readUnder(forms.map(steps -> new Policy(
                        "@(org)",
                        "(o int) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN %s; RETURN true; END $$"
                                .formatted(steps)))))
                .allMatch(each -> each.isExact() || each.isRefused());
    }

    @Test
    void aHelperInAColumnThatIsReadIsNotRefused() throws SQLException {
        Stream<String> forms = Stream.of(
                "SELECT s INTO n FROM (SELECT own_shop() s) u; RETURN FOUND AND o = n",
                "RETURN o IN (WITH u AS (SELECT own_shop() s) SELECT s FROM u)");

        assertThat(readUnder(forms.map(steps -> new Policy(
                        "@(org)",
                        "(o int) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN %s; END $$"
                                .formatted(steps)))))
                .allMatch(Reading::isExact);
    }

    @Test
    void aHelperWithItsOwnPathReadsASettingByAComputedName() throws SQLException {
        String head = "(name text) RETURNS text STABLE SET search_path = public ";
        assertThat(readUnder(Stream.of("'app.who'", "'app.' || left(current_user, 0) || 'who'")
                        .flatMap(name -> Stream.of(
                                        "LANGUAGE sql AS 'SELECT current_setting(name)'",
                                        "LANGUAGE sql SECURITY DEFINER AS 'SELECT current_setting(name, true)'",
                                        "LANGUAGE plpgsql AS 'DECLARE n text := lower(name); BEGIN RETURN current_setting(n); END'")
                                .map(body -> new Policy("org::text = @(%s)".formatted(name), head + body)))))
                .allMatch(Reading::isExact);
        assertThat(readUnder(Stream.of(new Policy(
                        "@(left(current_user, 0) || 'search_path') <> 'public'",
                        head + "LANGUAGE sql AS 'SELECT current_setting(name)'"))))
                .allMatch(Reading::isRefused);
    }

    @Test
    void aHelperThatIsNeverCalledMissesNoSetting() throws SQLException {
        String query = "SELECT shop FROM staff WHERE who = current_setting('app.unset')";
        assertThat(readUnder(Stream.of(
                                "LANGUAGE sql AS $$ %s $$",
                                "LANGUAGE sql SECURITY DEFINER AS $$ %s::int::text $$",
                                "LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY %s; END $$")
                        .flatMap(body -> Stream.of("me() = '1'", "current_user = 'alice'")
                                .map(guard -> new Policy(
                                        guard + " OR org IN (SELECT @())",
                                        "() RETURNS SETOF int STABLE " + body.formatted(query))))))
                .allMatch(Reading::isExact);
    }

    @Test
    void norDoesItWhereACaseReadsItsTable() throws SQLException {
        var _ = readUnder(
                Stream.of(
                        new Policy(
                                "current_user = 'alice' OR org IN (SELECT @())",
                                "() RETURNS SETOF int STABLE LANGUAGE sql AS $$ SELECT shop FROM staff WHERE who = current_setting('app.unset') $$")));
        String query = "SELECT CASE WHEN n > 0 THEN (SELECT count(*) FROM secured_%d) END FROM generate_series(1, 2) n"
                .formatted(TABLES.get());
        var reader = new Tenant("alice", Map.of("app.who", "1"));

        assertThat(ask(pool, reader, query)).isInstanceOf(Answer.Table.class).isEqualTo(ask(source, reader, query));
    }

    @Test
    @KnownBug(value = "A setting is read before any test that needs rows", failsWith = "app.unset")
    void norDoesOneBehindATestThatReadsRows() throws SQLException {
        assertThat(readUnder(Stream.of(new Policy(
                        "EXISTS (SELECT FROM staff) OR org IN (SELECT @())",
                        "() RETURNS SETOF int LANGUAGE sql AS $$ SELECT current_setting('app.unset')::int $$"))))
                .allMatch(Reading::isExact);
    }

    @Test
    @KnownBug(value = "A policy cannot use what only the companion computes", failsWith = "0A000")
    void aPolicyMayUseAJsonPath() throws SQLException {
        assertThat(readUnder(Stream.of(new Policy(
                        "@(org)",
                        "(n int) RETURNS bool LANGUAGE sql AS $$ SELECT jsonb_path_match(to_jsonb(n), '$ > 2') $$"))))
                .allMatch(Reading::isExact);
    }

    @Test
    void aMissingSettingThatNoRowAsksForRaisesNothing() throws SQLException {
        assertThat(
                        rows(
                                pool,
                                "SELECT CASE WHEN n > 5 THEN current_setting('app.unset') ELSE 'no' END FROM generate_series(1, 2) n"))
                .containsExactly("no", "no");
    }

    @Test
    void theQueriesOfASetKeepTheirOrder() throws SQLException {
        Stream<String> forms = Stream.of(
                "org = (ARRAY(SELECT @()))[1]",
                "org = (SELECT s FROM @() s LIMIT 1)",
                "org = (SELECT (array_agg(s))[1] FROM @() s)",
                "org IN (SELECT s FROM @() WITH ORDINALITY t(s, n) WHERE n = 1)");
        assertThat(readUnder(forms.map(condition -> new Policy(condition, """
                () RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN
                RETURN QUERY SELECT shop FROM staff WHERE who = me() ORDER BY shop DESC;
                RETURN QUERY SELECT 4; RETURN QUERY SELECT 2; END $$"""))))
                .allMatch(Reading::isExact);
    }

    /** @param function what follows its name, for which the condition has {@code @} */
    private record Policy(String condition, String function) {}

    private static List<Reading> readUnder(Stream<Policy> policies) throws SQLException {
        Map<String, Policy> tables = new LinkedHashMap<>();
        StringBuilder sql = new StringBuilder();
        for (Policy policy : policies.toList()) {
            String table = "secured_" + TABLES.incrementAndGet();
            tables.put(table, policy);
            sql.append(
                    """
                CREATE FUNCTION %1$s_f%2$s;
                CREATE TABLE %1$s AS SELECT id, id AS org FROM generate_series(1, 4) id; GRANT SELECT ON %1$s TO alice;
                ALTER TABLE %1$s ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON %1$s USING (%3$s);""".formatted(table, policy.function(), policy.condition().replace("@", table + "_f")));
        }
        update(source, sql.toString());
        cluster.awaitPostgres();
        return tables.entrySet().stream()
                .flatMap(table -> read(table.getKey(), table.getValue().toString(), 1).stream())
                .toList();
    }

    /** The whole table and one row, as each reader and in each executor. */
    private static List<Reading> read(String table, String definition, int id) {
        List<Reading> readings = new ArrayList<>();
        for (String who : HelperBodies.READERS) {
            var reader = new Tenant("alice", Map.of("app.who", who));
            for (String sql : List.of("SELECT id FROM " + table, "SELECT id FROM " + table + " WHERE id = " + id)) {
                Answer right = ask(source, reader, sql);
                for (QueryExecutor executor : QueryExecutor.values()) {
                    String what = "%s as '%s' in %s".formatted(sql, who, executor);
                    readings.add(new Reading(what, ask(executor.chosenIn(pool), reader, sql), right, definition));
                }
            }
        }
        return readings;
    }

    private record Reading(String what, Answer given, Answer right, String definition) {
        boolean isExact() {
            return outcome(given).equals(outcome(right));
        }

        boolean isRefused() {
            return outcome(given).equals("0A000");
        }

        /** If a statement has several errors ahead of it, the mirror may come to a later one first. */
        boolean hasAnotherError() {
            return !isExact()
                    && right instanceof Answer.Failure
                    && given instanceof Answer.Failure failure
                    && HelperBodies.ERRORS.contains(failure.sqlState());
        }

        @Override
        public String toString() {
            return "%n%s gives %s, not %s%n%s%n".formatted(what, given, right, definition);
        }
    }

    private static Object outcome(Answer answer) {
        return answer instanceof Answer.Failure failure ? failure.sqlState() : essence(answer);
    }
}
