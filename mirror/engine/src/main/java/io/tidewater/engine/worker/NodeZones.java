package io.tidewater.engine.worker;

import io.tidewater.engine.worker.WorkerProtocol.Need;
import io.tidewater.pgsql.codec.ZoneDatabase;

/** How a worker learns the source's time zones from its node. */
final class NodeZones {
    private NodeZones() {}

    static String fetch(LinkPool node, String digest) {
        return node.call(link -> {
            link.writeChoice(Need.ZONES).writeString(digest).flush();
            return link.readString();
        });
    }

    static void send(Link link) {
        link.writeString(ZoneDatabase.withDigest(link.readString()).packed());
    }
}
