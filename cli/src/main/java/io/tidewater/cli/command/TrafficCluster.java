package io.tidewater.cli.command;

import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import io.tidewater.chaos.fault.Network;
import io.tidewater.cli.cluster.BenchedCluster;
import io.tidewater.cli.cluster.ClusterPlan;
import io.tidewater.cli.cluster.LocalCluster;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The cluster that {@code bench} or {@code demo} fills with Kestrel's tables. One that was there before is used as it is
 * and left running; one made for the run is removed when the process ends, unless the operator keeps it.
 */
final class TrafficCluster {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where to make the cluster, or the folder of an empty one (default: .tidewater).")
    Path dir = Path.of(".tidewater");

    @Option(names = "--keep", description = "Leaves a cluster that was made for this run running, with its data.")
    boolean keep;

    @Mixin
    ShapeOptions shape = new ShapeOptions();

    LocalCluster up(Map<Role, Integer> defaultCounts, Map<String, String> defaultSettings) {
        return up(defaultCounts, defaultSettings, Optional.empty());
    }

    LocalCluster up(Map<Role, Integer> defaultCounts, Map<String, String> defaultSettings, Optional<Network> network) {
        boolean existed = LocalCluster.exists(dir);
        if (network.isPresent() && (existed || keep)) {
            throw new UserError(
                    "--isolate makes a cluster that only this run can reach. Use a new --dir, without --keep.");
        }
        ClusterPlan plan = existed ? shape.plan() : shape.plan().withDefaults(defaultCounts, defaultSettings);
        LocalCluster cluster = LocalCluster.prepare(dir, plan)
                .launchedBy(node -> network.map(own -> own.launcher(node)).orElse(List.of()));
        if (!existed && !keep) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(cluster)));
        }
        System.out.printf("Starting %d nodes in %s.%n", cluster.config().nodes().size(), cluster.dir());
        cluster.up();
        return cluster;
    }

    /** After Ctrl-C the traffic still runs, and would report each node that goes as a failure. */
    private static void remove(LocalCluster cluster) {
        System.out.flush();
        System.setOut(new PrintStream(OutputStream.nullOutputStream()));
        new BenchedCluster(cluster).destroy();
    }
}
