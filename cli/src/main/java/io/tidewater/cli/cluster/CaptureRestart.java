package io.tidewater.cli.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps capture nodes down for one piece of work, and starts them again even if that fails or the command is interrupted. */
final class CaptureRestart {
    private final LocalCluster cluster;
    private final List<String> names;
    private final Map<String, Process> started = new LinkedHashMap<>();
    private boolean launched;

    /** @param names of nodes that this folder runs */
    CaptureRestart(LocalCluster cluster, List<String> names) {
        this.cluster = cluster;
        this.names = names;
    }

    void around(Runnable work) {
        cluster.requireMayStop(names);
        Runtime.getRuntime().addShutdownHook(new Thread(this::launch, "capture-restart"));
        try {
            stop();
            work.run();
        } finally {
            launch();
        }
    }

    /** A node counts as starting for as long as the store is silent. */
    void awaitStart() {
        if (!started.isEmpty()) {
            ChoiceInForce.requireStore(cluster.config());
        }
        started.forEach(cluster::awaitStart);
    }

    private synchronized void stop() {
        if (launched) {
            return; // The command is ending.
        }
        for (String name : names) {
            System.out.printf("Stopping %s. If this command is killed, `tidewater up` starts it again.%n", name);
            cluster.stop(name);
        }
    }

    private synchronized void launch() {
        if (launched) {
            return;
        }
        launched = true;
        for (String name : names) {
            if (cluster.process(name).isEmpty()) {
                started.put(name, cluster.launch(name));
                System.out.printf("Restarting %s with the file's choice of tables and columns.%n", name);
            }
        }
    }
}
