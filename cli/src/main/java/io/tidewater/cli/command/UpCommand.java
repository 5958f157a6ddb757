package io.tidewater.cli.command;

import io.tidewater.base.Role;
import io.tidewater.cli.cluster.Addresses;
import io.tidewater.cli.cluster.ChoiceInForce;
import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cli.cluster.NamedSources;
import io.tidewater.cli.cluster.PostgresMirror;
import io.tidewater.cli.cluster.Preflight;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description =
                "Starts this machine's nodes that are down, each as its own process, and returns when they serve.",
        footer = {
            "%nExamples:",
            "  tidewater up --source-nodes 1 --store-latency none --set apply.interval=2s",
            "  tidewater up --source postgresql://me@localhost/shop --store s3://lake/shop",
            "  tidewater up --source postgresql://me@localhost/shop --source billing=postgresql://me@localhost/billing",
            "  tidewater up --source postgresql://me:secret@db.example.com/shop --store s3://lake/shop --no-start"
        })
public final class UpCommand implements Runnable {
    private static final int CORES_FOR_TEN_NODES = 8;

    @Mixin
    DirOption folder = new DirOption();

    @Mixin
    ShapeOptions shape = new ShapeOptions();

    @Option(
            names = "--no-start",
            description =
                    "Writes the cluster's file and sets the source up, but starts no node. For a cluster on several hosts.")
    boolean noStart;

    @Override
    public void run() {
        if (!noStart && LocalCluster.exists(folder.dir)) {
            folder.open().requireMayStart();
        }
        LocalCluster cluster = LocalCluster.prepare(
                folder.dir,
                noStart || LocalCluster.exists(folder.dir)
                        ? shape.plan()
                        : shape.plan().withDefaults(countsForThisMachine(), Map.of()));
        if (PostgresMirror.isUsedBy(cluster.config())) {
            NamedSources.withFirst(cluster.config())
                    .forEach(PostgresMirror::recordBound); // First, since the store may be away.
        }
        Preflight.requireOwnStore(cluster.config());
        if (noStart) {
            if (PostgresMirror.isUsedBy(cluster.config())) {
                PostgresMirror.recordChoice(cluster);
            }
            showHowToDeploy(cluster);
            return;
        }
        if (PostgresMirror.isUsedBy(cluster.config())) {
            PostgresMirror.up(cluster);
            ChoiceInForce.require(cluster.config());
            PostgresMirror.awaitFirstCopy(cluster);
            PostgresMirror.state(cluster.config()).forEach(System.out::println);
        } else {
            cluster.up();
        }
        int serving = cluster.awaitedByUp().size();
        System.out.println(
                serving == cluster.config().nodes().size()
                        ? "All %d nodes serve.".formatted(serving)
                        : "This machine's nodes serve. `tidewater status` shows the others.");
        System.out.print(howToConnect(cluster));
    }

    private static void showHowToDeploy(LocalCluster cluster) {
        System.out.printf("""
                No node was started. To run them on several hosts:
                  1. In %s, give each `node.` line its host and first port.
                  2. Copy that file to /var/lib/tidewater/cluster.conf on each host.
                  3. Start each node there: systemctl enable --now tidewater@NODE
                """, cluster.configFile());
        if (PostgresMirror.isUsedBy(cluster.config())) {
            System.out.println(PostgresMirror.slotWarning(cluster.config()));
        }
    }

    /** The counts that differ from the usual ones here, for a new cluster. */
    static Map<Role, Integer> countsForThisMachine() {
        int cores = Runtime.getRuntime().availableProcessors();
        if (cores >= CORES_FOR_TEN_NODES) {
            return Map.of();
        }
        System.out.printf(
                "With %d cores, each role gets one node unless --ROLE-nodes says otherwise. A lone node has no copy of its disk.%n",
                cores);
        return Map.of(Role.STORE, 1, Role.SOURCE, 1, Role.APPLY, 1, Role.QUERY, 1);
    }

    static String howToConnect(LocalCluster cluster) {
        return """
                  eval "$(%s env --dir %s)"
                  psql "$TIDEWATER_SOURCE_URL"     # write
                  psql "$TIDEWATER_LIVE_URL"       # read the mirror
                Status page: %s
                """.formatted(
                        EnvCommand.shellWord(System.getProperty("tidewater.launcher", "tidewater")),
                        EnvCommand.shellWord(cluster.dir().toString()),
                        new Addresses(cluster.config()).statusPage());
    }
}
