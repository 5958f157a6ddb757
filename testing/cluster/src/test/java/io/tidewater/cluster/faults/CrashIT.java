package io.tidewater.cluster.faults;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.Threads;
import io.tidewater.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashIT {
    private static final int WRITERS = 8;

    private final AtomicLong next = new AtomicLong();
    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();

    @Test
    void afterEveryProcessIsKilledEachAcknowledgedCommitIsInTheMirrorOnce(@TempDir Path dir) throws SQLException {
        try (TestCluster cluster = TestCluster.up(dir, "--set", "apply.interval=1s")) {
            try (Connection source = cluster.source()) {
                update(
                        source,
                        "CREATE TABLE shipments (id bigint PRIMARY KEY); CREATE TABLE invoices (id bigint PRIMARY KEY)");
            }
            for (int crash = 0; crash < 2; crash++) {
                long enough = acknowledged.size() + 500L;
                Threads writers = Threads.start("writer", WRITERS, _ -> writeUntilCutOff(cluster));
                cluster.awaitStatus(status -> Objects.requireNonNullElse(status.appliedPosition(), 0L) > enough);
                cluster.local().killAll();
                writers.join();
                cluster.run("up").succeeded();
            }
            try (Connection source = cluster.source()) {
                update(source, "CREATE TABLE marker (id bigint PRIMARY KEY)");
                List<String> committed = rows(source, "SELECT id FROM shipments").stream()
                        .sorted()
                        .toList();
                assertThat(new HashSet<>(committed).containsAll(acknowledged)).isTrue();
                for (String database : List.of("live", "applied")) {
                    try (Connection mirror = cluster.mirrorAfter(database, source)) {
                        for (String table : List.of("shipments", "invoices", "\"invoices$changes\"")) {
                            assertThat(rows(mirror, "SELECT id FROM " + table).stream()
                                            .sorted()
                                            .toList())
                                    .as(table)
                                    .isEqualTo(committed);
                        }
                    }
                }
            }
            cluster.run("verify").succeeded();
        }
    }

    @Test
    void upAndDownLeaveAloneANodeThatRunsInTheForeground(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = TestCluster.small(dir)) {
            cluster.local().killAll();
            Process node = new ProcessBuilder(
                            TestCluster.ROOT.resolve("tidewater").toString(),
                            "node",
                            "store-1",
                            "--config",
                            "cluster.conf")
                    .directory(dir.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try {
                cluster.awaitStatus(status -> status.nodes().getFirst().up());
                cluster.run("up").succeeded();
                assertThat(cluster.run("start", "store-1").err()).contains("store-1 is already running");
                assertThat(cluster.run("down").succeeded().out())
                        .contains("Stopped 3 nodes", "store-1 still runs, as process " + node.pid());
                assertThat(node.isAlive()).isTrue();
            } finally {
                node.destroyForcibly();
            }
        }
    }

    private void writeUntilCutOff(TestCluster cluster) {
        try (Connection source = cluster.source()) {
            while (true) {
                long id = next.incrementAndGet();
                update(
                        source,
                        "BEGIN; INSERT INTO shipments VALUES (%d); INSERT INTO invoices VALUES (%d); COMMIT"
                                .formatted(id, id));
                acknowledged.add(Long.toString(id));
            }
        } catch (SQLException _) {
            // The cluster has been killed.
        }
    }
}
