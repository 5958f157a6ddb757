package io.tidewater.bench.measure;

import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import io.tidewater.bench.measure.Timeline.Sample;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the nodes' time went in one phase of the traffic.
 *
 * @param queryCpuMs all that the query nodes used, for each query that they answered
 * @param slowestWaitedPercent of the time of the slowest 1% of queries, by what they waited for
 */
public record Step(String name, double queryCpuMs, Map<String, Long> slowestWaitedPercent, Map<Role, Usage> usage) {
    public static Step of(String name, List<Sample> window) {
        Map<String, Long> waited = new LinkedHashMap<>();
        double answered = Timeline.growth(window, Gauges.QUERIES, Role.QUERY);
        return new Step(
                name,
                Figures.rounded(1000 * Timeline.growth(window, Gauges.CPU_SECONDS, Role.QUERY) / Math.max(1, answered)),
                waited,
                Usage.byRole(window));
    }
}
