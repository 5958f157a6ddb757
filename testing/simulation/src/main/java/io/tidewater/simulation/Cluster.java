package io.tidewater.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import io.tidewater.apply.ApplyWorker;
import io.tidewater.apply.Duty;
import io.tidewater.base.NodeReport;
import io.tidewater.capture.Capture;
import io.tidewater.follow.Mirror;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.log.BelowFloorException;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.simulation.check.Ledger;
import io.tidewater.simulation.model.Source;
import io.tidewater.simulation.world.Host;
import io.tidewater.simulation.world.Network;
import io.tidewater.simulation.world.Scheduler;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.AppliedReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The product's own capture, apply and query code, in simulated processes. */
final class Cluster {
    /** One node, through its restarts. */
    final class Node {
        private final String name;
        private final BiConsumer<Host, ObjectStore> program;
        private Host host;

        Node(String name, BiConsumer<Host, ObjectStore> program) {
            this.name = name;
            this.program = program;
            host = start(name, program);
        }

        Host host() {
            return host;
        }

        /** Starts a new process, whether or not the last has died. */
        void restart() {
            host = start(name, program);
        }
    }

    private final RunPlan plan;
    private final Scheduler scheduler;
    private final Network network;
    private final RandomGenerator random;
    private final QueryNodes queries;
    private final Source source;
    private final Ledger ledger;
    private final Map<String, Mirror> mirrors = new TreeMap<>();
    private final Map<String, Supplier<NodeReport>> reports = new TreeMap<>();
    private final Node capture;
    private final List<Node> nodes;

    Cluster(
            RunPlan plan,
            Scheduler scheduler,
            Network network,
            RandomGenerator random,
            Source source,
            Ledger ledger,
            QueryNodes queries) {
        this.plan = plan;
        this.scheduler = scheduler;
        this.network = network;
        this.random = random;
        this.source = source;
        this.ledger = ledger;
        this.queries = queries;
        capture = new Node("capture", this::runCapture);
        nodes = new ArrayList<>(
                List.of(capture, new Node("apply1", this::runApply), new Node("apply2", this::runApply)));
        for (int i = 1; i <= plan.queryNodes(); i++) {
            nodes.add(new Node("query" + i, this::runQuery));
        }
    }

    List<Node> nodes() {
        return nodes;
    }

    Node capture() {
        return capture;
    }

    Map<String, NodeReport> reports() {
        return Maps.transformValues(reports, Supplier::get);
    }

    Collection<Mirror> mirrors() {
        return mirrors.values();
    }

    Host start(String name, BiConsumer<Host, ObjectStore> program) {
        Host host = new Host(name, scheduler, random, plan.threaded());
        program.accept(host, network.connect(host));
        return host;
    }

    private void runCapture(Host host, ObjectStore store) {
        AppliedReader applied = new AppliedReader(host, store, RunPlan.MIRROR);
        Capture worker = new Capture(
                host,
                store,
                RunPlan.MIRROR,
                source.elect(host),
                plan.capture(),
                () -> applied.poll().totalRows());
        host.loop(() -> {
            worker.step();
            worker.report().problems().forEach(problem -> checkState(!problem.startsWith("Capture failed"), problem));
            return Duration.ZERO;
        });
    }

    private void runApply(Host host, ObjectStore store) {
        ApplyWorker worker = new ApplyWorker(host, store, plan.apply(host.name()));
        reports.put(host.name(), worker::report);
        for (Duty duty : Duty.values()) {
            host.loop(() -> {
                try {
                    Duration pause = worker.step(duty);
                    ledger.checkBelief(worker.state());
                    return pause;
                } catch (StoreException | MissingFileException | BelowFloorException _) {
                    // A node that stalled past the retention meets the last two. Any other exception is a bug.
                    return Duration.ofMillis(300);
                }
            });
        }
    }

    private void runQuery(Host host, ObjectStore store) {
        MirrorFollower follower = queries.run(host, store);
        reports.put(host.name(), follower::report);
        mirrors.put(host.name(), follower);
    }
}
