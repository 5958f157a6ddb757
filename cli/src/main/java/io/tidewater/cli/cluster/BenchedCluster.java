package io.tidewater.cli.cluster;

import com.google.common.io.MoreFiles;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Json;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import io.tidewater.bench.Cluster;
import io.tidewater.chaos.fault.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;

/** A local cluster, as the benchmark drives it. */
public final class BenchedCluster implements Cluster {
    private final LocalCluster cluster;
    private final Addresses addresses;

    private final Optional<Network> network;
    private final Optional<InetSocketAddress> balancer;

    public BenchedCluster(LocalCluster cluster) {
        this(cluster, Optional.empty(), Optional.empty());
    }

    public BenchedCluster(LocalCluster cluster, Optional<Network> network, Optional<InetSocketAddress> balancer) {
        this.balancer = balancer;
        this.network = network;
        this.cluster = cluster;
        this.addresses = new Addresses(cluster.config());
    }

    @Override
    public Connection source(Properties options) throws SQLException {
        return addresses.connectToSource(options);
    }

    @Override
    public Connection mirror(String database, int first, Properties options) throws SQLException {
        return DriverManager.getConnection(
                balancer.map(front -> addresses.mirrorJdbcUrl(database, front))
                        .orElseGet(() -> addresses.mirrorJdbcUrl(database, first)),
                options);
    }

    @Override
    public Connection queryNode(int node, Properties options) throws SQLException {
        return DriverManager.getConnection(
                balancer.map(front -> addresses.mirrorJdbcUrl("live", front))
                        .orElseGet(() -> addresses.mirrorJdbcUrl(
                                "live", cluster.config().nodes(Role.QUERY).get(node))),
                options);
    }

    @Override
    public boolean hasBuiltInSource() {
        return !cluster.config().nodes(Role.SOURCE).isEmpty();
    }

    @Override
    public ClusterStatus status() {
        return ClusterStatus.collect(cluster.config());
    }

    @Override
    public void pauseApply(boolean paused) {
        cluster.pauseApply(paused);
    }

    @Override
    public void stop(String node) {
        cluster.stop(node);
    }

    @Override
    public void kill(String node) {
        cluster.kill(node);
    }

    @Override
    public void freeze(String node, boolean frozen) {
        cluster.freeze(node, frozen);
    }

    @Override
    public void cutOff(String name, boolean cut) {
        NodeSpec node = cluster.config().node(name);
        List<Network.Flow> flows = cluster.config().nodes().stream()
                .filter(other -> !other.equals(node))
                .flatMap(other -> Network.Flow.between(node, other))
                .toList();
        if (cut) {
            network.orElseThrow().cut(flows);
        } else {
            network.orElseThrow().restore(flows);
        }
    }

    @Override
    public void wipe(String node) {
        delete(cluster.config().node(node).dataDir());
    }

    @Override
    public void start(String node) {
        cluster.start(node, false);
    }

    @Override
    public List<String> verify(double share) {
        try {
            return Verifier.verify(cluster.config(), share).differences();
        } catch (SQLException | UserError e) {
            return List.of("Verify did not finish: " + e.getMessage());
        }
    }

    @Override
    public void publishHistory() {
        System.out.println("Published the history: " + Json.text(new HistoryCluster(cluster).publish()));
    }

    @Override
    public String driverSecret() {
        return cluster.config().derivedSecret("driver");
    }

    @Override
    public int queryNodes() {
        return cluster.config().nodes(Role.QUERY).size();
    }

    /** Stops the nodes at once and deletes the cluster's own files. */
    public void destroy() {
        cluster.killAll();
        Stream.of(
                        cluster.dir().resolve("data"),
                        cluster.dir().resolve("logs"),
                        cluster.dir().resolve("classes"),
                        cluster.configFile())
                .filter(Files::exists)
                .forEach(BenchedCluster::delete);
    }

    private static void delete(Path folder) {
        try {
            MoreFiles.deleteRecursively(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
