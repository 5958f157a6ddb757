package io.tidewater.follow.agree;

import io.tidewater.base.NodeSpec;
import io.tidewater.base.Threads;
import io.tidewater.base.UserError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A query node's peer port. It takes only callers with a certificate of this cluster, on loopback too. */
final class PeerServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);
    private static final int HANDSHAKE_MILLIS = 5000;

    /** A paused process shows that it lives by accepting connections, until its peers' attempts have filled this queue. */
    private static final int BACKLOG = 4096;

    private final PeerTls tls;
    private final ServerSocket listener;
    private final Set<Socket> connections = ConcurrentHashMap.newKeySet();
    private final Map<Integer, PeerPort.Service> services = new ConcurrentHashMap<>();

    PeerServer(NodeSpec node, PeerTls tls) {
        this.tls = tls;
        try {
            listener = new ServerSocket();
            listener.bind(new InetSocketAddress(node.host(), node.peerPort()), BACKLOG);
        } catch (IOException e) {
            throw new UserError(
                    "Cannot listen on %s:%d: %s".formatted(node.host(), node.peerPort(), e.getMessage()), e);
        }
    }

    /** The IP address and port that it holds. */
    InetSocketAddress address() {
        return new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());
    }

    void offer(int greeting, PeerPort.Service service) {
        services.put(greeting, service);
    }

    void serve(UnaryOperator<Note> answer, PeerLinks links) {
        Thread.ofPlatform().name("peers").daemon().start(() -> {
            while (!listener.isClosed()) {
                try {
                    Socket socket = listener.accept();
                    connections.add(socket);
                    if (listener.isClosed()) {
                        // It came as the others were being dropped.
                        drop(socket);
                        return;
                    }
                    // A caller gets a platform thread only once it has shown its certificate.
                    Thread.startVirtualThread(() -> admit(socket, answer, links));
                } catch (IOException e) {
                    LOG.debug("Cannot accept a peer", e);
                }
            }
        });
    }

    @Override
    public void close() {
        try {
            listener.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        connections.forEach(this::drop);
    }

    private void admit(Socket socket, UnaryOperator<Note> answer, PeerLinks links) {
        try {
            SSLSocket secured = tls.accept(socket);
            var stream = new NoteStream(secured);
            socket.setSoTimeout(HANDSHAKE_MILLIS);
            secured.startHandshake();
            socket.setSoTimeout(0);
            Thread.ofPlatform()
                    .name("answer-peer")
                    .uncaughtExceptionHandler(Threads::taskFailed)
                    .daemon()
                    .start(() -> converse(socket, stream, answer, links));
        } catch (IOException e) {
            LOG.debug("Refused a caller from {}", socket.getRemoteSocketAddress(), e);
            drop(socket);
        }
    }

    private void converse(Socket socket, NoteStream stream, UnaryOperator<Note> answer, PeerLinks links) {
        try {
            if (stream.divert(services)) {
                return;
            }
            Note request = stream.read();
            links.prepare(request.from());
            while (true) {
                stream.write(answer.apply(request));
                request = stream.read();
            }
        } catch (IOException e) {
            LOG.debug("A peer has gone", e);
        } finally {
            drop(socket);
        }
    }

    private void drop(Socket socket) {
        connections.remove(socket);
        try {
            socket.close();
        } catch (IOException e) {
            LOG.debug("Cannot close a peer's connection", e);
        }
    }
}
