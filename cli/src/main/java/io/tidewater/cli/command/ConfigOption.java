package io.tidewater.cli.command;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ConfigFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cluster of a command that also works on clusters that span machines. */
final class ConfigOption {
    @Mixin
    DirOption folder = new DirOption();

    @Option(names = "--config", paramLabel = "FILE", description = "The cluster's file, in place of --dir.")
    @Nullable
    Path file;

    ClusterConfig read() {
        return file == null ? folder.open().config() : ConfigFile.read(file);
    }
}
