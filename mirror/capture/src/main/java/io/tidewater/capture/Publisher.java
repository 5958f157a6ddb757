package io.tidewater.capture;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Environment;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.LogSlot;
import io.tidewater.table.metalog.Freshness;
import io.tidewater.table.metalog.FurtherSources;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.Stretch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
    private final SortedMap<Integer, ChangeSource> sources;
    private final ChainWriter writer;
    private final ServeSchedule schedule;
    private final Queue<Batch> queued = new ConcurrentLinkedQueue<>();
    private final Queue<String> voided = new ConcurrentLinkedQueue<>();
    private volatile CompletableFuture<?> tail = CompletableFuture.completedFuture(null);
    private final Map<Integer, CompletableFuture<?>> inquiries = new HashMap<>();
    private volatile long lastSubmitNanos;
    private volatile MetalogEntry published;
    private volatile MetalogEntry announced;
    private final Map<Integer, Freshness> freshness = new ConcurrentHashMap<>();
    private volatile boolean quorumLost;
    private volatile boolean stopped;

    /** The writer has just created its fence, which says {@code fence}. */
    Publisher(
            Environment environment,
            SortedMap<Integer, ChangeSource> sources,
            ChainWriter writer,
            MetalogEntry fence,
            CaptureOptions options) {
        this.environment = environment;
        this.sources = sources;
        this.announced = fence;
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

    /** For several sources, whose readers have vouched for their marks. */
    void submitHeartbeat(Watermark head) {
        enqueue(tail, () -> {
            // A later batch may have gone out with an earlier one.
            if (head.position().equals(published.through())) {
                append(head, Map.of(), List.of(), List.of(), List.of());
            }
        });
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

    /** The newest entry of which the sources have been told. */
    MetalogEntry announced() {
        return announced;
    }

    Optional<String> trouble() {
        return quorumLost ? Optional.of(Capture.NO_QUORUM) : writer.trouble();
    }

    /** Nothing more is published, and {@link #isIdle} throws. */
    void fail(RuntimeException cause) {
        stop();
        tail = CompletableFuture.failedFuture(cause);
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
        SortedMap<Integer, SourceCursor> cursors = new TreeMap<>();
        List<Stretch> stretches = new ArrayList<>();
        while (rows < MAX_MERGED_ROWS
                && !queued.isEmpty()
                && queued.element().steps().isDone()) {
            newest = queued.remove();
            cursors.putAll(newest.cursors());
            stretches.addAll(newest.stretches());
            schemaChanges.addAll(newest.schemaChanges());
            for (TableSteps table : newest.steps().join()) {
                steps.computeIfAbsent(table.tableId(), _ -> new ArrayList<>()).addAll(table.steps());
                rows += table.rows();
            }
        }
        if (newest == null) {
            return; // It went out with the batch before it.
        }

        List<TableSteps> tables = steps.entrySet().stream()
                .map(table -> new TableSteps(table.getKey(), table.getValue()))
                .toList();
        // One of several sources is asked before its commits get their positions, since it may keep everybody waiting.
        if (newest.head().sources().isEmpty()) {
            cursors.forEach((number, cursor) -> source(number).publishing(cursor));
        }
        if (append(newest.head(), cursors, stretches, schemaChanges, tables)) {
            quorumLost = false;
            schedule.published(published.head(), rows, environment.nanoTime());
            cursors.forEach((number, cursor) -> source(number).published(cursor));
            announced = published;
        }
    }

    private ChangeSource source(int number) {
        return requireNonNull(sources.get(number));
    }

    private void publishHeartbeat(OptionalLong caughtUpMicros) {
        Watermark head = published.head();
        // A leader that has been cut off also finds its log idle, so only a quorum can vouch for that.
        if (caughtUpMicros.isPresent()) {
            quorumLost = !source(0).stillLeads();
        }
        if (caughtUpMicros.isPresent() && !quorumLost) {
            head = new Watermark(head.position(), head.commitTimeMicros(), caughtUpMicros.getAsLong());
        } else if (!hasMoreToServe()) {
            return;
        }
        append(head, Map.of(), List.of(), List.of(), List.of());
    }

    /** Returns false if the publisher was stopped meanwhile, after which the source must hear nothing from it. */
    private boolean append(
            Watermark reached,
            Map<Integer, SourceCursor> moved,
            List<Stretch> stretches,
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
        Watermark head = withRows(reached, previous.head(), tables);
        Map<Integer, SourceCursor> cursors = new HashMap<>(previous.further().cursors());
        cursors.putAll(moved);
        Map<Integer, Freshness> claims = new HashMap<>(freshness);
        MetalogEntry entry = new MetalogEntry(
                previous.through(),
                head,
                schedule.advance(head, environment.nanoTime()),
                Optional.ofNullable(cursors.remove(0)).or(previous::cursor),
                previous.totalRows()
                        + tables.stream().mapToLong(TableSteps::rows).sum(),
                schemaChanges,
                tables,
                voidedObjects,
                Optional.ofNullable(claims.remove(0)),
                new FurtherSources(previous.further().lastNumber(), cursors, claims, stretches));
        writer.append(entry.encode());
        published = entry;
        sources.keySet().forEach(number -> inquire(number, writer.last().slot()));
        return !stopped;
    }

    private static Watermark withRows(Watermark head, Watermark previous, List<TableSteps> tables) {
        List<SourceMark> marks = head.sources().stream()
                .map(mark -> mark.withRows(
                        SourceMark.among(previous.sources(), mark.source().number())
                                        .orElseThrow()
                                        .rows()
                                + tables.stream()
                                        .filter(table -> mark.source().writesTo(table.tableId()))
                                        .mapToLong(TableSteps::rows)
                                        .sum()))
                .toList();
        return new Watermark(head.position(), head.commitTimeMicros(), head.freshAsOfMicros(), marks);
    }

    /** Asks the source what it has acknowledged, now that the slot exists. A failure only leaves the last answer standing. */
    private void inquire(int number, LogSlot slot) {
        CompletableFuture<?> inquiry = inquiries.getOrDefault(number, CompletableFuture.completedFuture(null));
        if (inquiry.isDone() && !stopped) {
            inquiry.join(); // Throws if it died of an Error.
            inquiries.put(number, CompletableFuture.runAsync(() -> ask(number, slot), environment.io()));
        }
    }

    private void ask(int number, LogSlot slot) {
        try {
            source(number)
                    .acknowledgedPosition()
                    .ifPresent(position -> freshness.put(number, new Freshness(slot, position)));
        } catch (RuntimeException _) {
            // The next entry asks again.
        }
    }
}
