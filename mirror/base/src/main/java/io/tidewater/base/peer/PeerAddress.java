package io.tidewater.base.peer;

import io.tidewater.base.NodeSpec;

/** @param port the peer port */
public record PeerAddress(String name, String host, int port) {
    public static PeerAddress of(NodeSpec node) {
        return new PeerAddress(node.name(), node.host(), node.peerPort());
    }
}
