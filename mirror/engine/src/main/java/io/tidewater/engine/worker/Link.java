package io.tidewater.engine.worker;

import io.tidewater.engine.duckdb.SharedChunks;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A connection between a node and its worker, on which they take turns. Scanned rows bypass it, in memory that both map. */
public final class Link extends Wire implements AutoCloseable {
    /** The other process has gone. */
    public static final class Broken extends RuntimeException {
        private static final long serialVersionUID = 1;

        Broken(Exception cause) {
            super(cause);
        }
    }

    private static final int WAKE_MILLIS = 100;

    private final SocketChannel socket;
    private @Nullable SharedChunks chunks;

    private Link(SocketChannel socket) {
        super(socket, socket, ByteBuffer::allocateDirect);
        this.socket = socket;
    }

    static ServerSocketChannel listen(Path address) throws IOException {
        return ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(address), 1024);
    }

    static Link accept(ServerSocketChannel listener) {
        try {
            return new Link(listener.accept());
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    static Link connect(Path address) {
        try {
            return new Link(SocketChannel.open(UnixDomainSocketAddress.of(address)));
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    /** The worker's side makes it when first asked. */
    SharedChunks chunks() {
        try {
            chunks = chunks == null ? SharedChunks.create() : chunks;
            return chunks;
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    /** The node's side is told its name. */
    void adoptChunks(long worker, long[] name) {
        try {
            chunks = chunks == null ? SharedChunks.open(worker, name) : chunks;
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    /** Waits for the other side to speak, and now and then does something else. */
    void awaitInput(Runnable meanwhile) {
        try {
            try (Selector selector = Selector.open()) {
                socket.configureBlocking(false).register(selector, SelectionKey.OP_READ);
                do {
                    meanwhile.run();
                } while (selector.select(WAKE_MILLIS) == 0
                        && socket.isOpen()
                        && !Thread.currentThread().isInterrupted());
            }
            socket.configureBlocking(true);
        } catch (IOException e) {
            throw new Broken(e);
        }
    }

    @Override
    public void close() {
        if (chunks != null) {
            chunks.close();
            chunks = null;
        }
        try {
            socket.close();
        } catch (IOException e) {
            throw new Broken(e);
        }
    }
}
