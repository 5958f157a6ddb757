package io.tidewater.follow.agree;

import io.tidewater.base.ClusterTls;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeFolder;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.peer.PeerAddress;
import io.tidewater.objects.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;

/** This process among its peers. It must stay open for as long as the process answers reads, since the port is a claim. */
public final class PeerPort implements AutoCloseable {
    /** Answers one connection that is not for agreement. */
    public interface Service {
        void answer(InputStream in, OutputStream out) throws IOException;
    }

    private static final int PATIENCE_MILLIS = 1000;

    private final PeerTls tls;
    private final PeerServer server;
    private final PeerLinks links;
    private final Member self;

    public PeerPort(NodeContext context, ObjectStore store) {
        NodeSpec node = context.self();
        tls = new PeerTls(ClusterTls.forHost(context.config(), node.host()).context(), context.config(), store);
        server = new PeerServer(node, tls);
        server.offer(PeerTls.GREETING, tls::answer);
        links = new PeerLinks(tls);
        self = new Member(
                node.name(),
                context.environment().newId(),
                node.host(),
                node.peerPort(),
                NodeFolder.claims(node, server.address()));
    }

    /** For a short exchange with another node's {@link Service}. Each wait on it fails after a second. */
    public static Socket connect(NodeSpec peer, SSLContext tls) throws IOException {
        return connect(PeerAddress.of(peer), tls);
    }

    public static Socket connect(PeerAddress peer, SSLContext tls) throws IOException {
        Socket socket = tls.getSocketFactory().createSocket();
        try {
            socket.connect(new InetSocketAddress(peer.host(), peer.port()), PATIENCE_MILLIS);
            socket.setSoTimeout(PATIENCE_MILLIS);
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    public Member self() {
        return self;
    }

    public PeerTls tls() {
        return tls;
    }

    public Peers peers() {
        return links;
    }

    /** @param greeting the first byte of the service's connections, from 128 up */
    public void offer(int greeting, Service service) {
        server.offer(greeting, service);
    }

    public void serve(UnaryOperator<Note> answer) {
        server.serve(answer, links);
    }

    @Override
    public void close() {
        server.close();
        links.close();
    }
}
