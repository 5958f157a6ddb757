package io.tidewater.base;

import java.util.List;
import java.util.function.Supplier;

/**
 * What a node is given when it starts.
 *
 * @param acceptDataLoss whether the operator lets this node lead although its disk may be behind
 * @param listedNow the nodes in the cluster's file, which may have changed since the start
 */
public record NodeContext(
        ClusterConfig config,
        NodeSpec self,
        boolean acceptDataLoss,
        Environment environment,
        Metrics metrics,
        Supplier<List<NodeSpec>> listedNow) {
    public NodeContext(
            ClusterConfig config, NodeSpec self, boolean acceptDataLoss, Environment environment, Metrics metrics) {
        this(config, self, acceptDataLoss, environment, metrics, config::nodes);
    }

    public NodeContext(ClusterConfig config, NodeSpec self, boolean acceptDataLoss, Environment environment) {
        this(config, self, acceptDataLoss, environment, new Metrics(environment));
    }

    public <T> T get(Setting<T> setting) {
        return config.get(setting);
    }
}
