package io.tidewater.cli.node;

import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.tidewater.base.AdminClient;
import io.tidewater.base.DiskWatch;
import io.tidewater.base.Environment;
import io.tidewater.base.Gauges;
import io.tidewater.base.HighestPosition;
import io.tidewater.base.Metrics;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeFolder;
import io.tidewater.base.NodeReport;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Processes;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.Threads;
import io.tidewater.base.UserError;
import io.tidewater.cli.cluster.JoinedNodes;
import io.tidewater.objects.CreateRace;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.vector.BulkLoops;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one role in this process, with its health, metrics and status page, until the process is told to stop. */
public final class NodeHost {
    private static final Logger LOG = LoggerFactory.getLogger(NodeHost.class);
    private static final NodeReport STARTING = new NodeReport(false, false, List.of());
    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(10);
    private static final RetryPolicy UNTIL_ANSWERED =
            RetryPolicy.doubling(Duration.ofSeconds(1), Duration.ofMinutes(1));
    private static final int FAILED = 1;

    private final S3ObjectStore store;
    private final DiskWatch disk;

    /** Capture keeps its own, exactly. */
    private final Optional<HighestPosition> highest;

    private final Optional<HighestPosition> highestApplied;

    private volatile @Nullable Node node;

    private NodeHost(NodeContext context) {
        store = S3ObjectStore.open(context.config());
        disk = new DiskWatch(context.environment(), context.self().dataDir());
        highest = Set.of(Role.QUERY, Role.APPLY).contains(context.self().role())
                ? Optional.of(new HighestPosition(context))
                : Optional.empty();
        highestApplied =
                context.self().role() == Role.QUERY ? Optional.of(HighestPosition.applied(context)) : Optional.empty();
    }

    private void register(Metrics metrics) {
        store.register(metrics);
        disk.start(metrics);
        MachineFigures.register(metrics);
        highest.ifPresent(it -> it.register(metrics));
        highestApplied.ifPresent(it -> metrics.watch(
                Gauges.HIGHEST_APPLIED, "The highest position that this node has ever seen applied.", it::value));
        metrics.watch(Gauges.PID, "The node's process id.", ProcessHandle.current()::pid);
        metrics.watch(
                Gauges.MAX_SOURCES,
                "The most further sources that this release can mirror.",
                () -> SourceScope.MAX_NUMBER);
        // A child that ends between two reads is missed by both, and a counter must not fall.
        var cpuSeconds = new DoubleAccumulator(Math::max, 0);
        metrics.watch(Gauges.CPU_SECONDS, "Processor time of the node and the processes that it has started.", () -> {
            cpuSeconds.accumulate(
                    Processes.family().mapToDouble(Processes::cpuSeconds).sum());
            return cpuSeconds.get();
        });
        metrics.watch(
                Gauges.RESIDENT_BYTES,
                "Resident memory of the node and the processes that it has started.",
                () -> Processes.family()
                        .mapToLong(process -> Processes.bytes(process, "VmRSS"))
                        .sum());
    }

