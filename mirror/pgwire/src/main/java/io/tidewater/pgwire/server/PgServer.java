package io.tidewater.pgwire.server;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves PostgreSQL's protocol, version 3.0, with a thread and blocking I/O for each connection. */
public final class PgServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PgServer.class);
    private static final int MAX_UNAUTHENTICATED = 1000;

    /** Beyond this, logins start {@link #LOGIN_GAP} apart, so that a storm of handshakes cannot take all cores. */
    private static final int LOGINS_AT_ONCE = 64;

    private static final Duration LOGIN_GAP = Duration.ofMillis(3);
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(20);

    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(5);

    final ServerOptions options;
    final Backend backend;
    final Semaphore sessionSlots;
    final MemoryBudget memory = MemoryBudget.ofHeap();
    private final int maxConnections;
    final byte[] decoySecret = ScramVerifier.randomBytes(32);

    /** The connections that are logging in or have used a timeout. Visiting thousands of others would cost a tenth of a core. */
    final Set<Connection> watched = ConcurrentHashMap.newKeySet();

    private final ServerSocket listener;
    private final Map<Integer, Connection> connections = new ConcurrentHashMap<>();
    private final ExecutorService threads;
    private final Thread acceptor =
            Thread.ofPlatform().daemon().name("sql-accept").unstarted(this::accept);

    private volatile @Nullable PgException dismissal;

    private PgServer(ServerOptions options, Backend backend, ServerSocket listener) {
        this.options = options;
        this.backend = backend;
        this.listener = listener;
        this.threads = Executors.newThreadPerTaskExecutor(options.threads());
        this.maxConnections = Math.min(options.maxConnections(), memory.mostConnections());
        this.sessionSlots = new Semaphore(maxConnections);
    }

    /** @throws UncheckedIOException if the address is taken */
    public static PgServer start(ServerOptions options, Backend backend) {
        InetSocketAddress address = options.address();
        try {
            var listener = new ServerSocket(
                    address.getPort(), MAX_UNAUTHENTICATED, requireNonNull(address.getAddress(), "unknown host"));
            var server = new PgServer(options, backend, listener);
            server.acceptor.start();
            // Not a virtual thread: timeouts must fire even while busy statements hold every carrier.
            Thread.ofPlatform().daemon().name("sql-timeouts").start(server::watchDeadlines);
            return server;
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot listen on %s:%d: %s".formatted(address.getHostString(), address.getPort(), e.getMessage()),
                    e);
        }
    }

    public int port() {
        return listener.getLocalPort();
    }

    /** The clients that have a session now. */
    public List<Client> clients() {
        return List.copyOf(connected().toList());
    }

    /** Returns whether the key is that of a session here. */
    @CanIgnoreReturnValue
    public boolean cancel(CancelKey key) {
        Connection target = connections.get(key.processId());
        return target != null && target.cancel(key.secret());
    }

    /** Refuses logins from now on, and ends each session as soon as it is between transactions. Both are told the reason. */
    public void dismissClients(PgException reason) {
        dismissal = reason;
        connected().forEach(ConnectedClient::endIfResting);
    }

    /** Undoes {@link #dismissClients}, unless the server is stopping. */
    public void admitClients() {
        dismissal = null;
    }

    /** Drops the connections whose statement or open transaction began after that {@link System#nanoTime}. */
    public void endTransactionsSince(long nanos) {
        connected().filter(client -> client.isBusySince(nanos)).forEach(Client::terminate);
    }

    /** Closes the port, dismisses the clients, and waits for the last of them for at most so long. */
    public void drain(Duration patience) {
        if (!stop(connection -> connection.client().ifPresent(ConnectedClient::endIfResting), patience)) {
            LOG.info("{} SQL sessions are still busy, and will be ended.", connections.size());
        }
    }

    /** Why sessions must end, if they must. */
    Optional<PgException> dismissal() {
        return listener.isClosed()
                ? Optional.of(new PgException(
                        SqlState.ADMIN_SHUTDOWN, "terminating connection because the server is stopping"))
                : Optional.ofNullable(dismissal);
    }

    private Stream<ConnectedClient> connected() {
        return connections.values().stream().flatMap(it -> it.client().stream());
    }

    private void accept() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                int loggingIn = connections.size() - maxConnections + sessionSlots.availablePermits();
                if (loggingIn >= MAX_UNAUTHENTICATED) {
                    socket.close();
                    continue;
                }
                if (loggingIn > LOGINS_AT_ONCE) {
                    LockSupport.parkNanos(LOGIN_GAP.toNanos());
                }
                // Behind a balancer, an id is presented to other nodes too, where it must not name a stranger.
                int processId;
                do {
                    processId = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
                } while (connections.containsKey(processId));
                serve(processId, new Connection(this, socket, processId));
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    LOG.warn("Cannot accept a SQL connection: {}", e.getMessage());
                    LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
                }
            }
        }
    }

    private void serve(int processId, Connection connection) {
        connections.put(processId, connection);
        watched.add(connection);
        Runnable forget = () -> {
            connections.remove(processId);
            watched.remove(connection);
        };
        try {
            threads.execute(() -> {
                try {
                    connection.run();
                } finally {
                    forget.run();
                }
            });
        } catch (OutOfMemoryError e) {
            LOG.warn("Refused a SQL connection: {}", e.getMessage());
            forget.run();
            connection.refuse("the server cannot start a thread for another connection");
        }
    }

    private void watchDeadlines() {
        while (!threads.isTerminated()) {
            LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
            long now = System.nanoTime();
            watched.forEach(connection -> connection.checkDeadline(now));
        }
    }

    /** Drops every connection, and waits a while for the sessions to close. */
    @Override
    public void close() {
        if (!stop(Connection::terminate, CLOSE_PATIENCE)) {
            LOG.warn("{} SQL sessions did not end when asked to", connections.size());
        }
    }

    /** Returns whether all connections have ended. */
    private boolean stop(Consumer<Connection> end, Duration patience) {
        try {
            listener.close();
            acceptor.join();
            connections.values().forEach(end);
            threads.shutdown();
            return threads.awaitTermination(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
