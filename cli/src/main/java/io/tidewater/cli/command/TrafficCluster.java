package io.tidewater.cli.command;

import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import io.tidewater.chaos.fault.Network;
import io.tidewater.cli.cluster.BenchedCluster;
import io.tidewater.cli.cluster.ClusterPlan;
import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cli.cluster.ModelFolder;
import io.tidewater.cli.cluster.ModelMachine;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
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

    /** A model's folder always stays, since its history takes minutes to write. */
    LocalCluster up(ModelMachine machine, Map<String, String> defaultSettings, boolean trained) throws SQLException {
        var folder = new ModelFolder(machine.prepare(dir, shape.plan(), defaultSettings));
        if (!keep) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                silence();
                folder.stop();
            }));
        }
        if (trained) {
            folder.startFromTraining();
        } else {
            folder.startFromHistory();
        }
        return folder.cluster();
    }

    private static void remove(LocalCluster cluster) {
        silence();
        new BenchedCluster(cluster).destroy();
    }

    /** After Ctrl-C the traffic still runs, and would report each node that goes as a failure. */
    private static void silence() {
        System.out.flush();
        System.setOut(new PrintStream(OutputStream.nullOutputStream()));
    }
}
