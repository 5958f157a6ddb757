package io.tidewater.pgwire.server;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SessionCommand;
import io.tidewater.pgsql.settings.SessionCommand.ModeChange;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.settings.TransactionMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A connection's transaction: its status, mode and savepoints. Sessions keep no copy of those.
 *
 * <pre>
 * IMPLICIT -BEGIN-> BLOCK -error-> FAILED -ROLLBACK TO-> BLOCK
 * any -COMMIT or ROLLBACK-> IMPLICIT;  IMPLICIT ends by itself at Sync, or at an error
 * </pre>
 */
final class Transaction {
    /** @param bytes what it has been charged for keeping the settings */
    private record Savepoint(
            String name,
            boolean readOnly,
            SessionSettings.Saved settings,
            long bytes,
            Runnable undoPortals,
            Runnable undoSession) {}

    private static final int MAX_SAVEPOINTS = 10_000;
    private static final int BYTES_OF_A_SAVEPOINT = 256;
    private static final Result.Done COMMITTED = Result.Done.of("COMMIT");
    private static final Result.Done ROLLED_BACK = Result.Done.of("ROLLBACK");

    private final ConnectedClient client;
    private final Session session;
    private final StatementNamespace names;
    private final MemoryBudget.Account memory;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private TransactionStatus status = TransactionStatus.IMPLICIT;
    /** Fixed by the first query, since only that waits for the defaults that the session inherits. */
    private @Nullable TransactionMode mode;

    private SessionSettings.@Nullable State settingsAtBegin;
    private ModeChange asked = ModeChange.NONE;
    private boolean started;
    private boolean sharesMessage;
    private boolean sessionBegun;
    private boolean modeIsFixed;

    Transaction(ConnectedClient client, Session session, StatementNamespace names, MemoryBudget.Account memory) {
        this.client = client;
        this.session = session;
        this.names = names;
        this.memory = memory;
    }

    TransactionStatus status() {
        return status;
    }

    boolean inBlock() {
        return status != TransactionStatus.IMPLICIT;
    }

    /** The statements of one message form a block too, though it ends by itself. */
    boolean outlastsStatement() {
        return inBlock() || sharesMessage;
    }

    void noteSharedMessage() {
        sharesMessage = true;
    }

    TransactionMode mode() {
        SessionSettings settings = client.settings();
        return mode != null
                ? mode
                : asked.applyTo(settings.defaultMode(settingsAtBegin != null ? settingsAtBegin : settings.state()));
    }

