package io.tidewater.cli.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.apply.ApplyControl;
import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.ConfigFile;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import io.tidewater.chaos.fault.Shell;
import io.tidewater.log.Entry;
import io.tidewater.objects.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster in one folder, with each node a process on this machine. */
public final class LocalCluster {
    private static final String CONFIG_FILE = "cluster.conf";
    private static final Duration POLL = Duration.ofMillis(200);
    private static final String SILENT = "Its process runs but does not answer; it may be starting, paused or cut off.";

    private final Path dir;
    private final ClusterConfig config;
    private final NodeProcesses processes;
    private final SystemdUnit unit;

    private LocalCluster(Path dir) {
        this(dir, _ -> List.of(), SystemdUnit.INSTALLED);
    }

    LocalCluster(Path dir, Function<NodeSpec, List<String>> launcher, SystemdUnit unit) {
        this.unit = unit;
        this.dir = dir;
        this.config = ConfigFile.read(dir.resolve(CONFIG_FILE));
        this.processes = new NodeProcesses(dir.resolve(CONFIG_FILE), dir.resolve("logs"), launcher);
    }

    public static LocalCluster open(Path dir) {
        return new LocalCluster(canonical(dir));
    }

    public static boolean exists(Path dir) {
        return Files.exists(dir.resolve(CONFIG_FILE));
    }

    /** Writes the cluster's file, or brings it in line with the plan. */
    public static LocalCluster prepare(Path folder, ClusterPlan plan) {
        Path dir = canonical(folder);
        if (!exists(dir) && create(dir, plan)) {
            return new LocalCluster(dir);
        }
        LocalCluster cluster = new LocalCluster(dir);
        ClusterConfig amended = plan.amend(cluster.config, dir);
        if (PostgresMirror.isUsedBy(amended)) {
            PostgresMirror.checkSettings(amended, cluster.config);
        }
        if (!amended.furtherSources().equals(cluster.config.furtherSources())) {
            return NamedSources.change(cluster, amended);
        }
        if (!amended.settings().equals(cluster.config.settings())
                && !cluster.processes.running().isEmpty()) {
            System.err.println("Nodes that are running keep their old settings until they restart.");
        }
        return amended.equals(cluster.config) ? cluster : cluster.reconfigured(amended);
    }

    /** Returns false if another command has created the cluster meanwhile. */
    private static boolean create(Path dir, ClusterPlan plan) {
        ClusterConfig config = plan.create(dir);
        config.nodes().forEach(Ports::requireFree);
        Preflight.check(config);
        if (!ConfigFile.writeIfAbsent(dir.resolve(CONFIG_FILE), config)) {
            return false;
        }
        if (PostgresMirror.isUsedBy(config)) {
            NamedSources.withFirst(config)
                    .forEach(PostgresMirror::install); // Only now, since uninstalling needs the file.
        }
        return true;
    }

    public LocalCluster reconfigured(ClusterConfig replacement) {
        ConfigFile.write(configFile(), replacement);
        return new LocalCluster(dir);
    }

    /** Pauses or resumes apply, and returns the position at which the target tables then stand. */
    public long pauseApply(boolean paused) {
        try (S3ObjectStore store = S3ObjectStore.open(config)) {
            return new ApplyControl(Environment.SYSTEM, store, config.id())
                    .setPaused(paused, Duration.ofSeconds(15))
                    .orElseThrow(() -> new UserError(
                            "The request is stored, but no apply node has taken it up. The next that leads will."))
                    .applied()
                    .position()
                    .value();
        }
    }

    /** The same cluster, with these words put before the command of each node that it starts. */
    public LocalCluster launchedBy(Function<NodeSpec, List<String>> launcher) {
        return new LocalCluster(dir, launcher, unit);
    }

    public Path dir() {
        return dir;
    }

    public Path configFile() {
        return dir.resolve(CONFIG_FILE);
    }

    public ClusterConfig config() {
        return config;
    }

    /** Throws if systemd runs this machine's nodes. A command that would start some asks before it changes anything. */
    public void requireMayStart() {
        unit.refuse(
                "start",
                config.nodes().stream()
                        .filter(Ports::isOnThisMachine)
                        .map(NodeSpec::name)
                        .toList(),
                configFile());
    }

    /** Throws if systemd runs these nodes. */
    void requireMayStop(Collection<String> names) {
        unit.refuse("stop", names, configFile());
    }

    /**
     * Starts this machine's nodes that are down, and returns when they serve. It asks no others, since a hundred machines that all
     * asked each other would keep small nodes from starting. A machine without nodes waits for all.
     */
    public void up() {
        requireMayStart();
        Set<String> running = processes.running().keySet();
        var admin = new AdminClient(config);
        // A node that `tidewater node` runs in the foreground is known only by its answer.
        List<NodeSpec> down = config.nodes().stream()
                .filter(node -> !running.contains(node.name()) && Ports.isOnThisMachine(node))
                .filter(node -> !admin.ask(node).join().up())
                .toList();
        down.forEach(Ports::requireFree);
        Map<NodeSpec, Process> launched = new LinkedHashMap<>();
        down.forEach(node -> launched.put(node, processes.launch(config, node, false)));
        var _ = awaitServing(awaitedByUp(), launched);
    }

    public List<NodeSpec> awaitedByUp() {
        List<NodeSpec> here =
                config.nodes().stream().filter(Ports::isOnThisMachine).toList();
        return here.isEmpty() ? config.nodes() : here;
    }

    /** Starts the store's nodes, which must all be down, and returns when they serve. */
    void upStore() {
        List<NodeSpec> stores = config.nodes(Role.STORE);
        var _ = awaitServing(
                stores, stores.stream().collect(Collectors.toMap(node -> node, node -> launch(node.name()))));
    }

