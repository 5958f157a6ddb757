package io.tidewater.cli.command;

import io.tidewater.cli.cluster.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The folder that every local command works on. */
final class DirOption {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "The cluster's configuration, data and logs (default: .tidewater).")
    Path dir = Path.of(".tidewater");

    LocalCluster open() {
        return LocalCluster.open(dir);
    }
}
