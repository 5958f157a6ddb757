package io.tidewater.follow.call;

import io.tidewater.base.Json;
import io.tidewater.base.peer.CallKind.Traffic;
import io.tidewater.base.peer.PeerAddress;
import io.tidewater.base.peer.Standing;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * What each end of a connection says first.
 *
 * @param others the peers that it is connected to. A node's file need not list those that were added after it started.
 */
record Introduction(PeerAddress self, Traffic traffic, Standing standing, List<PeerAddress> others) {
    static Introduction read(DataInputStream in) throws IOException {
        Frame frame = Frame.read(in);
        if (frame.type() != Frame.Type.INTRODUCTION) {
            throw frame.unexpected();
        }
        // One that cannot be read, as from a later release, only ends the connection.
        return Json.MAPPER.readValue(frame.body(), Introduction.class);
    }

    void write(DataOutputStream out) throws IOException {
        Frame.of(Frame.Type.INTRODUCTION, 0, Json.bytes(this)).write(out);
        out.flush();
    }
}
