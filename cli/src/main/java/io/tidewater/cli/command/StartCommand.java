package io.tidewater.cli.command;

import io.tidewater.base.ClusterStatus.NodeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "start",
        description =
                "Starts one node that is down, whether its data is intact, old, empty or gone. Returns when it serves, or has named the same obstacle for 20 s.",
        footer = {"%nExample:", "  tidewater start store-2"})
public final class StartCommand implements Runnable {
    @Mixin
    DirOption folder = new DirOption();

    @Parameters(paramLabel = "NODE", description = "Its name in the cluster's file, such as query-1.")
    String name = "";

    /** Passed on to {@link NodeCommand#acceptDataLoss}, which says why it is off and when to give it. */
    @Option(names = "--accept-data-loss", description = "Lets this node take the lead although it may be behind.")
    boolean acceptDataLoss;

    @Override
    public void run() {
        NodeStatus node = folder.open().start(name, acceptDataLoss);
        System.out.println(
                node.serving()
                        ? name + " serves."
                        : name + " runs, and does not serve yet. " + String.join(" ", node.problems()));
    }
}
