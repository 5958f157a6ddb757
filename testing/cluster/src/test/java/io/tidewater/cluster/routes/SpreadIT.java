package io.tidewater.cluster.routes;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cluster.MirroredPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Tpch;
import io.tidewater.testkit.corpus.Verdicts;
import io.tidewater.testkit.fuzz.Campaign;
import io.tidewater.testkit.fuzz.Report;
import io.tidewater.testkit.fuzz.Samples;
import io.tidewater.testkit.fuzz.Verdict.Outcome;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Queries that three query nodes compute in parts get PostgreSQL's answers, whatever happens to the peers. It takes FuzzIT's properties. */
class SpreadIT {
    private static final String LOCALE = System.getProperty("fuzz.locale", "en_US.UTF-8");
    private static final Campaign CAMPAIGN = new Campaign(
            System.getProperty("fuzz.kind", "divided_query"),
            Long.getLong("fuzz.seed", 0),
            Long.getLong("fuzz.queries", 500),
            Integer.getInteger("fuzz.threads", 4));

    private static final List<String> OPTIONS = List.of(
            "--query-nodes=3",
            "--set=query.spread_rows=0",
            "--set=query.maintained_memory=0",
            "--set=companion.programs=off");

    /** Its parts would take many minutes. */
    private static final String ENDLESS =
            "SELECT max(ln(l_extendedprice + n_nationkey + 1e-900)) FROM lineitem, nation";

    private static final String REVENUE = """
            SELECT o_orderpriority, sum(l_extendedprice), count(DISTINCT o_custkey)
            FROM orders JOIN lineitem ON l_orderkey = o_orderkey WHERE l_quantity > %d GROUP BY 1 ORDER BY 1""";

    @Test
    void spreadQueriesGetPostgresAnswers(@TempDir Path folder) throws Exception {
        MirroredPostgres.with(
                folder,
                LOCALE,
                OPTIONS,
                source -> {
                    Samples.create(source);
                    update(source, "CREATE SCHEMA tpch; GRANT USAGE ON SCHEMA tpch TO PUBLIC");
                    Tpch.create(inTpch(source));
                    update(source, """
                            CREATE ROLE clerk LOGIN; GRANT SELECT ON orders, lineitem TO clerk;
                            ALTER TABLE orders ENABLE ROW LEVEL SECURITY; ALTER TABLE lineitem ENABLE ROW LEVEL SECURITY;
                            CREATE POLICY own ON orders USING (o_orderstatus = current_setting('app.status'));
                            CREATE POLICY own ON lineitem USING (EXISTS (SELECT FROM orders WHERE o_orderkey = l_orderkey));
                            CREATE TABLE by_uuid AS SELECT md5(id::text)::uuid AS id, a FROM many; ALTER TABLE by_uuid ADD PRIMARY KEY (id);
                            CREATE TABLE by_text AS SELECT 'é' || id AS id, a FROM many; ALTER TABLE by_text ADD PRIMARY KEY (id);
                            CREATE TABLE keyless AS SELECT b AS id, a FROM many""");
                },
                source -> {
                    Tpch.change(source);
                    update(source, "RESET search_path");
                    Samples.change(source);
                },
                both -> {
                    knownQueriesAgree(both);
                    generatedQueriesAgree(both);
                    floatsAreRoundedOnce(both);
                    policiesHoldInEveryPart(both);
                    aQueryWithLargePartialResultsRunsWhole(both);

                    aTimeoutStopsEveryPart(both);
                    partsOfStalledAndKilledPeersRunAgain(both);
                    for (String node : List.of("query-1", "query-2", "query-3")) {
                        assertThat(folder.resolve("logs/" + node + ".log"))
                                .content()
                                .doesNotContain("A share of a query has failed");
                    }
                });
    }

