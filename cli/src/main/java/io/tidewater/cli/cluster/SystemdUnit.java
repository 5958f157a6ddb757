package io.tidewater.cli.cluster;

import io.tidewater.base.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The unit that the deployment guide installs. Commands start and stop no node of the cluster that it runs: systemd would
 * not restart one that they started, and would leave down one that they stopped.
 */
record SystemdUnit(Path file) {
    static final SystemdUnit INSTALLED = new SystemdUnit(Path.of("/etc/systemd/system/tidewater@.service"));

    private static final Pattern CONFIG = Pattern.compile("^ExecStart=.* --config (\\S+)", Pattern.MULTILINE);

    /** Throws with the {@code systemctl} command to use, if the unit runs that cluster and there are nodes to act on. */
    void refuse(String verb, Collection<String> nodes, Path configFile) {
        if (!nodes.isEmpty() && runs(configFile)) {
            throw new UserError(
                    "On this host, systemd starts and stops the nodes. Run `systemctl %s %s`. To change a setting, edit %s and restart them."
                            .formatted(
                                    verb,
                                    nodes.stream()
                                            .sorted()
                                            .map("tidewater@"::concat)
                                            .collect(Collectors.joining(" ")),
                                    configFile));
        }
    }

    private boolean runs(Path configFile) {
        try {
            Matcher config = CONFIG.matcher(Files.readString(file));
            return config.find() && Files.isSameFile(Path.of(config.group(1)), configFile);
        } catch (IOException _) {
            return false; // The unit is not installed, or its cluster is absent or another account's.
        }
    }
}
