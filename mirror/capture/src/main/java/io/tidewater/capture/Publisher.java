package io.tidewater.capture;

import io.tidewater.base.Environment;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.LogSlot;
import io.tidewater.table.metalog.Freshness;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.SourceCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Appends batches to the metalog in order, each once its segments are stored. The reading thread submits work, which
 * runs one piece at a time in the background. The first failure ends it: nothing submitted later is published.
 */
final class Publisher {
    /** Reading waits while this many batches are unpublished. */
    private static final int MAX_QUEUED_BATCHES = 32;
    /** Beyond this many, batches are cut only by size. */
    private static final int USUAL_QUEUED_BATCHES = 4;
    /** Batches that are ready together share an entry up to this size, so that appends do not limit a catch-up. */
    private static final long MAX_MERGED_ROWS = 1_000_000;

    private final Environment environment;
    private final ChangeSource source;
    private final ChainWriter writer;
    private final ServeSchedule schedule;
    private final Queue<Batch> queued = new ConcurrentLinkedQueue<>();
    private final Queue<String> voided = new ConcurrentLinkedQueue<>();
    private CompletableFuture<?> tail = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> inquiry = CompletableFuture.completedFuture(null);
    private long lastSubmitNanos;
    private volatile MetalogEntry published;
    private volatile Optional<Freshness> freshness = Optional.empty();
    private volatile boolean quorumLost;
    private volatile boolean stopped;

    /** The writer has just created its fence, which says {@code fence}. */
    Publisher(
            Environment environment,
            ChangeSource source,
            ChainWriter writer,
            MetalogEntry fence,
            CaptureOptions options) {
        this.environment = environment;
        this.source = source;
        this.writer = writer;
        this.published = fence;
        this.schedule = new ServeSchedule(fence.served(), options.serveDelay());
        this.lastSubmitNanos =
                environment.nanoTime() - options.heartbeatInterval().toNanos();
        if (fence.serveThrough().isBefore(fence.through())) {
            schedule.published(fence.head(), 0, environment.nanoTime());
        }
    }

    void submit(Batch batch) {
        queued.add(batch);
        enqueue(tail.thenCompose(_ -> batch.steps()), this::publishReady);
    }

    /** Takes the time, if there is one, before which every acknowledged commit is known to have been submitted. */
    void submitHeartbeat(OptionalLong caughtUpMicros) {
        enqueue(tail, () -> publishHeartbeat(caughtUpMicros));
    }

    /** Tells cleanup, in the next entry, that these objects will never be published. */
    void voidObjects(List<String> objects) {
        voided.addAll(objects);
    }

    /** Throws if publishing has failed. */
    boolean isIdle() {
        if (!tail.isDone()) {
            return false;
        }
        tail.join();
        return true;
    }

    void awaitIdle() {
        while (!isIdle()) {
            environment.await(tail, Duration.ofSeconds(1));
        }
    }

    boolean isFull() {
        return queued.size() >= MAX_QUEUED_BATCHES;
    }

    /** Another small batch would only wait behind the others, and add an upload for a store that is already slow. */
    boolean isBackedUp() {
        return queued.size() >= USUAL_QUEUED_BATCHES;
    }

    boolean hasMoreToServe() {
        return schedule.isDue(environment.nanoTime());
    }

    Duration sinceLastSubmit() {
        return Duration.ofNanos(environment.nanoTime() - lastSubmitNanos);
    }

    MetalogEntry published() {
        return published;
    }

    Optional<String> trouble() {
        return quorumLost ? Optional.of(Capture.NO_QUORUM) : writer.trouble();
    }

    void stop() {
        stopped = true;
    }

    private void enqueue(CompletableFuture<?> after, Runnable work) {
        lastSubmitNanos = environment.nanoTime();
        tail = after.thenRunAsync(work, environment.io());
    }

    private void publishReady() {
        SortedMap<Integer, List<Step>> steps = new TreeMap<>();
        List<SchemaChange> schemaChanges = new ArrayList<>();
        long rows = 0;
        Batch newest = null;
        while (rows < MAX_MERGED_ROWS
                && !queued.isEmpty()
                && queued.element().steps().isDone()) {
            newest = queued.remove();
            schemaChanges.addAll(newest.schemaChanges());
            for (TableSteps table : newest.steps().join()) {
                steps.computeIfAbsent(table.tableId(), _ -> new ArrayList<>()).addAll(table.steps());
                rows += table.rows();
            }
        }
        if (newest == null) {
            return; // It went out with the batch before it.
        }
        Watermark head = new Watermark(newest.last().position(), newest.last().timeMicros(), newest.freshAsOfMicros());
        List<TableSteps> tables = steps.entrySet().stream()
                .map(table -> new TableSteps(table.getKey(), table.getValue()))
                .toList();
        source.publishing(newest.cursor());
        if (append(head, Optional.of(newest.cursor()), rows, schemaChanges, tables)) {
            quorumLost = false;
            schedule.published(head, rows, environment.nanoTime());
            source.published(newest.cursor());
        }
    }

    private void publishHeartbeat(OptionalLong caughtUpMicros) {
        Watermark head = published.head();
        // A leader that has been cut off also finds its log idle, so only a quorum can vouch for that.
        if (caughtUpMicros.isPresent()) {
            quorumLost = !source.stillLeads();
        }
        if (caughtUpMicros.isPresent() && !quorumLost) {
            head = new Watermark(head.position(), head.commitTimeMicros(), caughtUpMicros.getAsLong());
        } else if (!hasMoreToServe()) {
            return;
        }
        append(head, published.cursor(), 0, List.of(), List.of());
    }

    /** Returns false if the publisher was stopped meanwhile, after which the source must hear nothing from it. */
    private boolean append(
            Watermark head,
            Optional<SourceCursor> cursor,
            long rows,
            List<SchemaChange> schemaChanges,
            List<TableSteps> tables) {
        if (stopped) {
            return false;
        }
        List<String> voidedObjects = new ArrayList<>();
        while (!voided.isEmpty()) {
            voidedObjects.add(voided.remove());
        }
        MetalogEntry previous = published;
        MetalogEntry entry = new MetalogEntry(
                previous.through(),
                head,
                schedule.advance(head, environment.nanoTime()),
                cursor,
                previous.totalRows() + rows,
                schemaChanges,
                tables,
                voidedObjects,
                freshness);
        writer.append(entry.encode());
        published = entry;
        inquire(writer.last().slot());
        return !stopped;
    }

    /** Asks the source what it has acknowledged, now that the slot exists. A failure only leaves the last answer standing. */
    private void inquire(LogSlot slot) {
        if (inquiry.isDone() && !stopped) {
            inquiry.join(); // Throws if it died of an Error.
            inquiry = CompletableFuture.runAsync(() -> ask(slot), environment.io());
        }
    }

    private void ask(LogSlot slot) {
        try {
            source.acknowledgedPosition().ifPresent(position -> freshness = Optional.of(new Freshness(slot, position)));
        } catch (RuntimeException _) {
            // The next entry asks again.
        }
    }
}
