package io.tidewater.pgwire.server;

import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SessionSettings;
import java.net.SocketAddress;
import java.util.function.Predicate;

/** A session's view of its connection. Only {@link #cancel}, {@link #terminate} and the facts are thread-safe. */
public interface Client {
    /** What an open result may hold without counting it itself. */
    long OPEN_RESULT_BYTES = 80 << 10;

    String user();

    String database();

    /** The number that stands for this connection, as {@code pg_backend_pid()} would return it. */
    int processId();

    SocketAddress address();

    SessionSettings settings();

    /** Whether the transaction is read-only now. That may change between its statements. */
    boolean isReadOnly();

    /** Whether a Bind message has made a portal of this name. Cursors share those names. */
    boolean hasPortal(String name);

    /** Closes the portals whose names pass a test, apart from the one that is running. */
    void closePortals(Predicate<String> named);

    /** Whether the client has opened a transaction block, as opposed to running one implicit transaction. */
    boolean inTransactionBlock();

    /** Sends a ParameterStatus message before the current statement's completion. */
    void reportParameter(String name, String value);

    void notice(SqlState state, String message);

    /**
     * Waits until the running statement may take so much heap in all. Small amounts never wait.
     *
     * @throws io.tidewater.pgsql.PgException 53200 if it cannot have it
     */
    void needMemory(long bytes);

    /**
     * Charges the session for something that outlives the running statement, until the returned action is run.
     *
     * @param bytes beside those of the statement, its parameters and its settings, which are counted too
     * @throws io.tidewater.pgsql.PgException 53200 if there is no room
     */
    Runnable keep(String what, long bytes);

    /** How long {@code statement_timeout} leaves the running statement, or the largest value. */
    long nanosUntilTimeout();

    /** Throws 57014 if the running statement was cancelled or has outlasted {@code statement_timeout}. */
    void checkCancelled();

    /**
     * Cancels a long statement whose client has closed the connection. It looks once a second at most, and only when
     * called on the connection's own thread, so it is cheap to call often and from anywhere.
     */
    void cancelIfAbandoned();

    /** Cancels the running statement, if any, as a cancel request would. */
    void cancel();

    /** Cancels the running statement and drops the connection. */
    void terminate();
}
