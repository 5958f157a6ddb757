package io.tidewater.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** What computes a session's queries over few rows. */
public enum QueryExecutor {
    JAVA("RESET tidewater.java_rows"),
    /** Or a shape, as for many rows. */
    DUCKDB("SET tidewater.java_rows = 0");

    /** The setting that does for all of a cluster's sessions what {@link #DUCKDB} does for one. */
    public static final String WITHOUT_JAVA = "query.java_rows=0";

    private final String choice;

    QueryExecutor(String choice) {
        this.choice = choice;
    }

    @CanIgnoreReturnValue
    public Connection chosenIn(Connection session) {
        try (Statement statement = session.createStatement()) {
            statement.execute(choice);
            return session;
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
