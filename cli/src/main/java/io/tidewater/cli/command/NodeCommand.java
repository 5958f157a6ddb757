package io.tidewater.cli.command;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ConfigFile;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.UserError;
import io.tidewater.cli.cluster.JavaOptions;
import io.tidewater.cli.node.NodeHost;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Runs one node in the foreground, for systemd or another supervisor.",
        footer = {
            "%nExamples:",
            "  tidewater node query-1 --config .tidewater/cluster.conf",
            "  tidewater node extra-1 --config cluster.conf --role query --address 10.0.0.7:5432 --folder /var/cache/tw"
        })
public final class NodeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NODE", description = "Its name, such as query-1.")
    String name = "";

    @Option(
            names = "--config",
            paramLabel = "FILE",
            required = true,
            description = "The cluster's file, as `up` writes it.")
    Path file = Path.of("");

    /**
     * Brings back a group that has lost too many disks to prove that it holds every commit; there is no gain to
     * measure. Off because it can lose acknowledged commits. Give it once, when the other disks are gone for good. See
     * journal/old-and-empty-disks.md.
     */
    @Option(names = "--accept-data-loss", description = "Lets this node take the lead although it may be behind.")
    boolean acceptDataLoss;

    @ArgGroup(exclusive = false)
    @Nullable
    JoinOptions join;

    @Option(names = "--print-java-options", hidden = true)
    boolean printJavaOptions;

    @Override
    public Integer call() {
        ClusterConfig listed = ConfigFile.read(file);
        ClusterConfig config = join == null ? listed : join.addTo(listed, name);
        NodeSpec node = config.node(name);
        if (printJavaOptions) {
            JavaOptions.of(config, node).forEach(System.out::println);
        } else {
            NodeHost.run(
                    new NodeContext(
                            config,
                            node,
                            acceptDataLoss,
                            Environment.SYSTEM,
                            new Metrics(Environment.SYSTEM),
                            () -> listedNow(listed)),
                    join != null);
        }
        return 0;
    }

    private List<NodeSpec> listedNow(ClusterConfig atStart) {
        try {
            return ConfigFile.read(file).nodes();
        } catch (UserError _) {
            return atStart.nodes(); // Someone is editing the file, or has moved it.
        }
    }
}
