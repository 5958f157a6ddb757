package io.tidewater.dialect;

import io.tidewater.pgwire.PgException;
import io.tidewater.pgwire.SqlState;
import java.util.List;

/** What a DuckDB instance needs in order to run translations. */
public final class Engine {
    private Engine() {}

    /** Statements to run once on the instance, after its {@link #functions} are registered. */
    public static List<String> setUp() {
        return List.of();
    }

    public static List<JavaFunction> functions() {
        return List.of();
    }

    /** The error that PostgreSQL would have raised in place of the engine's. */
    public static PgException error(String message) {
        return new PgException(SqlState.INTERNAL_ERROR, message);
    }
}
