package io.tidewater.engine.spread;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitCodec;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;

/** Another query node, which is sent each share on a connection of its own to its peer port. */
public record PeerShares(NodeSpec node, SSLContext tls, Environment environment) implements ShareRunner {
    /** The first byte of such a connection. It changes with the form or meaning of a split. */
    public static final int GREETING = 0x80;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    @Override
    public ColumnTotals totals(Split share, Cancellation cancellation) {
        try (var socket = new Socket()) {
            var answer = CompletableFuture.supplyAsync(() -> ask(socket, share), environment.io());
            while (!environment.await(answer, CHECK_INTERVAL)) {
                cancellation.check();
            }
            return answer.join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The other end, once the greeting has been read. A failure only ends the connection, and the caller then meets it itself. */
    public static void answer(InputStream in, OutputStream out, ShareRunner local) throws IOException {
        try {
            write(
                    out,
                    local.totals(SplitCodec.decode(read(in)), Cancellation.NONE).encode());
        } catch (ReadException | LocalShares.NotLoadedException e) {
            throw new IOException("Cannot run a peer's share", e);
        }
    }

    private ColumnTotals ask(Socket socket, Split share) {
        try {
            socket.setTcpNoDelay(true);
            socket.connect(new InetSocketAddress(node.host(), node.peerPort()));
            Socket secured = tls.getSocketFactory().createSocket(socket, node.host(), node.peerPort(), true);
            var out = new BufferedOutputStream(secured.getOutputStream());
            out.write(GREETING);
            write(out, SplitCodec.encode(share));
            return ColumnTotals.decode(read(secured.getInputStream()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void write(OutputStream out, byte[] message) throws IOException {
        new DataOutputStream(out).writeInt(message.length);
        out.write(message);
        out.flush();
    }

    private static byte[] read(InputStream in) throws IOException {
        int length = new DataInputStream(in).readInt();
        byte[] message = in.readNBytes(length);
        if (message.length < length) {
            throw new EOFException("The peer hung up within a message");
        }
        return message;
    }
}
