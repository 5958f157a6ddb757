package io.tidewater.cluster.operating;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.TestNodes;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a restore as the guide describes it, no position comes again and nothing that was since withheld comes back. */
class RestoreIT {
    @TempDir
    Path dir;

    @TempDir
    Path backup;

    @Test
    void theBuiltInSourceSkipsPositionsAfterARestoreAndOnlyThen() throws Exception {
        try (TestCluster cluster = TestCluster.small(dir)) {
            long first = commit(cluster, "CREATE TABLE t (id int PRIMARY KEY)");
            restartWithCopy(cluster, dir.resolve("data"), backup);
            long lost = commit(cluster, "INSERT INTO t VALUES (1)");
            String lostTime = read(cluster, "live", "SELECT _commit_time FROM \"t$changes\"")
                    .replaceAll("[\\[\\]]", "'");
            assertThat(lost).isEqualTo(first + 1);

            restartWithCopy(cluster, backup, dir.resolve("data"));

            assertThat(commit(cluster, "INSERT INTO t VALUES (2)")).isGreaterThan(lost);
            String feed = "SELECT id FROM \"t$changes\" WHERE _position > ";
            assertThat(read(cluster, "live", feed + lost)).isEqualTo("72000");
            assertThat(read(cluster, "live", feed + first)).isEqualTo("[2]");
            String byTime = "SELECT id FROM \"t$changes\" WHERE _commit_time > ";
            assertThat(read(cluster, "live", byTime + lostTime)).isEqualTo("72000");
            assertThat(read(cluster, "live", byTime + "'2020-01-01'")).isEqualTo("[2]");

            theSourceFillsAnOlderBucket(cluster, feed + first);
            aQueryNodeTellsTheSourceThatBothHaveGoneBack(cluster);
        }
    }

    private void theSourceFillsAnOlderBucket(TestCluster cluster, String feedQuery) throws Exception {
        long served = commit(cluster, "INSERT INTO t VALUES (3)");
        awaitRemembered(cluster, served - 1);
        cluster.awaitStatus(status -> Long.valueOf(0).equals(status.sourceBacklogBytes()));
        restartWithCopy(cluster, backup.resolve("store-1"), dir.resolve("data/store-1"));

        awaitRows(cluster, "[2, 3]");
        assertThat(read(cluster, "live", feedQuery)).isEqualTo("72000");
        cluster.run("verify").succeeded();

        cluster.local().kill("query-1");
        cluster.run("start", "query-1").succeeded();
        awaitRows(cluster, "[2, 3]");
        try (Connection live = cluster.mirror("live")) {
            update(live, "SET tidewater.as_of = " + served);
            assertThatThrownBy(() -> rows(live, "SELECT id FROM t")).hasMessageContaining("gone back");
        }
    }

    /** Without its stamp the folder passes for no copy, as a snapshot of its volume does. */
    private void aQueryNodeTellsTheSourceThatBothHaveGoneBack(TestCluster cluster) throws Exception {
        long served = commit(cluster, "INSERT INTO t VALUES (4)");
        cluster.run("down").succeeded();
        TestNodes.wipe(backup.resolve("source-1/stamp"));
        for (String node : List.of("store-1", "source-1")) {
            TestNodes.copyDisk(backup.resolve(node), dir.resolve("data").resolve(node));
        }
        cluster.run("up").succeeded();

        awaitRows(cluster, "[]");
        assertThat(commit(cluster, "INSERT INTO t VALUES (5)")).isGreaterThan(served);
    }

    private static void awaitRemembered(TestCluster cluster, long position) {
        cluster.awaitStatus(status -> status.nodes().stream()
                .filter(node -> node.role() == Role.QUERY)
                .allMatch(node ->
                        node.gauges().getOrDefault(Gauges.HIGHEST_POSITION, 0).longValue() >= position));
    }

    private static void awaitRows(TestCluster cluster, String rows) {
        Eventually.until("the mirror opens", () -> {
            String answer = read(cluster, "live", "SELECT id FROM t ORDER BY id");
            assertThat(answer).isIn(rows, "55000", "57P03");
            return answer.equals(rows);
        });
    }

    @Test
    void aWriterWaitsForItsLogAddressWhileARestoredDatabaseIsCopied() throws Exception {
        try (TestPostgres postgres = TestPostgres.start(18);
                TestCluster cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"), "source.copy_rate=5000")) {
            try (Connection source = cluster.source()) {
                update(source, "CREATE TABLE t (id int PRIMARY KEY)");
                update(source, "INSERT INTO t SELECT generate_series(1, 60000)");
            }
            postgres.stop();
            postgres.backUp();
            postgres.start();
            try (Connection source = cluster.source()) {
                update(source, "SELECT pg_switch_wal(); INSERT INTO t VALUES (-1); SELECT pg_switch_wal()");
            }
            cluster.awaitPostgres();
            postgres.stop();
            postgres.restore();
            postgres.start();
            long captured = requireNonNull(
                    cluster.awaitStatus(status -> status.problems().toString().contains("Copying every table again"))
                            .capturedPosition());

            try (Connection source = cluster.source();
                    Connection live = cluster.mirror("live")) {
                Eventually.until(
                        "the query node has heard",
                        () -> Long.parseLong(read(cluster, "live", "SELECT tidewater_position()")
                                        .replaceAll("\\D", ""))
                                >= captured);
                update(source, "INSERT INTO t VALUES (-2)");
                update(
                        live,
                        "SET tidewater.min_position = "
                                + rows(source, "SELECT pg_current_wal_insert_lsn() - '0/0'")
                                        .getFirst());
                assertThat(rows(live, "SELECT id FROM t WHERE id < 0")).containsExactly("-2");
            }
        }
    }

    static void restartWithCopy(TestCluster cluster, Path from, Path to, String... options) throws IOException {
        cluster.run("down").succeeded();
        TestNodes.copyDisk(from, to);
        cluster.run("up", options).succeeded();
    }

    /** Returns its position, once {@code live} has it. */
    private static long commit(TestCluster cluster, String sql) throws SQLException {
        try (Connection source = cluster.source()) {
            update(source, sql);
            try (Connection live = cluster.mirrorAfter("live", source)) {
                return Long.parseLong(rows(live, "SELECT tidewater_position()").getFirst());
            }
        }
    }

    /** The rows, or the error's code. */
    static String read(TestCluster cluster, String database, String query) {
        try (Connection mirror = cluster.mirror(database)) {
            return rows(mirror, query).toString();
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }
}
