package io.tidewater.cli.command;

import io.tidewater.chaos.fault.Namespaces;
import io.tidewater.chaos.fault.Network;
import io.tidewater.cli.Main;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Moves a command into namespaces of its own, where it may drop packets and mount disks. */
final class IsolateOption {
    /**
     * Adds cuts, power losses and full or slow disks to the faults; how many more bugs that finds was not measured. Off
     * because it needs root. Turn it on wherever you have root. See journal/chaos.md.
     */
    @Option(
            names = "--isolate",
            description = "Runs in network and mount namespaces of its own, for network and disk faults. Needs root.")
    boolean wanted;

    @Spec(Spec.Target.MIXEE)
    @Nullable
    CommandSpec command;

    boolean mustRerun() {
        return wanted && !Namespaces.arePrivate();
    }

    int rerun() throws IOException {
        return Namespaces.rerun(
                Main.class,
                Objects.requireNonNull(command)
                        .root()
                        .commandLine()
                        .getParseResult()
                        .originalArgs());
    }

    Optional<Network> network() {
        return wanted ? Optional.of(new Network()) : Optional.empty();
    }
}
