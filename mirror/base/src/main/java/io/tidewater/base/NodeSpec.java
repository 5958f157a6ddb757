package io.tidewater.base;

import java.nio.file.Path;
import java.util.stream.IntStream;

/** One process of a cluster. It owns {@link #PORTS} ports, from {@code port}, on which clients reach it. */
public record NodeSpec(String name, Role role, String host, int port, Path dataDir) {
    public static final int PORTS = 4;
    public static final int PEER_PORT_OFFSET = 1;

    /** Consensus among store nodes, or among source nodes; agreement among query nodes. */
    public int peerPort() {
        return port + PEER_PORT_OFFSET;
    }

    /** The other ports of the node that has this peer port. */
    public static IntStream portsBesidePeerPort(int peerPort) {
        return IntStream.range(peerPort - 1, peerPort - 1 + PORTS).filter(port -> port != peerPort);
    }

    /** Health, metrics and the status page. */
    public int adminPort() {
        return port + 2;
    }

    /** Object bytes between store nodes; the Iceberg catalog on query nodes. */
    public int extraPort() {
        return port + 3;
    }

    public String address() {
        return host + ":" + port;
    }
}
