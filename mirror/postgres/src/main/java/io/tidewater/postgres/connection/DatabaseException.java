package io.tidewater.postgres.connection;

import io.tidewater.base.UserError;
import io.tidewater.pgsql.SqlState;
import java.sql.SQLException;
import java.util.regex.Pattern;

/** PostgreSQL refused a request or could not be reached. */
public final class DatabaseException extends UserError {
    private static final String UNDEFINED_FILE = "58P01";
    private static final String CONFIGURATION_LIMIT_EXCEEDED = "53400";

    /** The connection, a conflict, resources, an object in use, an operator, and the operating system. */
    private static final Pattern CIRCUMSTANCES = Pattern.compile("(08|40|53|57|58)...|55(006|P03)|null");

    private final String state;

    public DatabaseException(SQLException cause) {
        super(
                "PostgreSQL: "
                        + String.valueOf(cause.getMessage()).lines().findFirst().orElse(""),
                cause);
        this.state = String.valueOf(cause.getSQLState());
    }

    /** Its first line, without the words before it that say only that it is an error. */
    public String serverMessage() {
        return String.valueOf(getMessage()).replaceFirst("^PostgreSQL: (ERROR: )?", "");
    }

    /** Whether it says nothing against the request itself, which may succeed once the server or the network is well. */
    public boolean isOfCircumstances() {
        return CIRCUMSTANCES.matcher(state).matches();
    }

    /** How a slot fails whose log is gone although PostgreSQL has not marked it as lost. */
    public boolean isMissingLog() {
        return state.equals(UNDEFINED_FILE);
    }

    /** Whether the database holds text that has no form in UTF-8, as most of its other encodings allow. */
    public boolean isUnconvertibleText() {
        return state.equals(SqlState.CHARACTER_NOT_IN_REPERTOIRE.code())
                || state.equals(SqlState.UNTRANSLATABLE_CHARACTER.code());
    }

    /** How sending a value in binary fails if a type within it has no such form. */
    public boolean isMissingFunction() {
        return state.equals(SqlState.UNDEFINED_FUNCTION.code());
    }

    public boolean isInFailedTransaction() {
        return state.equals(SqlState.IN_FAILED_SQL_TRANSACTION.code());
    }

    public boolean isOutOfSlots() {
        return state.equals(CONFIGURATION_LIMIT_EXCEEDED);
    }

    public boolean isRefusedPrivilege() {
        return state.equals(SqlState.INSUFFICIENT_PRIVILEGE.code());
    }

    /** Whether the request only lost a wait for a lock, so that it may be tried again. */
    public boolean isLockFailure() {
        return state.equals(SqlState.LOCK_NOT_AVAILABLE.code()) || state.equals(SqlState.DEADLOCK_DETECTED.code());
    }
}
