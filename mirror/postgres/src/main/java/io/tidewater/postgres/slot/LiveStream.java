package io.tidewater.postgres.slot;

import com.google.common.collect.ImmutableMap;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.postgres.connection.CopyStream;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.Tasks;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyDual;
import org.postgresql.replication.LogSequenceNumber;

/** Reads the slot over the replication protocol, which brings each commit at once but sends each row by itself. */
final class LiveStream implements AutoCloseable {
    /** Ticks and keepalives never leave a live stream silent for this many seconds. */
    static final ImmutableMap<String, String> DRIVER_OPTIONS = ImmutableMap.of("socketTimeout", "300");

    /** The plugin's message follows a type, two places in the log and a time. */
    private static final int PAYLOAD_OFFSET = 25;

    private static final Duration FEEDBACK_INTERVAL = Duration.ofMillis(500);
    private static final String ENDED = "PostgreSQL ended the replication stream.";

    /** Asked about twice a second whether the reading should end. */
    interface Review {
        boolean ends() throws InterruptedException;
    }

    private final Environment environment;
    private final SourceConnection replication;
    private final long sender;
    private final CopyDual copy;
    private final CopyStream in;
    private final LongSupplier confirmed;
    private final Gathering gathering = new Gathering();
    private long feedbackNanos;

    // Of the thread that reads ahead, until it has ended.
    private final Queue<byte[]> ahead = new ArrayDeque<>();
    private boolean isInMessage;

    private @Nullable Future<?> readingAhead;
    private volatile boolean hasReadAhead;
    private volatile boolean hasTurn;

    LiveStream(
            SourceConnection replication,
            String slot,
            long from,
            boolean binary,
            boolean streaming,
            LongSupplier confirmed)
            throws SQLException {
        this.environment = replication.environment();
        this.feedbackNanos = environment.nanoTime();
        this.confirmed = confirmed;
        this.replication = replication;
        this.sender = replication.number("SELECT pg_backend_pid()");
        // Commits wait behind a block, and a block is what PostgreSQL gathers in this much memory.
        replication.run("""
                SELECT set_config(name, least(setting::int, 8192)::text, false) FROM pg_settings
                WHERE name = 'logical_decoding_work_mem'""");
        this.copy = start(replication, slot, from, binary, streaming);
        this.in = replication.inPieces(copy);
    }

    /**
     * Moves a slot that nobody reads to a later place. An advance takes the restart point only one step past what was
     * confirmed before it, so the place is first confirmed unread.
     *
     * @param unused a replication connection that has never streamed, since PostgreSQL ends any second logical stream
     *     without hearing from it
     */
    static void skip(SourceConnection unused, String slot, long place) {
        confirmUnread(unused, slot, place);
        SlotState.advance(unused, slot, place);
    }

    /** The first half of a {@link #skip}, which reads no log. */
    static void confirmUnread(SourceConnection unused, String slot, long place) {
        try {
            CopyDual copy = start(unused, slot, place, false, false);
            confirm(copy, place);
            unused.inPieces(copy).end();
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }

    private static CopyDual start(
            SourceConnection replication, String slot, long from, boolean binary, boolean streaming)
            throws SQLException {
        return replication
                .copies()
                .copyDual(replication.named(
                        "START_REPLICATION SLOT %s LOGICAL %s (proto_version '2', publication_names '@mirror@', messages 'true', binary '%s', streaming '%s')"
                                .formatted(slot, LogSequenceNumber.valueOf(from).asString(), binary, streaming)));
    }

    /** The server's process. */
    long sender() {
        return sender;
    }

    /** Keeps messages in memory until {@link #readInto} is called. At the bound, or at a large one, the sender must wait. */
    void readAhead(ExecutorService thread, long maxBytes) {
        readingAhead = thread.submit(() -> {
            for (long bytes = 0; !hasTurn; ) {
                if (isInMessage || bytes >= maxBytes) {
                    environment.sleep(Gathering.PAUSE);
                } else {
                    bytes += keepNext();
                }
                if (isDue(feedbackNanos)) {
                    sendFeedback();
                }
            }
            return null;
        });
    }

    private int keepNext() throws SQLException {
        if (!in.next()) {
            throw new SQLException(ENDED);
        }
        int length = in.remaining();
        isInMessage = length > Intake.HEAD_BYTES;
        if (!isInMessage) {
            byte[] message = in.read(new byte[length], 0);
            if (message[0] == 'k') {
                return 0;
            }
            ahead.add(message);
            gatherAfter(message);
        }
        hasReadAhead = true;
        return length;
    }

    /** Whether the sender has got to the place where it was to start. */
    boolean hasReadAhead() {
        return hasReadAhead;
    }

    private byte @Nullable [] next(Intake intake, CopyStream.Progress skipping)
            throws SQLException, InterruptedException {
        if (readingAhead != null) {
            hasTurn = true;
            Tasks.await(readingAhead);
            readingAhead = null;
        }
        if (!ahead.isEmpty()) {
            return intake.inUtf8(ahead.remove(), PAYLOAD_OFFSET);
        }
        boolean hasNext = isInMessage || in.next();
        isInMessage = false;
        return hasNext ? intake.read(in, PAYLOAD_OFFSET, skipping) : null;
    }

    private void gatherAfter(byte[] message) {
        if (gathering.pausesAfter(Buffer.longAt(message, PAYLOAD_OFFSET - Long.BYTES), environment.nanoTime() / 1000)) {
            environment.sleep(Gathering.PAUSE);
        }
    }

    /** Returns once {@code isOver}, which is asked after each message, or once the review ends it. */
    void readInto(MessageQueue queue, Intake intake, StallWatch watch, BooleanSupplier isOver, Review review)
            throws SQLException, InterruptedException {
        MessageQueue.Stalled stalled = this::sendFeedback; // Or PostgreSQL would hang up.
        long askedNanos = environment.nanoTime();
        CopyStream.Progress skipping = () -> {
            watch.heard();
            if (isDue(feedbackNanos)) {
                sendFeedback();
            }
        };
        StallWatch.Read next = () -> next(intake, skipping);
        for (byte[] message = watch.read(next); message != null; message = watch.read(next)) {
            boolean keepalive = message[0] == 'k';
            if (!keepalive) {
                queue.add(message, PAYLOAD_OFFSET, stalled);
                gatherAfter(message);
            }
            if (isOver.getAsBoolean()) {
                return;
            }
            if (isDue(feedbackNanos) || (keepalive && message[message.length - 1] != 0)) {
                sendFeedback();
            }
            if (!keepalive && isDue(askedNanos)) {
                askedNanos = environment.nanoTime();
                if (review.ends()) {
                    return;
                }
            }
        }
        throw new UserError(ENDED);
    }

    private boolean isDue(long lastNanos) {
        return environment.nanoTime() - lastNanos >= FEEDBACK_INTERVAL.toNanos();
    }

    private void sendFeedback() throws SQLException {
        feedbackNanos = environment.nanoTime();
        confirm(copy, confirmed.getAsLong());
    }

    private static void confirm(CopyDual copy, long place) throws SQLException {
        // Written, flushed and applied, then no clock and no request for a reply.
        ByteBuffer status = ByteBuffer.allocate(34)
                .put((byte) 'r')
                .putLong(place)
                .putLong(place)
                .putLong(place);
        copy.writeToCopy(status.array(), 0, status.capacity());
        copy.flushCopy();
    }

    /** Any thread may call it. */
    @Override
    public void close() {
        replication.close();
    }
}
