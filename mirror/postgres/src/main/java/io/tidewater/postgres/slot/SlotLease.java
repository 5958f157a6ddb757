package io.tidewater.postgres.slot;

import io.tidewater.base.RetryPolicy;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.PeerLock;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/**
 * The right to read and replace the slot, as a {@link PeerLock}. The slot's own {@code active} flag will not do: it is
 * clear while a node resumes or catches up. The slot is replaced through {@link #link}, so never by a node that has lost the lock.
 */
public final class SlotLease implements AutoCloseable {
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

    /** A holder that has just gone needs a moment to let go, and two that try at once may both fail. */
    private static final RetryPolicy UNTIL_LOCKED = RetryPolicy.doubling(Duration.ofMillis(20), Duration.ofMillis(400))
            .atMost(8)
            .withJitter();

    private final SourceConnection link;
    private final Thread renewer =
            Thread.ofPlatform().daemon().name("postgres-lease").unstarted(this::keepRenewing);
    private volatile BooleanSupplier unfit = () -> false;

    private SlotLease(SourceConnection link) {
        this.link = link;
    }

    /** Empty if another node holds it. */
    public static Optional<SlotLease> take(SourceDatabase database) {
        var lease = new SlotLease(database.connect());
        try {
            if (lease.lock()) {
                return Optional.of(lease);
            }
            lease.close();
            return Optional.empty();
        } catch (RuntimeException e) {
            lease.close();
            throw e;
        }
    }

    private boolean lock() {
        // A holder that is frozen or cut off loses the lock.
        link.run("SET idle_session_timeout = '5s'; SET idle_in_transaction_session_timeout = '5s'");
        if (!UNTIL_LOCKED.poll(link.environment(), () -> PeerLock.tryTake(link), Boolean::booleanValue)) {
            return false;
        }
        // Its senders and their slots would outlast that by a minute.
        endReaders(link, "infinity");
        renewer.start();
        return true;
    }

    /**
     * Ends capture's sessions that have a slot on the link's server.
     *
     * @param begunBefore a time by that server's clock
     */
    public static void endReaders(SourceConnection link, String begunBefore) {
        link.update("""
                SELECT pg_terminate_backend(pid) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
                WHERE slot_name ~ '^@mirror@(_[0-9]+)?$' AND usename = current_user AND application_name = current_setting('application_name')
                  AND backend_start < ?::timestamptz""", begunBefore);
    }

    public SourceConnection link() {
        return link;
    }

    /**
     * From now on, another node may take the lease while this one is unfit. If none does, this one loses nothing. The
     * slot must not be replaced after this call.
     */
    public void offerWhile(BooleanSupplier isUnfit) {
        unfit = isUnfit;
    }

    private void keepRenewing() {
        try {
            for (boolean held = true; ; held = renew(held)) {
                link.environment().sleep(RENEWAL_INTERVAL);
            }
        } catch (CancellationException | DatabaseException _) {
            // Closed or lost. A node that goes on reading is fenced by the metalog.
        }
    }

    /** Returns whether it is still held. */
    private boolean renew(boolean held) {
        if (unfit.getAsBoolean()) {
            PeerLock.release(link);
            return false;
        }
        if (!held) {
            return PeerLock.tryTake(link);
        }
        try {
            link.run("SELECT");
        } catch (DatabaseException e) {
            if (!e.isInFailedTransaction()) { // The holder's own, which it is about to roll back.
                throw e;
            }
        }
        return true;
    }

    @Override
    public void close() {
        renewer.interrupt();
        link.close();
    }
}
