package io.tidewater.store;

import static io.tidewater.testkit.Eventually.until;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.testkit.TestNodes;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Store nodes in this process, on real sockets and disks, without the injected delay. */
final class TestStore implements AutoCloseable {
    final Map<Integer, Node> running = new ConcurrentHashMap<>();
    ClusterConfig config;

    TestStore(Path directory, int nodes, Map<String, String> settings) {
        config = ClusterConfig.generate(
                        TestNodes.onLoopback(Role.STORE, nodes, directory), Map.of("store.latency", "none"))
                .withSettings(settings);
    }

    NodeSpec spec(int node) {
        return config.nodes().get(node);
    }

    TestStore startAll() {
        start(IntStream.range(0, config.nodes().size()).toArray());
        return this;
    }

    /** Returns when every running node serves. */
    void start(int... nodes) {
        for (int node : nodes) {
            running.put(node, StoreNode.start(new NodeContext(config, spec(node), false, Environment.SYSTEM)));
        }
        until(
                "all nodes serve",
                () -> running.values().stream().allMatch(node -> node.report().serving()));
    }

    void stop(int... nodes) {
        Environment.SYSTEM.inParallel(Arrays.stream(nodes).boxed().toList(), node -> {
            running.remove(node).close();
            return node;
        });
    }

    S3ObjectStore client() {
        return S3ObjectStore.open(config);
    }

    @Override
    public void close() {
        stop(running.keySet().stream().mapToInt(node -> node).toArray());
    }
}
