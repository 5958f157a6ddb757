package io.tidewater.cluster.portal;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.cli.cluster.JoinedNodes;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The clients of one node get every answer right, under row security, while their tenants' owners fail. */
@Slow
class TenantOwnersIT {
    private static final int TENANTS = 40;

    /** Each commit adds one to {@code n} in a row of each table for each tenant. */
    private static final String QUERY = """
            SELECT min(t.tenant), max(t.tenant), count(*), sum(t.id), sum(t.n), sum(m.n)
            FROM tickets t JOIN messages m ON m.ticket_id = t.id""";

    private interface Events {
        void befall(TestCluster cluster) throws Exception;
    }

    private final Map<String, Long> commitsByPosition = new ConcurrentHashMap<>();
    private final AtomicLong newestSeen = new AtomicLong();
    private final List<AtomicLong> answers = List.of(new AtomicLong(), new AtomicLong(), new AtomicLong());
    private final List<Future<?>> clients = new ArrayList<>();
    private volatile boolean ended;

    @Test
    void everyAnswerIsRightWhileOwnersArePausedKilledAndRestarted(@TempDir Path dir) throws Exception {
        underTraffic(dir, 3, this::causeFaults);
    }

    @Test
    void noQueryFailsWhileNodesJoinWithNoLineInTheFileAndLeave(@TempDir Path dir) throws Exception {
        underTraffic(dir, 2, this::growAndShrink);
    }

    private void underTraffic(Path dir, int queryNodes, Events events) throws Exception {
        try (TestPostgres postgres = TestPostgres.start(18);
                Connection source = postgres.connect("postgres")) {
            update(source, """
                    CREATE TABLE tickets (id int PRIMARY KEY, tenant int, n int);
                    CREATE TABLE messages (id int PRIMARY KEY, ticket_id int, n int);
                    INSERT INTO tickets SELECT i, i % 40, 0 FROM generate_series(0, 799) i;
                    INSERT INTO messages SELECT id, id, 0 FROM tickets;
                    ALTER TABLE tickets ENABLE ROW LEVEL SECURITY; ALTER TABLE messages ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY own ON tickets USING (tenant = current_setting('app.tenant')::int);
                    CREATE POLICY own ON messages USING (ticket_id IN (SELECT id FROM tickets));
                    CREATE ROLE portal LOGIN; GRANT SELECT ON tickets, messages TO portal""");
            // With a shape of its own, the asking node would need no owner.
            String options = "--store-nodes 1 --apply-nodes 1 --query-nodes " + queryNodes
                    + " --store-latency none --set query.divide_tenants=always --set query.maintained_memory=0 --set apply.interval=1s --source ";
            try (TestCluster cluster = TestCluster.up(dir, (options + postgres.url("postgres")).split(" ", -1));
                    ExecutorService threads = Executors.newCachedThreadPool()) {
                cluster.awaitPostgres();
                String password = cluster.run("user add portal", "--as-source")
                        .succeeded()
                        .out()
                        .replaceFirst("(?s).*?//portal:([^@]*)@.*", "$1");
                NodeSpec asker = cluster.local().config().node("query-1");
                clients.add(threads.submit(() -> write(source)));
                answers.forEach(count -> clients.add(threads.submit(() -> read(asker, password, count))));
                try {
                    events.befall(cluster);
                } finally {
                    ended = true;
                }
                for (Future<?> client : clients) {
                    client.get();
                }
            }
        }
    }

    private void causeFaults(TestCluster cluster) {
        awaitWorkFor(cluster, "query-2");
        awaitWorkFor(cluster, "query-3");
        cluster.local().freeze("query-2", true);
        try {
            awaitAnswersForAllTenants();
        } finally {
            cluster.local().freeze("query-2", false);
        }
        awaitWorkFor(cluster, "query-2");
        cluster.local().kill("query-3");
        awaitAnswersForAllTenants();
        cluster.local().start("query-3", false);
        awaitWorkFor(cluster, "query-3");
        cluster.local().stop("query-2");
        awaitAnswersForAllTenants();
    }

