package io.tidewater.bench;

import io.tidewater.bench.kestrel.Micros;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** The few JDBC steps that every client here takes. */
public final class Sql {
    private Sql() {}

    public static void run(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Times come back as microseconds, and integers as longs, so that rows can be compared with the model's. */
    public static List<List<Object>> rows(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) {
                statement.setObject(i + 1, parameters[i]);
            }
            try (ResultSet result = statement.executeQuery()) {
                List<List<Object>> rows = new ArrayList<>();
                int columns = result.getMetaData().getColumnCount();
                while (result.next()) {
                    List<Object> row = new ArrayList<>(columns);
                    for (int column = 1; column <= columns; column++) {
                        row.add(
                                switch (result.getObject(column)) {
                                    case null -> "NULL";
                                    case Timestamp time -> Micros.of(time.toInstant());
                                    case Integer number -> number.longValue();
                                    case Object other -> other;
                                });
                    }
                    rows.add(row);
                }
                return rows;
            }
        }
    }

    public static long number(Connection connection, String sql) throws SQLException {
        return Long.parseLong(rows(connection, sql).getFirst().getFirst().toString());
    }

    /** The position of the connection's last read of the mirror. */
    public static long position(Connection mirror) throws SQLException {
        return Long.parseLong(mirror.unwrap(PGConnection.class).getParameterStatus("tidewater.position"));
    }

    /** Options for a client that gives up on a silent node after {@code patience} and tries another. */
    public static Properties impatient(Duration patience) {
        Properties options = new Properties();
        options.setProperty("socketTimeout", Long.toString(patience.toSeconds()));
        options.setProperty("connectTimeout", Long.toString(patience.toSeconds()));
        options.setProperty("sslResponseTimeout", Long.toString(patience.toMillis() / 2));
        options.setProperty("prepareThreshold", "1");
        return options;
    }

    /** Whether the node is gone or has turned the client away, so that another may answer. */
    public static boolean isTheNodesFault(String sqlState) {
        return sqlState.startsWith("08") || sqlState.startsWith("57P");
    }

    public static void abandon(@Nullable Connection connection) {
        try {
            if (connection != null) {
                connection.abort(Runnable::run);
            }
        } catch (SQLException _) {
            // It is already broken.
        }
    }
}
