package io.tidewater.query.server;

import io.tidewater.base.ClusterTls;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.peer.PeerAddress;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.pgwire.server.CancelKey;
import io.tidewater.pgwire.server.PgServer;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cancel request has a connection of its own, which a load balancer may give to any node. This passes it to the others. */
public final class CancelRelay {
    private static final Logger LOG = LoggerFactory.getLogger(CancelRelay.class);
    private static final int GREETING = 0x90;

    /** Anyone may send such a request, and each costs every peer a handshake. */
    private final Semaphore underWay = new Semaphore(16);

    private final QueryPeers peers;
    private final SSLContext tls;
    private final Environment environment;

    public CancelRelay(NodeContext context, QueryPeers peers) {
        this.peers = peers;
        tls = ClusterTls.forClient(context.config()).context();
        environment = context.environment();
    }

    /** Takes the requests that peers pass on. They go no further. */
    public static void receive(PeerPort port, PgServer server) {
        port.offer(GREETING, (in, out) -> {
            var request = new DataInputStream(in);
            server.cancel(new CancelKey(request.readInt(), request.readInt()));
            out.close();
        });
    }

    /** Returns once the peers have acted, so that the request cannot hit the client's next statement. */
    public void pass(CancelKey key) {
        if (underWay.tryAcquire()) {
            try {
                environment.inParallel(peers.known(), peer -> send(peer, key));
            } finally {
                underWay.release();
            }
        }
    }

    private boolean send(PeerAddress peer, CancelKey key) {
        try (Socket socket = PeerPort.connect(peer, tls)) {
            var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            out.write(GREETING);
            out.writeInt(key.processId());
            out.writeInt(key.secret());
            out.flush();
            return socket.getInputStream().read() < 0;
        } catch (IOException e) {
            LOG.debug("Cannot pass a cancel request to {}", peer.name(), e);
            return false;
        }
    }
}
