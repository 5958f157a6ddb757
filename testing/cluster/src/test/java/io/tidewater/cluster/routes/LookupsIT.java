package io.tidewater.cluster.routes;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Verdicts;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries by key, and queries that share a translation, get the answers of the plain path and of PostgreSQL. */
class LookupsIT {
    private static final long SEED = Long.getLong("tidewater.seed", 1);
    private static final int ROUNDS = Integer.getInteger("tidewater.rounds", 3);
    private static final int QUERIES_PER_ROUND = 120;
    private static final List<String> SETTINGS = List.of(
            "SET TimeZone = 'Asia/Tokyo'",
            "SET DateStyle = DMY",
            "SET IntervalStyle = iso_8601",
            "SET TimeZone = 'America/Los_Angeles'");

    @Test
    void shortPathsChangeNoAnswer(@TempDir Path folder) throws Exception {
        var random = new Random(SEED);
        var queries = new LookupQueries(random);
        try (var postgres = TestPostgres.start(15, "jit = off")) {
            Corpus.createDatabase(postgres, "keys");
            Connection source = postgres.connect("keys");
            update(source, "SELECT setseed(" + random.nextDouble() + ");" + queries.schema());
            update(source, """
                CREATE TABLE large (a int, b int, note text, PRIMARY KEY (a, b));
                INSERT INTO large SELECT a, b, repeat('x', CASE a WHEN 3 THEN 40000 END)
                FROM (VALUES (1, 1024), (2, 5000), (3, 4)) sizes (a, size), generate_series(1, size) b""");
            try (var cluster =
                    TestCluster.small(folder, "--source", postgres.url("keys"), "--set", "apply.interval=1s")) {
                List<Connection> mirrors = List.of(cluster.mirror("live"), cluster.mirror("applied"));
                assertThat(rows(
                                mirrors.getFirst(),
                                "EXPLAIN SELECT * FROM longs l JOIN pairs p ON p.n4 = l.n8 WHERE l.n8 = 1"))
                        .contains("Route: Java");
                for (int round = 0; round < ROUNDS; round++) {
                    Connection mirror = mirrors.get(round % 3 / 2);
                    update(source, queries.changes());
                    String position = rows(source, TestCluster.WRITTEN_SO_FAR).getFirst();
                    update(mirror, "SET tidewater.min_position = " + position);
                    for (Connection session : List.of(source, mirrors.getFirst(), mirrors.getLast())) {
                        update(session, SETTINGS.get(round % SETTINGS.size()));
                    }
                    compare(
                            Stream.generate(queries::next)
                                    .limit(QUERIES_PER_ROUND)
                                    .toList(),
                            source,
                            mirror);
                    compare(InlinedLiterals.of(random), source, mirror, InlinedLiterals::asWritten);
                }
                varyingLiteralsBecomeParameters(mirrors.getFirst());
                assertThat(total(cluster, "java_answers_total")).isGreaterThan(ROUNDS * QUERIES_PER_ROUND / 5);
                manyRowsGoToDuckDb(cluster, source, mirrors.getFirst());
            }
        }
    }

    private static void manyRowsGoToDuckDb(TestCluster cluster, Connection source, Connection mirror)
            throws SQLException {
        update(mirror, "SET tidewater.java_rows = 20000");
        long before = total(cluster, "java_handovers_total");
        compare(
                ofLarge(
                        "WHERE a = 1 ORDER BY b DESC",
                        "WHERE a = 3",
                        "JOIN large other USING (a) WHERE a = 1 AND large.b < 30"),
                source,
                mirror);
        assertThat(total(cluster, "java_handovers_total") - before)
                .as("only the join")
                .isEqualTo(1);
        compare(
                ofLarge(
                        "WHERE a = 2 AND b > 4990",
                        "WHERE a = 2 ORDER BY b DESC LIMIT 3",
                        "JOIN large other USING (a) WHERE a = 1 AND large.b < 3",
                        "WHERE a = 1 LIMIT -1",
                        "WHERE a = 1 OFFSET -1"),
                source,
                mirror);
    }

    private static List<Probe> ofLarge(String... clauses) {
        return Stream.of(clauses)
                .map(rest -> Probe.of("SELECT * FROM large " + rest))
                .toList();
    }

    private static void compare(List<Probe> probes, Connection source, Connection mirror) {
        compare(
                probes,
                source,
                mirror,
                probe -> new Probe(probe.sql().replace(LookupQueries.MORE, " AND random() >= 0 "), probe.parameters()));
    }

    /** @param plain gives the same query in a form that takes the plain path */
    private static void compare(List<Probe> probes, Connection source, Connection mirror, UnaryOperator<Probe> plain) {
        Map<Probe, Answer> answers = new HashMap<>();
        probes.forEach(probe -> answers.put(probe, Answer.of(mirror, probe)));
        Verdicts withPostgres = Verdicts.of(probes, probe -> Answer.of(source, probe), answers::get, 0);
        QueryExecutor.DUCKDB.chosenIn(mirror);
        Verdicts withPlainPath = Verdicts.of(
                probes.stream()
                        .filter(probe -> !plain.apply(probe).equals(probe))
                        .toList(),
                probe -> Answer.of(mirror, plain.apply(probe)),
                answers::get,
                0);
        QueryExecutor.JAVA.chosenIn(mirror);
        assertThat(List.of(
                        withPlainPath.wrong(),
                        withPlainPath.refused(),
                        withPlainPath.otherErrors(),
                        withPostgres.wrong()))
                .as("seed %d", SEED)
                .allSatisfy(differences -> assertThat(differences).isEmpty());
    }

    private static void varyingLiteralsBecomeParameters(Connection mirror) throws SQLException {
        String sql = "SELECT sum(nd) FROM pairs /* %s */ WHERE tt = 'steady' AND n8 = %1$s AND dz > '2026-03-0%1$s'";
        rows(mirror, sql.formatted(1));

        List<String> shared = new ArrayList<>();
        for (int literal = 2; literal < 4; literal++) {
            shared.add(rows(mirror, "EXPLAIN VERBOSE " + sql.formatted(literal)).stream()
                    .filter(line -> line.startsWith("Shared as: "))
                    .collect(joining()));
        }

        assertThat(shared)
                .containsOnly("Shared as: SELECT sum(nd) FROM pairs WHERE tt = 'steady' AND n8 = $1 AND dz > $2");
    }

    private static long total(TestCluster cluster, String metric) {
        return cluster.reports().stream()
                .mapToLong(node -> node.gauges().getOrDefault(metric, 0).longValue())
                .sum();
    }
}
