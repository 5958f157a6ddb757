package io.tidewater.engine;

import io.tidewater.dialect.duckdb.DuckDbSetup;
import io.tidewater.engine.duckdb.DuckException;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.scan.ReadException;
import java.util.Arrays;

/** What the client is told when a query cannot be answered. */
public final class Failures {
    private Failures() {}

    public static PgException of(ReadException e) {
        SqlState state = Arrays.stream(SqlState.values())
                .filter(candidate -> candidate.code().equals(e.reason().sqlState()))
                .findFirst()
                .orElse(SqlState.INTERNAL_ERROR);
        return new PgException(state, String.valueOf(e.getMessage()), e);
    }

    public static PgException of(DuckException e) {
        return e.isOutOfMemory() ? outOfRoom() : DuckDbSetup.error(e.getMessage());
    }

    public static PgException outOfRoom() {
        return new PgException(
                        SqlState.OUT_OF_MEMORY, "the query needs more memory and disk than this node gives queries")
                .withHint("Narrow it, or raise the settings query.memory and query.spill.");
    }

    public static PgException outOfHeap() {
        return new PgException(
                        SqlState.OUT_OF_MEMORY,
                        "the statement needs more memory than this node has left for statements")
                .withHint(
                        "Make its values smaller, try again when fewer such statements run, or raise the setting query.heap.");
    }

    public static PgException resultEnded() {
        return new PgException(
                        SqlState.OUT_OF_MEMORY,
                        "this result was ended, because other queries needed the memory that it held")
                .withHint("Read large results without long pauses, and close cursors that are no longer read.");
    }

    public static PgException workerEnded() {
        return new PgException(SqlState.OUT_OF_MEMORY, "the process that computed the query has ended")
                .withDetail("It ran out of memory, failed or was killed. The query node's log may say which.");
    }

    public static PgException overloaded() {
        return new PgException(
                        SqlState.INSUFFICIENT_RESOURCES, "this query node is overloaded, and has refused the query")
                .withHint(
                        "Try again shortly. If it lasts, add query nodes, or raise query.overload_wait to let queries wait.");
    }

    public static PgException cannotEndInTime() {
        return new PgException(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "the query was refused, since it could not end within statement_timeout beside the others that are running")
                .withHint("Try again later, narrow it, or raise statement_timeout.");
    }

    public static PgException tooManyOpenResults() {
        return new PgException(SqlState.INSUFFICIENT_RESOURCES, "too many large results are waiting for their clients")
                .withHint("Close cursors that are no longer read.");
    }

    public static PgException tooLarge(String what, long limit) {
        return new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "%s is larger than %d MB".formatted(what, limit >> 20));
    }

    public static PgException nestedTooDeeply() {
        return new PgException(SqlState.STATEMENT_TOO_COMPLEX, "a value is nested too deeply");
    }

    public static PgException shuttingDown() {
        return new PgException(SqlState.ADMIN_SHUTDOWN, "the query node is shutting down");
    }
}
