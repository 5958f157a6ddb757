package io.tidewater.postgres.connection;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.sql.Connection;
import java.sql.SQLException;
import jdk.net.ExtendedSocketOptions;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.util.PSQLState;

/** A connection's socket, which the driver does not hand out. */
final class DriverSocket {
    private static final VarHandle FIELD = field();
    private static final int PROBE_SECONDS = 10;
    private static final int PROBES = 3;

    private DriverSocket() {}

    private static VarHandle field() {
        try {
            return MethodHandles.privateLookupIn(QueryExecutorBase.class, MethodHandles.lookup())
                    .findVarHandle(QueryExecutorBase.class, "pgStream", PGStream.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("The PostgreSQL driver has changed", e);
        }
    }

    static PGStream of(Connection connection) throws SQLException {
        return (PGStream) FIELD.get(
                (QueryExecutorBase) connection.unwrap(BaseConnection.class).getQueryExecutor());
    }

    /** Ends a wait without a time limit once the network has lost the connection. The system's own probes take hours. */
    static void probeWhenSilent(Connection connection) throws SQLException {
        try {
            of(connection)
                    .getSocket()
                    .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_SECONDS)
                    .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_SECONDS)
                    .setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBES);
        } catch (IOException e) {
            throw lost(e);
        }
    }

    static SQLException lost(IOException cause) {
        return new SQLException("The connection failed: " + cause, PSQLState.CONNECTION_FAILURE.getState(), cause);
    }
}
