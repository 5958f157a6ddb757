package io.tidewater.postgres.slot;

import com.google.common.collect.ImmutableMap;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.Settings;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.MinorRelease;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the slot's messages on a thread of its own: from a {@link LiveStream}, or while far behind from a {@link
 * LaneReader}. Commits come in order. The live stream also brings large transactions in blocks while they are open.
 */
public final class SlotReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SlotReader.class);

    /** Ticks and keepalives never leave a live stream silent for this many seconds. */
    private static final ImmutableMap<String, String> STREAM_OPTIONS = ImmutableMap.of("socketTimeout", "300");

    private static final Duration STALL_PATIENCE = Duration.ofSeconds(4);

    /** A commit that PostgreSQL has failed to decode so often in a row is taken to fail for ever. */
    private static final int DECODING_ATTEMPTS = 3;

    private static final Duration DECODING_PAUSE = Duration.ofSeconds(1);

    /** What a message of an unfinished transaction is taken to stand for: itself, and a few that are still to come. */
    private static final int LOG_BYTES_PER_MESSAGE = 1000;

    /** A catch-up wastes what was streamed, and reads it only after its commit. The backlog must be this many times as large. */
    private static final int STREAMED_WORTH = 10;

    /** A catch-up fails when the database lacks connections or disk, which is also when a backlog grows. */
    private static final RetryPolicy CATCH_UP_RETRY =
            RetryPolicy.doubling(Duration.ofSeconds(2), Duration.ofMinutes(5));

    /** How far a stream that confirms nothing lets the slot fall behind. */
    private static final long BYTES_PER_ADVANCE = 8 << 20;

    /** PostgreSQL cannot decode the next commit, so the slot will never get past it. */
    public static final class Undecodable extends RuntimeException {
        private Undecodable(DatabaseException cause) {
            super(
                    cause.isUnconvertibleText()
                            ? "the log holds text that PostgreSQL cannot convert to UTF-8 and back"
                            : "the log holds a commit that cannot be decoded (%s)".formatted(cause.getMessage()),
                    cause);
        }
    }

    private final Environment environment;
    private final ClusterConfig config;
    private final SourceDatabase database;
    private volatile SourceConnections links;
    private boolean binary;
    private boolean isSound;

    /** The stream would go through all of a large transaction's log, only to give way to a catch-up. */
    private boolean beginsWithCatchUp;

    private final long catchUpBytes;
    private final MessageQueue queue;
    private final AtomicLong confirmed = new AtomicLong();
    private final LongAdder catchUps = new LongAdder();
    private final LongAdder failedCatchUps = new LongAdder();
    private final LongAdder handOvers = new LongAdder();
    private final LongAdder standbyStretches = new LongAdder();
    private volatile Thread receiver = newReceiver();
    private boolean closed;
    private final long maxLanes;
    private long failuresInARow;
    private long noCatchUpBeforeNanos;
    private volatile long streamAfter;
    private volatile @Nullable LaneReader catchingUp;
    private final LongAdder stalls = new LongAdder();
    private long undecodedAt = -1;
    private int failedDecodings;
    private long stalledAt = -1;
    private Duration lastPatience = STALL_PATIENCE;

    /** Brings the commits that start at or after {@code from}. */
    public SlotReader(ClusterConfig config, SourceDatabase database, long from, boolean binary) {
        this.environment = database.environment();
        this.noCatchUpBeforeNanos = environment.nanoTime();
        this.config = config;
        this.database = database;
        this.links = new SourceConnections(database);
        this.binary = binary;
        this.catchUpBytes = config.get(Settings.SOURCE_CATCH_UP_BACKLOG).orElse(128 << 20);
        this.maxLanes = config.get(Settings.SOURCE_CATCH_UP_WORKERS);
        this.queue = new MessageQueue(from);
    }

    public void start() {
        receiver.start();
    }

    private Thread newReceiver() {
        return Thread.ofPlatform().daemon().name("postgres-stream").unstarted(this::receive);
    }

    /**
     * Drops what the queue holds, and brings the commits after one place again, whole up to another. Only for the thread
     * that polls the queue, at the end of a run.
     *
     * @param messages how many the transaction that ends there is known to have
     */
    public void readAgain(long endOfCommit, long unstreamedThrough, long messages) {
        stopReceiver();
        try {
            receiver.join();
        } catch (InterruptedException _) {
            throw new CancellationException();
        }
        queue.rewind(endOfCommit);
        streamAfter = Math.max(streamAfter, unstreamedThrough);
        beginsWithCatchUp = messages * LOG_BYTES_PER_MESSAGE > catchUpBytes;
        restartReceiver();
    }

    private synchronized void restartReceiver() {
        if (!closed) {
            links = new SourceConnections(database);
            receiver = newReceiver();
            receiver.start();
        }
    }

    /** Up to this place in the log, transactions come only whole. Any thread may call it. */
    public void streamAfter(long place) {
        streamAfter = place;
    }

    public MessageQueue queue() {
        return queue;
    }

    /** No commit that starts before this place will be asked for again. Any thread may call it. */
    public void confirm(long place) {
        confirmed.accumulateAndGet(place, Math::max);
    }

    /** How often it has had to catch up. Any thread may ask. */
    public long catchUps() {
        return catchUps.sum();
    }

    /** How often a catch-up has ended in a {@link HandOver}. */
    public long handOvers() {
        return handOvers.sum();
    }

    public long stalls() {
        return stalls.sum();
    }

    public long standbyStretches() {
        return standbyStretches.sum();
    }

    public long failedCatchUps() {
        return failedCatchUps.sum();
    }

    private void receive() {
        try (SourceConnection control = links.connect()) {
            Optional<ServerEncoding> encoding = ServerEncoding.of(control);
            binary &= encoding.isEmpty(); // Only a value's type would tell whether its binary form holds text.
            isSound = MinorRelease.of(control).streamsAndSkipsSoundly();
            var intake = new Intake(config, database, queue, encoding);
            while (true) {
                Optional<LiveStream> opened = (beginsWithCatchUp && lanes(control) > 0) || isFarBehind(control)
                        ? catchUp(control, intake)
                        : Optional.empty();
                beginsWithCatchUp = false;
                try (LiveStream stream = opened.isPresent() ? opened.get() : open(control, queue.lastCommit())) {
                    readLive(stream, control, intake);
                }
                queue.loseStreams();
                if (passesForStandby(control)) {
                    advance(control);
                }
            }
        } catch (SQLException e) {
            queue.fail(new DatabaseException(e));
        } catch (InterruptedException | CancellationException _) {
            // Closed.
        } catch (RuntimeException e) {
            queue.fail(e);
        }
    }

    private LiveStream open(SourceConnection control, long from) throws SQLException {
        SlotState.findUnused(control);
        // Once it has confirmed anything, such a stream would acknowledge the application's commits, or hold them up.
        boolean mute = passesForStandby(control);
        // Lanes finish the transaction that they are in before a stream for a later place is read.
        boolean streaming = from > queue.lastCommit() ? isSound && from >= streamAfter : mayStream();
        SourceConnection replication = links.connectForReplication(STREAM_OPTIONS);
        StallWatch watch = null;
        try {
            watch = new StallWatch(control, replication, stallPatience());
            return new LiveStream(
                    replication, watch, from, new LiveStream.Form(binary, streaming, mute), confirmed::get);
        } catch (SQLException | RuntimeException e) {
            try (replication;
                    var _ = watch) {
                throw e;
            }
        }
    }

    private void readLive(LiveStream stream, SourceConnection control, Intake intake) throws InterruptedException {
        LiveStream.Form form = stream.form();
        long confirmedBefore = requireNoGap(control).confirmed();
        try {
            stream.readInto(
                    queue,
                    intake,
                    () -> !form.streaming() && mayStream(),
                    () -> isFarBehind(control)
                            || form.mute() != passesForStandby(control)
                            || (form.mute() && isWorthAdvancing(confirmedBefore)));
        } catch (SQLException e) {
            stream.stall()
                    .ifPresentOrElse(
                            this::noteStall, () -> noteFailure(new DatabaseException(e), form.streaming(), control));
        }
    }

    /** Returns if the stream should be opened again. */
    private void noteFailure(DatabaseException failure, boolean streaming, SourceConnection control) {
        if (failure.isOfCircumstances() || (binary && failure.isMissingFunction())) {
            throw failure;
        }
        failedDecodings = queue.lastCommit() == undecodedAt ? failedDecodings + 1 : 1;
        undecodedAt = queue.lastCommit();
        if (streaming) {
            // The transaction may yet abort. Some decode only whole, as after a TRUNCATE that was rolled back.
            LOG.info(
                    "PostgreSQL cannot stream a transaction, so it is read after its commit. {}", failure.getMessage());
            streamAfter = Math.max(queue.lastCommit() + 1, SlotState.endOfLog(control));
        } else if (failedDecodings < DECODING_ATTEMPTS) {
            LOG.warn("PostgreSQL cannot decode a commit, and is asked again. {}", failure.getMessage());
            environment.sleep(DECODING_PAUSE);
        } else {
            throw new Undecodable(failure);
        }
    }

    /** It doubles until a commit gets through, since one huge message on a slow link looks like a stall. */
    private Duration stallPatience() {
        return queue.lastCommit() == stalledAt ? lastPatience.multipliedBy(2) : STALL_PATIENCE;
    }

    private void noteStall(String sender) {
        lastPatience = stallPatience();
        stalledAt = queue.lastCommit();
        stalls.increment();
        LOG.warn(
                "The replication stream was silent for over {} s, though PostgreSQL's sender {}. It is opened again.",
                lastPatience.toSeconds(),
                sender);
    }

    /** Whether PostgreSQL could take the stream for a synchronous standby. */
    private static boolean passesForStandby(SourceConnection control) {
        return control.test("""
                SELECT strpos(names, '*') > 0 OR strpos(names, lower(current_setting('application_name'))) > 0
                FROM lower(current_setting('synchronous_standby_names')) names""");
    }

    /** An advance interrupts the stream, and wastes what it has brought of open transactions. */
    private boolean isWorthAdvancing(long confirmedBefore) {
        return confirmed.get() - confirmedBefore > BYTES_PER_ADVANCE + STREAMED_WORTH * queue.streamedLead();
    }

    private void advance(SourceConnection control) {
        long place = confirmed.get();
        if (SlotState.findUnused(control)
                .filter(slot -> slot.confirmed() < place)
                .isPresent()) {
            try (SourceConnection decoding = links.connectForDecoding(Map.of())) {
                OwnSlot.advance(decoding, place);
            }
        }
    }

    /** A transaction that one reading left unfinished must come in the same form from the next. */
    private boolean mayStream() {
        return isSound && queue.lastCommit() >= streamAfter && queue.openMessages() == 0;
    }

    /**
     * Anyone can move or replace the slot until a stream holds it. PostgreSQL then starts where the slot stands, and
     * does not say so.
     */
    private SlotState requireNoGap(SourceConnection control) {
        return SlotState.find(control)
                .filter(slot -> slot.confirmed() <= queue.lastCommit())
                .orElseThrow(() -> new ResumeRequest("the replication slot has moved past commits that were not read"));
    }

    /** Changing over means reading again from the restart point, so it must promise to save more than that. */
    private boolean isFarBehind(SourceConnection control) {
        long backlog = SlotState.endOfLog(control) - queue.lastCommit();
        // A large transaction wrote most of its log before the last commit, so only its messages show its size.
        long unread = Math.max(backlog, queue.openMessages() * LOG_BYTES_PER_MESSAGE);
        return unread > catchUpBytes + STREAMED_WORTH * queue.streamedLead()
                && environment.nanoTime() - noCatchUpBeforeNanos >= 0
                && lanes(control) > 0
                && (unread > backlog
                        || SlotState.find(control)
                                .filter(slot -> 4 * backlog > queue.lastCommit() - slot.restartPoint())
                                .isPresent());
    }

    /** Two slots are for the stretch finder, and one stays free for {@code verify}. */
    private int lanes(SourceConnection control) {
        return (int) Math.min(maxLanes, SlotState.free(control) - 3);
    }

    /** Returns the stream that goes on from its end, if one is open already. */
    private Optional<LiveStream> catchUp(SourceConnection control, Intake intake) throws InterruptedException {
        catchUps.increment();
        SlotState.findUnused(control);
        var options = new LaneReader.Options(
                Math.max(1, lanes(control)), binary, catchUpBytes, beginsWithCatchUp ? streamAfter : 0);
        try (var handOver = new HandOver(from -> open(control, from));
                var backlog =
                        new LaneReader(database, options, intake, queue, confirmed::get, standbyStretches, handOver)) {
            catchingUp = backlog;
            long readThrough = backlog.read();
            failuresInARow = 0;
            boolean hasSender =
                    SlotState.find(control).filter(SlotState::active).isPresent();
            Optional<LiveStream> opened = handOver.take(
                    readThrough, stream -> hasSender && stream.form().streaming() == mayStream());
            handOvers.add(opened.isPresent() ? 1 : 0);
            return opened;
        } catch (DatabaseException | SQLException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            failedCatchUps.increment();
            Duration pause = CATCH_UP_RETRY.pauseAfter(++failuresInARow);
            LOG.warn(
                    "Reading the backlog in bulk failed, so it is streamed for {} s. {}",
                    pause.toSeconds(),
                    e.getMessage());
            noCatchUpBeforeNanos = environment.nanoTime() + pause.toNanos();
            return Optional.empty();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        stopReceiver();
    }

    private void stopReceiver() {
        receiver.interrupt();
        Optional.ofNullable(catchingUp).ifPresent(LaneReader::abort);
        links.close();
    }
}