    private static void knownQueriesAgree(MirroredPostgres both) throws SQLException {
        try (Connection source = inTpch(both.source());
                Connection live = inTpch(both.live())) {
            awaitAllNodes(live);
            List<Probe> queries = new ArrayList<>(Tpch.queries());
            Stream.of("by_uuid", "by_text", "keyless")
                    .map(
                            "SELECT x.a, count(*), count(DISTINCT y.id) FROM %1$s x JOIN %1$s y USING (id) GROUP BY 1"
                                    ::formatted)
                    .map(Probe::of)
                    .forEach(queries::add);
            Stream.of(
                            "SELECT count(DISTINCT l_orderkey), count(DISTINCT l_linenumber) FROM lineitem",
                            "SELECT count(DISTINCT l_suppkey), sum(DISTINCT l_linenumber) FROM lineitem",
                            "SELECT l_returnflag, count(DISTINCT l_orderkey) FROM lineitem GROUP BY ROLLUP (1)")
                    .map(Probe::of)
                    .forEach(queries::add);
            assertAllSame(queries, source, live);

            // TPC-H's query 20 has no grouping or limit above its large tables.
            assertThat(gauge(both, "query-1", "spread_queries_total")).isEqualTo(queries.size() - 1);
            assertThat(gauge(both, "query-1", "spread_handovers_total")).isZero();
            assertThat(gauge(both, "query-3", "spread_parts_total")).isPositive();
        }
        try (Connection source = both.source();
                Connection live = both.live()) {
            assertAllSame(Corpus.queries("rewrites"), source, live);
            List<Probe> ordinary = Corpus.queries("ordinary");
            Verdicts verdicts = compare(ordinary, source, live);
            assertThat(verdicts.wrong()).isEmpty();
            assertThat(verdicts.refusedQueries()).isSubsetOf(Corpus.refusedAmong(ordinary, "UTC"));
        }
    }

    /** A node that the machine has held up is left out for a while. */
    private static void awaitAllNodes(Connection live) {
        until(
                "all nodes take shares",
                () -> route(live, REVENUE.formatted(0))
                        .equals("Route: Java, spread over 3 query nodes by key ranges of lineitem, orders"));
    }

    private static Verdicts compare(List<Probe> queries, Connection source, Connection live) {
        return Verdicts.of(queries, probe -> Answer.of(source, probe), probe -> Answer.of(live, probe), 0);
    }

    private static void assertAllSame(List<Probe> queries, Connection source, Connection live) {
        Verdicts verdicts = compare(queries, source, live);
        assertThat(verdicts.wrong()).isEmpty();
        assertThat(verdicts.same()).as("%s", verdicts.refused()).isEqualTo(queries.size());
    }

    private static void generatedQueriesAgree(MirroredPostgres both) throws Exception {
        long before = gauge(both, "query-1", "spread_queries_total");
        Report report = both.compare(CAMPAIGN, LOCALE);
        report.save(Path.of("target", "differential", "spread.txt"));
        assertThat(report.describe(Outcome.DIFFERENT)).as("%s", report).isEmpty();
        assertThat(gauge(both, "query-1", "spread_queries_total") - before)
                .isGreaterThanOrEqualTo(CAMPAIGN.queries() / 10);
    }

    /** The first part's sum, rounded, would have lost its ones. */
    private static void floatsAreRoundedOnce(MirroredPostgres both) throws SQLException {
        try (Connection live = inTpch(both.live())) {
            assertThat(rows(
                            live,
                            "SELECT sum(CASE id WHEN 1 THEN 1e30 WHEN 2500 THEN -1e30 ELSE 1 END::float8) FROM many"))
                    .isEqualTo(rows(live, "SELECT count(*) - 2 FROM many"));
        }
    }

