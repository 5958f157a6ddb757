package io.tidewater.capture;

import com.google.common.collect.Comparators;
import io.tidewater.table.metalog.Watermark;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Decides when query nodes must serve each published batch: late enough that no read waits for it to load. */
final class ServeSchedule {
    private static final Duration LOAD_TIME_PER_ROW = Duration.ofNanos(500);

    /** Beyond so many rows a batch is mostly large files, which load faster. See journal/capture-batches.md. */
    private static final long FIRST_ROWS = 500_000;

    private static final Duration LOAD_TIME_PER_FURTHER_ROW = Duration.ofNanos(150);
    private static final Duration LONGEST_LOAD = Duration.ofSeconds(5);

    private record Waiting(Watermark watermark, long dueNanos) {}

    private final Duration delay;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private Watermark served;

    ServeSchedule(Watermark served, Duration delay) {
        this.served = served;
        this.delay = delay;
    }

    /** A batch of that many rows has just been published. */
    synchronized void published(Watermark head, long rows, long nowNanos) {
        Duration load = LOAD_TIME_PER_ROW
                .multipliedBy(Math.min(rows, FIRST_ROWS))
                .plus(LOAD_TIME_PER_FURTHER_ROW.multipliedBy(Math.max(0, rows - FIRST_ROWS)));
        Duration wait = delay.plus(Comparators.min(load, LONGEST_LOAD));
        waiting.add(new Waiting(head, nowNanos + wait.toNanos()));
    }

    synchronized boolean isDue(long nowNanos) {
        return !waiting.isEmpty() && nowNanos - waiting.getFirst().dueNanos() >= 0;
    }

    /** What the entry that ends at {@code head} tells query nodes to serve. */
    synchronized Watermark advance(Watermark head, long nowNanos) {
        while (isDue(nowNanos)) {
            served = waiting.removeFirst().watermark();
        }
        // A heartbeat adds nothing to load, only news that the position is still the newest.
        if (served.position().equals(head.position())) {
            served = head;
        }
        return served;
    }
}
