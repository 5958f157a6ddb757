package io.tidewater.postgres.slot;

import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.connection.Tasks;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets several senders take turns while the stream falls behind beside a long transaction, where {@link Lanes} would
 * make each commit wait for all log since that began. A successor starts from a copy of the slot, at a place that the
 * stream has yet to reach, so it decodes the old log ahead of time. Once the log gets there, both send.
 *
 * <p>The turn passes only when the stream has brought every commit before that place, so a successor that is late or
 * fails costs nothing but time. It runs on the receiving thread. See journal/senders-in-turn.md.
 */
final class Turns implements AutoCloseable {
    /** A sender passes over log about seven times as fast as it sends it. */
    private static final double FIRST_LEAD = 0.25;

    private static final double LEAD_GROWTH = 1.3;
    private static final int CALM_LOOKS = 10;

    /**
     * @param backlogBytes the backlog that is worth a catch-up
     * @param memoryBytes what all successors together may hold of messages that wait for their turn
     * @param history see {@link Lanes#historyOf}
     */
    record Options(int successors, boolean binary, long backlogBytes, long memoryBytes, String history) {}

    private record Successor(long from, LiveStream stream) {}

    private final Options options;
    private final SourceConnection control;
    private final OldestWriter oldestWriter;
    private final MessageQueue queue;
    private final LongSupplier confirmed;
    private final SourceConnections links;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("postgres-successor-", 0).factory());
    private final Deque<Successor> successors = new ArrayDeque<>();

    /** How far ahead of the stream a successor starts, as a share of the log that it must pass over. */
    private double lead = FIRST_LEAD;

    private int calmLooks;

    /** The long transaction when the turn last passed. Null while the mirror's own slot has it. */
    private OldestWriter.@Nullable Sighting cause;

    private Future<?> confirming = CompletableFuture.completedFuture(null);

    Turns(
            SourceDatabase database,
            Options options,
            SourceConnection control,
            OldestWriter oldestWriter,
            MessageQueue queue,
            LongSupplier confirmed) {
        this.options = options;
        this.control = control;
        this.oldestWriter = oldestWriter;
        this.queue = queue;
        this.confirmed = confirmed;
        this.links = new SourceConnections(database);
    }

    /** Called about twice a second. */
    void tend(boolean isBehind) throws SQLException, InterruptedException {
        if (cause != null && confirming.isDone()) {
            Tasks.await(confirming);
            boolean isHeld = oldestWriter.look(control).equals(cause);
            confirming = threads.submit(() -> confirm(isHeld));
        }
        calmLooks = isBehind && oldestWriter.holdsBack(control, queue.lastCommit()) ? 0 : calmLooks + 1;
        // One slot stays free for verify.
        while (calmLooks == 0 && successors.size() < options.successors() && SlotState.free(control) > 1) {
            startSuccessor();
        }
        while (calmLooks >= CALM_LOOKS && !successors.isEmpty()) {
            successors.pop().stream().close();
        }
    }

    private void startSuccessor() throws SQLException {
        SourceConnection replication = connect(LiveStream.DRIVER_OPTIONS);
        TemporarySlot slot = TemporarySlot.copyOf(replication, replication.named("@mirror@"));
        long ahead = Math.max(options.backlogBytes(), (long) (lead * (queue.lastCommit() - slot.restartPoint())));
        long from = Math.max(queue.lastCommit(), slot.confirmed()) + ahead;
        if (!successors.isEmpty()) {
            from = Math.max(from, successors.getLast().from() + ahead / options.successors());
        }
        var stream = new LiveStream(replication, slot.name(), from, options.binary(), false, () -> 0);
        stream.readAhead(threads, options.memoryBytes() / options.successors());
        successors.add(new Successor(from, stream));
    }

    /** Nobody reads the mirror's own slot. Moving its restart point reads the old log, so that waits until it can move. */
    private void confirm(boolean isHeld) {
        long place = confirmed.getAsLong();
        try (SourceConnection replication = connect(Map.of())) {
            if (SlotState.findUnused(replication)
                    .filter(slot -> slot.confirmed() < place)
                    .isEmpty()) {
                return;
            }
            if (isHeld) {
                LiveStream.confirmUnread(replication, "@mirror@", place);
            } else {
                LiveStream.skip(replication, "@mirror@", place);
            }
        }
    }

    private SourceConnection connect(Map<String, String> driverOptions) {
        SourceConnection replication = links.connectForReplication(driverOptions);
        if (!options.history().equals(Lanes.historyOf(replication))) {
            throw new DatabaseException(new SQLException("Another server has become the primary."));
        }
        return replication;
    }

    /** Whether a successor should take over now. One that is not ready by its turn would never catch up, and is closed. */
    boolean isDue() {
        while (!successors.isEmpty() && successors.getFirst().from() <= queue.lastCommit()) {
            if (successors.getFirst().stream().hasReadAhead()) {
                return true;
            }
            successors.pop().stream().close();
            lead = Math.min(1, lead * LEAD_GROWTH);
        }
        return false;
    }

    /** Once one {@link #isDue}. */
    LiveStream pass() {
        if (cause == null || oldestWriter.holdsBack(control, queue.lastCommit())) {
            cause = oldestWriter.look(control);
        }
        return successors.pop().stream();
    }

    boolean hasPassed() {
        return cause != null;
    }

    /** Whether the long transaction has ended, so that the mirror's own slot can take over without reading its log. */
    boolean areOver() {
        return cause != null
                && SlotState.find(control).map(SlotState::restartPoint).orElse(Long.MAX_VALUE) > cause.since();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        links.cancelAndClose();
    }
}
