package io.tidewater.cli.node;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.UserError;
import java.io.IOException;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Binds a node's HTTP ports. */
final class HttpPorts {
    static {
        // The JDK would hold 380 kB for each client that has yet to show a credential.
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", Integer.toString(32 << 10));
    }

    private HttpPorts() {}

    /** The server does not yet run. */
    static HttpServer bind(NodeSpec self, int port, @Nullable SSLContext tls) {
        var address = new InetSocketAddress(self.host(), port);
        try {
            if (tls == null) {
                return HttpServer.create(address, 0);
            }
            HttpsServer server = HttpsServer.create(address, 0);
            server.setHttpsConfigurator(new HttpsConfigurator(tls));
            return server;
        } catch (IOException e) {
            throw new UserError(
                    "%s cannot listen on %s:%d: %s".formatted(self.name(), self.host(), port, e.getMessage()), e);
        }
    }
}
