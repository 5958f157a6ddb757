package io.tidewater.cluster.routes;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Gauges;
import io.tidewater.base.Processes;
import io.tidewater.cluster.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Totals of a table that is too large for the caches equal DuckDB's, whatever happens to the peers. */
class SpreadScanIT {
    private static final int ROWS = 200_000;
    private static final List<String> TOTALS = List.of(
            "count(*)",
            "count(*), sum(amount)",
            "count(small), sum(small), avg(small), min(small)",
            "sum(big), avg(big), min(big), max(big)",
            "avg(amount), max(amount) - min(amount), sum(amount) / 7",
            "min(day), max(day), min(stamp), max(stamp), bool_and(flag), bool_or(flag)");

    @Test
    void totalsAreRightWithPeersThatWorkStallOrDie(@TempDir Path dir) throws SQLException, IOException {
        String[] options = Stream.of(
                        "--store-nodes=1 --source-nodes=1 --apply-nodes=1 --query-nodes=2 --store-latency=none",
                        "--set=query.memory_cache=512KB --set=query.maintained_memory=0 --set=query.spread_rows=0")
                .flatMap(line -> Stream.of(line.split(" ", -1)))
                .toArray(String[]::new);
        var random = new Random(1);
        try (TestCluster cluster = TestCluster.up(dir, options);
                Connection source = cluster.source()) {
            load(source, random);

            until(
                    "both nodes take shares",
                    () -> plan(cluster, source, "")
                            .contains("Route: Java, spread over 2 query nodes by key ranges of lines"));
            compare(cluster, source, random, 20);
            assertThat(gauge(cluster, "query-1", "spread_queries_total")).isEqualTo(20);
            assertThat(gauge(cluster, "query-2", "spread_parts_total")).isPositive();
            until(
                    "EXPLAIN ANALYZE shows the other node's share",
                    () -> plan(cluster, source, "ANALYZE")
                            .toString()
                            .matches(".*Share of query-2: keys=50%.*Read lines.*Steps on this node:.*Read lines.*"));

            ProcessHandle worker = ProcessHandle.of((long) gauge(cluster, "query-2", Gauges.WORKER_PID))
                    .orElseThrow();
            cluster.local().freeze("query-2", true);
            compare(cluster, source, random, 4);
            cluster.local().kill("query-2");
            until("its worker has gone with it", () -> Processes.bytes(worker, "VmRSS") == 0);
            compare(cluster, source, random, 4);
        }
    }

    private static List<String> plan(TestCluster cluster, Connection source, String options) {
        try (Connection live = cluster.mirrorAfter("live", source)) {
            return rows(live, "EXPLAIN " + options + " SELECT sum(amount), max(big) FROM lines");
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void load(Connection source, Random random) throws SQLException, IOException {
        update(source, """
                CREATE TABLE lines (id integer PRIMARY KEY, amount numeric(12,2), small smallint, big bigint,
                  day date, stamp timestamptz, flag boolean)""");
        var text = new StringBuilder();
        for (int id = 0; id < ROWS; id++) {
            String day = random.nextInt(9999) == 0 ? "infinity" : random.nextInt(1900, 2100) + "-01-01";
            text.append(id + "," + random.nextInt(-9999, 99999) + ".25," + (id % 3 == 0 ? "" : random.nextInt(999))
                    + "," + random.nextLong() + "," + day + "," + day + "," + (id % 1000 > 0) + "\n");
        }
        source.unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY lines FROM STDIN (FORMAT csv)", new StringReader(text.toString()));
    }

    private static void compare(TestCluster cluster, Connection source, Random random, int queries)
            throws SQLException {
        for (int i = 0; i < queries; i++) {
            update(source, "UPDATE lines SET amount = NULL, small = 7 WHERE id = " + random.nextInt(ROWS));
            update(source, "DELETE FROM lines WHERE id = " + random.nextInt(ROWS));
            String filter = switch (random.nextInt(5)) {
                case 0 -> "true";
                case 1 -> "small IS NULL";
                case 2 -> "amount > 500.3 AND amount < 500.4";
                case 3 -> "big > " + random.nextLong();
                default -> "amount BETWEEN %d.255 AND 70000".formatted(random.nextInt(50000));
            };
            String totals = TOTALS.get(i % TOTALS.size());
            try (Connection live = cluster.mirrorAfter("live", source)) {
                String query = "SELECT %s FROM lines WHERE %s".formatted(totals, filter);
                List<String> spread = rows(live, query);
                update(live, "SET tidewater.java_rows = 0");
                // Its text differs, so that it cannot reuse the answer.
                assertThat(spread).as(query).isEqualTo(rows(live, query + " AND id % 2 < 2"));
            }
        }
    }

    private static double gauge(TestCluster cluster, String node, String name) {
        return cluster.reports().stream()
                .filter(status -> status.name().equals(node))
                .mapToDouble(status ->
                        Objects.requireNonNull(status.gauges().get(name)).doubleValue())
                .sum();
    }
}