    /** @param joins whether the cluster's file has no line for it */
    public static void run(NodeContext given, boolean joins) {
        Threads.onFatalFailure(NodeHost::die);
        var host = new NodeHost(given);
        var joinedNodes = new JoinedNodes(given.environment(), host.store, given.config());
        NodeContext context = given.withJoined(joinedNodes::joined);
        if (joins) {
            requireFreeName(context, joinedNodes.awaitJoined(JoinedNodes.COLD_PATIENCE));
        }
        var admin = new AdminServer(
                context,
                () -> joinedNodes.awaitJoined(Duration.ofSeconds(1)),
                host::report,
                host::isDraining,
                new MirrorFigures(() -> context.config().withOthers(joinedNodes.joined())));
        host.register(context.metrics());
        admin.listen(context);
        NodeFolder.claim(context.self());
        if (joins) {
            keepEntry(context, joinedNodes);
        }
        if (context.config().nodes(Role.STORE).isEmpty() && context.self().role() != Role.QUERY) {
            host.testStore(context);
        }
        if (context.self().role() == Role.QUERY) {
            // Once queries come, the compiler is busy for minutes.
            Thread.ofPlatform().name("warm-loops").daemon().start(BulkLoops.best()::warmUp);
            Thread.ofPlatform().name("sample-staleness").daemon().start(() -> sampleStaleness(context));
        }
        Node node = Roles.start(context, host.store);
        host.node = node;
        Processes.unlinkUnpackedLibraries();
        LOG.info("{} started on {}.", context.self().name(), context.self().address());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            LOG.info("{} is stopping.", context.self().name());
            Threads.onFatalFailure((thread, failure) ->
                    LOG.warn("Thread {} failed while the node stopped.", thread.getName(), failure));
            host.noteHighest(context.metrics());
            // Stopping without closing is as safe as a crash, so a slow close is not waited for.
            Executor threads = Environment.SYSTEM.io();
            CompletableFuture<Void> left = CompletableFuture.runAsync(joinedNodes::leave, threads);
            Environment.SYSTEM.await(CompletableFuture.runAsync(node::close, threads), CLOSE_PATIENCE);
            Environment.SYSTEM.await(left, Duration.ofSeconds(1));
            Runtime.getRuntime().halt(0);
        }));
        try {
            host.watch(context.metrics());
        } catch (InterruptedException | RuntimeException | Error e) {
            Thread main = Thread.currentThread();
            main.getUncaughtExceptionHandler().uncaughtException(main, e);
        }
    }

    /** At random times, so as not to keep step with capture's batches. */
    private static void sampleStaleness(NodeContext context) {
        Metrics metrics = context.metrics();
        Timer staleness = metrics.histogram("staleness", "Samples of lag_seconds, about four a second.", Tags.empty());
        while (true) {
            context.environment()
                    .sleep(Duration.ofMillis(context.environment().random().nextLong(500)));
            metrics.gauge(Gauges.LAG_SECONDS)
                    .ifPresent(lag -> staleness.record(Math.round(lag * 1e3), TimeUnit.MILLISECONDS));
        }
    }

    private static void requireFreeName(NodeContext context, List<NodeSpec> joined) {
        for (NodeSpec other : joined) {
            if (other.name().equals(context.self().name())
                    && new AdminClient(context.config()).ask(other).join().up()) {
                throw new UserError("%s is already running on %s. Give each node a name of its own."
                        .formatted(other.name(), other.address()));
            }
        }
    }

    private static void keepEntry(NodeContext context, JoinedNodes joinedNodes) {
        Thread.ofPlatform().name("renew-entry").daemon().start(() -> {
            for (boolean hasFailed = false; ; ) {
                try {
                    joinedNodes.renew(context.self());
                    hasFailed = false;
                } catch (StoreException e) {
                    if (!hasFailed) {
                        LOG.warn(
                                "Until it can write to the store, `status` may not show this node. {}", e.getMessage());
                    }
                    hasFailed = true;
                }
                context.environment().sleep(hasFailed ? Duration.ofSeconds(1) : JoinedNodes.RENEWAL);
            }
        });
    }

    /** A cluster on several machines never meets the test of {@code up}. The node starts meanwhile, since the store may be away. */
    private void testStore(NodeContext context) {
        Thread.ofPlatform()
                .name("store-test")
                .daemon()
                .start(() -> UNTIL_ANSWERED.call(
                        context.environment(),
                        () -> {
                            CreateRace.requireOneWinner(context.environment(), store, context.get(Settings.STORE_URL));
                            return true;
                        },
                        StoreException.class,
                        _ -> true));
    }

    /** It halts, which is as safe as a crash. Closing could wait for the dead thread, and would exit with 0. */
    private static void die(Thread thread, Throwable failure) {
        try {
            LOG.error("Thread {} failed, so this node ends.", thread.getName(), failure);
        } finally {
            Runtime.getRuntime().halt(FAILED);
        }
    }

    /** Puts each stall's cause, and each change of leader, in the log once, and keeps the highest position. */
    private void watch(Metrics metrics) throws InterruptedException {
        NodeReport before = STARTING;
        while (true) {
            NodeReport now = report();
            if (!withoutFigures(now.problems()).equals(withoutFigures(before.problems()))) {
                now.problems().forEach(LOG::warn);
                if (now.problems().isEmpty()) {
                    LOG.info("No problems remain.");
                }
            }
            if (now.leader() != before.leader()) {
                LOG.info(now.leader() ? "This node leads." : "This node no longer leads.");
            }
            before = now;
            noteHighest(metrics);
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private void noteHighest(Metrics metrics) {
        highest.ifPresent(it -> metrics.gauge(Gauges.CAPTURED_POSITION)
                .ifPresent(position -> it.note(HighestPosition.fromGauge(position))));
        // Exactly, while a gauge can be, since a backup may lack only one commit.
        highestApplied.ifPresent(it -> metrics.gauge(Gauges.APPLIED_POSITION)
                .ifPresent(position ->
                        it.note(position < 0x1p53 ? (long) position : HighestPosition.fromGauge(position))));
    }

    private static List<String> withoutFigures(List<String> problems) {
        return problems.stream()
                .map(problem -> problem.replaceAll("[\\d.,]+", ""))
                .toList();
    }

    private boolean isDraining() {
        Node current = node;
        return current != null && current.isDraining();
    }

    private NodeReport report() {
        Node current = node;
        NodeReport own = current == null ? STARTING : current.report();
        return new NodeReport(
                own.serving(),
                own.leader(),
                Stream.concat(disk.problem().stream(), own.problems().stream()).toList(),
                own.gauges());
    }
}
