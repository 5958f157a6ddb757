package io.tidewater.postgres.slot;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.base.RetryPolicy;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.CopyStream;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.connection.Tasks;
import io.tidewater.postgres.history.Trace;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import org.postgresql.replication.LogSequenceNumber;

/**
 * The connections to one server that each decode another stretch of the log from a temporary slot, and send the result
 * in bulk when its turn comes. One more slot, the stretch finder, skips through the log ahead of them, and is what they
 * copy. A stretch holds the transactions whose commit starts in it, so the stretches in order are the stream.
 */
final class Lanes implements AutoCloseable {
    private static final int COPY_HEADER_BYTES = 19;
    private static final String PROBE = "probe";

    /** The plugin's message follows the row's number of fields and the field's length. */
    private static final int PAYLOAD_OFFSET = 6;

    /** A standby gets only short stretches, and nothing else would notice that it has frozen. */
    private static final Duration STANDBY_SILENCE = Duration.ofSeconds(10);

    private static final RetryPolicy UNTIL_REPLAYED =
            RetryPolicy.every(Duration.ofMillis(100)).atMost(100);

    /**
     * @param rows at the first of them
     * @param reread how much log before the stretch had to be read as well
     */
    record Decoded(TemporarySlot lane, CopyStream rows, long start, long end, long reread) {}

    private final SourceConnections links;
    private final boolean binary;
    private final int count;
    private final boolean isStandby;
    private final @Nullable String primaryHistory;
    private final BlockingQueue<TemporarySlot> idle = new LinkedBlockingQueue<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("postgres-catch-up-", 0).factory());
    private final ExecutorService finding = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("postgres-stretch-finder").factory());
    private final long start;
    private final Duration patience;

    // Of the finding thread.
    private TemporarySlot finder;
    private long found;

    /** What a standby must have of its primary. See {@link Trace#historyOf} and {@link Trace#leaveProbe}. */
    private record Descent(String history, String probe) {}

    /** @param descent null for the primary itself, whose slots start as copies of the mirror's */
    private Lanes(SourceDatabase server, int count, boolean binary, @Nullable Descent descent) {
        this.links = new SourceConnections(server);
        this.binary = binary;
        this.count = count;
        this.primaryHistory = descent == null ? null : descent.history();
        this.isStandby = descent != null;
        this.patience = isStandby ? STANDBY_SILENCE : Duration.ZERO;
        try {
            SourceConnection replication = connectForReplication();
            requireHistory(replication);
            this.finder = descent == null
                    ? TemporarySlot.copyOf(replication, replication.named("@mirror@"))
                    : TemporarySlot.create(replication);
            // Making the slot has waited for the primary's log, so this rarely waits any longer.
            if (descent != null
                    && !UNTIL_REPLAYED.poll(
                            server.environment(),
                            () -> Trace.hasProbe(replication, PROBE, descent.probe()),
                            Boolean::booleanValue)) {
                throw new UserError("It does not get what the primary writes.");
            }
            this.start = finder.confirmed();
            this.found = start;
            for (int i = 0; i < count; i++) {
                SourceConnection link = links.connectForDecoding(timeLimit());
                // The result waits on the server for its turn, in memory as far as it fits.
                link.run("SET work_mem = '64MB'");
                idle.add(TemporarySlot.copyOf(link, finder.name()));
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    static Lanes onPrimary(SourceDatabase database, int count, boolean binary) {
        return new Lanes(database, count, binary, null);
    }

    /**
     * They can decode only log that is written after this call, which waits for the transactions that are open. A copy of
     * the primary's disk has its history, so the standby must also replay something that the primary writes now.
     *
     * @param primary a connection for replication
     */
    static Lanes onStandby(SourceDatabase standby, int count, boolean binary, SourceConnection primary) {
        return new Lanes(
                standby, count, binary, new Descent(Trace.historyOf(primary), Trace.leaveProbe(primary, PROBE)));
    }

    private void requireHistory(SourceConnection replication) {
        if (primaryHistory != null && !primaryHistory.equals(Trace.historyOf(replication))) {
            throw new DatabaseException(new SQLException("The standby does not have the primary's history."));
        }
    }

    /** No stretch can begin before this place. */
    long start() {
        return start;
    }

    /** How far this server can decode. */
    long endOfLog(TemporarySlot idleLane) {
        return idleLane.link()
                .number(
                        "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0'");
    }

    TemporarySlot awaitIdle() throws InterruptedException {
        return idle.take();
    }

    void release(TemporarySlot unused) {
        idle.add(unused);
    }

    boolean areIdleBut(int taken) {
        return idle.size() + taken == count;
    }

    /**
     * Must be called for the stretches in their order.
     *
     * @param advances see {@link LiveStream#skip}
     */
    Future<Decoded> decode(TemporarySlot lane, long from, long to, boolean advances) {
        Future<Long> placed = finding.submit(() -> {
            skipTo(from, advances);
            requireHistory(finder.link()); // A promotion ends no connection, and the stretch may reach past it.
            return lane.moveTo(finder);
        });
        finding.execute(() -> {
            try {
                skipTo(to, advances);
            } catch (RuntimeException _) {
                // It shows when the next stretch asks for the same.
            }
        });
        return threads.submit(() -> {
            long restart = Tasks.await(placed);
            CopyOut copy = lane.link().copies().copyOut(lane.link().named("""
                    COPY (SELECT data FROM pg_logical_slot_peek_binary_changes('%s', '%s', NULL, 'proto_version', '1',
                      'publication_names', '@mirror@', 'messages', 'true', 'binary', '%s')) TO STDOUT (FORMAT binary)
                    """.formatted(
                            lane.name(), LogSequenceNumber.valueOf(to).asString(), binary)));
            CopyStream rows = lane.link().inPieces(copy);
            checkState(rows.next(), "A copy has no header");
            rows.read(new byte[COPY_HEADER_BYTES], 0);
            return new Decoded(lane, rows, from, to, from - restart);
        });
    }

    private void skipTo(long place, boolean advances) {
        if (place != found) {
            finder = finder.skippedTo(place, connectForReplication(), advances);
            found = place;
        }
    }

    private SourceConnection connectForReplication() {
        return links.connectForReplication(timeLimit());
    }

    private Map<String, String> timeLimit() {
        return Map.of("socketTimeout", Long.toString(patience.toSeconds()));
    }

    /** Returns how many messages the stretch had. Its lane is then idle. */
    long transfer(Decoded stretch, Intake intake, MessageQueue queue, LaneWatch watch)
            throws SQLException, InterruptedException {
        long messages = 0;
        CopyStream rows = stretch.rows();
        CopyStream.Progress skipping = watch::heard;
        MessageQueue.Stalled full = watch::heard;
        do {
            watch.heard();
            if (rows.remaining() > PAYLOAD_OFFSET) { // Not the trailer.
                queue.add(intake.read(rows, PAYLOAD_OFFSET, skipping), PAYLOAD_OFFSET, full);
                messages++;
            }
        } while (rows.next());
        idle.add(stretch.lane());
        return messages;
    }

    /** Any thread may call it. */
    void abort() {
        links.close();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        finding.shutdownNow();
        if (isStandby) {
            abort(); // Cancelling would wait for one that has frozen.
        } else {
            links.cancelAndClose();
        }
    }
}
