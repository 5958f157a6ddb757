package io.tidewater.cli.cluster;

import io.tidewater.base.NodeSpec;
import io.tidewater.base.PortClaims;
import io.tidewater.base.UserError;
import java.util.stream.IntStream;

/** Finds ports on loopback for a local cluster. */
final class Ports {
    static final String LOOPBACK = "127.0.0.1";
    static final int RANGE = PortClaims.CLUSTER_RANGE;

    private Ports() {}

    static int freeBase(int portsNeeded) {
        return PortClaims.claimLocal(portsNeeded)
                .orElseThrow(() -> new UserError(
                        "No range of %d ports is free. Choose one with --base-port.".formatted(portsNeeded)));
    }

    static void requireFree(NodeSpec node) {
        IntStream.range(node.port(), node.port() + NodeSpec.PORTS)
                .filter(port -> !PortClaims.isFree(node.host(), port))
                .findFirst()
                .ifPresent(port -> {
                    throw new UserError(
                            "Port %d, which %s needs, is taken. Stop what uses it, or give a new cluster another --base-port."
                                    .formatted(port, node.name()));
                });
    }

    static boolean isOnThisMachine(NodeSpec node) {
        return PortClaims.isFree(node.host(), 0);
    }
}
