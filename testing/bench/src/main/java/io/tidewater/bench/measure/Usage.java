package io.tidewater.bench.measure;

import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.measure.Timeline.Sample;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * What the nodes of one role did in a stretch of time, by their own figures. Rates are a node's mean.
 *
 * @param cores that all of the role's processes used
 * @param busyPercent of the cores on which its nodes may run, whoever used them. So are the next three.
 * @param linkInMb what the node's machine received from others each second
 * @param fetchedMb from the store
 * @param pausedPercent of the time, by the garbage collector
 */
public record Usage(
        int nodes,
        double cores,
        double busyPercent,
        double diskWaitPercent,
        double stolenPercent,
        double idlePercent,
        double linkInMb,
        double linkOutMb,
        double fetchedMb,
        double diskReadMb,
        double diskWrittenMb,
        double garbageMb,
        double pausedPercent,
        long longestPauseMs) {
    static final List<String> HEADINGS = List.of(
            "nodes",
            "cores",
            "busy, disk, stolen, idle %",
            "link in, out MB/s",
            "fetched",
            "disk read, written",
            "garbage",
            "paused %",
            "longest ms");

    /** Of the roles that have nodes. */
    static Map<Role, Usage> byRole(List<Sample> window) {
        Map<Role, Usage> roles = new LinkedHashMap<>();
        for (Role role : Role.values()) {
            int nodes = (int) window.getLast().status().nodes().stream()
                    .map(NodeStatus::role)
                    .filter(role::equals)
                    .count();
            if (nodes > 0) {
                roles.put(role, of(window, role, nodes));
            }
        }
        return roles;
    }

    private static Usage of(List<Sample> window, Role role, int nodes) {
        double seconds = Math.max(1, window.getLast().time() - window.getFirst().time()) / (double) Micros.SECOND;
        ToDoubleFunction<String> rate = counter -> Timeline.growth(window, counter, role) / seconds;
        double allCores = Gauges.coreSeconds().stream().mapToDouble(rate).sum();
        ToDoubleFunction<String> percent =
                counter -> Figures.rounded(100 * rate.applyAsDouble(counter) / Math.max(allCores, 1e-9));
        ToDoubleFunction<String> megabytes = counter -> Figures.rounded(rate.applyAsDouble(counter) / nodes / 1e6);
        double paused = rate.applyAsDouble(Gauges.PAUSE_SECONDS);
        return new Usage(
                nodes,
                Figures.rounded(rate.applyAsDouble(Gauges.CPU_SECONDS)),
                percent.applyAsDouble(Gauges.CORES_BUSY),
                percent.applyAsDouble(Gauges.CORES_DISK_WAIT),
                percent.applyAsDouble(Gauges.CORES_STOLEN),
                percent.applyAsDouble(Gauges.CORES_IDLE),
                megabytes.applyAsDouble(Gauges.LINK_RECEIVED),
                megabytes.applyAsDouble(Gauges.LINK_SENT),
                megabytes.applyAsDouble(Gauges.BYTES_FETCHED),
                megabytes.applyAsDouble(Gauges.DISK_READ),
                megabytes.applyAsDouble(Gauges.DISK_WRITTEN),
                megabytes.applyAsDouble(Gauges.ALLOCATED),
                Figures.rounded(100 * paused / nodes),
                paused == 0 ? 0 : Math.round(1000 * Timeline.highest(window, Gauges.LONGEST_PAUSE, role)));
    }

    List<String> cells() {
        return List.of(
                Integer.toString(nodes),
                "%.2f".formatted(cores),
                "%.0f, %.0f, %.0f, %.0f".formatted(busyPercent, diskWaitPercent, stolenPercent, idlePercent),
                "%.0f, %.0f".formatted(linkInMb, linkOutMb),
                "%.1f".formatted(fetchedMb),
                "%.0f, %.0f".formatted(diskReadMb, diskWrittenMb),
                "%.0f".formatted(garbageMb),
                "%.1f".formatted(pausedPercent),
                Long.toString(longestPauseMs));
    }
}
