package io.tidewater.pgwire.server;

import java.net.InetSocketAddress;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link PgServer} listens.
 *
 * @param address with port 0 for any free port
 * @param tls offered to all clients and required of those that are not on loopback; null for none
 * @param strayCancels gets the cancel requests that are for no session of this server
 */
public record ServerOptions(
        InetSocketAddress address,
        @Nullable SSLContext tls,
        int maxConnections,
        ThreadFactory threads,
        Consumer<CancelKey> strayCancels) {
    public static ServerOptions on(String host, int port) {
        return new ServerOptions(
                new InetSocketAddress(host, port),
                null,
                2000,
                Thread.ofVirtual().name("sql-", 1).factory(),
                _ -> {});
    }

    public ServerOptions withTls(@Nullable SSLContext context) {
        return new ServerOptions(address, context, maxConnections, threads, strayCancels);
    }

    public ServerOptions withMaxConnections(int limit) {
        return new ServerOptions(address, tls, limit, threads, strayCancels);
    }

    /** Runs each connection on a thread of this kind. Sessions that block in native code need platform threads. */
    public ServerOptions withThreads(ThreadFactory factory) {
        return new ServerOptions(address, tls, maxConnections, factory, strayCancels);
    }

    public ServerOptions withStrayCancels(Consumer<CancelKey> handler) {
        return new ServerOptions(address, tls, maxConnections, threads, handler);
    }
}
