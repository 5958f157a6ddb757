package io.tidewater.pgwire.server;

import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link PgServer} listens.
 *
 * @param address with port 0 for any free port
 * @param tls offered to all clients and required of those that are not on loopback; null for none
 */
public record ServerOptions(
        InetSocketAddress address, @Nullable SSLContext tls, int maxConnections) {
    public static ServerOptions on(String host, int port) {
        return new ServerOptions(new InetSocketAddress(host, port), null, 2000);
    }

    public ServerOptions withTls(@Nullable SSLContext context) {
        return new ServerOptions(address, context, maxConnections);
    }

    public ServerOptions withMaxConnections(int limit) {
        return new ServerOptions(address, tls, limit);
    }
}
