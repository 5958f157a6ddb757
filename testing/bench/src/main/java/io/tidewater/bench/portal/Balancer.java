package io.tidewater.bench.portal;

import io.tidewater.base.Environment;
import io.tidewater.bench.Cluster;
import io.tidewater.bench.Sql;
import io.tidewater.bench.Threads;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A pool of connections to each query node. As with docs/guides/haproxy.cfg, a node that falls silent or turns a client away
 * loses its connections, and gets new ones once it answers again. The queries that it held are sent to another.
 */
final class Balancer implements AutoCloseable {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final int CHECK_SECONDS = 1;
    private static final int ATTEMPTS = 3;

    private final Cluster cluster;
    private final int forTenants;
    private final int forAnalysts;
    private final Map<Integer, Pools> serving = new ConcurrentHashMap<>();
    private final Threads checks;
    private volatile boolean closed;

    /** Takes the connections of one node. */
    Balancer(Cluster cluster, int forTenants, int forAnalysts) {
        this.cluster = cluster;
        this.forTenants = forTenants;
        this.forAnalysts = forAnalysts;
        Threads.start("login", cluster.queryNodes(), this::admit).join();
        checks = Threads.start("health check", cluster.queryNodes(), this::check);
    }

    /** One that serves. */
    int anyNode() {
        List<Integer> nodes = List.copyOf(serving.keySet());
        return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }

    /** See {@link Pool#ask}. */
    Pool.Exchange ask(int firstNode, Request request, long due, boolean keepRows) {
        for (int node = firstNode, attempts = 0; ; node = anyNode()) {
            Pools pools = serving.get(node);
            if (pools != null) {
                Pool.Exchange exchange = pools.of(request.template()).ask(request, due, keepRows);
                if (!(exchange.reply() instanceof Reply.Failure failure && Sql.isTheNodesFault(failure.code()))
                        || ++attempts == ATTEMPTS) {
                    return exchange;
                }
                dismiss(node, pools);
            }
        }
    }

    private void admit(int node) throws SQLException {
        Pool.Connector connector = options -> cluster.queryNode(node, options);
        var tenants = new Pool(connector, false, forTenants, Visitors.TIMEOUT);
        try {
            serving.put(node, new Pools(tenants, new Pool(connector, false, forAnalysts, Visitors.TIMEOUT)));
        } catch (SQLException e) {
            tenants.close();
            throw e;
        }
    }

    /** The last node stays. */
    private synchronized void dismiss(int node, Pools pools) {
        if (serving.size() > 1 && serving.remove(node, pools)) {
            System.out.println("The portal leaves query node " + (node + 1) + ".");
            pools.close();
        }
    }

    private void check(int node) {
        Properties impatient = Sql.impatient(Duration.ofSeconds(2 * CHECK_SECONDS));
        while (!closed) {
            try (Connection probe = cluster.queryNode(node, impatient)) {
                while (!closed && probe.isValid(CHECK_SECONDS)) {
                    if (!serving.containsKey(node)) {
                        Sql.run(probe, "SELECT tidewater_position()");
                        admit(node);
                        System.out.println("The portal returns to query node " + (node + 1) + ".");
                    }
                    Environment.SYSTEM.sleep(CHECK_INTERVAL);
                }
            } catch (SQLException _) {
                // It is dismissed like a silent one.
            }
            Pools pools = serving.get(node);
            if (!closed && pools != null) {
                dismiss(node, pools);
            }
            Environment.SYSTEM.sleep(CHECK_INTERVAL);
        }
    }

    @Override
    public void close() {
        closed = true;
        checks.join();
        serving.values().forEach(Pools::close);
    }
}
