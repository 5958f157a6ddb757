package io.tidewater.cluster.faults;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.TestPostgres;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Clients press on all of a query node's limits at once, and keep whatever they are given. */
class QueryHeapIT {
    private static final int ROUNDS = 24;
    private static final List<String> STATEMENTS = List.of(
            "COPY lists TO STDOUT (FORMAT binary)",
            "SELECT max(length(body)), random() FROM documents",
            "BEGIN; DECLARE c CURSOR FOR SELECT body FROM documents; MOVE c",
            "BEGIN; DECLARE c CURSOR FOR SELECT body FROM documents WHERE tags @? '$.a'; FETCH c",
            "SET app.list = '" + "x".repeat(4_000_000) + "'",
            "BEGIN; CREATE SCHEMA models; COMMENT ON SCHEMA models IS '" + "x".repeat(4_000_000) + "'",
            "SELECT cardinality('{" + "1e131000,".repeat(5000) + "1}'::numeric[])");

    @Test
    void eachGetsItsAnswerOrAnErrorAndTheNodeLives(@TempDir Path directory) throws Exception {
        try (var postgres = TestPostgres.start(18);
                Connection source = postgres.connect("postgres")) {
            update(source, """
                    CREATE TABLE lists AS SELECT array_fill(1, ARRAY[2000000]) AS items;
                    CREATE TABLE documents (id int PRIMARY KEY, tags jsonb, body text);
                    INSERT INTO documents SELECT g, '{"a": 1}', g || repeat('x', 5000000) FROM generate_series(1, 2) g""");
            String options =
                    "--store-nodes 1 --apply-nodes 1 --query-nodes 1 --store-latency none --set query.heap=256MB --source ";
            try (var cluster = TestCluster.up(directory, (options + postgres.url("postgres")).split(" ", -1))) {
                cluster.awaitPostgres();
                press(cluster);
            }
        }
    }

    private static void press(TestCluster cluster) throws Exception {
        Queue<Connection> clients = new ConcurrentLinkedQueue<>();
        List<Callable<String>> requests = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            STATEMENTS.forEach(statement -> requests.add(() -> {
                Connection client = cluster.mirror("live");
                clients.add(client);
                try {
                    if (statement.startsWith("COPY")) {
                        client.unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyOut(statement, OutputStream.nullOutputStream());
                    } else {
                        try (var running = client.createStatement()) {
                            running.execute(statement);
                        }
                    }
                    return "answered";
                } catch (SQLException e) {
                    return e.getSQLState();
                }
            }));
        }
        try (var threads = Executors.newFixedThreadPool(16)) {
            assertThat(threads.invokeAll(requests))
                    .extracting(Future::get)
                    .contains("answered")
                    .isSubsetOf("answered", "53000", "53200");
            try (Connection modest = cluster.mirror("live")) {
                assertThat(rows(modest, "SELECT count(*) FROM documents")).containsExactly("2");
            }
        } finally {
            for (Connection client : clients) {
                client.close();
            }
        }
    }
}
