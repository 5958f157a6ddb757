package io.tidewater.cli.cluster;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Tls;
import io.tidewater.chaos.client.Endpoints;
import io.tidewater.chaos.fault.Processes;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/** A cluster, as a chaos run reaches it and harms it. */
public final class ChaosCluster {
    private ChaosCluster() {}

    public static Endpoints endpoints(ClusterConfig config) {
        return endpoints(config, "");
    }

    private static Endpoints endpoints(ClusterConfig config, String source) {
        var addresses = new Addresses(config);
        return new Endpoints() {
            @Override
            public ClusterConfig config() {
                return config;
            }

            @Override
            public String sourceName() {
                return source;
            }

            @Override
            public List<Endpoints> further() {
                return config.forSource(source).furtherSources().stream()
                        .map(name -> endpoints(config, name))
                        .toList();
            }

            @Override
            public Connection source(Properties options) throws SQLException {
                return new Addresses(config.forSource(source)).connectToSource(options);
            }

            @Override
            public Connection mirror(NodeSpec node, String database, Properties options) throws SQLException {
                var all = (Properties) options.clone();
                if (!source.isEmpty()) {
                    all.setProperty("currentSchema", source);
                }
                return DriverManager.getConnection(addresses.mirrorJdbcUrl(database, node), all);
            }

            @Override
            public Optional<URI> catalog(NodeSpec node) {
                return Optional.of(addresses.catalog(node)).filter(_ -> Tls.serverContext(config) == null);
            }
        };
    }

    public static Processes processes(LocalCluster cluster) {
        return new Processes() {
            @Override
            public boolean isRunning(String node) {
                return cluster.process(node).isPresent();
            }

            @Override
            public void kill(String node) {
                cluster.kill(node);
            }

            @Override
            public void killAll() {
                cluster.killAll();
            }

            @Override
            public void freeze(String node, boolean frozen) {
                cluster.freeze(node, frozen);
            }

            @Override
            public void launch(String node) {
                cluster.launch(node);
            }
        };
    }
}
