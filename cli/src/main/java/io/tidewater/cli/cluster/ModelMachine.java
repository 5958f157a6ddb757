package io.tidewater.cli.cluster;

import static java.util.stream.Collectors.joining;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.HostMemory;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Processes;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.chaos.fault.Shell;
import io.tidewater.history.HistoryName;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** This machine as a model of the full size: the query nodes get its share of the cores, heap and disk of eight large ones. */
public final class ModelMachine {
    private static final int FULL_NODES = 8;
    private static final int NODE_CORES = 8;
    private static final long NODE_MEMORY = 32L << 30;
    private static final long NODE_DISK = 20L << 30;
    /** What a node needs does not all shrink with its share. */
    private static final int FEWEST_CORES = 2;

    private static final long SMALLEST_HEAP = 1536L << 20;

    /** In the tables' files. */
    private static final int BYTES_PER_ROW = 15;

    private final HistoryName history;
    private final OptionalDouble cachedShare;
    private final int queryNodes;
    private final double shareOfNode;
    private final int coresEach;
    private final List<Integer> cores = Processes.allowedCores();

    /** @param cachedShare of the tables' bytes, for all disk caches together */
    public ModelMachine(HistoryName history, OptionalDouble cachedShare, ClusterPlan plan) {
        this.history = history;
        this.cachedShare = cachedShare;
        int every = history.tenants().every();
        queryNodes = plan.nodeCounts().getOrDefault(Role.QUERY, Math.ceilDiv(FULL_NODES, every));
        shareOfNode = FULL_NODES / (double) every / queryNodes;
        coresEach = Math.max(FEWEST_CORES, (int) Math.round(NODE_CORES * shareOfNode));
        if (cachedShare.stream().anyMatch(share -> !(share >= 0.01 && share <= 10))) {
            throw new UserError("--cached must be between 0.01 and 10.");
        }
        if (plan.settings().containsKey(Settings.STORE_URL.name())) {
            throw new UserError("A model uses the built-in store.");
        }
        if (queryNodes * coresEach >= cores.size()) {
            throw new UserError("This model needs %d cores, and has %d. Give a larger --model."
                    .formatted(queryNodes * coresEach + 1, cores.size()));
        }
    }

    /** Whether the cluster is a model, whose query nodes stand for ones that have a machine each. */
    static boolean runs(ClusterConfig config) {
        return HistoryName.of(config).filter(name -> name.tenants().isModel()).isPresent();
    }

    /** Writes the cluster's file, or gives an earlier run's this one's sizes. */
    public LocalCluster prepare(Path dir, ClusterPlan plan, Map<String, String> defaultSettings) {
        boolean existed = LocalCluster.exists(dir);
        Map<String, String> settings = new HashMap<>(defaultSettings);
        settings.putAll(sizes());
        Map<Role, Integer> counts = Map.of(Role.STORE, 1, Role.SOURCE, 1, Role.APPLY, 1, Role.QUERY, queryNodes);
        LocalCluster prepared = LocalCluster.prepare(
                dir, plan.withDefaults(existed ? Map.of(Role.QUERY, queryNodes) : counts, settings));
        List<NodeSpec> queries = prepared.config().nodes(Role.QUERY);
        LocalCluster cluster = prepared.launchedBy(
                node -> queries.contains(node) ? List.of("taskset", "-c", coresOf(queries.indexOf(node))) : List.of());
        System.out.printf(
                "A model of 1 in %d: %,d tenants, with %.2f%% of the rows and commits. Query nodes: %d of %d cores, with %s.%n",
                history.tenants().every(),
                history.tenants().count(),
                100 * history.tenants().share(),
                queryNodes,
                coresEach,
                List.of(Settings.QUERY_HEAP, Settings.QUERY_MEMORY_CACHE, Settings.QUERY_DISK_CACHE).stream()
                        .map(size -> "%s %,d MB"
                                .formatted(
                                        size.name(), cluster.config().get(size).orElse(0) >> 20))
                        .collect(joining(", ")));
        return cluster;
    }

    /** Until then, all cores help to write the history and build its indexes. */
    public void leaveCoresToQueryNodes(LocalCluster cluster) {
        String others = list(cores.subList(queryNodes * coresEach, cores.size()));
        cluster.config().nodes().stream()
                .filter(node -> node.role() != Role.QUERY)
                .forEach(node -> cluster.process(node.name()).ifPresent(process -> pin(process, others)));
        pin(ProcessHandle.current(), others);
    }

    private Map<String, String> sizes() {
        double fullDisk = NODE_DISK * shareOfNode;
        double rows = history.rows() * history.tenants().share();
        double disk =
                cachedShare.isPresent() ? cachedShare.getAsDouble() * rows * BYTES_PER_ROW / queryNodes : fullDisk;
        double heap = HostMemory.queryHeap(NODE_MEMORY) * shareOfNode;
        return Map.of(
                Settings.SOURCE_BASE_ROWS.name(), history.toString(),
                Settings.QUERY_HEAP.name(), megabytes(Math.max(heap, SMALLEST_HEAP)),
                Settings.QUERY_MEMORY_CACHE.name(),
                        megabytes(HostMemory.memoryCache(NODE_MEMORY) * shareOfNode * Math.min(1, disk / fullDisk)),
                Settings.QUERY_DISK_CACHE.name(), megabytes(disk),
                Settings.APPLY_HEAP.name(), megabytes(Math.clamp(2 * heap, 2.0 * (1 << 30), 8.0 * (1 << 30))),
                Settings.SOURCE_HEAP.name(), "1GB",
                Settings.STORE_HEAP.name(), "1GB");
    }

    private String coresOf(int queryNode) {
        return list(cores.subList(queryNode * coresEach, (queryNode + 1) * coresEach));
    }

    /** A thread may end while the others are moved, which is no failure. */
    private static void pin(ProcessHandle process, String cores) {
        Shell.run(
                "sh",
                "-c",
                "for thread in $(ls /proc/%d/task); do taskset -p -c %s $thread; done; true"
                        .formatted(process.pid(), cores));
    }

    private static String list(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(joining(","));
    }

    private static String megabytes(double bytes) {
        return Math.max(1, (long) bytes >> 20) + "MB";
    }
}
