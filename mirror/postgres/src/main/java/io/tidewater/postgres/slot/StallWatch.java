package io.tidewater.postgres.slot;

import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Ends a reading of the live stream that has stalled. Silence alone proves nothing, since the sender may be working
 * through a large transaction. But a sender that is idle, blocked on its socket or gone should have
 * been heard soon after a commit, so it makes one.
 */
final class StallWatch implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(500);

    private static final Duration TICK_PATIENCE = Duration.ofSeconds(2);

    interface Read {
        byte @Nullable [] message() throws SQLException;
    }

    private final Environment environment;
    private final SourceConnection control;
    private final SourceConnection replication;
    private final long sender;
    private final Duration patience;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("postgres-stall-watch").unstarted(this::watch);

    /** Odd while the stream waits for its socket. */
    private final AtomicLong reads = new AtomicLong();

    private volatile Optional<String> stall = Optional.empty();

    /** Before the replication connection starts to stream. */
    StallWatch(SourceConnection control, SourceConnection replication, Duration patience) {
        this.environment = control.environment();
        this.control = control;
        this.replication = replication;
        this.sender = replication.number("SELECT pg_backend_pid()");
        this.patience = patience;
        thread.start();
    }

    byte @Nullable [] read(Read next) throws SQLException {
        reads.setOpaque(reads.getPlain() + 1);
        byte[] message = next.message();
        reads.setOpaque(reads.getPlain() + 1);
        return message;
    }

    /** Called during a read, when a part of its message has come. */
    void heard() {
        reads.setOpaque(reads.getPlain() + 2);
    }

    /** What the sender was doing, if this has ended the reading. */
    Optional<String> stall() {
        return stall;
    }

    private void watch() {
        try {
            long seen = -1;
            long since = environment.nanoTime();
            while (stall.isEmpty()) {
                environment.sleep(POLL);
                long now = reads.getOpaque();
                if (now != seen || now % 2 == 0) {
                    seen = now;
                    since = environment.nanoTime();
                } else if (environment.nanoTime() - since > patience.toNanos()
                        && senderState().isPresent()) {
                    control.update("SELECT @mirror@.emit('{\"kind\": \"tick\"}')");
                    environment.sleep(TICK_PATIENCE);
                    stall = senderState().filter(_ -> reads.getOpaque() == now);
                }
            }
            replication.close();
            control.update(
                    "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE active_pid = ?::int",
                    sender);
        } catch (CancellationException | DatabaseException _) {
            // Closed, or the whole server is away, which the ticks notice.
        }
    }

    /** Empty while it has a reason to be silent. */
    private Optional<String> senderState() {
        return control.one("""
                SELECT CASE WHEN a.pid IS NULL THEN 'has exited' WHEN wait_event = 'WalSenderWriteData' THEN 'is waiting to send'
                  WHEN lower(wait_event) = 'walsenderwaitforwal' THEN 'has sent everything' END
                FROM (VALUES (?::int)) sender(pid) LEFT JOIN pg_stat_activity a USING (pid)""", row -> Optional.ofNullable(row.getString(1)), sender);
    }

    @Override
    public void close() {
        if (stall.isEmpty()) {
            thread.interrupt();
        }
    }
}
