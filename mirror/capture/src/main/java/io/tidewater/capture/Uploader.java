package io.tidewater.capture;

import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.log.Epoch;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.objects.StoreException;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Encodes a buffer's tables side by side, and stores all their segments as one object named with this epoch. */
final class Uploader {
    /** An upload is sent again after this long plus the time per megabyte, which about 1% of S3's PUTs exceed. */
    private static final Duration PATIENCE = Duration.ofMillis(170);

    private static final Duration PATIENCE_PER_MEGABYTE = Duration.ofMillis(30);
    private static final RetryPolicy RETRY = RetryPolicy.doubling(Duration.ofMillis(25), Duration.ofMillis(200));
    private static final Duration REPORT_AFTER = Duration.ofSeconds(1);
    private static final int MOST_UPLOADS = 24;

    /** Once encoded, a buffer weighs only its files and their copy in the pack, which lets more uploads overlap. */
    private record InFlight(long bufferWeight, CompletableFuture<Long> encodedWeight, CompletableFuture<?> done) {
        long weight() {
            return encodedWeight.state() == Future.State.SUCCESS ? encodedWeight.resultNow() : bufferWeight;
        }
    }

    private final Environment environment;
    private final ObjectStore store;
    private final Epoch epoch;
    private final PagePool pages;
    private final List<InFlight> inFlight = new ArrayList<>();
    private final AtomicLong nextObject;
    private volatile Optional<String> trouble = Optional.empty();
    private final AtomicBoolean stopped;

    Uploader(Environment environment, ObjectStore store, Epoch epoch, PagePool pages) {
        this(environment, store, epoch, pages, new AtomicLong(), new AtomicBoolean());
    }

    private Uploader(
            Environment environment,
            ObjectStore store,
            Epoch epoch,
            PagePool pages,
            AtomicLong nextObject,
            AtomicBoolean stopped) {
        this.nextObject = nextObject;
        this.stopped = stopped;
        this.pages = pages;
        this.environment = environment;
        this.store = store;
        this.epoch = epoch;
    }

    /** One that stops with this one, and whose uploads hold up none of its own. */
    Uploader sibling() {
        return new Uploader(environment, store, epoch, pages, nextObject, stopped);
    }

    ChangeBuffer newBuffer() {
        return new ChangeBuffer(pages);
    }

    /** Takes over the buffer. It waits out an unreachable store, until {@link #stop}. */
    synchronized CompletableFuture<List<TableSteps>> upload(ChangeBuffer buffer) {
        String object = Metalog.objectKey(epoch, nextObject.getAndIncrement());
        List<CompletableFuture<List<TableRun.Encoded>>> runs = new ArrayList<>();
        for (List<ChangeBuffer.Part> parts : buffer.tables().values()) {
            for (ChangeBuffer.Part part : parts) {
                if (part instanceof TableRun run) {
                    runs.add(CompletableFuture.supplyAsync(run::encode, environment.cpu()));
                }
            }
        }
        CompletableFuture<List<List<TableRun.Encoded>>> encoded = allOf(runs);
        CompletableFuture<Long> encodedWeight = encoded.thenApply(all -> all.stream()
                .flatMap(List::stream)
                .mapToLong(segment -> 2L * segment.file().bytes().length)
                .sum());
        CompletableFuture<List<TableSteps>> stored =
                encoded.thenApplyAsync(all -> store(object, buffer, all), environment.io());
        inFlight.add(new InFlight(buffer.weight(), encodedWeight, stored));
        return stored;
    }

    /** An upload to wait for if those under way weigh this much, are too many, or cannot get through. Throws if one has failed. */
    synchronized Optional<CompletableFuture<?>> blocker(long maxWeight) {
        for (Iterator<InFlight> uploads = inFlight.iterator(); uploads.hasNext(); ) {
            CompletableFuture<?> upload = uploads.next().done();
            if (upload.isDone()) {
                upload.join();
                uploads.remove();
            }
        }
        long weight = inFlight.stream().mapToLong(InFlight::weight).sum();
        return weight >= maxWeight || inFlight.size() >= (trouble.isPresent() ? 1 : MOST_UPLOADS)
                ? Optional.of(inFlight.getFirst().done())
                : Optional.empty();
    }

    void awaitAll() {
        for (var upload = blocker(1); upload.isPresent(); upload = blocker(1)) {
            environment.await(upload.get(), Duration.ofSeconds(1));
        }
    }

    /** Why an upload is waiting, if one is. */
    Optional<String> trouble() {
        return trouble;
    }

    void stop() {
        stopped.set(true);
    }

    static <T> CompletableFuture<List<T>> allOf(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    private List<TableSteps> store(String object, ChangeBuffer buffer, List<List<TableRun.Encoded>> encodedRuns) {
        EncodedFile.Pack pack = EncodedFile.pack(
                object,
                encodedRuns.stream()
                        .flatMap(List::stream)
                        .map(TableRun.Encoded::file)
                        .toList());
        if (!pack.files().isEmpty()) {
            create(object, pack.bytes());
        }
        Iterator<List<TableRun.Encoded>> runs = encodedRuns.iterator();
        Iterator<DataFile> files = pack.files().iterator();
        List<TableSteps> tables = new ArrayList<>();
        buffer.tables().forEach((tableId, parts) -> {
            List<Step> steps = new ArrayList<>();
            for (ChangeBuffer.Part part : parts) {
                switch (part) {
                    case ChangeBuffer.Truncate truncate -> steps.add(truncate.step());
                    case TableRun _ ->
                        runs.next()
                                .forEach(encoded -> steps.add(new Segment(
                                        encoded.kind(), files.next(), encoded.deadRows(), Optional.empty())));
                }
            }
            tables.add(new TableSteps(tableId, steps));
        });
        return tables;
    }

    private void create(String object, byte[] bytes) {
        Duration patience =
                PATIENCE.plus(PATIENCE_PER_MEGABYTE.multipliedBy(bytes.length).dividedBy(1 << 20));
        long startNanos = environment.nanoTime();
        var _ = RETRY.call(
                environment,
                () -> {
                    if (stopped.get()) {
                        throw new CancellationException("Capture has stopped");
                    }
                    CreateResult result = environment.hedged(
                            patience, () -> store.create(object, bytes).definite());
                    return Retries.requireOwn(store, object, bytes, result);
                },
                StoreException.class,
                e -> {
                    if (environment.nanoTime() - startNanos > REPORT_AFTER.toNanos()) {
                        trouble = Optional.of("Capture cannot upload changes: " + e.getMessage());
                    }
                    return true;
                });
        trouble = Optional.empty();
    }
}
