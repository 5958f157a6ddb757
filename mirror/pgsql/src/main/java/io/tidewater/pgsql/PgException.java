package io.tidewater.pgsql;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** An error that reaches the client as an ErrorResponse. Instances are immutable. */
public final class PgException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final SqlState state;
    private final @Nullable String detail;
    private final @Nullable String hint;
    private final int position;

    public PgException(SqlState state, String message) {
        this(state, message, null, null, 0, null);
    }

    public PgException(SqlState state, String message, @Nullable Throwable cause) {
        this(state, message, null, null, 0, cause);
    }

    private PgException(
            SqlState state,
            String message,
            @Nullable String detail,
            @Nullable String hint,
            int position,
            @Nullable Throwable cause) {
        super(message, cause);
        this.state = state;
        this.detail = detail;
        this.hint = hint;
        this.position = position;
    }

    /** SQLSTATE 0A000, with the message "{@code feature} is not supported". */
    public static PgException unsupported(String feature) {
        return new PgException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    public PgException withDetail(String text) {
        return new PgException(state, getMessage(), text, hint, position, getCause());
    }

    public PgException withHint(String text) {
        return new PgException(state, getMessage(), detail, text, position, getCause());
    }

    /** Points the client at a place in the statement; {@code offset} counts chars from 0. */
    public PgException at(int offset) {
        return new PgException(state, getMessage(), detail, hint, offset + 1, getCause());
    }

    public SqlState state() {
        return state;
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

    /** The place in the statement counted from 1, or 0 for none. */
    public int position() {
        return position;
    }
}
