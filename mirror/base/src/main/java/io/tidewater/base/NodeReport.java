package io.tidewater.base;

import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * What a node knows about itself.
 *
 * @param serving whether it has caught up and does its job, as leader or as standby
 * @param problems one sentence for each cause of a stall, saying what to do where something can be done
 * @param gauges figures by {@code snake_case} name, counters ending in {@code _total}; {@link Gauges} has those that
 *     the cluster's status uses
 */
public record NodeReport(boolean serving, boolean leader, List<String> problems, Map<String, Number> gauges) {
    /** A role's own report. Its figures are in its node's {@link Metrics}. */
    public NodeReport(boolean serving, boolean leader, List<String> problems) {
        this(serving, leader, problems, Map.of());
    }

    public NodeReport with(Metrics metrics) {
        return new NodeReport(serving, leader, problems, metrics.gauges());
    }

    public OptionalDouble gauge(String name) {
        Number value = gauges.get(name);
        return value == null ? OptionalDouble.empty() : OptionalDouble.of(value.doubleValue());
    }
}
