package io.tidewater.cli.node;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.Timer;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Processes;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** What a node's cores, link, disk and garbage collector have done. */
final class MachineFigures {
    /** One report reads the kernel's files once. */
    private static final Duration FRESH = Duration.ofMillis(100);

    private static final Splitter FIELDS = Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings();

    /** The counter of each column of {@code /proc/stat}: user, nice, system, idle, iowait, irq, softirq and steal. */
    private static final List<String> CORE_COLUMNS = List.of(
            Gauges.CORES_BUSY,
            Gauges.CORES_BUSY,
            Gauges.CORES_BUSY,
            Gauges.CORES_IDLE,
            Gauges.CORES_DISK_WAIT,
            Gauges.CORES_BUSY,
            Gauges.CORES_BUSY,
            Gauges.CORES_STOLEN);

    private static final int RECEIVED_COLUMN = 1;
    private static final int SENT_COLUMN = 9;

    /** Each kernel counter when it was last read. Cores and links come and go, so only differences are added up. */
    private final Map<String, Long> last = new HashMap<>();

    private final Map<String, Double> totals = new HashMap<>();

    private MachineFigures() {}

    static void register(Metrics metrics) {
        Supplier<Map<String, Double>> figures = Suppliers.memoizeWithExpiration(new MachineFigures()::read, FRESH);
        var cores = new Metrics.Family(
                "cores_%s_seconds_total", "mode", "Time of the cores on which the node may run, whoever used them.");
        for (String mode : List.of("busy", "disk_wait", "stolen", "idle")) {
            metrics.watch(cores, mode, () -> figures.get().getOrDefault(cores.reportedAs(mode), 0.0));
        }
        Map.of(
                        Gauges.LINK_RECEIVED, "Bytes that the machine has received.",
                        Gauges.LINK_SENT, "Bytes that the machine has sent.",
                        Gauges.DISK_READ, "Bytes that the node has read from disk, past the system's cache.",
                        Gauges.DISK_WRITTEN, "Bytes that the node has written to disk.")
                .forEach((counter, help) ->
                        metrics.watch(counter, help, () -> figures.get().getOrDefault(counter, 0.0)));
        metrics.watch(Gauges.ALLOCATED, "Bytes allocated on the Java heap.", ((ThreadMXBean)
                ManagementFactory.getThreadMXBean())::getTotalThreadAllocatedBytes);
        Timer pauses = metrics.timer(Gauges.PAUSE, "Pauses of the garbage collector.");
        for (GarbageCollectorMXBean collector : Processes.pausingCollectors()) {
            ((NotificationEmitter) collector)
                    .addNotificationListener(
                            (news, _) -> pauses.record(Duration.ofMillis(
                                    GarbageCollectionNotificationInfo.from((CompositeData) news.getUserData())
                                            .getGcInfo()
                                            .getDuration())),
                            null,
                            null);
        }
    }

    private synchronized Map<String, Double> read() {
        Set<String> cores = Set.copyOf(
                Processes.allowedCores().stream().map(core -> "cpu" + core).toList());
        for (List<String> line : fields("/proc/stat")) {
            String core = line.getFirst();
            for (int column = 0; core.startsWith("cpu") && column < CORE_COLUMNS.size(); column++) {
                double seconds = growth(core + " " + column, line.get(column + 1)) / Processes.TICKS_PER_SECOND;
                totals.merge(CORE_COLUMNS.get(column), cores.contains(core) ? seconds : 0, Double::sum);
            }
        }
        for (List<String> line : fields("/proc/self/net/dev").stream().skip(2).toList()) {
            String link = line.getFirst();
            if (!link.equals("lo")) {
                totals.merge(Gauges.LINK_RECEIVED, growth(link + " in", line.get(RECEIVED_COLUMN)), Double::sum);
                totals.merge(Gauges.LINK_SENT, growth(link + " out", line.get(SENT_COLUMN)), Double::sum);
            }
        }
        for (List<String> line : fields("/proc/self/io")) {
            String counter = Map.of("read_bytes", Gauges.DISK_READ, "write_bytes", Gauges.DISK_WRITTEN)
                    .get(line.getFirst());
            if (counter != null) {
                totals.put(counter, Double.parseDouble(line.getLast()));
            }
        }
        return Map.copyOf(totals);
    }

    private double growth(String counter, String text) {
        long now = Long.parseLong(text);
        Long before = last.put(counter, now);
        return before == null ? 0 : Math.max(0, now - before);
    }

    private static List<List<String>> fields(String file) {
        return Processes.lines(Path.of(file)).stream().map(FIELDS::splitToList).toList();
    }
}
