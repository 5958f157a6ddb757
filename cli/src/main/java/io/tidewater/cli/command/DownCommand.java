package io.tidewater.cli.command;

import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cli.cluster.PostgresMirror;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops the nodes. Data stays.")
public final class DownCommand implements Runnable {
    @Mixin
    DirOption folder = new DirOption();

    @Override
    public void run() {
        LocalCluster cluster = folder.open();
        System.out.printf("Stopped %d nodes. Their data stays in %s.%n", cluster.down(), cluster.dir());
        cluster.runByOthers()
                .forEach(node -> System.out.printf(
                        "%s still runs, as process %d on %s. `tidewater node` started it, so stop it there.%n",
                        node.name(), node.pid(), node.host()));
        if (PostgresMirror.isUsedBy(cluster.config())) {
            System.out.println(PostgresMirror.slotWarning(cluster.config()));
        }
    }
}
