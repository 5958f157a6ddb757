package io.tidewater.companion.server;

import io.tidewater.pgsql.PgException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The socket on which one database asks for the mirror's rows. It needs no password: only the thread that waits for a
 * statement of that database answers, and with that statement's own {@link Scans}.
 */
final class ScanPort implements AutoCloseable {
    private final Path socket;
    private final Selector selector;
    private final ServerSocketChannel listener;
    private final List<ScanConnection> connections = new ArrayList<>();
    private Scans scans = Scans.NONE;
    private @Nullable RuntimeException failure;

    ScanPort(Path socket, Selector selector) throws IOException {
        this.socket = socket;
        this.selector = selector;
        listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(socket));
        Files.getFileAttributeView(socket, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                .setOwner(Files.getOwner(socket.getParent()));
        listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    }

    /** If a scan fails, so does the statement and with the same error, whatever PostgreSQL has made of that. */
    <T> T during(Scans of, Supplier<T> statement) {
        scans = of;
        try {
            T result = statement.get();
            if (failure != null) {
                throw failure;
            }
            return result;
        } catch (PgException e) {
            throw failure != null ? failure : e;
        } finally {
            scans = Scans.NONE;
            failure = null;
            connections.forEach(ScanConnection::closeCursors);
        }
    }

    void serve() throws IOException {
        SocketChannel accepted = listener.accept();
        if (accepted != null) {
            connections.add(new ScanConnection(
                    new Wire(accepted, selector, true), e -> failure = failure != null ? failure : e));
        }
        for (ScanConnection connection : List.copyOf(connections)) {
            try {
                connection.serve(scans);
            } catch (IOException _) {
                connections.remove(connection);
                connection.close();
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (ScanConnection connection : connections) {
            connection.close();
        }
        listener.close();
        Files.deleteIfExists(socket);
    }
}
