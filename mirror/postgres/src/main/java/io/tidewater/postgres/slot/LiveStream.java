package io.tidewater.postgres.slot;

import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.postgres.connection.CopyStream;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.postgresql.copy.CopyDual;
import org.postgresql.replication.LogSequenceNumber;

/** Reads the slot over the replication protocol, which brings each commit at once but sends each row by itself. */
final class LiveStream implements AutoCloseable {
    /** The plugin's message follows a type, two places in the log and a time. */
    private static final int PAYLOAD_OFFSET = 25;

    private static final Duration FEEDBACK_INTERVAL = Duration.ofMillis(500);

    /**
     * @param streaming whether large transactions come while they are open
     * @param mute whether it confirms nothing
     */
    record Form(boolean binary, boolean streaming, boolean mute) {}

    private final Environment environment;
    private final SourceConnection replication;
    private final StallWatch watch;
    private final Form form;
    private final CopyDual copy;
    private final CopyStream in;
    private final LongSupplier confirmed;
    private final Gathering gathering = new Gathering();
    private long feedbackNanos;

    /** Brings the commits that start at or after {@code from}. Once made, it owns the connection and the watch. */
    LiveStream(SourceConnection replication, StallWatch watch, long from, Form form, LongSupplier confirmed)
            throws SQLException {
        this.replication = replication;
        this.watch = watch;
        this.form = form;
        this.environment = replication.environment();
        this.feedbackNanos = environment.nanoTime();
        this.confirmed = form.mute() ? () -> 0 : confirmed;
        // Commits wait behind a block, and a block is what PostgreSQL gathers in this much memory.
        replication.run("""
                SELECT set_config(name, least(setting::int, 8192)::text, false) FROM pg_settings
                WHERE name = 'logical_decoding_work_mem'""");
        this.copy = start(replication, "@mirror@", from, form.binary(), form.streaming());
        this.in = replication.inPieces(copy);
    }

    /**
     * Moves a slot that nobody reads to a later place. An advance takes the restart point only one step past what was
     * confirmed before it, so the place is first confirmed unread.
     *
     * @param unused a replication connection that has never streamed, since PostgreSQL ends any second logical stream
     *     without hearing from it
     * @param advances false to leave the restart point where it is, which reads no log
     */
    static void skip(SourceConnection unused, String slot, long place, boolean advances) {
        try {
            CopyDual copy = start(unused, slot, place, false, false);
            confirm(copy, place);
            unused.inPieces(copy).end();
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
        if (advances) {
            SlotState.advance(unused, slot, place);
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

    Form form() {
        return form;
    }

    /** See {@link StallWatch#stall}. */
    Optional<String> stall() {
        return watch.stall();
    }

    /** Returns once {@code isOver}, or once {@code hasFallenBehind}, which is asked only about twice a second. */
    void readInto(MessageQueue queue, Intake intake, BooleanSupplier isOver, BooleanSupplier hasFallenBehind)
            throws SQLException, InterruptedException {
        MessageQueue.Stalled stalled = this::sendFeedback;
        long askedNanos = environment.nanoTime();
        CopyStream.Progress skipping = () -> {
            watch.heard();
            if (isDue(feedbackNanos)) {
                sendFeedback();
            }
        };
        StallWatch.Read next = () -> in.next() ? intake.read(in, PAYLOAD_OFFSET, skipping) : null;
        for (byte[] message = watch.read(next); message != null; message = watch.read(next)) {
            boolean keepalive = message[0] == 'k';
            if (!keepalive) {
                queue.add(message, PAYLOAD_OFFSET, stalled);
                if (gathering.pausesAfter(
                        Buffer.longAt(message, PAYLOAD_OFFSET - Long.BYTES), environment.nanoTime() / 1000)) {
                    environment.sleep(Gathering.PAUSE);
                }
            }
            if (isOver.getAsBoolean()) {
                return;
            }
            if (isDue(feedbackNanos) || (keepalive && message[message.length - 1] != 0)) {
                sendFeedback();
            }
            if (!keepalive && isDue(askedNanos)) {
                askedNanos = environment.nanoTime();
                if (hasFallenBehind.getAsBoolean()) {
                    return;
                }
            }
        }
        throw new UserError("PostgreSQL ended the replication stream.");
    }

    private boolean isDue(long lastNanos) {
        return environment.nanoTime() - lastNanos >= FEEDBACK_INTERVAL.toNanos();
    }

    /** PostgreSQL hangs up unless it gets this now and then. */
    void sendFeedback() throws SQLException {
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

    @Override
    public void close() {
        watch.close();
        replication.close();
    }
}
