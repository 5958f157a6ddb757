package io.tidewater.pgwire.server;

import com.google.common.util.concurrent.RateLimiter;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.settings.SessionSettings;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An authenticated client, and the place where other threads cancel its statement or enforce its timeouts. */
final class ConnectedClient implements Client {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectedClient.class);
    private static final long NO_DEADLINE = 0;
    private static final long LOOK_INTERVAL_NANOS = 1_000_000_000;

    /** Each look costs several system calls, which thousands of waiting sessions must not spend every second. */
    private static final RateLimiter LOOKS = RateLimiter.create(1000);

    private final StartupPacket startup;
    private final int processId;
    private final Socket socket;
    private final SessionSettings settings;
    private final MessageReader in;
    private final MessageWriter out;
    private final Runnable watchDeadlines;
    private final Supplier<Optional<PgException>> dismissal;
    private final Thread thread = Thread.currentThread();
    private long lastSeenNanos;

    /** What the statement's earlier steps have used of its time-out. */
    private long spentNanos;

    private ClientEncoding encoding = ClientEncoding.UTF8;
    private @Nullable Transaction transaction;
    private @Nullable StatementNamespace names;

    // Guarded by this, so that a cancel cannot pass on to the next statement.
    private @Nullable Session running;
    private long runningSinceNanos;
    /** Why an earlier step of the statement was cancelled, which may have ended without noticing. */
    private @Nullable String carriedReason;

    private boolean resting;
    private long busySinceNanos = System.nanoTime();
    private Optional<PgException> dismissedFor = Optional.empty();
    private volatile long deadlineNanos = NO_DEADLINE;
    private volatile @Nullable String cancelReason;

    ConnectedClient(
            StartupPacket startup,
            int processId,
            Socket socket,
            SessionSettings settings,
            MessageReader in,
            MessageWriter out,
            Runnable watchDeadlines,
            Supplier<Optional<PgException>> dismissal) {
        this.dismissal = dismissal;
        this.watchDeadlines = watchDeadlines;
        this.startup = startup;
        this.processId = processId;
        this.socket = socket;
        this.settings = settings;
        this.in = in;
        this.out = out;
        in.follow(this::encoding);
        out.follow(this::encoding);
        out.charge(in.memory, this::checkCancelled);
        settings.chargeTo(more -> {
            if (more > 0) {
                in.memory.keep(more, "this setting");
            } else {
                in.memory.letGo(-more);
            }
        });
    }

    void attach(Transaction current, StatementNamespace namespace) {
        transaction = current;
        names = namespace;
    }

    MemoryBudget.Account memory() {
        return in.memory;
    }

    ClientEncoding encoding() {
        String name = Objects.requireNonNull(settings.state().values().get("client_encoding"));
        if (!encoding.name().equals(name)) {
            encoding = ClientEncoding.named(name);
        }
        return encoding;
    }

    @Override
    public String user() {
        return startup.user();
    }

    @Override
    public String database() {
        return startup.database();
    }

    @Override
    public int processId() {
        return processId;
    }

    @Override
    public SocketAddress address() {
        return socket.getRemoteSocketAddress();
    }

    @Override
    public SessionSettings settings() {
        return settings;
    }

    @Override
    public boolean isReadOnly() {
        return transaction != null && transaction.mode().readOnly();
    }

    @Override
    public boolean hasPortal(String name) {
        return names != null && names.hasPortal(name);
    }

    @Override
    public void closePortals(Predicate<String> named) {
        Objects.requireNonNull(names).closeIdlePortals(named);
    }

    @Override
    public boolean inTransactionBlock() {
        return transaction != null && transaction.outlastsStatement();
    }

    @Override
    public void reportParameter(String name, String value) {
        out.parameterStatus(name, value);
    }

    @Override
    public void notice(SqlState state, String message) {
        boolean warning = state != SqlState.SUCCESSFUL_COMPLETION;
        String level = settings.get("client_min_messages");
        if (!level.equals("error") && (warning || !level.equals("warning"))) {
            out.notice(warning ? "WARNING" : "NOTICE", new PgException(state, message));
        }
    }

    @Override
    public void needMemory(long bytes) {
        in.memory.need(bytes, this::checkCancelled);
    }

    @Override
    public Runnable keep(String what, long bytes) {
        long all = bytes + Objects.requireNonNull(names).runningBytes();
        in.memory.keep(all, what);
        return () -> in.memory.letGo(all);
    }

    /** Runs a step of a statement as {@link Work}, so that values which grow as they are decoded are counted, and can be stopped. */
    <T> T work(Supplier<T> step) {
        try {
            return Work.run(
                    () -> {
                        cancelIfAbandoned();
                        checkCancelled();
                    },
                    step);
        } catch (MemoryAccount.Exhausted e) {
            throw new PgException(
                    SqlState.OUT_OF_MEMORY, "the statement's values need more memory than this node has left", e);
        }
    }

    @Override
    public long nanosUntilTimeout() {
        long deadline = deadlineNanos;
        return deadline == NO_DEADLINE ? Long.MAX_VALUE : deadline - System.nanoTime();
    }

    @Override
    public void checkCancelled() {
        String reason = cancelReason;
        if (reason != null) {
            throw new PgException(SqlState.QUERY_CANCELED, "canceling statement due to " + reason);
        }
    }

    @Override
    public void cancelIfAbandoned() {
        if (!thread.equals(Thread.currentThread())
                || System.nanoTime() - lastSeenNanos < LOOK_INTERVAL_NANOS
                || !LOOKS.tryAcquire()) {
            return;
        }
        lastSeenNanos = System.nanoTime();
        try {
            socket.setSoTimeout(1);
            if (in.hasEnded()) {
                terminate();
            } else {
                socket.setSoTimeout(0);
            }
        } catch (SocketException e) {
            terminate();
        }
    }

    @Override
    public void cancel() {
        cancel("user request");
    }

    @Override
    public void terminate() {
        Connection.close(socket);
        cancel("the end of its connection");
    }

    /** For each step of a statement, such as preparing or running it. All share one time-out and any cancel, until {@link #renewTimeout}. */
    synchronized void startStatement(Session session) {
        running = session;
        runningSinceNanos = System.nanoTime();
        lastSeenNanos = runningSinceNanos;
        startClock(settings.statementTimeout(), spentNanos);
        if (carriedReason != null) {
            cancel(carriedReason);
        }
    }

    synchronized void renewTimeout() {
        spentNanos = 0;
        carriedReason = null;
    }

    synchronized void endStatement() {
        if (running != null) {
            spentNanos += System.nanoTime() - runningSinceNanos;
        }
        running = null;
        deadlineNanos = NO_DEADLINE;
        carriedReason = cancelReason;
        cancelReason = null;
    }

    /** Waits for the first message of the next transaction. This is where a session ends if the server dismisses it. */
    char rest() throws IOException {
        setResting(true);
        endIfResting();
        char type;
        try {
            type = in.next();
        } catch (IOException e) {
            setResting(false);
            throw e;
        }
        setResting(false);
        return type;
    }

    private synchronized void setResting(boolean now) throws FatalException {
        resting = now;
        busySinceNanos = System.nanoTime();
        if (dismissedFor.isPresent()) {
            throw new FatalException(dismissedFor.get());
        }
    }

    /** Does nothing unless the server dismisses its clients. */
    synchronized void endIfResting() {
        if (resting && dismissedFor.isEmpty()) {
            dismissedFor = dismissal.get();
            if (dismissedFor.isPresent()) {
                try {
                    socket.shutdownInput(); // Its own thread wakes, and can still write the reason.
                } catch (IOException _) {
                    terminate();
                }
            }
        }
    }

    synchronized boolean isBusySince(long nanos) {
        return !resting && busySinceNanos - nanos > 0;
    }

    /** Starts the timeout for an open block, which the client's next message ends. */
    void startIdling() {
        startClock(inTransactionBlock() ? settings.state().idleInTransactionTimeout() : Duration.ZERO, 0);
    }

    void stopIdling() {
        if (deadlineNanos != NO_DEADLINE) {
            endStatement();
        }
    }

    private void startClock(Duration timeout, long usedNanos) {
        if (!timeout.isZero()) {
            deadlineNanos = (System.nanoTime() + timeout.toNanos() - usedNanos) | 1;
            watchDeadlines.run();
        }
    }

    void checkDeadline(long nowNanos) {
        if (deadlineNanos != NO_DEADLINE) {
            enforceDeadline(nowNanos);
        }
    }

    private synchronized void enforceDeadline(long nowNanos) {
        if (deadlineNanos == NO_DEADLINE || nowNanos - deadlineNanos < 0) {
            return;
        }
        deadlineNanos = NO_DEADLINE;
        if (running != null) {
            cancel("statement timeout");
        } else {
            LOG.info("Closing connection {}: it passed idle_in_transaction_session_timeout", processId);
            terminate();
        }
    }

    private synchronized void cancel(String reason) {
        if (running != null && cancelReason == null) {
            cancelReason = reason;
            try {
                running.cancel();
            } catch (RuntimeException e) {
                LOG.error("Cannot cancel the statement of connection {}", processId, e);
            }
        }
    }
}
