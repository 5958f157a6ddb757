package io.tidewater.engine.admission;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/** What one run in Java has cost, and so when it must next let others pass, and whom. Only the run's thread uses it. */
final class Turns {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** A run that costs more is large. */
    private static final long SMALL_NANOS = Duration.ofMillis(2).toNanos();

    private static final long TURN_NANOS = Duration.ofMillis(10).toNanos();
    private static final long NANOS_PER_ROW = 40;

    /** About what DuckDB takes, so a run that is faster than this gains nothing by starting again there. */
    private static final long NANOS_PER_STREAMED_ROW = 100;
    /** Refusing a run wastes its work, so it may wait this many times as long as it has worked. */
    private static final int GRACE = 20;

    /** Where large runs take turns. */
    final Gate gate;

    private long limitNanos;
    private final long processorAtStart = THREADS.getCurrentThreadCpuTime();
    private long dueNanos = System.nanoTime() + SMALL_NANOS;
    private long usedNanos;
    private long expectedNanos;

    Turns(Gate gate, Duration limit) {
        this.gate = gate;
        limitNanos = limit.toNanos();
    }

    void allowForStreamed(long rows) {
        limitNanos += Math.min(rows, Integer.MAX_VALUE) * NANOS_PER_STREAMED_ROW;
    }

    void expectRows(long rows) {
        expectedNanos = Math.min(rows, Integer.MAX_VALUE) * NANOS_PER_ROW;
        if (isLarge()) {
            dueNanos = System.nanoTime();
        }
    }

    /** By the wall clock, which is cheaper to read than the thread's. */
    boolean isDue() {
        return System.nanoTime() - dueNanos >= 0;
    }

    void measure() {
        usedNanos = THREADS.getCurrentThreadCpuTime() - processorAtStart;
    }

    void beginNext() {
        dueNanos = System.nanoTime() + (isLarge() ? TURN_NANOS : SMALL_NANOS - usedNanos);
    }

    boolean isOutOfTime() {
        return usedNanos > limitNanos;
    }

    boolean isLarge() {
        return rank() > 0;
    }

    /** One more for each doubling of the cost. Within a rank runs go by arrival, so few are half done at once. */
    int rank() {
        return Long.SIZE - Long.numberOfLeadingZeros(Math.max(usedNanos, expectedNanos) / SMALL_NANOS);
    }

    long graceNanos() {
        return GRACE * usedNanos;
    }
}
