package io.tidewater.capture;

import io.tidewater.base.Environment;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.MetalogEntry;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Capture under one epoch: it reads, cuts batches on time, and stops reading while the later stages are full. */
final class Pipeline {
    /** The longest that a step waits, and so the most by which a cut can be late. */
    private static final Duration TICK = Duration.ofMillis(10);
    /** A store that swallows requests gives no error to report until they time out. */
    private static final Duration SILENCE = Duration.ofSeconds(5);

    private final Environment environment;
    private final ChangeSource source;
    private final CaptureOptions options;
    private final Uploader uploader;
    private final Publisher publisher;
    private final Batcher batcher;
    private final CommitClock clock;
    private final ChainWriter writer;
    private final LogSlot fenceSlot;
    private LogSlot seenSlot = LogSlot.ZERO;
    private volatile long progressNanos;

    Pipeline(
            Environment environment,
            ObjectStore store,
            ChangeSource source,
            CaptureOptions options,
            ChainWriter writer,
            MetalogEntry fence) {
        this.environment = environment;
        this.source = source;
        this.options = options;
        this.writer = writer;
        this.fenceSlot = writer.last().slot();
        this.progressNanos = environment.nanoTime();
        this.uploader = new Uploader(environment, store, writer.epoch(), new PagePool(options.batchBytes()));
        this.publisher = new Publisher(environment, source, writer, fence, options);
        this.clock = new CommitClock(fence.head(), this::nowMicros);
        this.batcher = new Batcher(fence.through(), clock, options.batchBytes(), uploader, publisher);
    }

    /** After an exception the pipeline is finished. */
    void step() {
        boolean idle = publisher.isIdle();
        if (idle || !writer.last().slot().equals(seenSlot)) {
            seenSlot = writer.last().slot();
            progressNanos = environment.nanoTime();
        }
        Optional<CompletableFuture<?>> blocker = uploader.blocker(options.inFlightBytes());
        OptionalLong caughtUpMicros = OptionalLong.empty();
        if (blocker.isPresent()) {
            environment.await(blocker.get(), TICK);
        } else if (publisher.isFull()) {
            environment.sleep(TICK);
            return;
        } else {
            long startMicros = nowMicros();
            caughtUpMicros = source.read(batcher, TICK) ? OptionalLong.of(startMicros) : OptionalLong.empty();
        }
        Duration quiet = publisher.sinceLastSubmit();
        if (quiet.compareTo(options.interval()) < 0) {
            return;
        }
        if (batcher.hasCommits()) {
            if (!publisher.isBackedUp()) {
                batcher.cut();
            }
        } else if (idle
                && (publisher.hasMoreToServe()
                        || (caughtUpMicros.isPresent() && quiet.compareTo(options.heartbeatInterval()) >= 0))) {
            caughtUpMicros.ifPresent(clock::pass);
            publisher.submitHeartbeat(caughtUpMicros);
        }
    }

    private long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, environment.now());
    }

    MetalogEntry published() {
        return publisher.published();
    }

    /** Whether anything has followed its fence. */
    boolean hasPublished() {
        return writer.last().slot().isAfter(fenceSlot);
    }

    List<String> problems() {
        List<String> known = Stream.of(uploader.trouble(), publisher.trouble())
                .flatMap(Optional::stream)
                .toList();
        Duration waited = Duration.ofNanos(environment.nanoTime() - progressNanos);
        return known.isEmpty() && waited.compareTo(SILENCE) > 0
                ? List.of(
                        "Capture has waited %d s for the store or the source to answer.".formatted(waited.toSeconds()))
                : known;
    }

    void stop() {
        uploader.stop();
        publisher.stop();
    }
}
