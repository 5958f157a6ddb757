package io.tidewater.postgres.stream;

import io.tidewater.base.UserError;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.DatabaseException;
import io.tidewater.postgres.database.Link;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyDual;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Receives the slot's messages on a thread of its own, into a bounded queue, and tells PostgreSQL how much log it may
 * drop. Transactions come whole and in commit order: PostgreSQL keeps open ones, and their savepoints, on its own disk.
 */
public final class SlotStream implements AutoCloseable {
    /** Where the plugin's message starts in what the server sends: after a type, two places in the log and a time. */
    public static final int PAYLOAD_OFFSET = 25;

    private static final int RUN_BYTES = 256 << 10;
    private static final int QUEUED_BYTES = 32 << 20;
    private static final Duration FEEDBACK_INTERVAL = Duration.ofMillis(500);

    private record Run(List<byte[]> messages, int permits) {}

    private final Link link;
    private final CopyDual copy;
    private final Thread receiver =
            Thread.ofPlatform().daemon().name("postgres-stream").unstarted(this::receive);
    private final BlockingQueue<Run> runs = new LinkedBlockingQueue<>();
    private final Semaphore room = new Semaphore(QUEUED_BYTES);
    private final AtomicLong confirmed = new AtomicLong();
    private long feedbackNanos = System.nanoTime();
    private volatile @Nullable RuntimeException failure;

    private SlotStream(Link link, CopyDual copy) {
        this.link = link;
        this.copy = copy;
    }

    /** Brings the commits that start at or after {@code from}. */
    public static SlotStream open(Database database, long from, boolean binary) {
        // Ticks and keepalives never leave a live connection silent for this long.
        Link link = database.connectForReplication(Map.of("socketTimeout", "300"));
        try {
            var stream = new SlotStream(
                    link,
                    link.copies()
                            .copyDual(link.named(
                                    "START_REPLICATION SLOT @mirror@ LOGICAL %s (proto_version '1', publication_names '@mirror@', messages 'true', binary '%s')"
                                            .formatted(
                                                    LogSequenceNumber.valueOf(from)
                                                            .asString(),
                                                    binary))));
            stream.receiver.start();
            return stream;
        } catch (SQLException e) {
            link.close();
            throw new DatabaseException(e);
        }
    }

    /** The next messages, or none if none come in time. */
    public List<byte[]> poll(Duration patience) {
        RuntimeException failed = failure;
        if (failed != null) {
            throw failed;
        }
        try {
            Run run = runs.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
            if (run == null) {
                return List.of();
            }
            room.release(run.permits());
            return run.messages();
        } catch (InterruptedException _) {
            throw new CancellationException();
        }
    }

    /** No commit that starts before this place will be asked for again. Any thread may call it. */
    public void confirm(long place) {
        confirmed.accumulateAndGet(place, Math::max);
    }

    private void receive() {
        try {
            List<byte[]> messages = new ArrayList<>();
            long bytes = 0;
            for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
                if (message[0] == 'k') {
                    sendFeedback(message[message.length - 1] != 0);
                    continue;
                }
                messages.add(message);
                bytes += message.length;
                if (bytes >= RUN_BYTES || message[PAYLOAD_OFFSET] == 'C') {
                    enqueue(new Run(messages, (int) Math.min(bytes, QUEUED_BYTES)));
                    messages = new ArrayList<>();
                    bytes = 0;
                }
            }
            failure = new UserError("PostgreSQL ended the replication stream.");
        } catch (SQLException e) {
            failure = new DatabaseException(e);
        } catch (InterruptedException _) {
            // Closed.
        } catch (RuntimeException | Error e) {
            failure = new IllegalStateException("Cannot receive the replication stream", e);
        }
    }

    private void enqueue(Run run) throws InterruptedException, SQLException {
        do {
            sendFeedback(false); // Also while capture is stalled, or PostgreSQL would hang up.
        } while (!room.tryAcquire(run.permits(), FEEDBACK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
        runs.add(run);
    }

    private void sendFeedback(boolean demanded) throws SQLException {
        if (demanded || System.nanoTime() - feedbackNanos >= FEEDBACK_INTERVAL.toNanos()) {
            feedbackNanos = System.nanoTime();
            long place = confirmed.get();
            // Written, flushed and applied, then no clock and no request for a reply.
            ByteBuffer status = ByteBuffer.allocate(34)
                    .put((byte) 'r')
                    .putLong(place)
                    .putLong(place)
                    .putLong(place);
            copy.writeToCopy(status.array(), 0, status.capacity());
            copy.flushCopy();
        }
    }

    @Override
    public void close() {
        receiver.interrupt();
        link.close();
    }
}
