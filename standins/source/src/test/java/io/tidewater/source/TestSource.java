package io.tidewater.source;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.Secret;
import io.tidewater.source.storage.BaseRows;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.Measured;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.TestNodes;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Source nodes in this process, with real sockets and disks, capturing into a store in memory. */
final class TestSource implements AutoCloseable {
    volatile MemoryStore bucket = new MemoryStore();
    final ClusterConfig config;
    private final BaseRows baseRows;
    private FaultyStore store = new FaultyStore(bucket);
    private final Map<NodeSpec, FaultyStore> routes = new ConcurrentHashMap<>();
    private final Map<NodeSpec, Node> running = new ConcurrentHashMap<>();

    TestSource(Path directory, int nodes, Map<String, String> settings) {
        this(directory, nodes, settings, BaseRows.NONE);
    }

    TestSource(Path directory, int nodes, Map<String, String> settings, BaseRows baseRows) {
        this.baseRows = baseRows;
        // A session ends when the lead moves, so a busy machine must not move it. A stopped leader is replaced at once.
        config = ClusterConfig.generate(TestNodes.onLoopback(Role.SOURCE, nodes, directory), settings)
                .withSettings(
                        Map.of("capture.interval", "30ms", "cluster.election_timeout", nodes > 1 ? "2s" : "500ms"));
        nodes().forEach(this::start);
        awaitLeader();
    }

    TestSource(Path directory) {
        this(directory, 1, Map.of());
    }

    List<NodeSpec> nodes() {
        return config.nodes();
    }

    List<NodeSpec> running() {
        return List.copyOf(running.keySet());
    }

    void start(NodeSpec node) {
        running.put(
                node,
                Measured.start(
                        new NodeContext(config, node, false, Environment.SYSTEM),
                        context -> SourceNode.start(context, route(node), baseRows)));
    }

    /** One node's way to the store. */
    FaultyStore route(NodeSpec node) {
        return routes.computeIfAbsent(node, _ -> new FaultyStore(store));
    }

    void stop(NodeSpec node) {
        running.remove(node).close();
    }

    /** Moves the other objects to a new bucket, since a node that has stopped within this process may still have a write under way. */
    void lose(Predicate<String> keys) {
        MemoryStore old = bucket;
        bucket = new MemoryStore();
        for (String key : List.copyOf(old.keys())) {
            if (!keys.test(key)) {
                var _ = old.get(key).map(bytes -> bucket.create(key, bytes));
            }
        }
        store = new FaultyStore(bucket);
        routes.clear();
    }

    void setStoreReachable(boolean reachable) {
        store.follow((_, _) -> reachable ? FaultyStore.Fault.NONE : FaultyStore.Fault.REFUSED);
    }

    void refuseKeys(String prefix) {
        store.follow((_, key) -> key.startsWith(prefix) ? FaultyStore.Fault.REFUSED : FaultyStore.Fault.NONE);
    }

    NodeReport report(NodeSpec node) {
        return running.get(node).report();
    }

    /** Waits for a leader that takes writes, and for every running node to have caught up. */
    NodeSpec awaitLeader() {
        Eventually.until(
                "all nodes serve, and one leads",
                () -> running.values().stream().allMatch(node -> node.report().serving()) && leader().isPresent());
        return leader().orElseGet(this::awaitLeader);
    }

    Optional<NodeSpec> leader() {
        return running.entrySet().stream()
                .filter(node -> node.getValue().report().leader())
                .map(Map.Entry::getKey)
                .findAny();
    }

    long gauge(String name) {
        return leader().map(node -> (long) report(node).gauge(name).orElse(-1)).orElse(-1L);
    }

    void awaitCaptured() {
        Eventually.until("capture has caught up", () -> {
            long position = gauge(Gauges.SOURCE_POSITION);
            return position >= 0
                    && running().stream()
                            .anyMatch(node ->
                                    report(node).gauge(Gauges.CAPTURED_POSITION).orElse(-1) == position);
        });
    }

    /** Connects to whichever node leads. */
    Sql connect() throws SQLException {
        return connect(
                nodes().stream().map(NodeSpec::address).collect(Collectors.joining(",")),
                "targetServerType=primary&hostRecheckSeconds=0");
    }

    Sql connect(String addresses, String options) throws SQLException {
        return Sql.connect("jdbc:postgresql://%s/tidewater?user=tidewater&password=%s&%s"
                .formatted(addresses, config.secret(Secret.OWNER_PASSWORD), options));
    }

    @Override
    public void close() {
        List.copyOf(running.keySet()).forEach(this::stop);
    }
}
