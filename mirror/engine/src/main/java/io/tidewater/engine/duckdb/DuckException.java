package io.tidewater.engine.duckdb;

/** An error that DuckDB reported. Its message starts with the kind of error, as in {@code Conversion Error: ...}. */
public final class DuckException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String message;

    DuckException(String message) {
        this.message = message;
    }

    @Override
    public String getMessage() {
        return message;
    }

    boolean isInterrupt() {
        return message.startsWith("INTERRUPT Error");
    }

    /** Whether the query ran out of memory, or of room to spill to. */
    public boolean isOutOfMemory() {
        return message.startsWith("Out of Memory Error")
                || message.startsWith("Invalid Input Error: Out of Memory Error");
    }
}