    /** A status in which every node serves. */
    @CanIgnoreReturnValue
    public ClusterStatus awaitServing() {
        return awaitServing(config.nodes(), Map.of());
    }

    private ClusterStatus awaitServing(List<NodeSpec> nodes, Map<NodeSpec, Process> launched) {
        boolean isWhole = nodes.size() == config.nodes().size();
        var progress = new UpProgress(Instant.now());
        var standstill = new Standstill(Instant.now());
        while (true) {
            ClusterStatus status = ClusterStatus.of(new AdminClient(config)
                    .ask(nodes).stream()
                            .map(node -> withProcess(
                                    node,
                                    launched.containsKey(config.node(node.name())) ? NodeStatus.STARTING : SILENT))
                            .toList());
            // A leader may be on another machine.
            if (status.nodes().stream().allMatch(NodeStatus::serving)
                    && (!isWhole || status.leaderless().isEmpty())) {
                return status;
            }
            launched.forEach(this::requireAlive);
            requireKnownFormat(status);
            Instant now = Instant.now();
            List<String> problems = status.problems();
            if (standstill.observe(problems, now).compareTo(Standstill.LIMIT) > 0) {
                throw new UserError("The cluster does not come up. " + String.join(" ", problems));
            }
            progress.show(status, now);
            Environment.SYSTEM.sleep(POLL);
        }
    }

    /** Stops the nodes, those that others depend on last, and returns how many were running. */
    public int down() {
        Map<String, ProcessHandle> running = processes.running();
        requireMayStop(running.keySet());
        int count = running.size();
        List<ProcessHandle> stores = config.nodes(Role.STORE).stream()
                .flatMap(node -> Stream.ofNullable(running.remove(node.name())))
                .toList();
        NodeProcesses.stop(running.values());
        NodeProcesses.stop(stores);
        return count;
    }

    /** The nodes that answer although {@link #down} cannot stop them, because {@code tidewater node} runs them. */
    public List<NodeStatus> runByOthers() {
        Set<String> ours = processes.running().keySet();
        return ClusterStatus.collect(config, JoinedNodes.read(config)).nodes().stream()
                .filter(node -> node.up() && !ours.contains(node.name()))
                .toList();
    }

    public NodeStatus start(String name, boolean acceptDataLoss) {
        NodeSpec node = config.node(name);
        process(name).ifPresent(process -> {
            throw new UserError("%s is already running, as process %d.".formatted(name, process.pid()));
        });
        if (new AdminClient(config).ask(node).join().up()) {
            throw new UserError(
                    "%s is already running on %s, started by `tidewater node`.".formatted(name, node.host()));
        }
        if (!Ports.isOnThisMachine(node)) {
            throw new UserError(
                    "%s belongs on %s, which is not this machine. Start it there.".formatted(name, node.host()));
        }
        unit.refuse("start", List.of(name), configFile());
        return awaitStart(name, processes.launch(config, node, acceptDataLoss));
    }

    @CanIgnoreReturnValue
    NodeStatus awaitStart(String name, Process process) {
        NodeSpec node = config.node(name);
        var wait = new StartWait(Instant.now());
        while (true) {
            Environment.SYSTEM.sleep(POLL);
            requireAlive(node, process);
            NodeStatus status = new AdminClient(config).ask(node).join();
            if (wait.isOver(status, Instant.now())) {
                return status;
            }
        }
    }

    /** Starts a node that is down, and does not wait for it. */
    @CanIgnoreReturnValue
    public Process launch(String name) {
        return processes.launch(config, config.node(name), false);
    }

    /** Stops or continues the node's process, if it has one. */
    public void freeze(String name, boolean frozen) {
        process(name)
                .ifPresent(process ->
                        Shell.run("sh", "-c", "kill -%s %d".formatted(frozen ? "STOP" : "CONT", process.pid())));
    }

    public void stop(String name) {
        process(name).ifPresent(process -> {
            requireMayStop(List.of(name));
            NodeProcesses.stop(List.of(process));
        });
    }

    /** Ends the node at once, as a crash would. */
    public void kill(String name) {
        NodeProcesses.kill(process(name).stream().toList());
    }

    public void killAll() {
        NodeProcesses.kill(processes.running().values());
    }

    public Optional<ProcessHandle> process(String name) {
        return processes.find(name);
    }

    /** Like {@link ClusterStatus#collect}, with the process ids of nodes that run but do not answer. */
    public ClusterStatus status() {
        return status(List.of());
    }

    /** With those of the joined nodes that answer. */
    public ClusterStatus status(List<NodeSpec> joined) {
        return ClusterStatus.of(ClusterStatus.collect(config, joined).nodes().stream()
                .map(node -> withProcess(node, SILENT))
                .toList());
    }

    /** A node that has a process is not down, though it does not answer. */
    private NodeStatus withProcess(NodeStatus node, String whySilent) {
        return node.up()
                ? node
                : process(node.name())
                        .map(process -> NodeStatus.silent(config.node(node.name()), process.pid(), whySilent))
                        .orElse(node);
    }

    private void requireAlive(NodeSpec node, Process process) {
        if (!process.isAlive()) {
            throw processes.failure(node);
        }
    }

    private static void requireKnownFormat(ClusterStatus status) {
        for (String problem : status.problems()) {
            if (problem.endsWith(Entry.UPGRADE_ADVICE)) {
                throw new UserError(problem);
            }
        }
    }

    private static Path canonical(Path dir) {
        try {
            return dir.toFile().getCanonicalFile().toPath();
        } catch (IOException e) {
            throw new UserError("Cannot use the folder %s: %s".formatted(dir, e.getMessage()), e);
        }
    }
}
