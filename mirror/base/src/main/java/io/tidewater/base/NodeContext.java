package io.tidewater.base;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a node is given when it starts.
 *
 * @param acceptDataLoss whether the operator lets this node lead although its disk may be behind
 * @param listedNow the nodes in the cluster's file, which may have changed since the start
 * @param joined the nodes that have joined with no line there, and were alive a moment ago. It answers at once.
 */
public record NodeContext(
        ClusterConfig config,
        NodeSpec self,
        boolean acceptDataLoss,
        Environment environment,
        Metrics metrics,
        Supplier<List<NodeSpec>> listedNow,
        Supplier<List<NodeSpec>> joined) {
    public NodeContext(
            ClusterConfig config,
            NodeSpec self,
            boolean acceptDataLoss,
            Environment environment,
            Metrics metrics,
            Supplier<List<NodeSpec>> listedNow) {
        this(config, self, acceptDataLoss, environment, metrics, listedNow, List::of);
    }

    public NodeContext(
            ClusterConfig config, NodeSpec self, boolean acceptDataLoss, Environment environment, Metrics metrics) {
        this(config, self, acceptDataLoss, environment, metrics, config::nodes);
    }

    public NodeContext(ClusterConfig config, NodeSpec self, boolean acceptDataLoss, Environment environment) {
        this(config, self, acceptDataLoss, environment, new Metrics(environment));
    }

    public NodeContext withJoined(Supplier<List<NodeSpec>> others) {
        return new NodeContext(config, self, acceptDataLoss, environment, metrics, listedNow, others);
    }

    /** The nodes but this one: those that its file listed at the start, and those that have joined. */
    public Stream<NodeSpec> others() {
        return Stream.concat(config.nodes().stream(), joined.get().stream())
                .filter(node -> !node.name().equals(self.name()));
    }

    public Stream<NodeSpec> others(Role role) {
        return others().filter(node -> node.role() == role);
    }

    public <T> T get(Setting<T> setting) {
        return config.get(setting);
    }
}
