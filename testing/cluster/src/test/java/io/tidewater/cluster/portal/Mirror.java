package io.tidewater.cluster.portal;

import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Role;
import io.tidewater.bench.portal.Pool;
import io.tidewater.cluster.TestCluster;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A cluster with one query node, which mirrors the primary. */
final class Mirror implements Server {
    private final Path folder;
    private final TestCluster cluster;
    private final Address address;
    private List<NodeStatus> nodes;

    Mirror(Path folder, Primary primary, List<String> settings) throws SQLException {
        this.folder = folder;
        List<String> options = new ArrayList<>(List.of("--source", primary.url()));
        settings.forEach(setting -> options.add("--set=" + setting));
        cluster = TestCluster.small(folder, options.toArray(String[]::new));
        try {
            cluster.awaitPostgres();
            address = new Address(
                    liveUrl(cluster.run("user add " + Pool.TENANTS_ROLE, "--as-source")), liveUrl(cluster.run("env")));
            nodes = cluster.reports();
        } catch (SQLException | RuntimeException | AssertionError e) {
            cluster.close();
            throw e;
        }
    }

    private static URI liveUrl(TestCluster.Output exports) {
        return URI.create(exports.succeeded().out().replaceFirst("(?s).*TIDEWATER_LIVE_URL='?([^'\\s]+).*", "$1"));
    }

    TestCluster cluster() {
        return cluster;
    }

    /** Kills it, and starts it through the launcher, so that it sizes itself for the cores that it is given. */
    void restartQueryNode(List<String> launcher) {
        String name = queryNode().name();
        cluster.local().kill(name);
        List<String> command = new ArrayList<>(launcher);
        command.addAll(
                List.of(TestCluster.ROOT.resolve("tidewater").toString(), "start", name, "--dir", folder.toString()));
        TestCluster.execute(new ProcessBuilder(command)).succeeded();
        nodes = cluster.reports();
    }

    private NodeStatus queryNode() {
        return nodes.stream()
                .filter(node -> node.role() == Role.QUERY)
                .findFirst()
                .orElseThrow();
    }

    private static ProcessHandle processOf(NodeStatus node) {
        return ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow();
    }

    @Override
    public Address address() {
        return address;
    }

    @Override
    public ProcessHandle process() {
        return processOf(queryNode());
    }

    @Override
    public List<ProcessHandle> supporters() {
        return nodes.stream()
                .filter(node -> node.role() != Role.QUERY)
                .map(Mirror::processOf)
                .toList();
    }

    @Override
    public void close() {
        cluster.close();
    }
}
