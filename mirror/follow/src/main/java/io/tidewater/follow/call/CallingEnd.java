package io.tidewater.follow.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.peer.PeerAddress;
import io.tidewater.base.peer.Standing;
import io.tidewater.follow.agree.PeerTls;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that this node has made to a peer. It carries any number of calls at once. */
final class CallingEnd implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CallingEnd.class);
    private static final int CONNECT_MILLIS = 1000;
    private static final int HANDSHAKE_MILLIS = 5000;

    private final Socket socket = new Socket();
    private final DataInputStream in;
    private final Introduction peer;
    private final FrameWriter writer;
    private final AtomicLong numbers = new AtomicLong();
    private final Map<Long, CompletableFuture<byte[]>> unanswered = new ConcurrentHashMap<>();
    private volatile boolean closed;

    CallingEnd(PeerAddress to, PeerTls tls, Introduction own) throws IOException {
        try {
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            socket.connect(new InetSocketAddress(to.host(), to.port()), CONNECT_MILLIS);
            socket.setSoTimeout(HANDSHAKE_MILLIS);
            Socket secured = tls.call(socket, to.host(), to.port());
            var out = new DataOutputStream(new BufferedOutputStream(secured.getOutputStream()));
            in = new DataInputStream(new BufferedInputStream(secured.getInputStream()));
            out.write(LinkedPeers.GREETING);
            own.write(out);
            peer = Introduction.read(in);
            if (!peer.self().name().equals(to.name())) {
                throw new IOException("%s answers at the address of %s".formatted(peer.self(), to));
            }
            socket.setSoTimeout(0);
            writer = new FrameWriter(out, to.name());
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    Introduction peer() {
        return peer;
    }

    CompletableFuture<byte[]> call(int code, byte[] request) {
        long number = numbers.incrementAndGet();
        var reply = new CompletableFuture<byte[]>() {
            @Override
            public boolean cancel(boolean interrupt) {
                if (unanswered.remove(number) != null) {
                    writer.send(Frame.of(Frame.Type.CANCEL, number));
                }
                return super.cancel(interrupt);
            }
        };
        unanswered.put(number, reply);
        writer.send(new Frame(Frame.Type.CALL, code, number, request));
        if (closed) {
            failUnanswered();
        }
        return reply;
    }

    void probe() {
        writer.send(Frame.of(Frame.Type.PROBE, 0));
    }

    /** Returns once the connection has ended. */
    void readReplies(Consumer<Standing> probed) {
        try {
            while (true) {
                Frame frame = Frame.read(in);
                writer.noteHeard();
                switch (frame.type()) {
                    case STANDING -> probed.accept(AnsweringEnd.standingIn(frame));
                    case REPLY -> end(frame.call(), reply -> reply.complete(frame.body()));
                    case FAILURE -> fail(frame.call(), new String(frame.body(), UTF_8));
                    case INTRODUCTION, PROBE, CALL, CANCEL -> throw frame.unexpected();
                }
            }
        } catch (IOException e) {
            LOG.debug("The connection to {} has ended", peer.self(), e);
        }
    }

    @Override
    public void close() {
        closed = true;
        writer.close();
        try {
            socket.close();
        } catch (IOException e) {
            LOG.debug("Cannot close the connection to {}", peer.self(), e);
        }
        failUnanswered();
    }

    private void failUnanswered() {
        unanswered.keySet().forEach(number -> fail(number, "the connection has ended"));
    }

    private void fail(long number, String reason) {
        end(
                number,
                reply -> reply.completeExceptionally(new IOException(
                        "A call to %s failed: %s".formatted(peer.self().name(), reason))));
    }

    private void end(long number, Consumer<CompletableFuture<byte[]>> how) {
        CompletableFuture<byte[]> reply = unanswered.remove(number);
        if (reply != null) {
            how.accept(reply);
        }
    }
}
