package io.tidewater.iceberg;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.NodeContext;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.ReadSigner;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.scan.ReadException;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.NewestAccess;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.SuspectObjects;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The read-only Iceberg REST catalog, and the files that it names, on one port of a query node. */
public final class CatalogServer {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogServer.class);
    private static final int MAX_BODY_BYTES = 64 << 10;

    private interface Refuser {
        void refuse(HttpExchange exchange, Refusal refusal) throws IOException;
    }

    private CatalogServer() {}

    /** Runs on a server that is already bound, until that is stopped.
     *
     * @param applied the state that a read of the target tables would see now
     */
    public static void start(
            HttpServer server,
            NodeContext context,
            S3ObjectStore store,
            Supplier<MirrorState> applied,
            NewestAccess access) {
        LongConsumer lender = CatalogServer::chargeHeap;
        long heap = Runtime.getRuntime().maxMemory();
        var visits = new Visits(Visits.Patience.DEFAULT, new Allowance(heap / 8, lender));
        start(server, context, store, store.readSigner(), applied, access, visits, new Rewrites(heap, lender));
    }

    static void start(
            HttpServer server,
            NodeContext context,
            ObjectStore store,
            ReadSigner signer,
            Supplier<MirrorState> applied,
            NewestAccess access,
            Visits visits,
            Rewrites rewrites) {
        var versions = new Versions(context, store, applied, rewrites);
        var readers = new Readers(context.config(), new AccessStore(store, context), access);
        var connections = new Connections(context, readers, versions);
        var rest = new RestApi(readers, versions, connections);
        var files = new FileGateway(context, store, versions, connections, readers);
        var signing = new RemoteSigning(files, store, signer);
        var suspects = new SuspectObjects(context.environment(), store);
        server.createContext(
                "/",
                exchange -> serve(
                        exchange,
                        RemoteSigning.isAsked(exchange) ? signing::handle : readOnly(rest::handle),
                        RestApi::refuse,
                        suspects));
        server.createContext(
                "/" + Versions.BUCKET,
                exchange -> serve(exchange, readOnly(files::handle), FileGateway::refuse, suspects));
        server.setExecutor(visits);
        server.start();
    }

    static boolean isHead(HttpExchange exchange) {
        return exchange.getRequestMethod().equals("HEAD");
    }

    /** Empty if it is absent. */
    static String header(HttpExchange exchange, String name) {
        return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
    }

    static void send(HttpExchange exchange, int status, String contentType, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", contentType);
        Visits.current().awaitClient();
        exchange.sendResponseHeaders(status, isHead(exchange) ? -1 : body.length);
        if (!isHead(exchange)) {
            Visits.current().reply(exchange.getResponseBody(), body);
        }
    }

    private static HttpHandler readOnly(HttpHandler handler) {
        return exchange -> {
            if (!isHead(exchange) && !exchange.getRequestMethod().equals("GET")) {
                throw new Refusal(
                        HttpURLConnection.HTTP_FORBIDDEN,
                        "ForbiddenException",
                        "The mirror is read-only. Write to the source.");
            }
            handler.handle(exchange);
        };
    }

    private static void serve(HttpExchange exchange, HttpHandler handler, Refuser refuser, SuspectObjects suspects)
            throws IOException {
        try (exchange) {
            exchange.setStreams(
                    new ByteArrayInputStream(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES)), null);
            Visits.current().work();
            try {
                handler.handle(exchange);
            } catch (Refusal refusal) {
                refuser.refuse(exchange, refusal);
            } catch (StoreException | ReadException e) {
                suspects.report(e);
                refuser.refuse(exchange, unavailable(String.valueOf(e.getMessage())));
            } catch (RejectedExecutionException _) {
                refuser.refuse(exchange, unavailable("This node is stopping."));
            } catch (RuntimeException e) {
                suspects.report(e);
                LOG.error("The catalog failed on {}.", exchange.getRequestURI().getRawPath(), e);
                refuser.refuse(
                        exchange, new Refusal(HttpURLConnection.HTTP_INTERNAL_ERROR, "InternalError", e.toString()));
            }
        }
    }

    private static Refusal unavailable(String why) {
        return new Refusal(HttpURLConnection.HTTP_UNAVAILABLE, "ServiceUnavailable", why);
    }

    private static void chargeHeap(long bytes) {
        if (bytes <= 0) {
            MemoryAccount.CLIENTS.giveBack(-bytes);
        } else if (!MemoryAccount.CLIENTS.tryTake(bytes)) {
            throw new Refusal(
                    HttpURLConnection.HTTP_UNAVAILABLE, "SlowDown", "This node has no memory to spare. Try again.");
        }
    }
}