    void checkNotFailed() {
        if (status == TransactionStatus.FAILED) {
            throw new PgException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    /** Any statement starts a transaction, if none is under way. */
    void start() {
        if (!started) {
            started = true;
            settingsAtBegin = client.settings().state();
            session.noteTransaction();
        }
    }

    void afterPreparing(Prepared prepared) {
        if (status == TransactionStatus.BLOCK
                && prepared instanceof Prepared.OfSession it
                && it.statement().isQuery()) {
            if (mode().isolation().keepsSnapshot()) {
                enterSession();
                it.statement().fixSnapshot();
            } else if (it.statement().startsWhenBound()) {
                enterSession();
            }
        }
    }

    /** For a command that needs no session here, but counts as a query in PostgreSQL. */
    void fixMode() {
        modeIsFixed = true;
    }

    /** Lets the session run a statement. */
    void enterSession() {
        if (!sessionBegun) {
            mode = mode();
            session.begin(mode.isolation());
            sessionBegun = true;
        }
    }

    void begin(ModeChange change) {
        if (inBlock()) {
            client.notice(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        changeMode(change);
        status = TransactionStatus.BLOCK;
    }

    void changeMode(ModeChange change) {
        TransactionMode before = mode();
        TransactionMode changed = change.applyTo(before);
        if (sessionBegun || modeIsFixed || !savepoints.isEmpty()) {
            String when = sessionBegun || modeIsFixed ? "before any query" : "outside any savepoint";
            if (changed.isolation() != before.isolation()) {
                throw new PgException(
                        SqlState.ACTIVE_SQL_TRANSACTION, "SET TRANSACTION ISOLATION LEVEL must be called " + when);
            } else if (before.readOnly() && !changed.readOnly()) {
                throw new PgException(
                        SqlState.ACTIVE_SQL_TRANSACTION, "transaction read-write mode must be set " + when);
            }
        }
        apply(change);
    }

    private void apply(ModeChange change) {
        asked = asked.then(change);
        mode = mode == null ? null : change.applyTo(mode);
    }

    Result.Done end(SessionCommand.End command) {
        if (command.chain()) {
            requireBlock("AND CHAIN");
        } else if (!inBlock()) {
            client.notice(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
        }
        TransactionMode ended = mode();
        boolean commit = command.commit() && status != TransactionStatus.FAILED;
        finish(commit);
        if (command.chain()) {
            status = TransactionStatus.BLOCK;
            mode = ended;
            start();
        }
        return commit ? COMMITTED : ROLLED_BACK;
    }

    void commitIfImplicit() {
        if (!inBlock()) {
            finish(true);
        }
    }

    /** Reacts to an error. Locks and snapshots go at once, unless a savepoint may revive the block. */
    void fail() {
        if (!inBlock()) {
            finish(false);
            return;
        }
        status = TransactionStatus.FAILED;
        if (savepoints.isEmpty()) {
            client.settings().endTransaction(false);
            names.failPortals();
            leaveSession(false);
        } else {
            restoreSettings(savepoints.getLast());
        }
    }

    void finish(boolean commit) {
        status = TransactionStatus.IMPLICIT;
        mode = null;
        settingsAtBegin = null;
        asked = ModeChange.NONE;
        started = false;
        modeIsFixed = false;
        sharesMessage = false;
        forgetSavepointsFrom(0);
        boolean committed = false;
        try {
            names.closePortals();
            leaveSession(commit);
            committed = commit;
        } finally {
            client.settings().endTransaction(committed);
        }
    }

    private void leaveSession(boolean commit) {
        if (sessionBegun) {
            sessionBegun = false;
            if (commit) {
                session.workBeforeCommit().ifPresent(this::runOrRollBack);
                session.commit();
            } else {
                session.rollback();
            }
        }
    }

    private void runOrRollBack(Runnable work) {
        boolean done = false;
        client.startStatement(session);
        try {
            work.run();
            done = true;
        } finally {
            client.endStatement();
            if (!done) {
                session.rollback();
            }
        }
    }

    void savepoint(String name) {
        requireBlock("SAVEPOINT");
        if (!session.neverWrites()) {
            throw PgException.unsupported("SAVEPOINT");
        }
        if (savepoints.size() == MAX_SAVEPOINTS) {
            throw new PgException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a transaction may have " + MAX_SAVEPOINTS + " savepoints");
        }
        SessionSettings.Saved settings = client.settings().save();
        long bytes = !savepoints.isEmpty() && savepoints.getLast().settings().isSameAs(settings) ? 0 : settings.bytes();
        bytes += BYTES_OF_A_SAVEPOINT + name.length();
        Runnable undoSession = session.savepoint();
        memory.keep(bytes, "another savepoint");
        savepoints.add(new Savepoint(name, mode().readOnly(), settings, bytes, names.savepoint(), undoSession));
    }

    void release(String name) {
        requireBlock("RELEASE SAVEPOINT");
        int index = indexOf(name);
        apply(new ModeChange(null, savepoints.get(index).readOnly())); // As in PostgreSQL.
        forgetSavepointsFrom(index);
    }

    void rollbackTo(String name) {
        requireBlock("ROLLBACK TO SAVEPOINT");
        forgetSavepointsFrom(indexOf(name) + 1);
        restoreSettings(savepoints.getLast());
        savepoints.getLast().undoPortals().run();
        savepoints.getLast().undoSession().run();
        status = TransactionStatus.BLOCK;
    }

    private void restoreSettings(Savepoint savepoint) {
        apply(new ModeChange(null, savepoint.readOnly()));
        client.settings().restore(savepoint.settings());
    }

    private void forgetSavepointsFrom(int index) {
        while (savepoints.size() > index) {
            memory.letGo(savepoints.removeLast().bytes());
        }
    }

    private int indexOf(String name) {
        for (int i = savepoints.size() - 1; i >= 0; i--) {
            if (savepoints.get(i).name().equals(name)) {
                return i;
            }
        }
        throw new PgException(SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
    }

    private void requireBlock(String command) {
        if (!inBlock()) {
            throw new PgException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
        }
    }
}
