package io.tidewater.bench.measure;

import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Role;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.measure.Timeline.Sample;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Work that the nodes of one role do before the traffic, and when they finished it. Times are seconds from its start.
 *
 * @param lastNodesShare its work, as a multiple of the mean
 * @param usage until 90% of the nodes had finished
 */
public record Stage(
        String name,
        long bytes,
        long halfDone,
        long mostDone,
        long allDone,
        String lastNode,
        double lastNodesShare,
        Map<Role, Usage> usage) {
    /** A node never quite stops. */
    private static final double FINISHED = 0.99;

    private record Finish(String node, double bytes, int sample) {}

    /** @param counter of the bytes that measure the work */
    public static Stage of(String name, List<Sample> window, Role role, String counter) {
        List<Finish> finishes = window.getLast().status().nodes().stream()
                .filter(node -> node.role() == role)
                .map(NodeStatus::name)
                .map(node -> finish(node, window, counter))
                .sorted(Comparator.comparingInt(Finish::sample))
                .toList();
        double bytes = finishes.stream().mapToDouble(Finish::bytes).sum();
        Finish most = finishes.get(Math.ceilDiv(9 * finishes.size(), 10) - 1);
        Finish last = finishes.getLast();
        return new Stage(
                name,
                Math.round(bytes),
                secondsUntil(finishes.get((finishes.size() - 1) / 2), window),
                secondsUntil(most, window),
                secondsUntil(last, window),
                last.node,
                Figures.rounded(last.bytes * finishes.size() / Math.max(1, bytes)),
                Usage.byRole(window.subList(0, most.sample + 1)));
    }

    private static Finish finish(String node, List<Sample> window, String counter) {
        double[] done =
                Timeline.growthSoFar(window, counter, each -> each.name().equals(node));
        double all = done[done.length - 1];
        int sample = 0;
        while (done[sample] < FINISHED * all) {
            sample++;
        }
        return new Finish(node, all, sample);
    }

    private static long secondsUntil(Finish finish, List<Sample> window) {
        return (window.get(finish.sample).time() - window.getFirst().time()) / Micros.SECOND;
    }
}
