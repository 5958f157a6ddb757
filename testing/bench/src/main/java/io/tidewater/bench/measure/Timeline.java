package io.tidewater.bench.measure;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import io.tidewater.bench.kestrel.Micros;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's status, about once a second. */
public final class Timeline {
    public record Sample(long time, ClusterStatus status, double clientCpuSeconds) {}

    private final List<Sample> samples = new CopyOnWriteArrayList<>();

    public void record(ClusterStatus status) {
        samples.add(new Sample(
                Micros.now(),
                status,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1e9));
    }

    /** The samples in the window, and the one before it. */
    public List<Sample> between(long from, long to) {
        int first = (int) Math.max(
                0, samples.stream().filter(sample -> sample.time() <= from).count() - 1);
        return samples.stream()
                .skip(first)
                .takeWhile(sample -> sample.time() <= to)
                .toList();
    }

    /** How much a counter grew on the nodes of some roles. A restarted node counts from zero. */
    public static double growth(List<Sample> window, String counter, Role... roles) {
        double[] sums = growthSoFar(window, counter, node -> List.of(roles).contains(node.role()));
        return sums.length == 0 ? 0 : sums[sums.length - 1];
    }

    /** The same for the one node of the role on which it grew most. */
    public static double mostGrowth(List<Sample> window, String counter, Role role) {
        return window.getLast().status().nodes().stream()
                .filter(node -> node.role() == role)
                .mapToDouble(node ->
                        growthSoFar(window, counter, each -> each.name().equals(node.name()))[window.size() - 1])
                .max()
                .orElse(0);
    }

    /** One sum for each sample. */
    static double[] growthSoFar(List<Sample> window, String counter, Predicate<NodeStatus> chosen) {
        Map<String, Double> last = new HashMap<>();
        double[] sums = new double[window.size()];
        double sum = 0;
        for (int i = 0; i < sums.length; i++) {
            for (NodeStatus node : window.get(i).status().nodes()) {
                Number value = chosen.test(node) ? node.gauges().get(counter) : null;
                if (value != null) {
                    double before =
                            Objects.requireNonNullElse(last.put(node.name(), value.doubleValue()), value.doubleValue());
                    sum += value.doubleValue() - (value.doubleValue() >= before ? before : 0);
                }
            }
            sums[i] = sum;
        }
        return sums;
    }

    static double highest(List<Sample> window, String gauge, Role role) {
        return window.stream()
                .flatMap(sample -> sample.status().nodes().stream())
                .filter(node -> node.role() == role)
                .mapToDouble(node -> node.gauges().getOrDefault(gauge, 0).doubleValue())
                .max()
                .orElse(0);
    }

    /** CPU seconds by role, with capture's threads taken out of the source's process. */
    public static Map<String, Double> cpuSeconds(List<Sample> window) {
        Map<String, Double> seconds = new LinkedHashMap<>();
        Stream.of(Role.values())
                .forEach(role -> seconds.put(role.toString(), growth(window, Gauges.CPU_SECONDS, role)));
        double capture = growth(window, Gauges.CAPTURE_CPU_SECONDS, Role.SOURCE);
        seconds.merge(Role.CAPTURE.toString(), capture, Double::sum);
        seconds.merge(Role.SOURCE.toString(), -capture, Double::sum);
        seconds.put(
                "clients",
                window.getLast().clientCpuSeconds() - window.getFirst().clientCpuSeconds());
        return seconds;
    }

    public static long peak(List<Sample> window, Function<ClusterStatus, @Nullable Long> figure) {
        return window.stream()
                .flatMap(sample -> Stream.ofNullable(figure.apply(sample.status())))
                .max(Long::compare)
                .orElse(0L);
    }

    /** The most that any one process of each role held. */
    static Map<String, Long> peakMegabytes(List<Sample> window) {
        return window.stream()
                .flatMap(sample -> sample.status().nodes().stream())
                .collect(Collectors.toMap(
                        node -> node.role().toString(),
                        node -> node.gauges()
                                        .getOrDefault(Gauges.RESIDENT_BYTES, 0)
                                        .longValue()
                                >> 20,
                        Math::max,
                        TreeMap::new));
    }
}
