package io.tidewater.query.warm;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.settings.TransactionMode;
import io.tidewater.pgwire.server.Backend;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Session;
import io.tidewater.pgwire.server.Statement;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A session with no connection, which runs a peer's queries as their user and drops the answers. */
final class Rehearser implements Client, AutoCloseable {
    /** No connection has it. */
    private static final int PROCESS_ID = 0;

    private final Sample.Login login;
    private final BooleanSupplier isOver;
    private final SessionSettings settings;
    private final Session session;
    private volatile boolean cancelled;

    Rehearser(Backend backend, Sample.Login login, BooleanSupplier isOver) {
        this.login = login;
        this.isOver = isOver;
        settings = new SessionSettings(backend.settings(), login.settings());
        // It loads the users, if this node has not yet.
        var _ = backend.verifier(login.user());
        session = backend.open(this);
    }

    void run(Sample sample) {
        session.begin(TransactionMode.Isolation.READ_COMMITTED);
        try {
            sample.tenant().forEach((name, value) -> settings.set(name, value, true));
            Statement statement = session.prepare(
                    sample.sql(),
                    sample.parameters().stream().map(Sample.Parameter::type).toList());
            if (statement.execute(sample.values(settings.zone())) instanceof Result.Rows rows) {
                rows.close();
            }
        } finally {
            session.rollback();
            settings.endTransaction(false);
        }
    }

    @Override
    public void close() {
        session.close();
    }

    @Override
    public String user() {
        return login.user();
    }

    @Override
    public String database() {
        return login.database();
    }

    @Override
    public int processId() {
        return PROCESS_ID;
    }

    @Override
    public SocketAddress address() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    @Override
    public SessionSettings settings() {
        return settings;
    }

    @Override
    public boolean isReadOnly() {
        return true;
    }

    @Override
    public boolean hasPortal(String name) {
        return false;
    }

    @Override
    public void closePortals(Predicate<String> named) {}

    @Override
    public boolean inTransactionBlock() {
        return false;
    }

    @Override
    public void reportParameter(String name, String value) {}

    @Override
    public void notice(SqlState state, String message) {}

    /** Samples are small. */
    @Override
    public void needMemory(long bytes) {}

    @Override
    public Runnable keep(String what, long bytes) {
        return () -> {};
    }

    @Override
    public long nanosUntilTimeout() {
        return Long.MAX_VALUE;
    }

    @Override
    public void checkCancelled() {
        if (cancelled || isOver.getAsBoolean()) {
            throw new PgException(SqlState.QUERY_CANCELED, "the node's warm-up is over");
        }
    }

    @Override
    public void cancelIfAbandoned() {}

    @Override
    public void cancel() {
        cancelled = true;
    }

    @Override
    public void terminate() {
        cancel();
    }
}
