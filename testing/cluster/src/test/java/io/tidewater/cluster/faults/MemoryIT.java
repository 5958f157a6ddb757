package io.tidewater.cluster.faults;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.ResultRows;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Legal input that together is far more than the nodes' heaps. */
class MemoryIT {
    private static final int MB = 1 << 20;
    private static final int SOURCE_NODES = Integer.getInteger("sourceNodes", 1);

    @TempDir
    Path directory;

    private interface Client {
        void run(int number) throws Exception;
    }

    @Test
    void clientsTakeTurnsWithHugeValuesAndEveryNodeCarriesThem() throws Exception {
        try (var cluster = cluster("1GB");
                Connection source = cluster.source()) {
            update(source, "CREATE TABLE t (id int PRIMARY KEY, n int, body text)");
            String body = noise(60 * MB);
            atOnce(6, id -> {
                try (Connection client = cluster.source()) {
                    byte[] line = (id + "\t0\t" + body + "\n").getBytes(US_ASCII);
                    client.unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn("COPY t FROM STDIN", new ByteArrayInputStream(line));
                }
            });
            atOnce(6, id -> {
                try (Connection client = cluster.source()) {
                    if (id < 2) {
                        update(client, "UPDATE t SET n = 1 WHERE id = " + id);
                    } else {
                        assertThat(rows(client, "SELECT body FROM t WHERE id = " + id)
                                        .equals(List.of(body)))
                                .isTrue();
                    }
                }
            });
            assertRefused(source, "SELECT " + "body, ".repeat(20) + "id FROM t WHERE id = 0");
            update(source, "INSERT INTO t VALUES (6, 1, '')");

            assertMirrored(cluster, source, "SELECT count(*), sum(n) FROM t", "7|3");
        }
    }

    @Test
    void manyLargeTransactionsStayOpen() throws Exception {
        int clients = Integer.getInteger("openTransactions", 760);
        try (var cluster = cluster("256MB");
                Connection source = cluster.source()) {
            update(source, "CREATE TABLE t (id int PRIMARY KEY, body text)");
            String body = noise(700_000);
            Connection[] open = new Connection[clients];
            for (int id = 0; id < clients; id++) {
                open[id] = cluster.source();
                open[id].setAutoCommit(false);
            }
            for (int wave = 0; wave < clients; wave += 190) {
                int first = wave;
                atOnce(190, number -> {
                    int id = first + number;
                    if (id % 2 == 0) {
                        update(open[id], "INSERT INTO t VALUES (%d, '%s')".formatted(id, body));
                        return;
                    }
                    try (PreparedStatement insert = open[id].prepareStatement("INSERT INTO t VALUES (?, ?)")) {
                        insert.setInt(1, id);
                        insert.setString(2, body);
                        insert.execute();
                    }
                });
            }
            for (int id = 0; id < clients; id++) {
                if (id % 100 == 0) {
                    open[id].commit();
                }
                open[id].close();
            }
            assertRefused(source, "INSERT INTO t VALUES (-1, '%s')".formatted("x".repeat(20 * MB)));
            update(source, "INSERT INTO t VALUES (-1, '%s')".formatted(noise(16 * MB)));

            assertMirrored(cluster, source, "SELECT count(*) FROM t", String.valueOf(Math.ceilDiv(clients, 100) + 1));
        }
    }

    @Test
    void manyClientsSendLongListsOfKeysToAQueryNode() throws Exception {
        int clients = Integer.getInteger("listClients", 30);
        try (var cluster = cluster("256MB");
                Connection source = cluster.source()) {
            update(source, "CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (-1), (500), (600)");
            cluster.mirrorAfter("live", source).close();
            var answered = new AtomicInteger();
            atOnce(clients, number -> {
                List<Long> keys =
                        LongStream.range(number, number + 100_000).boxed().toList();
                String list = keys.stream().map(String::valueOf).collect(joining(","));
                try (Connection client = cluster.mirror("live");
                        PreparedStatement query = client.prepareStatement("SELECT count(*) FROM t WHERE id "
                                + (number % 3 == 0 ? "IN (" + list + ")" : "= ANY (?)"))) {
                    if (number % 3 == 1) {
                        query.setArray(1, client.createArrayOf("int8", keys.toArray()));
                    } else if (number % 3 == 2) {
                        query.setObject(1, "{" + list + "}", Types.OTHER);
                    }
                    assertThat(ResultRows.of(query.executeQuery())).containsExactly("2");
                    answered.incrementAndGet();
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).as("%s", e).isEqualTo("53200");
                }
            });

            assertThat(answered).hasPositiveValue();
            assertMirrored(cluster, source, "SELECT count(*) FROM t", "3");
        }
    }

    @Test
    void applyMergesABacklogOfLongKeys() throws Exception {
        int rows = 500_000;
        String path = "/some/long/path".repeat(66);
        try (var cluster = cluster("512MB");
                Connection source = cluster.source()) {
            update(source, "CREATE TABLE t (url text PRIMARY KEY)");
            cluster.mirrorAfter("applied", source).close();
            cluster.local().kill("apply-1");
            for (int first = 0; first < rows; first += 10_000) {
                String lines = IntStream.range(first, first + 10_000)
                        .mapToObj(row -> Integer.toHexString(row * 0x9E3779B1) + path + "\n")
                        .collect(joining());
                source.unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY t FROM STDIN", new ByteArrayInputStream(lines.getBytes(US_ASCII)));
            }
            cluster.mirrorAfter("live", source).close();
            cluster.run("start", "apply-1").succeeded();

            assertMirrored(cluster, source, "SELECT count(*) FROM t", String.valueOf(rows));
        }
    }

    private TestCluster cluster(String applyHeap) {
        return TestCluster.up(
                directory,
                ("--store-nodes 1 --source-nodes %d --apply-nodes 1 --query-nodes 1 --store-latency none"
                                + " --set source.heap=1GB --set store.heap=256MB --set query.heap=1GB --set apply.heap=%s")
                        .formatted(SOURCE_NODES, applyHeap)
                        .split(" "));
    }

    private static void assertRefused(Connection source, String sql) {
        assertThatThrownBy(() -> update(source, sql))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("53200"));
    }

    private void assertMirrored(TestCluster cluster, Connection source, String query, String answer)
            throws SQLException, IOException {
        for (String database : List.of("live", "applied")) {
            try (Connection mirror = cluster.mirrorAfter(database, source)) {
                assertThat(rows(mirror, query)).containsExactly(answer);
            }
        }
        cluster.run("verify").succeeded();
        try (Stream<Path> logs = Files.list(directory.resolve("logs"))) {
            assertThat(logs)
                    .isNotEmpty()
                    .allSatisfy(log -> assertThat(log).content().doesNotContain("OutOfMemoryError"));
        }
    }

    /** Text that hardly compresses. */
    private static String noise(int length) {
        byte[] bytes = new byte[length / 4 * 3];
        new Random(length).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static void atOnce(int clients, Client client) throws Exception {
        List<Callable<Boolean>> tasks = new ArrayList<>();
        IntStream.range(0, clients)
                .forEach(number -> tasks.add(() -> {
                    client.run(number);
                    return true;
                }));
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Boolean> done : threads.invokeAll(tasks)) {
                done.get();
            }
        }
    }
}
