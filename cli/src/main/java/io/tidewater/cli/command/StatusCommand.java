package io.tidewater.cli.command;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Json;
import io.tidewater.base.SourceStatus;
import io.tidewater.cli.cluster.JoinedNodes;
import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cli.cluster.PostgresMirror;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Shows the mirror's state, with the reason for any stall. Exits 1 unless it is healthy.")
public final class StatusCommand implements Callable<Integer> {
    @Mixin
    DirOption folder = new DirOption();

    @Option(names = "--json", description = "Prints one JSON object.")
    boolean json;

    @Override
    public Integer call() {
        LocalCluster cluster = folder.open();
        ClusterStatus status = cluster.status(JoinedNodes.read(cluster.config()));
        if (json) {
            System.out.println(Json.text(status));
        } else {
            print(status);
            if (PostgresMirror.isUsedBy(cluster.config())) {
                System.out.println();
                PostgresMirror.state(cluster.config()).forEach(System.out::println);
            }
        }
        return status.healthy() ? 0 : 1;
    }

    private static void print(ClusterStatus status) {
        System.out.println(
                (status.healthy() ? "Healthy." : "Not healthy.") + (status.applyPaused() ? " Apply is paused." : ""));
        status.problems().forEach(problem -> System.out.println("  " + problem));
        System.out.printf(
                "%nPosition  source %s, captured %s, live %s, applied %s%n",
                shown("%d", status.sourcePosition()),
                shown("%d", status.capturedPosition()),
                shown("%d", status.livePosition()),
                shown("%d", status.appliedPosition()));
        System.out.printf(
                "Behind    %s s in live views, %s bytes in the source, %s rows pending%n",
                shown("%.1f", status.lagSeconds()),
                shown("%,d", status.sourceBacklogBytes()),
                shown("%,d", status.pendingRows()));
        for (SourceStatus source : status.sources()) {
            System.out.printf(
                    "Source    %s is %s: captured %d of %s, %s s and %s bytes behind%n",
                    source.name().isEmpty() ? "(first)" : source.name(),
                    source.state(),
                    source.capturedPosition(),
                    shown("%d", source.sourcePosition()),
                    shown("%.1f", source.lagSeconds()),
                    shown("%,d", source.backlogBytes()));
        }
        if (status.storeBytes() != null) {
            System.out.printf(
                    "Store     %s objects, %s bytes%n",
                    shown("%,d", status.storeObjects()), shown("%,d", status.storeBytes()));
        }
        System.out.println();
        for (NodeStatus node : status.nodes()) {
            System.out.printf(
                    "%-10s %-9s %s:%d%s%n",
                    node.name(),
                    state(node),
                    node.host(),
                    node.port(),
                    node.pid() == null ? "" : "  pid " + node.pid());
        }
    }

    private static String state(NodeStatus node) {
        if (!node.up()) {
            return node.pid() == null ? "down" : "silent";
        }
        if (!node.serving()) {
            return "starting";
        }
        return node.leader() ? "leads" : "serves";
    }

    private static String shown(String format, @Nullable Number value) {
        return value == null ? "unknown" : String.format(Locale.ROOT, format, value);
    }
}
