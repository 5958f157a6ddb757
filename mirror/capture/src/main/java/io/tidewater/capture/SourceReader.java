package io.tidewater.capture;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.SourceStatus;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one of several sources, on a thread of its own, and resumes it after each failure. Its commits wait here until the source has
 * stored what they refer to. Only then do they get positions, so no wait for its database holds up another source.
 */
final class SourceReader implements Transactions.Outlet {
    private static final Logger LOG = LoggerFactory.getLogger(SourceReader.class);

    private static final Duration BETWEEN_MOVES = Duration.ofMillis(500);

    /** What the readers of one epoch share. */
    record Stages(
            Uploader uploader,
            Batcher batcher,
            Publisher publisher,
            CaptureOptions options,
            int readers,
            Optional<ShardSink.Shared> shards) {}

    private record Resumed(Transactions sink, Optional<ShardSink> shard, CommitClock clock, Uploader chunks) {}

    private final Environment environment;
    private final SourceScope scope;
    private final ChangeSource source;
    private final Stages stages;
    private final PendingRows pendingRows;
    private final Trouble trouble;
    private final List<WholeCommit> waiting = new ArrayList<>();
    private long waitingWeight;
    private long handedNanos;
    private Optional<SourceCursor> handed;
    private Position handedThrough = Position.ZERO;
    private long movedNanos;
    private volatile @Nullable Resumed resumed;
    private volatile boolean stopped;

    /** @param appliedRows asks the store for the source's {@link SourceMark#rows} in the newest applied batch */
    SourceReader(
            Environment environment, SourceScope scope, ChangeSource source, Stages stages, LongSupplier appliedRows) {
        this.environment = environment;
        this.scope = scope;
        this.source = source;
        this.stages = stages;
        pendingRows = new PendingRows(environment, source, appliedRows);
        trouble = new Trouble(environment, SourceStatus.prefix(scope.name()));
        handed = stages.publisher.published().cursorOf(scope.number());
        handedNanos = environment.nanoTime();
        movedNanos = handedNanos;
    }

    /** Until {@link #stop}. */
    void run() {
        try {
            while (!stopped) {
                step();
            }
        } catch (CancellationException _) {
            // Stopped.
        } finally {
            source.release();
        }
    }

    private void step() {
        Resumed current = resumed;
        try {
            if (current == null) {
                resume();
            } else {
                read(current);
            }
        } catch (CancellationException e) {
            throw e;
        } catch (ResumeRequest e) {
            LOG.info("Resuming {} from the metalog: {}", scope, e.getMessage());
            drop();
        } catch (RuntimeException e) {
            drop();
            trouble.failed(e, current != null);
        }
    }

    private void resume() {
        awaitPublished();
        source.resume(handed);
        handed.ifPresent(source::published);
        trouble.started();
        SourceMark mark = mark();
        var position = new Position(mark.position());
        var clock = new CommitClock(new Watermark(position, 0, mark.freshAsOfMicros()));
        Uploader chunks = stages.uploader.sibling();
        var sink = new Transactions(
                scope, position, clock, share(stages.options.batchBytes()), chunks, stages.publisher, this);
        Optional<ShardSink> shard = stages.shards
                .filter(_ -> scope.isShard())
                .map(shared ->
                        new ShardSink(scope, sink, shared, () -> awaitRoom(chunks), stages.publisher::voidObjects));
        resumed = new Resumed(sink, shard, clock, chunks);
    }

    private void awaitRoom(Uploader chunks) {
        while (!stopped && chunks.blocker(share(stages.options.inFlightBytes())).isPresent()) {
            environment.sleep(Pipeline.TICK);
        }
        requireRunning();
    }

    private SourceMark mark() {
        return SourceMark.among(stages.publisher.announced().head().sources(), scope.number())
                .orElseThrow();
    }

    private long share(long bytes) {
        return Math.max(1, bytes / stages.readers);
    }

    private void read(Resumed current) {
        SourceMark mark = mark();
        pendingRows.update(mark.rows(), new Position(mark.position()));
        long room = stages.options.inFlightBytes();
        if (current.chunks.blocker(share(room)).isPresent()
                || stages.uploader.blocker(room).isPresent()
                || stages.publisher.isFull()) {
            environment.sleep(Pipeline.TICK);
            return;
        }
        long startMicros = Pipeline.micros(environment);
        boolean caughtUp = source.read(current.shard.isPresent() ? current.shard.get() : current.sink, Pipeline.TICK);
        if (environment.nanoTime() - movedNanos >= BETWEEN_MOVES.toNanos()) {
            current.shard.ifPresent(shard -> shard.move(() -> handed.orElseThrow()));
            movedNanos = environment.nanoTime();
        }
        Duration quiet = Duration.ofNanos(environment.nanoTime() - handedNanos);
        if (!waiting.isEmpty()) {
            if (waitingWeight >= share(stages.options.batchBytes())
                    || quiet.compareTo(stages.options.interval().dividedBy(4)) >= 0) {
                handOver();
            }
        } else if (caughtUp && quiet.compareTo(stages.options.heartbeatInterval()) >= 0 && source.stillLeads()) {
            current.clock.pass(startMicros);
            stages.batcher.pass(scope.number(), startMicros);
            handedNanos = environment.nanoTime();
        }
    }

    @Override
    public boolean take(WholeCommit commit) {
        waiting.add(commit);
        waitingWeight += commit.changes().weight();
        return false;
    }

    @Override
    public void drain() {
        handOver();
        stages.batcher.cut();
        awaitPublished();
    }

    private void handOver() {
        if (waiting.isEmpty()) {
            return;
        }
        SourceCursor cursor = waiting.getLast().cursor();
        source.publishing(cursor);
        List<WholeCommit> commits = List.copyOf(waiting);
        waiting.clear();
        waitingWeight = 0;
        handedThrough = stages.batcher.addAll(scope.number(), commits);
        handed = Optional.of(cursor);
        handedNanos = environment.nanoTime();
        trouble.progressed();
    }

    private void awaitPublished() {
        while (!stopped && stages.publisher.announced().through().isBefore(handedThrough)) {
            environment.sleep(Pipeline.TICK);
        }
        requireRunning();
    }

    private void requireRunning() {
        if (stopped) {
            throw new CancellationException("Capture has stopped");
        }
    }

    /** The source will send again what has no position yet. */
    private void drop() {
        Optional.ofNullable(resumed).ifPresent(current -> current.sink.abortAll());
        waiting.forEach(commit -> commit.changes().rollBack(0, stages.publisher::voidObjects));
        waiting.clear();
        waitingWeight = 0;
        resumed = null;
    }

    /** Any thread may ask. */
    Stream<String> problems() {
        return Stream.of(trouble.problem(), Optional.ofNullable(resumed).flatMap(current -> current.chunks.trouble()))
                .flatMap(Optional::stream);
    }

    void stop() {
        stopped = true;
    }
}
