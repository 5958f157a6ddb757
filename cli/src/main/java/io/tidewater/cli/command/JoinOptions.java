package io.tidewater.cli.command;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.ConfigFile;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** What a node needs to join with no line in the file. */
final class JoinOptions {
    private static final List<String> EVERY_ADDRESS = List.of("0.0.0.0", "::", "[::]");

    @Option(
            names = "--role",
            paramLabel = "query|apply",
            required = true,
            description = "Joins with no line in the file.")
    String role = "";

    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            required = true,
            description = "Where clients and other nodes reach it. It uses four ports from there.")
    String address = "";

    @Option(names = "--folder", paramLabel = "DIR", required = true, description = "For its caches.")
    Path folder = Path.of("");

    /** The cluster as if the file had the node's line. */
    ClusterConfig addTo(ClusterConfig config, String name) {
        Role chosen = Stream.of(Role.QUERY, Role.APPLY)
                .filter(known -> known.toString().equals(role))
                .findFirst()
                .orElseThrow(() -> new UserError(
                        "--role is query or apply, not '%s'. Other nodes need a line in the file.".formatted(role)));
        NodeSpec node = ConfigFile.node(
                        name, chosen, address, folder.toAbsolutePath().normalize())
                .orElseThrow(() -> new UserError(
                        "Give a name of letters, digits, - and _, and --address as HOST:PORT, not '%s' and '%s'."
                                .formatted(name, address)));
        if (EVERY_ADDRESS.contains(node.host())) {
            throw new UserError("Other nodes cannot call %s. Give --address this machine's name or address."
                    .formatted(node.host()));
        }
        if (config.nodes().stream().anyMatch(listed -> listed.name().equals(name))) {
            throw new UserError(
                    "The file has a line for %s. Leave out --role, --address and --folder, or choose another name."
                            .formatted(name));
        }
        ClusterConfig joined = config.withOthers(List.of(node));
        if (ClusterTls.isRequired(joined) != ClusterTls.isRequired(config)) {
            throw new UserError(
                    "A node on %s needs TLS, which this cluster does not use, since its file names only loopback. Set tls.cluster = always, and restart all nodes."
                            .formatted(node.host()));
        }
        return joined;
    }
}
