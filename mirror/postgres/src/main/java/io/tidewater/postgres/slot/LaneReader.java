package io.tidewater.postgres.slot;

import com.google.common.collect.Comparators;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.connection.Tasks;
import io.tidewater.postgres.history.Trace;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log on {@link Lanes}, several times as fast as the stream can: a backlog in long stretches, and then short
 * ones at the end of the log for as long as rows come faster than the stream could bring them. The short ones go to a
 * standby if there is one that keeps up.
 *
 * <p>Decoding a stretch begins at the slot's restart point, which a long transaction holds back. Stretches then grow,
 * to keep the log from being read over and over, and a {@link HandOver} lets the stream go on unless rows come too fast for it.
 */
final class LaneReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LaneReader.class);

    /** Stretches grow to this many times the log that each reads twice, and rarely past as many times their usual size. */
    private static final int GROWTH = 4;

    /** How often a stretch is cut at the end of the log. Each costs some milliseconds, and a commit waits for its own. */
    private static final Duration PACE = Duration.ofMillis(250);

    /** Half of what one stream brings over a network. */
    private static final long BUSY_MESSAGES_PER_SECOND = 60_000;

    /** Past this, the stream falls behind faster than stretches slow down beside a long transaction. */
    private static final long TOO_MANY_MESSAGES_PER_SECOND = 300_000;

    /** Beside such a transaction, the log grows by about one part in so many of what a lane rereads, while it does so. */
    private static final int REREADING_SPEED = 4;

    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration RATE_WINDOW = Duration.ofSeconds(3);
    private static final Duration ADVANCE_INTERVAL = Duration.ofSeconds(2);

    private enum Ending {
        /** The stream can take over. */
        CALM,
        /** The other server should go on. */
        OTHER_SERVER
    }

    /**
     * @param stretchBytes their usual size, which is also the backlog that is worth a catch-up
     * @param largeCommit the end of a commit that is worth one too, or zero
     */
    record Options(int lanes, boolean binary, long stretchBytes, long largeCommit) {}

    private final Environment environment;
    private final SourceDatabase database;
    private final Options options;
    private final Intake intake;
    private final MessageQueue queue;
    private final LongSupplier confirmed;
    private final LongAdder standbyStretches;
    private final OldestWriter oldestWriter = new OldestWriter();
    private final HandOver handOver;
    private final SourceConnections links;
    private final LaneWatch watch = new LaneWatch();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("postgres-catch-up-planner-", 0).factory());

    private volatile @Nullable Lanes inUse;
    private volatile long reread;
    private volatile double messagesPerByte;

    /** Where the oldest open transaction was first seen. No restart point gets past it. */
    private volatile long heldFrom = Long.MAX_VALUE;

    private volatile boolean busy;
    private volatile boolean hasStalled;
    private long windowNanos;
    private long windowMessages;

    /** The end of the last stretch that was transferred whole. */
    private long readThrough;

    LaneReader(
            SourceDatabase database,
            Options options,
            Intake intake,
            MessageQueue queue,
            LongSupplier confirmed,
            LongAdder standbyStretches,
            HandOver handOver) {
        this.handOver = handOver;
        this.environment = database.environment();
        this.windowNanos = environment.nanoTime();
        this.database = database;
        this.options = options;
        this.intake = intake;
        this.queue = queue;
        this.confirmed = confirmed;
        this.standbyStretches = standbyStretches;
        this.links = new SourceConnections(database);
    }

    /** Reads until the stream can take over, and returns how far. Meanwhile it moves the slot itself up to what is confirmed. */
    long read() throws SQLException, InterruptedException {
        try {
            readOnAnyServer();
            return readThrough;
        } catch (CancellationException e) {
            if (hasStalled) { // Then it is the catch-up that was closed, and not its reader.
                throw new SQLException("The catch-up has stalled.", e);
            }
            throw e;
        }
    }

    private void readOnAnyServer() throws SQLException, InterruptedException {
        String history;
        Optional<SourceDatabase> secondary;
        try (SourceConnection replication = links.connectForReplication(Map.of())) {
            history = Trace.historyOf(replication);
            secondary = database.standby()
                    .filter(_ -> replication.test("SELECT current_setting('server_version_num')::int >= 160000"));
        }
        Future<?> advancing = threads.submit(() -> keepAdvancing(history));
        for (Duration delay = Duration.ZERO; ; delay = StandbyLanes.RETRY) {
            try (var standby = new StandbyLanes(secondary, delay, this::openOn)) {
                try (Lanes primary = Lanes.onPrimary(database, options.lanes(), options.binary())) {
                    if (read(primary, Optional.of(standby), advancing) == Ending.CALM) {
                        return;
                    }
                }
                try {
                    LOG.info("A standby decodes the log from here on");
                    if (read(standby.from(Long.MAX_VALUE).orElseThrow(), Optional.empty(), advancing) == Ending.CALM) {
                        return;
                    }
                    LOG.info("The standby is behind, so the primary decodes the log again");
                } catch (DatabaseException | SQLException e) {
                    LOG.warn("Decoding on the standby failed, so the primary does it again. {}", e.getMessage());
                }
            }
        }
    }

    private Lanes openOn(SourceDatabase standby) {
        Lanes lanes;
        try (SourceConnection primary = links.connectForReplication(Map.of())) {
            lanes = Lanes.onStandby(standby, options.lanes(), options.binary(), primary);
        }
        try (SourceConnection primary = links.connect()) {
            if (SlotState.endOfLog(primary) - lanes.start() > options.stretchBytes()) {
                throw new UserError("It is too far behind.");
            }
            return lanes;
        } catch (RuntimeException e) {
            lanes.close();
            throw e;
        }
    }

    /** @param standby empty if these are its own lanes */
    private Ending read(Lanes lanes, Optional<StandbyLanes> standby, Future<?> advancing)
            throws SQLException, InterruptedException {
        BlockingQueue<Optional<Future<Lanes.Decoded>>> stretches = new LinkedBlockingQueue<>();
        long from = Math.max(queue.lastCommit(), readThrough);
        if (lanes.start() > from) {
            throw new ResumeRequest("the replication slot has moved past commits that were not read");
        }
        // A transaction that the stream left unfinished is read however little log follows it.
        boolean owed = queue.openMessages() > 0 || from < options.largeCommit();
        inUse = lanes;
        Future<Ending> planning = threads.submit(() -> {
            try (SourceConnection primary = links.connect()) {
                return new Planner(lanes, standby, primary, from, owed).run(next -> stretches.add(Optional.of(next)));
            } finally {
                stretches.add(Optional.empty());
            }
        });
        try {
            for (var next = stretches.take(); next.isPresent(); next = stretches.take()) {
                Lanes.Decoded stretch = Tasks.await(next.get());
                reread = stretch.reread();
                long messages = lanes.transfer(stretch, intake, queue, watch);
                count(messages);
                messagesPerByte = (double) messages / (stretch.end() - stretch.start());
                readThrough = stretch.end();
                standbyStretches.add(standby.isEmpty() ? 1 : 0);
                if (advancing.isDone()) {
                    Tasks.await(advancing);
                }
            }
            return Tasks.await(planning);
        } finally {
            planning.cancel(true);
        }
    }

    /** It turns busy as soon as a window has its messages, and calm only at the end of one that has not. */
    private void count(long messages) {
        windowMessages += messages;
        long elapsed = environment.nanoTime() - windowNanos;
        boolean isFast =
                windowMessages * 1e9 > BUSY_MESSAGES_PER_SECOND * (double) Math.max(elapsed, RATE_WINDOW.toNanos());
        if (isFast || elapsed > RATE_WINDOW.toNanos()) {
            busy = isFast;
            windowNanos += elapsed;
            windowMessages = 0;
        }
    }

    /** Cuts the log into stretches, on a thread of its own so that no lane waits for another's transfer. */
    private final class Planner {
        private final Lanes lanes;
        private final Optional<StandbyLanes> standby;
        private final SourceConnection primary;
        private final RestartPoints restartPoints;
        private long next;
        private boolean owed;
        private long sampledNanos = environment.nanoTime();
        private long sampledEnd;
        private double bytesPerSecond;
        private long cutNanos = environment.nanoTime() - PACE.toNanos();

        Planner(Lanes lanes, Optional<StandbyLanes> standby, SourceConnection primary, long from, boolean owed) {
            this.lanes = lanes;
            this.standby = standby;
            this.primary = primary;
            this.restartPoints = new RestartPoints(primary);
            this.sampledEnd = SlotState.endOfLog(primary);
            this.next = from;
            this.owed = owed;
        }

        Ending run(Consumer<Future<Lanes.Decoded>> stretches) throws InterruptedException {
            long usual = options.stretchBytes();
            while (true) {
                TemporarySlot lane = lanes.awaitIdle();
                long endOnPrimary = SlotState.endOfLog(primary);
                long room = planHandOver(endOnPrimary) - next;
                if (room <= 0) {
                    return Ending.CALM;
                }
                if (endOnPrimary - next <= usual) {
                    environment.sleep(
                            Comparators.max(Duration.ZERO, PACE.minusNanos(environment.nanoTime() - cutNanos)));
                    cutNanos = environment.nanoTime();
                    long leftToStream = busy ? -1 : reread > GROWTH * usual ? usual / 2 : usual / 16;
                    // The log may have reached the hand-over's place during the pause. To end short of it would waste
                    // the open stream.
                    if (!owed
                            && endOnPrimary - next <= leftToStream
                            && lanes.areIdleBut(1)
                            && lanes.endOfLog(lane) - next < room) {
                        return Ending.CALM;
                    }
                    restartPoints.markNow();
                }
                long end = lanes.endOfLog(lane);
                if (standby.isPresent()
                        ? standby.get().from(next).isPresent() && end - next <= usual
                        : endOnPrimary - end > usual) {
                    return Ending.OTHER_SERVER;
                }
                long size = end - next >= room && room <= usual ? room : Math.min(room, sizeFor(end - next));
                if (size == 0) {
                    lanes.release(lane);
                    environment.sleep(POLL);
                    continue;
                }
                stretches.accept(lanes.decode(lane, next, next + size, mayMoveRestartPoint(next)));
                next += size;
                owed = false;
            }
        }

        /** Returns where stretches must end. Beside a long transaction, only the stream reads nothing twice. */
        private long planHandOver(long endOfLog) {
            long usual = options.stretchBytes();
            long held = oldestWriter.heldBytes(primary, endOfLog);
            heldFrom = endOfLog - held;
            long elapsed = environment.nanoTime() - sampledNanos;
            if (elapsed > RATE_WINDOW.toNanos()) {
                bytesPerSecond = (endOfLog - sampledEnd) * 1e9 / elapsed;
                sampledNanos += elapsed;
                sampledEnd = endOfLog;
            }
            if ((held <= usual / 2 && reread <= GROWTH * usual)
                    || bytesPerSecond * messagesPerByte > TOO_MANY_MESSAGES_PER_SECOND) {
                handOver.cancel();
            } else if (handOver.place().isEmpty()) {
                // A sender passes over log at least half as fast again as the log can grow while it keeps up.
                handOver.planFor(endOfLog + 2 * Math.max(held, reread));
            }
            return handOver.place().orElse(Long.MAX_VALUE);
        }

        /** Zero if it is better to wait for more log, or for the other lanes. */
        private long sizeFor(long unread) {
            long usual = options.stretchBytes();
            long shortest = Math.max(usual / 2, reread / 2);
            // Lanes that mostly reread start at even intervals.
            long leastToFollow = reread / (reread > usual ? REREADING_SPEED * options.lanes() : REREADING_SPEED);
            boolean follows = busy && unread >= leastToFollow;
            if (unread <= 0 || (unread < shortest && !follows && !lanes.areIdleBut(1))) {
                return 0;
            }
            long longest = Math.max(Math.clamp(GROWTH * reread, usual, GROWTH * usual), 2 * reread);
            long size = Math.clamp(unread / options.lanes(), shortest, longest);
            return unread - size < shortest ? unread : size;
        }
    }

    /** Trying means reading all log since the restart point. */
    private boolean mayMoveRestartPoint(long place) {
        return place - options.stretchBytes() <= heldFrom;
    }

    /** Moves the mirror's own slot, unless a hand-over has it, and ends a reading that has stalled. */
    private void keepAdvancing(String history) {
        while (true) {
            boolean isStreams = false;
            for (long i = 0; i < ADVANCE_INTERVAL.dividedBy(PACE); i++) {
                environment.sleep(PACE);
                isStreams = handOver.tend();
            }
            long place = confirmed.getAsLong();
            try (SourceConnection replication = links.connectForReplication(Map.of())) {
                if (!history.equals(Trace.historyOf(replication))) {
                    throw new ResumeRequest("another server has become the primary");
                }
                if (watch.hasStalled(replication)) {
                    LOG.warn("The catch-up is silent, though PostgreSQL is not working for it");
                    hasStalled = true;
                    LaneWatch.endLanes(replication);
                    abort();
                }
                if (!isStreams
                        && SlotState.find(replication)
                                .filter(slot -> !slot.active() && slot.confirmed() < place)
                                .isPresent()) {
                    OwnSlot.skip(replication, place, mayMoveRestartPoint(place));
                }
            }
        }
    }

    /** Ends the reading, without waiting for any server. Any thread may call it. */
    void abort() {
        Optional.ofNullable(inUse).ifPresent(Lanes::abort);
        links.close();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        links.cancelAndClose();
    }
}
