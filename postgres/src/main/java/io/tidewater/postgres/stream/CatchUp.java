package io.tidewater.postgres.stream;

import static java.util.Objects.requireNonNull;

import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Slot;
import io.tidewater.postgres.database.Tasks;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.postgresql.copy.CopyOut;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Reads a backlog several times as fast as the stream can. Each of a few connections decodes another stretch of the log
 * from a temporary copy of the slot, and sends the result in bulk when its turn comes. One more slot, the scout, skips
 * through the log ahead of them, and is what they copy.
 *
 * <p>A stretch holds the transactions whose commit starts in it, so the stretches in order are the stream. Decoding one
 * begins at the slot's restart point, which a long transaction holds back; stretches then grow, to keep the log from
 * being read over and over.
 */
final class CatchUp implements AutoCloseable {
    private static final int COPY_HEADER_BYTES = 19;

    /** The plugin's message follows the row's number of fields and the field's length. */
    private static final int PAYLOAD_OFFSET = 6;

    /** A connection and its temporary slot. */
    private record Lane(Link link, String slot) {
        void copy(String original) {
            link.update("SELECT pg_copy_logical_replication_slot(?::name, ?::name, true)", original, slot);
        }

        /** Fails if the slot is past the place. */
        void skipTo(long place) {
            if (link.test(
                    "SELECT confirmed_flush_lsn - '0/0' <> ? FROM pg_replication_slots WHERE slot_name = ?",
                    place,
                    slot)) {
                // One pass moves the restart point by only one step; a second takes it as far as it can go.
                for (int pass = 0; pass < 2; pass++) {
                    link.update("SELECT pg_replication_slot_advance(?::name, '0/0'::pg_lsn + ?)", slot, place);
                }
            }
        }
    }

    /** @param reread how much log before the stretch had to be read as well */
    private record Decoded(Lane lane, CopyOut rows, byte[] first, long reread) {}

    private final Link control;
    private final boolean binary;
    private final long stretchBytes;
    private final Deque<Lane> idle = new ArrayDeque<>();
    private final List<Link> links = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("postgres-catch-up-", 0).factory());

    private final ExecutorService scouting = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("postgres-scout").factory());

    CatchUp(Link control, boolean binary, long stretchBytes) {
        this.control = control;
        this.binary = binary;
        this.stretchBytes = stretchBytes;
    }

    /** Reads until little of the log is left. Meanwhile it moves the slot itself up to {@code confirmed}. */
    void readInto(MessageQueue queue, int lanes, Supplier<Link> connect, LongSupplier confirmed)
            throws SQLException, InterruptedException {
        for (int i = 0; i < lanes + 2; i++) {
            links.add(connect.get());
        }
        links.subList(0, lanes).forEach(link -> idle.add(open(link)));
        Lane scout = open(links.get(lanes));
        Deque<Future<Decoded>> decoding = new ArrayDeque<>();
        Future<?> advancing = CompletableFuture.completedFuture(null);
        long next = queue.lastCommit();
        long reread = 0;
        while (true) {
            long end = Slot.endOfLog(control);
            // A transaction that the stream left unfinished is read however little log follows it.
            while (!idle.isEmpty() && end - next > (queue.openMessages() > 0 ? 0 : stretchBytes / 16)) {
                long share = Math.ceilDiv(end - next, idle.size());
                long size =
                        Math.min(Math.clamp(share, stretchBytes / 4, Math.max(stretchBytes, 2 * reread)), end - next);
                size = end - next - size <= stretchBytes / 16 ? end - next : size;
                decoding.add(decode(scout, idle.remove(), next, next + size));
                next += size;
            }
            if (decoding.isEmpty()) {
                return;
            }
            Decoded stretch = Tasks.await(decoding.remove());
            transfer(stretch, queue);
            idle.add(stretch.lane());
            reread = stretch.reread();
            if (advancing.isDone()) {
                Tasks.await(advancing);
                advancing = threads.submit(() -> Slot.advance(links.getLast(), confirmed.getAsLong()));
            }
        }
    }

    private static Lane open(Link link) {
        // The result waits on the server for its turn, in memory as far as it fits.
        link.run("SET work_mem = '64MB'");
        var lane = new Lane(link, link.one("SELECT '@mirror@_' || pg_backend_pid()", row -> row.getString(1)));
        lane.copy(link.named("@mirror@"));
        return lane;
    }

    /** Must be called for the stretches in their order. */
    private Future<Decoded> decode(Lane scout, Lane lane, long from, long to) {
        Future<Long> placed = scouting.submit(() -> {
            scout.skipTo(from);
            lane.link().update("SELECT pg_drop_replication_slot(?::name)", lane.slot());
            lane.copy(scout.slot());
            return lane.link()
                    .number("SELECT restart_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = ?", lane.slot());
        });
        // A failure shows when the next stretch asks for the same.
        var _ = scouting.submit(() -> scout.skipTo(to));
        return threads.submit(() -> {
            long restart = Tasks.await(placed);
            CopyOut rows = lane.link().copies().copyOut(lane.link().named("""
                    COPY (SELECT data FROM pg_logical_slot_peek_binary_changes('%s', '%s', NULL,
                      'proto_version', '1', 'publication_names', '@mirror@', 'messages', 'true', 'binary', '%s')) TO STDOUT (FORMAT binary)
                    """.formatted(
                            lane.slot(), LogSequenceNumber.valueOf(to).asString(), binary)));
            byte[] first = requireNonNull(rows.readFromCopy());
            return new Decoded(lane, rows, Arrays.copyOfRange(first, COPY_HEADER_BYTES, first.length), from - restart);
        });
    }

    private static void transfer(Decoded stretch, MessageQueue queue) throws SQLException, InterruptedException {
        for (byte[] row = stretch.first(); row != null; row = stretch.rows().readFromCopy()) {
            if (row.length > PAYLOAD_OFFSET) { // Not the trailer.
                queue.add(row, PAYLOAD_OFFSET, () -> {});
            }
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        scouting.shutdownNow();
        links.forEach(Link::cancelAndClose);
    }
}