    private void growAndShrink(TestCluster cluster) throws Exception {
        List<Process> added = List.of(cluster.join("extra-1", Role.QUERY, 1), cluster.join("extra-2", Role.QUERY, 2));
        Process apply = cluster.join("extra-3", Role.APPLY, 3);
        ClusterConfig config = cluster.local().config();
        try (Connection owner = cluster.mirror("live")) {
            String extras = "SELECT name FROM tidewater.nodes WHERE name LIKE 'extra%' AND up ORDER BY 1";
            awaitRows(owner, extras, "extra-1", "extra-2", "extra-3");
            // Any listed node may answer, and each learns of those that join in its own time.
            Map<String, NodeSpec> joined = new HashMap<>();
            Eventually.until("one answer lists all that have joined", () -> {
                joined.clear();
                JoinedNodes.read(config).forEach(node -> joined.put(node.name(), node));
                return joined.keySet().equals(Set.of("extra-1", "extra-2", "extra-3"));
            });
            for (NodeSpec node : List.of(joined.get("extra-1"), joined.get("extra-2"))) {
                awaitRise(
                        node.name() + " works for a peer",
                        TENANTS,
                        () -> new AdminClient(config)
                                .ask(node)
                                .join()
                                .gauges()
                                .getOrDefault("runs_for_peers_total", 0)
                                .longValue());
                Eventually.until(
                        "env lists " + node.name(),
                        () -> cluster.run("env").succeeded().out().contains(node.address()));
            }
            assertThat(cluster.join("extra-1", Role.QUERY, 4).waitFor()).isNotZero();

            cluster.local().stop("apply-1");
            awaitRows(owner, "SELECT name FROM tidewater.nodes WHERE role = 'apply' AND leader", "extra-3");
            cluster.local().start("apply-1", false);
            Eventually.until(
                    "status lists them",
                    () -> joined.keySet().stream()
                            .allMatch(cluster.run("status", "--json").out()::contains));

            added.forEach(Process::destroy);
            apply.destroyForcibly();
            for (Process process : added) {
                assertThat(process.waitFor()).isZero();
            }
            awaitAnswersForAllTenants();
            awaitRows(owner, "SELECT name FROM tidewater.nodes WHERE name LIKE 'extra%'");
            cluster.awaitStatus(ClusterStatus::healthy);
            Eventually.until(
                    "status forgets them",
                    () -> !cluster.run("status").succeeded().out().contains("extra"));
        }
    }

    private static void awaitRows(Connection connection, String query, String... expected) {
        Eventually.until(query + " gives " + List.of(expected), () -> {
            try {
                return rows(connection, query).equals(List.of(expected));
            } catch (SQLException e) {
                throw new AssertionError(e);
            }
        });
    }

    private void awaitWorkFor(TestCluster cluster, String node) {
        awaitRise(
                node + " works for a peer",
                TENANTS,
                () -> cluster.reports().stream()
                        .filter(report -> report.name().equals(node))
                        .mapToLong(report -> report.gauges()
                                .getOrDefault("runs_for_peers_total", 0)
                                .longValue())
                        .sum());
    }

    private void awaitAnswersForAllTenants() {
        answers.forEach(count -> awaitRise("a client has read every tenant", TENANTS, count::get));
        awaitRise("a newer commit is seen", 1, newestSeen::get);
    }

    /** A client that has failed says why at the end. */
    private void awaitRise(String what, long by, LongSupplier count) {
        long wanted = count.getAsLong() + by;
        Eventually.until(
                what, () -> count.getAsLong() >= wanted || clients.stream().anyMatch(Future::isDone));
    }

    private Void write(Connection source) throws SQLException {
        while (!ended) {
            update(
                    source,
                    "DO $$ BEGIN UPDATE tickets SET n = n + 1 WHERE id < 40; UPDATE messages SET n = n + 1 WHERE id < 40; PERFORM pg_sleep(0.05); END $$");
        }
        return null;
    }

    private Void read(NodeSpec node, String password, AtomicLong count) throws SQLException {
        String url = "jdbc:postgresql://%s/live".formatted(node.address());
        try (Connection session = DriverManager.getConnection(url, "portal", password)) {
            while (!ended) {
                long tenant = count.get() % TENANTS;
                long atLeast = newestSeen.get();
                update(session, "SET app.tenant = " + tenant);
                String row = rows(session, QUERY).getFirst();
                long commits = commitsByPosition.computeIfAbsent(
                        session.unwrap(PGConnection.class).getParameterStatus("tidewater.position"),
                        _ -> Long.valueOf(row.substring(row.lastIndexOf('|') + 1)));
                assertThat(row).isEqualTo("%d|%d|20|%d|%d|%d", tenant, tenant, 20 * tenant + 7600, commits, commits);
                assertThat(commits).isGreaterThanOrEqualTo(atLeast);
                newestSeen.accumulateAndGet(commits, Math::max);
                count.incrementAndGet();
            }
        }
        return null;
    }
}
