package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static io.tidewater.testkit.tenants.TenantQueries.ask;
import static io.tidewater.testkit.tenants.TenantQueries.essence;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.tenants.Tenant;
import io.tidewater.testkit.tenants.TenantQueries;
import io.tidewater.testkit.tenants.TenantSchema;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Many tenants take turns on one connection, and each gets what PostgreSQL gives it, on every route. */
class RowSecurityIT {
    private static final List<Tenant> SHOPS = Stream.of("1", "2", "3")
            .map(shop -> new Tenant("alice", Map.of("app.shop", shop)))
            .toList();

    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static Connection source;
    private static Connection pool;

    @BeforeAll
    static void up() throws SQLException, IOException {
        postgres = TestPostgres.start(18, "jit = off");
        source = postgres.connect("postgres");
        update(source, String.join(";", TenantSchema.ROLES, TenantSchema.TABLES, TenantSchema.FUNCTIONS));
        // Only shop 1 has texts that are numbers.
        update(source, """
                CREATE ROLE pool LOGIN NOINHERIT IN ROLE alice, bob, carl, boss, keeper;
                CREATE TABLE sales (id int PRIMARY KEY, shop int, txt text, next int);
                INSERT INTO sales SELECT i, 1 + i % 3, CASE WHEN i % 3 = 0 THEN '7' ELSE 'hidden' END, i + i % 4 FROM generate_series(1, 60) i;
                CREATE TABLE items (id int PRIMARY KEY, sale int, txt text, n int GENERATED ALWAYS AS (txt::int) VIRTUAL);
                INSERT INTO items SELECT id, id, txt FROM sales;
                CREATE TABLE many AS SELECT i AS id, 1 + i % 60 AS item FROM generate_series(1, 20000) i;
                ALTER TABLE sales ENABLE ROW LEVEL SECURITY; ALTER TABLE items ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON sales USING (shop = current_setting('app.shop')::int);
                CREATE POLICY own ON items USING (EXISTS (SELECT FROM sales s WHERE s.id = sale));
                CREATE FUNCTION first_sale() RETURNS int STABLE SECURITY DEFINER RETURN (SELECT min(id) FROM sales WHERE id > 1 AND txt ~ '7');
                CREATE FUNCTION is_shown(wanted int) RETURNS bool STABLE SECURITY DEFINER RETURN EXISTS (SELECT FROM sales WHERE id = wanted AND txt ~ '7');
                CREATE TABLE parcels AS TABLE sales; ALTER TABLE parcels ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON parcels USING (shop IN (SELECT shop FROM sales));
                CREATE POLICY support ON parcels USING ((SELECT nullif(id, 3) = 2 FROM plain WHERE id = current_setting('app.shop')::int));
                GRANT SELECT ON sales, items, many, parcels TO alice; ANALYZE""");
        update(source, Resources.toString(Resources.getResource(RowSecurityIT.class, "policy-forms.sql"), UTF_8));
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"), "companion.programs=off");
        cluster.awaitPostgres();
        URI url = URI.create(cluster.run("user add pool", "--as-source")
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

    /** {@code -Dseeds=1000} runs more. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 5));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void drawnPoliciesRolesAndQueriesGetPostgresAnswers(long seed) throws SQLException {
        var random = new Random(seed * 104_729);
        String rules = TenantSchema.rules(random, true);
        update(source, rules);
        cluster.awaitPostgres();
        List<Tenant> tenants =
                Stream.generate(() -> Tenant.drawn(random)).limit(4).toList();
        for (Tenant author : tenants) {
            var queries = new TenantQueries(random, source, author, true);
            for (int i = 0; i < 10; i++) {
                String sql = queries.next();
                // The others leave their translations and results behind, and may spring the author's traps.
                for (Tenant tenant :
                        Stream.concat(tenants.stream(), Stream.of(author)).toList()) {
                    Answer inJava = ask(QueryExecutor.JAVA.chosenIn(pool), tenant, sql);
                    Answer inDuckDb = ask(QueryExecutor.DUCKDB.chosenIn(pool), tenant, sql);
                    if (tenant.equals(author) || !TenantQueries.hasTrap(sql)) {
                        assertThat(List.of(essence(inJava), essence(inDuckDb)))
                                .as("%s%nas %s under%n%s", sql, tenant, rules)
                                .containsOnly(essence(ask(source, tenant, sql)));
                    }
                }
            }
        }
    }

    static List<String> recurringSums() {
        return List.of(
                "SELECT sum(txt::int) FROM sales",
                "SELECT sum(txt::int) FROM items",
                "SELECT sum(i.txt::int) FROM items i JOIN sales s ON s.id = i.sale WHERE i.id % 2 = 0",
                "SELECT sum(s.txt::int), count(t.id) FROM sales s LEFT JOIN sales t ON t.id = s.next",
                "SELECT sum(txt::int) FROM sales WHERE shop = current_setting('app.shop')::int8::int",
                "SELECT sum(i.txt::int) FROM sales s JOIN items i ON i.sale = s.id");
    }

    @ParameterizedTest
    @MethodSource("recurringSums")
    void oneShapeServesAllTenants(String failing) {
        String sql = failing.replaceAll("((?:\\w\\.)?txt)::int", "length($1)");
        QueryExecutor.DUCKDB.chosenIn(pool);
        Eventually.until("a shape answers", () -> {
            long before = total("maintained_answers_total");
            for (int i = 0; i < 10; i++) {
                outdateKeptResults();
                for (Tenant shop : SHOPS) {
                    assertThat(essence(ask(pool, shop, sql))).isEqualTo(essence(ask(source, shop, sql)));
                }
            }
            return total("maintained_answers_total") > before;
        });
    }

    @ParameterizedTest
    @MethodSource("recurringSums")
    void aRecurringStatementKeepsEachTenantsErrors(String sql) {
        QueryExecutor.DUCKDB.chosenIn(pool);
        long before = shapesEndedByHiddenRows();
        Eventually.until("other shops' rows have ended a shape", () -> {
            boolean hasEnded = shapesEndedByHiddenRows() > before;
            for (int i = 0; i < 10; i++) {
                outdateKeptResults();
                assertThat(essence(ask(pool, SHOPS.getFirst(), sql)))
                        .isEqualTo(essence(ask(source, SHOPS.getFirst(), sql)));
                assertThat(ask(pool, SHOPS.getLast(), sql)).isInstanceOf(Answer.Failure.class);
            }
            return hasEnded;
        });
    }

    private static long shapesEndedByHiddenRows() {
        try (Stream<Path> files = Files.walk(dir.resolve("logs"))) {
            long count = 0;
            for (Path log :
                    files.filter(file -> file.toString().endsWith(".log")).toList()) {
                count += new String(Files.readAllBytes(log), UTF_8)
                        .lines()
                        .filter(line -> line.contains("Dropped shape") && line.contains("cannot compute"))
                        .count();
            }
            return count;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A result that is kept would spare the shape. */
    private static void outdateKeptResults() {
        var _ = Answer.of(source, Probe.of("UPDATE sales SET shop = shop WHERE id = 3 RETURNING id"));
    }

    /** Only Java answers this form, so a refusal would say that the scans passed the limit. */
    @Test
    void aSessionsLimitOnJavaCannotCountHiddenRows() throws SQLException {
        String sql = "SELECT generate_series(1, generate_series(1, id)), unnest(ARRAY[1, 2]) FROM items";
        assertThat(ask(QueryExecutor.DUCKDB.chosenIn(pool), SHOPS.getFirst(), sql))
                .isInstanceOf(Answer.Failure.class);

        update(pool, "SET tidewater.java_rows = 1");
        Answer answer = ask(pool, SHOPS.getFirst(), sql);
        QueryExecutor.JAVA.chosenIn(pool);

        assertThat(answer).isInstanceOf(Answer.Table.class);
    }

    /** The second policy is false for the first shop, true for the next, and null for the last. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), sum(id) FROM parcels",
                "SELECT sum(txt::int) FROM parcels",
                "WITH p AS MATERIALIZED (TABLE parcels) SELECT count(*) FROM p JOIN p q ON q.id = p.next",
                "SELECT count(p.id) FROM plain x LEFT JOIN parcels p ON p.id = x.id OR EXISTS (SELECT FROM sales WHERE id = 2)",
                "SELECT count(*) FROM parcels WHERE id > 0 OR (SELECT id FROM plain) > 0"
            })
    void aPolicyThatExemptsSomeReadersGivesEachItsRows(String sql) {
        QueryExecutor.JAVA.chosenIn(pool);
        for (Tenant shop : SHOPS) {
            assertThat(essence(ask(pool, shop, sql))).isEqualTo(essence(ask(source, shop, sql)));
        }
    }

    static List<String> forms() throws SQLException {
        return rows(source, "SELECT name FROM forms.list WHERE refusal IS NULL");
    }

    /** Errors are compared by their codes. */
    @ParameterizedTest
    @MethodSource("forms")
    void eachFormOfPolicyGivesEachReaderItsRows(String table) {
        List<Tenant> readers = Stream.of("1", "2", "3", "9", "", "x")
                .map(shop -> new Tenant("alice", Map.of("app.shop", shop)))
                .toList();
        for (String sql : List.of(
                "SELECT id FROM forms.%s".formatted(table),
                "SELECT count(*), sum(100 / (f.id %% 7 + 1)) FROM forms.%s f JOIN many m ON m.id = f.id"
                        .formatted(table))) {
            for (Tenant reader : readers) {
                Object expected = outcome(ask(source, reader, sql));
                for (QueryExecutor executor : QueryExecutor.values()) {
                    Answer answer = ask(executor.chosenIn(pool), reader, sql);
                    assertThat(outcome(answer))
                            .as("%s as %s in %s: %s", sql, reader, executor, answer)
                            .isEqualTo(expected);
                }
            }
        }
    }

    @Test
    void aPaddedColumnNarrowsTheScan() {
        assertThat(essence(ask(pool, SHOPS.getFirst(), "EXPLAIN TABLE forms.padded_text")))
                .anyMatch(line -> line.contains("Filters pushed down: code"));
        assertThat(essence(ask(pool, SHOPS.getFirst(), "EXPLAIN TABLE forms.padded_join")))
                .anyMatch(line -> line.contains("code = staff.code"));
    }

    /** The owner has the policy's filter written out, since only its EXPLAIN has counts. */
    @Test
    @Timeout(180)
    void aTenantsRowsAndThePublicOnesAreReadThroughItsIndex() throws SQLException {
        update(source, """
                CREATE TABLE papers (id int PRIMARY KEY, shop int, is_public bool);
                INSERT INTO papers SELECT i, i % 100, i <= 10 FROM generate_series(1, 10000) i""");
        cluster.awaitPostgres();
        try (Connection owner = cluster.mirror("live")) {
            String sql = "SELECT count(*) FROM papers WHERE is_public OR shop = ";
            for (boolean indexed = false; !indexed; ) {
                indexed = rows(owner, "EXPLAIN ANALYZE " + sql + 5).stream()
                        .anyMatch(line -> line.contains("covering index on shop"));
                for (int shop = 1; shop < 100; shop++) {
                    assertThat(rows(owner, sql + shop)).containsExactly(shop <= 10 ? "109" : "110");
                }
            }
        }
    }

    /** A copy for a path that is not taken finds no rows, and would narrow the secured table to none. */
    @ParameterizedTest
    @ValueSource(strings = {"by_variable_on_paths", "by_ban_on_paths", "by_argument_on_paths"})
    void aSubqueryThatSeveralPathsReadHasOneScan(String table) {
        assertThat(essence(ask(pool, SHOPS.getFirst(), "EXPLAIN TABLE forms." + table)))
                .filteredOn(line -> line.contains("Scan on forms.staff"))
                .hasSize(1);
    }

    private static Object outcome(Answer answer) {
        return answer instanceof Answer.Failure failure ? failure.sqlState() : essence(answer);
    }

    @Test
    void aHelperThatCannotBeFollowedIsRefusedWithTheReason() throws SQLException {
        for (String table : rows(source, "SELECT name FROM forms.list WHERE refusal IS NOT NULL")) {
            assertThat(ask(pool, SHOPS.getFirst(), "TABLE forms." + table).toString())
                    .contains("0A000")
                    .contains(rows(source, "SELECT refusal FROM forms.list WHERE name = '%s'".formatted(table)));
        }
    }

    @Test
    void aKeyLookupFindsOnlyTheTenantsRow() {
        String sql = "SELECT txt FROM items WHERE id = 4";
        QueryExecutor.JAVA.chosenIn(pool);
        long before = total("java_answers_total");

        assertThat(SHOPS.stream().map(shop -> essence(ask(pool, shop, sql))))
                .containsExactly(List.of(), List.of("[hidden]"), List.of());
        Eventually.until("Java answered", () -> total("java_answers_total") >= before + SHOPS.size());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(n) FROM items",
                "SELECT count(*) FROM items WHERE n > 0",
                "SELECT sum(i.txt::int), count(*) OVER () FROM many m JOIN items i ON i.id = m.item",
                "SELECT string_agg(to_date(i.txt, 'MM')::text, '') FROM many m JOIN items i ON i.id = m.item",
                "SELECT stddev(i.txt::int) FROM many m JOIN items i ON i.id = m.item JOIN sales s ON s.id = i.sale",
                "SELECT stddev(i.txt::int) FROM items i JOIN sales s ON s.id = i.sale JOIN many m ON m.item = s.id"
            })
    void nothingIsComputedForAHiddenRow(String sql) {
        for (QueryExecutor executor : QueryExecutor.values()) {
            assertThat(ask(executor.chosenIn(pool), SHOPS.getFirst(), sql)).isInstanceOf(Answer.Table.class);
        }
    }

    /** The rows that the function passes over would otherwise decide whether the division fails. */
    @ParameterizedTest
    @ValueSource(strings = {"item = first_sale()", "is_shown(item)"})
    void theRowsThatADefinerReadsNarrowNoScanOfAQueryThatCanFail(String test) {
        String sql = "SELECT count(*) FROM many WHERE " + test;
        Tenant shop = SHOPS.getFirst();

        for (String query : List.of(sql, sql + " AND 1 / item >= 0")) {
            for (QueryExecutor executor : QueryExecutor.values()) {
                assertThat(essence(ask(executor.chosenIn(pool), shop, query)))
                        .isEqualTo(essence(ask(source, shop, query)));
            }
        }
        assertThat(essence(ask(pool, shop, "EXPLAIN " + sql + " AND 1 / item >= 0")))
                .anyMatch(line -> line.contains("Scan on public.many"))
                .noneMatch(line -> line.contains("item = sales.id"));
    }

    @Test
    void copyAndCursorsGiveOnlyTheTenantsRows() throws SQLException, IOException {
        var copied = new StringWriter();
        update(pool, SHOPS.getFirst().begin());
        try {
            pool.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY items (txt) TO STDOUT", copied);
            update(pool, "DECLARE c CURSOR FOR SELECT id FROM items ORDER BY id");
            assertThat(rows(pool, "FETCH 2 FROM c")).containsExactly("3", "6");
            assertThat(rows(pool, "FETCH ALL FROM c")).hasSize(18);
        } finally {
            update(pool, "COMMIT");
        }
        assertThat(copied.toString()).isEqualTo("7\n".repeat(20));
    }

    @Test
    void explainTellsNothingOfHiddenRows() {
        List<List<String>> plans = Stream.of("hidden", "absent")
                .map(text -> essence(ask(
                                pool,
                                SHOPS.getFirst(),
                                "EXPLAIN ANALYZE SELECT id FROM items WHERE txt = '%s'".formatted(text)))
                        .stream()
                        .map(line -> line.replaceAll("position \\d+|Time: [\\d.]+", ""))
                        .toList())
                .toList();

        assertThat(plans.getFirst())
                .isEqualTo(plans.getLast())
                .anyMatch(line -> line.contains("Filters pushed down: shop"))
                .noneMatch(line -> line.contains("total="));
    }

    private static long total(String counter) {
        return cluster.reports().stream()
                .mapToLong(node -> node.gauges().getOrDefault(counter, 0).longValue())
                .sum();
    }
}
