package io.tidewater.capture;

import io.tidewater.base.Environment;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.source.SourceScope;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Capture under one epoch: it cuts batches on time. It reads a lone source itself, and stops reading while the later stages are full.
 * Each of several sources has a {@link SourceReader} for that.
 */
final class Pipeline {
    /** The longest that a step waits, and so the most by which a cut can be late. */
    static final Duration TICK = Duration.ofMillis(10);

    /** A store that swallows requests gives no error to report until they time out. */
    private static final Duration SILENCE = Duration.ofSeconds(5);

    private record Lone(ChangeSource source, CommitClock clock, Transactions sink) {}

    private final Environment environment;
    private final CaptureOptions options;
    private final Uploader uploader;
    private final Publisher publisher;
    private final Batcher batcher;
    private final @Nullable Lone lone;
    private final ChainWriter writer;
    private final LogSlot fenceSlot;
    private LogSlot seenSlot = LogSlot.ZERO;
    private volatile long progressNanos;

    /** @param sources by number */
    Pipeline(
            Environment environment,
            ObjectStore store,
            SortedMap<Integer, ChangeSource> sources,
            CaptureOptions options,
            ChainWriter writer,
            MetalogEntry fence) {
        this.environment = environment;
        this.options = options;
        this.writer = writer;
        this.fenceSlot = writer.last().slot();
        this.progressNanos = environment.nanoTime();
        this.uploader = new Uploader(environment, store, writer.epoch(), new PagePool(options.batchBytes()));
        this.publisher = new Publisher(environment, sources, writer, fence, options);
        this.batcher = new Batcher(fence.head(), options.batchBytes(), uploader, publisher);
        this.lone = fence.head().sources().isEmpty() ? lone(sources.firstEntry().getValue(), fence.head()) : null;
    }

    private Lone lone(ChangeSource source, Watermark published) {
        var clock = new CommitClock(published);
        var outlet = new Transactions.Outlet() {
            @Override
            public boolean take(WholeCommit commit) {
                batcher.add(0, commit);
                return true;
            }

            @Override
            public void drain() {
                batcher.cut();
                publisher.awaitIdle();
            }
        };
        return new Lone(
                source,
                clock,
                new Transactions(
                        SourceScope.FIRST,
                        published.position(),
                        clock,
                        options.batchBytes(),
                        uploader,
                        publisher,
                        outlet));
    }

    SourceReader.Stages stagesFor(int readers, Optional<ShardSink.Shared> shards) {
        return new SourceReader.Stages(uploader, batcher, publisher, options, readers, shards);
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
        } else if (lone == null) {
            environment.sleep(TICK);
        } else {
            long startMicros = micros(environment);
            caughtUpMicros = lone.source.read(lone.sink, TICK) ? OptionalLong.of(startMicros) : OptionalLong.empty();
        }
        Duration quiet = publisher.sinceLastSubmit();
        if (quiet.compareTo(options.interval()) < 0) {
            return;
        }
        boolean isBeatDue = quiet.compareTo(options.heartbeatInterval()) >= 0;
        if (batcher.hasCommits()) {
            if (!publisher.isBackedUp()) {
                batcher.cut();
            }
        } else if (lone == null) {
            // It beats even if every source is down, since that is what keeps other nodes from taking over.
            if (idle && (publisher.hasMoreToServe() || isBeatDue)) {
                batcher.beat();
            }
        } else if (idle && (publisher.hasMoreToServe() || (caughtUpMicros.isPresent() && isBeatDue))) {
            caughtUpMicros.ifPresent(lone.clock::pass);
            publisher.submitHeartbeat(caughtUpMicros);
        }
    }

    static long micros(Environment environment) {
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
