package io.tidewater.cluster.routes;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.cluster.TestCluster;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Indexes on a running cluster: those that queries bring about, and those that a user asks for. */
class IndexIT {
    private static final int PARCELS = 1_200_000;
    private static final int CUSTOMERS = 100_000;

    @Test
    @Timeout(600)
    void queriesAndCommandsMakeIndexesThatChangeNoAnswer(@TempDir Path dir) throws Exception {
        try (TestCluster cluster =
                        TestCluster.small(dir, "--set", "apply.interval=300ms", "--set", "indexes.budget=1");
                Connection source = cluster.source()) {
            update(source, "CREATE TABLE parcels (id bigint PRIMARY KEY, customer integer, code text, note text)");
            String parcels = IntStream.range(0, PARCELS)
                    .mapToObj(id -> id + "\t" + customer(id) + "\t" + code(id) + "\t"
                            + Long.toHexString(id * 0x9E3779B97F4A7C15L) + "\n")
                    .collect(Collectors.joining());
            source.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY parcels FROM STDIN", new StringReader(parcels));
            update(source, "CREATE TABLE wanted (id integer PRIMARY KEY, code text)");
            update(source, "INSERT INTO wanted VALUES (1, '" + code(77) + "')");
            try (Connection applied = cluster.mirrorAfter("applied", source)) {
                awaitPlan(applied, n -> "SELECT id FROM parcels WHERE customer = " + n, "covering index on customer");
                cluster.run("index create", "parcels", "code").succeeded();
                awaitPlan(
                        applied,
                        n -> "SELECT note FROM parcels WHERE code = '" + code(n) + "'",
                        "through: index on code");
                assertThat(
                                rows(
                                        applied,
                                        "SELECT table_name, column_name, array_to_string(included, ','), origin FROM tidewater.indexes ORDER BY 2"))
                        .containsExactly("parcels|code|id|command", "parcels|customer|id|queries");
                String join = "SELECT p.id FROM wanted w JOIN parcels p ON p.code = w.code";
                assertThat(rows(applied, join)).containsExactly("77");
                assertThat(rows(applied, "EXPLAIN " + join)).anyMatch(line -> line.contains("index on code"));
            }

            cluster.run("pause apply").succeeded();
            update(source, "UPDATE parcels SET customer = " + customer(8) + " WHERE id = 7");
            update(source, "DELETE FROM parcels WHERE id = 8");
            checkChanges(cluster, source, "live");
            assertThat(cluster.run("index create", "parcels", "colour").err()).contains("resume apply");
            assertThat(cluster.run("index create", "crates", "code").err()).contains("resume apply");
            cluster.run("resume apply").succeeded();
            checkChanges(cluster, source, "applied");

            cluster.run("index drop", "parcels", "code").succeeded();
            assertThat(cluster.run("index drop", "parcels", "note").err()).contains("parcels has no index on note");
            assertThat(cluster.run("index create", "parcels", "colour").err()).contains("parcels has no column colour");
            checkChanges(cluster, source, "live");
        }
    }

    @Test
    @Timeout(300)
    void searchesByPrefixAndThroughAJoinGetTheirIndexButATenantsFilterGetsNone(@TempDir Path dir) throws Exception {
        try (TestCluster cluster =
                        TestCluster.small(dir, "--set", "apply.interval=300ms", "--set", "indexes.budget=20");
                Connection source = cluster.source()) {
            update(
                    source,
                    "CREATE TABLE parcels (id bigint PRIMARY KEY, customer integer, code text, label text, goods text)");
            String parcels = IntStream.range(0, PARCELS)
                    .mapToObj(id ->
                            "%d\t%d\tP%s\t%s\t%s\n".formatted(id, customer(id), code(id), code(id), code(id % 5000)))
                    .collect(Collectors.joining());
            source.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY parcels FROM STDIN", new StringReader(parcels));
            update(source, "CREATE TABLE claims (id integer PRIMARY KEY, label text)");
            update(
                    source,
                    IntStream.range(0, 100)
                            .mapToObj(id -> "(%d, '%s')".formatted(id, code(id * 9973)))
                            .collect(Collectors.joining(", ", "INSERT INTO claims VALUES ", "")));
            try (Connection mirror = cluster.mirrorAfter("applied", source)) {
                IntFunction<String> ofTenant = n -> "SELECT id FROM parcels WHERE customer = " + n;
                awaitPlan(mirror, ofTenant, "covering index on customer");
                for (int n = 0; n < 100; n++) {
                    rows(mirror, ofTenant.apply(n) + " AND goods = '" + code(n) + "'");
                }
                String join = "SELECT count(*), sum(p.id) FROM claims c JOIN parcels p USING (label)";
                awaitPlan(mirror, n -> join + " WHERE c.id < " + n, "covering index on label");
                IntFunction<String> byPrefix = n ->
                        "SELECT id, code FROM parcels WHERE code LIKE 'P%d%%' ORDER BY code, id LIMIT 3".formatted(n);
                awaitPlan(mirror, byPrefix, "covering index on code");

                assertThat(rows(mirror, join)).containsExactly("100|" + 4950 * 9973);
                assertThat(rows(mirror, byPrefix.apply(123)))
                        .isEqualTo(IntStream.range(0, PARCELS)
                                .filter(id -> code(id).startsWith("123"))
                                .boxed()
                                .sorted(Comparator.comparing(IndexIT::code))
                                .limit(3)
                                .map(id -> id + "|P" + code(id))
                                .toList());
                assertThat(rows(mirror, "SELECT DISTINCT column_name FROM tidewater.indexes"))
                        .containsExactlyInAnyOrder("customer", "label", "code");
            }
        }
    }

    private static void checkChanges(TestCluster cluster, Connection source, String database) throws SQLException {
        try (Connection mirror = cluster.mirrorAfter(database, source)) {
            for (int customer : List.of(customer(7), customer(8))) {
                assertThat(rows(mirror, "SELECT id FROM parcels WHERE customer = " + customer + " ORDER BY id"))
                        .isEqualTo(IntStream.range(0, PARCELS)
                                .filter(id -> id != 8 && customer(id == 7 ? 8 : id) == customer)
                                .mapToObj(Integer::toString)
                                .toList());
            }
            assertThat(rows(
                            mirror,
                            "SELECT customer FROM parcels WHERE code IN ('" + code(7) + "', '" + code(8) + "')"))
                    .containsExactly(Integer.toString(customer(8)));
        }
    }

    private static void awaitPlan(Connection mirror, IntFunction<String> query, String expected) throws SQLException {
        for (int n = 1000;
                rows(mirror, "EXPLAIN ANALYZE " + query.apply(n)).stream().noneMatch(line -> line.contains(expected));
                n++) {
            Environment.SYSTEM.sleep(Duration.ofMillis(200));
        }
    }

    private static int customer(int id) {
        return (int) (id * 7919L % CUSTOMERS);
    }

    private static String code(int id) {
        return Integer.toHexString(id * 0x9E3779B1);
    }
}
