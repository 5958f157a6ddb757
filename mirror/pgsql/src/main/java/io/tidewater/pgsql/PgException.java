package io.tidewater.pgsql;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An error that reaches the client as an ErrorResponse. Instances are immutable. */
public final class PgException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final SqlState state;
    private final String code;
    private final @Nullable String detail;
    private final @Nullable String hint;
    private final @Nullable String context;
    private final int position;

    public PgException(SqlState state, String message) {
        this(state, message, null);
    }

    public PgException(SqlState state, String message, @Nullable Throwable cause) {
        this(state, state.code(), message, null, null, null, 0, cause);
    }

    private PgException(
            SqlState state,
            String code,
            String message,
            @Nullable String detail,
            @Nullable String hint,
            @Nullable String context,
            int position,
            @Nullable Throwable cause) {
        // An overloaded node throws thousands a second.
        super(message, cause, true, state != SqlState.INSUFFICIENT_RESOURCES);
        this.state = state;
        this.code = code;
        this.detail = detail;
        this.hint = hint;
        this.context = context;
        this.position = position;
    }

    /** SQLSTATE 0A000, with the message "{@code feature} is not supported". */
    public static PgException unsupported(String feature) {
        return new PgException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    /** SQLSTATE 25006, for a command that would change the mirror. */
    public static PgException readOnly(String command) {
        return new PgException(SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute " + command + " on a mirror")
                .withHint(
                        switch (command) {
                            case "CREATE", "CREATE TABLE", "CREATE MATERIALIZED VIEW" ->
                                "The mirror keeps tables only in schemas of its own. Use CREATE SCHEMA, or CREATE TEMP TABLE.";
                            case "GRANT", "REVOKE" ->
                                "Change a role's privileges at the source, and a user's grants with `tidewater user`.";
                            default -> "Send changes to the source database.";
                        });
    }

    /** What a PostgreSQL has reported. A code that {@link SqlState} lacks counts as a raised one, and still reaches the client. */
    public static PgException relayed(String code, String message, @Nullable String detail, @Nullable String hint) {
        SqlState state = Arrays.stream(SqlState.values())
                .filter(known -> known.code().equals(code))
                .findAny()
                .orElse(SqlState.RAISE_EXCEPTION);
        return new PgException(state, code, message, detail, hint, null, 0, null);
    }

    public PgException withDetail(String text) {
        return new PgException(state, code, getMessage(), text, hint, context, position, getCause());
    }

    public PgException withHint(String text) {
        return new PgException(state, code, getMessage(), detail, text, context, position, getCause());
    }

    /** Says where in the statement's data it arose. */
    public PgException withContext(String text) {
        return new PgException(state, code, getMessage(), detail, hint, text, position, getCause());
    }

    public PgException withCause(Throwable other) {
        return new PgException(state, code, getMessage(), detail, hint, context, position, other);
    }

    /** Points the client at a place in the statement; {@code offset} counts chars from 0. */
    public PgException at(int offset) {
        return new PgException(state, code, getMessage(), detail, hint, context, offset + 1, getCause());
    }

    public SqlState state() {
        return state;
    }

    /** The five characters that the client sees. */
    public String code() {
        return code;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }

    public @Nullable String detail() {
        return detail;
    }

    public @Nullable String hint() {
        return hint;
    }

    public @Nullable String context() {
        return context;
    }

    /** The place in the statement counted from 1, or 0 for none. */
    public int position() {
        return position;
    }
}
