package io.tidewater.testkit;

import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node whose report has its figures, as its admin port would serve it. */
public record Measured(Node node, Metrics metrics) implements Node {
    public static Node start(NodeContext context, Function<NodeContext, Node> start) {
        return new Measured(start.apply(context), context.metrics());
    }

    /** One of the figures that a part of a node registers. */
    public static OptionalDouble gauge(Consumer<Metrics> part, String name) {
        var metrics = new Metrics(Environment.SYSTEM);
        part.accept(metrics);
        return metrics.gauges().entrySet().stream()
                .filter(figure -> figure.getKey().equals(name))
                .mapToDouble(figure -> figure.getValue().doubleValue())
                .findAny();
    }

    @Override
    public NodeReport report() {
        return node.report().with(metrics);
    }

    @Override
    public void close() {
        node.close();
    }
}
