package io.tidewater.postgres.connection;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.base.Environment;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.util.HostSpec;

/** One connection, which throws {@link DatabaseException}. In its SQL, {@code @mirror@} is the mirror's name. */
public final class SourceConnection implements AutoCloseable {
    private static final Duration SIGN_OF_LIFE_INTERVAL = Duration.ofSeconds(1);

    /** Reads the current row. */
    public interface RowMapper<T> {
        T map(ResultSet row) throws SQLException;
    }

    private final Connection connection;
    private final String mirrorName;
    private final Environment environment;
    private volatile boolean closed;

    SourceConnection(Connection connection, String mirrorName, Environment environment) throws SQLException {
        this.environment = environment;
        DriverSocket.probeWhenSilent(connection);
        this.connection = connection;
        this.mirrorName = mirrorName;
    }

    public Environment environment() {
        return environment;
    }

    /** Runs statements that may hold users' names, exactly as they are. */
    public void run(String sql) {
        try (var statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(sql);
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }

    /** Keeps the server from ending a transaction that waits for work elsewhere, until this is closed or the process freezes. */
    public void keepAlive() {
        Thread.ofPlatform().daemon().name("postgres-keep-alive").start(() -> {
            while (!closed) {
                try {
                    run("SELECT");
                } catch (DatabaseException _) {
                    // The connection's owner gets that failure too, or is about to roll back its own.
                }
                Environment.SYSTEM.sleep(SIGN_OF_LIFE_INTERVAL);
            }
        });
    }

    public boolean runsWithoutWarning(String sql) {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getWarnings() == null;
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }

    /** The one row of a query that may hold users' names. */
    public <T> T oneVerbatim(String sql, RowMapper<T> mapper) {
        try (var statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            ResultSet rows = statement.executeQuery(sql);
            checkState(rows.next(), "No row for %s", sql);
            return mapper.map(rows);
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }

    public void update(String sql, @Nullable Object... parameters) {
        query(sql, _ -> true, parameters);
    }

    public <T> List<T> query(String sql, RowMapper<T> mapper, @Nullable Object... parameters) {
        try (PreparedStatement statement = connection.prepareStatement(named(sql))) {
            for (int i = 0; i < parameters.length; i++) {
                statement.setObject(i + 1, parameters[i]);
            }
            List<T> results = new ArrayList<>();
            if (statement.execute()) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    results.add(mapper.map(rows));
                }
            }
            return results;
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }

    public <T> T one(String sql, RowMapper<T> mapper, @Nullable Object... parameters) {
        return query(sql, mapper, parameters).getFirst();
    }

    public boolean test(String sql, @Nullable Object... parameters) {
        return one(sql, row -> row.getBoolean(1), parameters);
    }

    public long number(String sql, @Nullable Object... parameters) {
        return one(sql, row -> row.getLong(1), parameters);
    }

    public String named(String sql) {
        return sql.replace("@mirror@", mirrorName);
    }

    public CopyManager copies() throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }

    /** Takes over reading a copy that this connection has begun. */
    public CopyStream inPieces(CopyOut copy) throws SQLException {
        return new CopyStream(DriverSocket.of(connection), copy);
    }

    /** Makes a call fail if the server sends nothing for so long. Zero means no limit. */
    void limitSilence(Duration patience) {
        try {
            connection.setNetworkTimeout(Runnable::run, Math.toIntExact(patience.toMillis()));
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }

    /** Has each call without such a limit watched. */
    void watchSilence(Duration period, WatchedSockets.Watch watch) throws SQLException {
        try {
            WatchedSockets.watch(DriverSocket.of(connection).getSocket(), period, watch);
        } catch (IOException e) {
            throw DriverSocket.lost(e);
        }
    }

    /** Which of the URL's hosts this is. */
    HostSpec host() throws SQLException {
        return connection.unwrap(BaseConnection.class).getQueryExecutor().getHostSpec();
    }

    boolean isClosed() {
        return closed;
    }

    /** Ends a wait of the server on this connection's behalf, which closing it would not. Any thread may call it. */
    public void cancelAndClose() {
        try {
            connection.unwrap(PGConnection.class).cancelQuery();
        } catch (SQLException _) {
            // Already closed.
        }
        close();
    }

    /** Any thread may call it, and a call that is blocked on this connection then fails. */
    @Override
    public void close() {
        closed = true;
        try {
            connection.abort(Runnable::run);
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }
}
