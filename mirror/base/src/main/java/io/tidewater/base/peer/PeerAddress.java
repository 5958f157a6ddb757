package io.tidewater.base.peer;

import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import java.nio.file.Path;

/** @param port the peer port */
public record PeerAddress(String name, String host, int port) {
    public static PeerAddress of(NodeSpec node) {
        return new PeerAddress(node.name(), node.host(), node.peerPort());
    }

    /** Its folder is not known. */
    public NodeSpec node() {
        return new NodeSpec(name, Role.QUERY, host, port - NodeSpec.PEER_PORT_OFFSET, Path.of(""));
    }
}
