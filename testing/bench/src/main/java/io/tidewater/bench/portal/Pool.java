package io.tidewater.bench.portal;

import io.tidewater.bench.Sql;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** An application's connections to one server, which requests get in the order of their arrival. */
public final class Pool implements AutoCloseable {
    /** The role that is under row security, and is told each query's viewer. */
    public static final String TENANTS_ROLE = "portal";

    /** @param nanos the time on the connection */
    public record Exchange(Reply reply, long nanos) {}

    public interface Connector {
        Connection connect(Properties options) throws SQLException;
    }

    private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
    private final Set<Connection> all = ConcurrentHashMap.newKeySet();
    private final Map<Thread, Thread> asking = new ConcurrentHashMap<>();
    private final Connector connector;
    private final boolean isSecured;
    private final Semaphore turns;
    private final Duration timeout;
    private volatile boolean closed;

    /** @param url for libpq, with a user */
    public Pool(URI url, int size, Duration timeout) throws SQLException {
        this(options -> logIn(url, options), url.getUserInfo().split(":", 2)[0].equals(TENANTS_ROLE), size, timeout);
    }

    /** @param isSecured whether the server is told each query's viewer */
    public Pool(Connector connector, boolean isSecured, int size, Duration timeout) throws SQLException {
        this.connector = connector;
        this.isSecured = isSecured;
        this.timeout = timeout;
        turns = new Semaphore(size, true);
        try {
            for (int i = 0; i < size; i++) {
                idle.push(connect());
            }
        } catch (SQLException e) {
            close();
            throw e;
        }
    }

    private static Connection logIn(URI url, Properties options) throws SQLException {
        String[] user = url.getUserInfo().split(":", 2);
        options.setProperty("user", user[0]);
        options.setProperty("password", user[user.length - 1]);
        return DriverManager.getConnection("jdbc:" + url.toString().replace(url.getRawUserInfo() + "@", ""), options);
    }

    /** @param due by {@link System#nanoTime}. A request that finds no connection within the time-out from then is not sent. */
    public Exchange ask(Request request, long due, boolean keepRows) {
        turns.acquireUninterruptibly();
        asking.put(Thread.currentThread(), Thread.currentThread());
        try {
            long start = System.nanoTime();
            Reply reply = start - due > timeout.toNanos()
                    ? new Reply.Failure(Reply.Failure.TIMEOUT, "no connection was free")
                    : onIdleConnection(request, keepRows);
            return new Exchange(reply, System.nanoTime() - start);
        } finally {
            asking.remove(Thread.currentThread());
            if (closed) {
                var _ = Thread.interrupted();
            }
            turns.release();
        }
    }

    public Reply ask(Request request) {
        return ask(request, System.nanoTime(), true).reply();
    }

    private Reply onIdleConnection(Request request, boolean keepRows) {
        Connection connection = closed ? null : idle.poll();
        try {
            connection = connection == null ? connect() : connection;
            Reply rows = send(connection, request, keepRows);
            idle.push(connection);
            return rows;
        } catch (SQLException e) {
            recover(connection);
            boolean late = "57014".equals(e.getSQLState()) || e.getCause() instanceof SocketTimeoutException;
            return new Reply.Failure(
                    late ? Reply.Failure.TIMEOUT : String.valueOf(e.getSQLState()), String.valueOf(e.getMessage()));
        }
    }

    private Connection connect() throws SQLException {
        if (closed) {
            throw new SQLException("The pool is closed.", "08003");
        }
        var options = new Properties();
        options.setProperty(
                "socketTimeout", Long.toString(timeout.plusSeconds(5).toSeconds()));
        Connection connection = connector.connect(options);
        all.add(connection);
        Sql.run(connection, "SET statement_timeout = " + timeout.toMillis());
        return connection;
    }

    private Reply send(Connection connection, Request request, boolean keepRows) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            if (isSecured) {
                statement.execute("BEGIN; SELECT set_config('app.tenant', '" + request.viewer() + "', true); "
                        + request.sql() + "\n; COMMIT");
                statement.getMoreResults();
                statement.getMoreResults();
            } else {
                statement.execute(request.sql());
            }
            List<Row> rows = new ArrayList<>();
            for (ResultSet result = statement.getResultSet(); keepRows && result.next(); ) {
                rows.add(Row.of(result));
            }
            String position = connection.unwrap(PGConnection.class).getParameterStatus("tidewater.position");
            return new Reply.Rows(
                    rows, position == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(position)));
        }
    }

    private void recover(@Nullable Connection connection) {
        try {
            if (connection != null && !closed) {
                // On a connection that has broken it fails at once.
                if (isSecured || connection.isClosed()) {
                    Sql.run(connection, "ROLLBACK");
                }
                idle.push(connection);
            }
        } catch (SQLException _) {
            all.remove(connection);
            Sql.abandon(connection);
        }
    }

    /** Also ends the queries that are running. */
    @Override
    public void close() {
        closed = true;
        // Closing a TLS connection waits for its reader and its peer. Interrupting a virtual thread closes its socket
        // at once.
        asking.keySet()
                .forEach(thread -> asking.computeIfPresent(thread, (_, running) -> {
                    running.interrupt();
                    return running;
                }));
        all.forEach(connection -> Thread.startVirtualThread(() -> Sql.abandon(connection)));
    }
}
