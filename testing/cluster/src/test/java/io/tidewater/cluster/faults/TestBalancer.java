package io.tidewater.cluster.faults;

import io.tidewater.base.PortClaims;
import io.tidewater.base.Role;
import io.tidewater.cluster.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.stream.Collectors;

/** HAProxy before a cluster's query nodes, with the manual's configuration. */
final class TestBalancer implements AutoCloseable {
    private final TestCluster cluster;
    private final InetSocketAddress address;
    private final Process process;

    TestBalancer(TestCluster cluster, Path dir) throws IOException {
        this.cluster = cluster;
        address = new InetSocketAddress(
                InetAddress.getLoopbackAddress(), PortClaims.claimLocal(1).orElseThrow());
        String servers = cluster.local().config().nodes(Role.QUERY).stream()
                .map(node ->
                        "server %s %s:%d port %d\n".formatted(node.name(), node.host(), node.port(), node.adminPort()))
                .collect(Collectors.joining());
        String settings = Files.readString(TestCluster.ROOT.resolve("docs/guides/haproxy.cfg"))
                .replace("bind :5432", "bind 127.0.0.1:" + address.getPort())
                .replaceAll("(?m)^ *(server |default-server check-ssl).*\n", "");
        Path file = Files.writeString(dir.resolve("haproxy.cfg"), settings + servers);
        process = new ProcessBuilder("/usr/sbin/haproxy", "-f", file.toString())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("haproxy.log").toFile())
                .start();
    }

    /** Waits until some node takes the connection. It has no time-out of its own. */
    Connection connect() throws SQLException, InterruptedException {
        while (true) {
            try {
                return DriverManager.getConnection(cluster.addresses().mirrorJdbcUrl("live", address));
            } catch (SQLException e) {
                if (!process.isAlive() || !e.getSQLState().startsWith("08")) {
                    throw e;
                }
                Thread.sleep(50);
            }
        }
    }

    @Override
    public void close() {
        process.destroy();
        PortClaims.release(address.getPort());
    }
}
