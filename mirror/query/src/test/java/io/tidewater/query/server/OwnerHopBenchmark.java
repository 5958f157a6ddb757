package io.tidewater.query.server;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.follow.TenantHistory;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.follow.call.LinkedPeers;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.TestNodes;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * The CPU time that passing a query to its tenant's owner adds, by kind of thread. Two nodes in this process are linked by TLS on
 * loopback, and the clients of one ask in turn for its own tenant and for the other's.
 *
 * <p>Arguments: a scratch folder, and the number of clients, each of which sends up to 200 queries a second.
 */
final class OwnerHopBenchmark {
    private static final String QUERY = """
            SELECT o.id, o.at, o.amount, count(l.id) AS lines, coalesce(sum(l.amount), 0) AS total
            FROM orders o LEFT JOIN lines l ON l.order_id = o.id
            WHERE o.tenant = %d AND o.at < now() - interval '%d hours' GROUP BY o.id ORDER BY o.at DESC, o.id LIMIT 25""";

    private static volatile int tenant = 1;

    private OwnerHopBenchmark() {}

    static void main(String[] arguments) throws Exception {
        Path dir = Path.of(arguments[0]);
        var config = ClusterConfig.generate(TestNodes.onLoopback(Role.QUERY, 2, dir), Map.of());
        var nodes = new OwnerNodes(dir, new TenantHistory(new Random(1)));
        List<OwnerNodes.Node> started = new ArrayList<>();
        for (NodeSpec spec : config.nodes()) {
            var context = new NodeContext(config, spec, false, Environment.SYSTEM);
            var port = new PeerPort(context, new MemoryStore());
            var links = new LinkedPeers(context, port);
            started.add(nodes.startOn(links));
            links.announce(started.getLast()::standing);
            port.serve(note -> note);
        }
        var answered = new LongAdder();
        for (int client = 0; client < Integer.parseInt(arguments[1]); client++) {
            Connection session = started.getFirst().connect("live?preferQueryMode=simple");
            Thread.ofPlatform().name("client").daemon().start(() -> ask(session, answered));
        }
        Eventually.until("the nodes are linked", () -> started.getFirst().count("owner_answers") > 0);
        int own = ownTenant(started.getFirst());
        for (int round = 0; round < 16; round++) {
            tenant = round % 2 == 0 ? 1 : own;
            measure(started.getFirst(), answered);
        }
        System.exit(0);
    }

    private static int ownTenant(OwnerNodes.Node node) throws SQLException {
        try (Connection session = node.connect("live")) {
            int own = 0;
            while (TestServer.rows(session, "EXPLAIN " + QUERY.formatted(own, 0)).stream()
                    .noneMatch(line -> line.endsWith("this node"))) {
                own++;
            }
            return own;
        }
    }

    private static void measure(OwnerNodes.Node asker, LongAdder answered) throws InterruptedException {
        Map<String, Long> before = cpuNanos();
        long forwarded = asker.count("owner_answers");
        answered.reset();
        Thread.sleep(4000);
        long queries = answered.sum();
        Map<String, Long> micros = cpuNanos();
        micros.replaceAll((kind, nanos) -> (nanos - before.getOrDefault(kind, 0L)) / 1000 / queries);
        System.out.printf(
                "%d a second, %d%% forwarded, µs each: %s%n",
                queries / 4, 100 * (asker.count("owner_answers") - forwarded) / queries, micros);
    }

    private static Map<String, Long> cpuNanos() {
        Map<String, Long> byKind = new TreeMap<>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            long nanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
            byKind.merge(thread.getName().replaceAll("-.*", ""), nanos, Long::sum);
        }
        byKind.keySet().retainAll(List.of("session", "write", "read", "answer"));
        return byKind;
    }

    private static void ask(Connection session, LongAdder answered) {
        try {
            for (int hours = 0; ; hours++) {
                TestServer.rows(session, QUERY.formatted(tenant, hours % 100));
                answered.increment();
                LockSupport.parkNanos(5_000_000);
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