    private static void policiesHoldInEveryPart(MirroredPostgres both) throws SQLException {
        URI url = URI.create(both.cluster()
                .run("user add clerk", "--as-source")
                .succeeded()
                .out()
                .replaceFirst("(?s).*TIDEWATER_LIVE_URL='?([^'\\s]+).*", "$1"));
        String[] login = url.getRawAuthority().split("[:@]", 3);
        String firstNode = both.cluster().addresses().mirrorJdbcUrl("live", 0).replaceFirst("\\?.*", "");
        try (Connection source = inTpch(both.source());
                Connection live = inTpch(DriverManager.getConnection(firstNode, login[0], login[1]))) {
            update(source, "SET ROLE clerk");
            long before = gauge(both, "query-1", "spread_queries_total");
            for (String status : List.of("F", "P")) {
                update(source, "SET app.status = '%s'".formatted(status));
                update(live, "SET app.status = '%s'".formatted(status));
                assertThat(rows(live, REVENUE.formatted(0))).isNotEmpty().isEqualTo(rows(source, REVENUE.formatted(0)));
            }
            assertThat(gauge(both, "query-1", "spread_queries_total")).isEqualTo(before + 2);
        }
    }

    private static void aQueryWithLargePartialResultsRunsWhole(MirroredPostgres both) throws SQLException {
        String query = """
                SELECT count(DISTINCT repeat(l_comment || o_comment, 3)) FROM lineitem JOIN orders ON l_orderkey = o_orderkey""";
        try (Connection source = inTpch(both.source());
                Connection live = inTpch(both.live())) {
            assertThat(route(live, query)).contains("spread");
            assertThat(rows(live, query)).isEqualTo(rows(source, query));
            assertThat(route(live, query)).doesNotContain("spread");
        }
    }

    private static void aTimeoutStopsEveryPart(MirroredPostgres both) throws SQLException {
        try (Connection live = inTpch(both.live())) {
            awaitAllNodes(live);
            CompletableFuture<List<String>> cancelled = inBackground(live, ENDLESS);
            until(
                    "a peer runs a part",
                    () -> gauge(both, "query-2", "queries_running") + gauge(both, "query-3", "queries_running") > 0);
            live.unwrap(PGConnection.class).cancelQuery();
            assertThatThrownBy(cancelled::join).hasMessageContaining("user request");
            update(live, "SET statement_timeout = '500ms'");
            assertThatThrownBy(() -> rows(live, ENDLESS)).hasMessageContaining("statement timeout");
        }
        awaitNoParts(both);
    }

    private static void awaitNoParts(MirroredPostgres both) {
        for (String node : List.of("query-1", "query-2", "query-3")) {
            until(node + " has stopped its parts", () -> gauge(both, node, "queries_running") == 0);
        }
    }

    /** A paused node takes its part and never ends it, so the kill meets one that is under way or has been given up. */
    private static void partsOfStalledAndKilledPeersRunAgain(MirroredPostgres both) throws SQLException {
        List<Runnable> faults = List.of(
                () -> {},
                () -> both.cluster().local().kill("query-2"),
                () -> both.cluster().local().freeze("query-3", true));
        try (Connection source = inTpch(both.source());
                Connection live = inTpch(both.live())) {
            both.cluster().local().freeze("query-2", true);
            for (Runnable fault : faults) {
                String query = REVENUE.formatted(1 + faults.indexOf(fault));
                CompletableFuture<List<String>> answer = inBackground(live, query);
                fault.run();
                assertThat(answer.join()).isEqualTo(rows(source, query));
                assertThat(route(live, query)).contains("by key ranges");
            }
        }
    }

    private static Connection inTpch(Connection connection) throws SQLException {
        update(connection, "SET search_path = tpch, public");
        return connection;
    }

    private static CompletableFuture<List<String>> inBackground(Connection live, String query) {
        return CompletableFuture.supplyAsync(() -> unchecked(live, query));
    }

    private static String route(Connection live, String query) {
        return unchecked(live, "EXPLAIN " + query).stream()
                .filter(line -> line.startsWith("Route: "))
                .findFirst()
                .orElseThrow();
    }

    private static List<String> unchecked(Connection live, String query) {
        try {
            return rows(live, query);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static long gauge(MirroredPostgres both, String node, String name) {
        return both.cluster().reports().stream()
                .filter(status -> status.name().equals(node))
                .mapToLong(status ->
                        Objects.requireNonNull(status.gauges().get(name), name).longValue())
                .sum();
    }
}
