package io.tidewater.postgres.database;

import io.tidewater.base.UserError;
import io.tidewater.pgwire.SqlState;
import java.sql.SQLException;

/** PostgreSQL refused a request or could not be reached. */
public final class DatabaseException extends UserError {
    private final String state;

    public DatabaseException(SQLException cause) {
        super(
                "PostgreSQL: "
                        + String.valueOf(cause.getMessage()).lines().findFirst().orElse(""),
                cause);
        this.state = String.valueOf(cause.getSQLState());
    }

    /** Whether the request only lost a wait for a lock, so that it may be tried again. */
    public boolean isLockFailure() {
        return state.equals(SqlState.LOCK_NOT_AVAILABLE.code()) || state.equals(SqlState.DEADLOCK_DETECTED.code());
    }
}
