package io.tidewater.cli.command;

import com.google.common.util.concurrent.RateLimiter;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import io.tidewater.cli.cluster.ClusterPlan;
import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.store.StoreAdmin;
import io.tidewater.store.namespace.Query;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "store",
        description = "Lists, adds and drains the nodes of the built-in store, while it serves.",
        subcommands = {
            StoreCommand.Nodes.class,
            StoreCommand.Add.class,
            StoreCommand.Drain.class,
            StoreBenchCommand.class
        },
        footer = {"%nExample:", "  tidewater store add && tidewater store drain store-4"})
public final class StoreCommand {
    @Command(name = "nodes", description = "Shows each store node's state and copies, and the work that is left.")
    static final class Nodes implements Runnable {
        @Mixin
        ConfigOption cluster = new ConfigOption();

        @Override
        public void run() {
            try (var admin = new StoreAdmin(cluster.read())) {
                Query.Summary summary = admin.summary();
                for (Query.Load load : summary.nodes()) {
                    String name = load.member().name();
                    System.out.printf(
                            "%-12s %-8s %-5s %,12d copies%n",
                            name,
                            load.member().state().name().toLowerCase(Locale.ROOT),
                            admin.isVoter(name) ? "voter" : "",
                            load.copies());
                }
                System.out.printf(
                        "%,d objects, %,d bytes, %,d copies to move, %,d objects unreadable%n",
                        summary.objects(), summary.bytes(), summary.moves(), summary.unreadable());
            }
        }
    }

    @Command(name = "add", description = "Starts one more store node on this machine. It fetches its share by itself.")
    static final class Add implements Runnable {
        @Mixin
        DirOption folder = new DirOption();

        @Override
        public void run() {
            LocalCluster cluster = folder.open();
            cluster.requireMayStart();
            ClusterConfig grown = ClusterPlan.withAnotherStoreNode(cluster.config(), cluster.dir());
            String name = grown.nodes().getLast().name();
            cluster.reconfigured(grown).start(name, false);
            System.out.printf("Added %s. `tidewater store nodes` shows it filling.%n", name);
        }
    }

    @Command(name = "drain", description = "Moves a node's copies to the others, and removes it unless it is a voter.")
    static final class Drain implements Runnable {
        private static final double LINES_PER_SECOND = 0.2;

        @Mixin
        ConfigOption cluster = new ConfigOption();

        @Parameters(paramLabel = "NODE", description = "A store node, such as store-4.")
        String name = "";

        @Option(names = "--cancel", description = "Lets a draining node hold copies again.")
        boolean cancel;

        @Override
        public void run() {
            try (var admin = new StoreAdmin(cluster.read())) {
                if (cancel) {
                    admin.cancelDrain(name);
                    System.out.println(name + " holds copies again.");
                    return;
                }
                RateLimiter lines = RateLimiter.create(LINES_PER_SECOND);
                admin.drain(name, summary -> {
                    if (lines.tryAcquire()) {
                        System.err.printf("Draining. %,d copies are left to move.%n", summary.moves());
                    }
                });
                System.out.println(
                        admin.isVoter(name) ? name + " holds no copies. Keep it running: it votes." : remove());
            }
        }

        private String remove() {
            if (cluster.file != null) {
                return "Nothing depends on %s. Stop it, and take its line out of the cluster's file.".formatted(name);
            }
            LocalCluster local = cluster.folder.open();
            local.stop(name);
            ClusterConfig config = StoreAdmin.withFixedVoters(local.config());
            List<NodeSpec> rest = config.nodes().stream()
                    .filter(node -> !node.name().equals(name))
                    .toList();
            local.reconfigured(config.withNodes(rest));
            return "Removed %s. Its data folder can be deleted.".formatted(name);
        }
    }
}
