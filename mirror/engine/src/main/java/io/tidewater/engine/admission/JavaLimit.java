package io.tidewater.engine.admission;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/** What one run in Java has cost its own thread, and may. Only that thread changes it. */
final class JavaLimit {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** A run that costs more is large. */
    private static final long SMALL_NANOS = 2 * Seat.SMALL_NANOS;

    /** About what DuckDB takes, so a run that is faster than this gains nothing by starting again there. */
    private static final long NANOS_PER_STREAMED_ROW = 100;

    private final Thread thread = Thread.currentThread();
    private final long processorAtStart = THREADS.getCurrentThreadCpuTime();
    private long limitNanos;
    private boolean isLarge;
    private boolean readsMuch;

    JavaLimit(Duration limit) {
        limitNanos = limit.toNanos();
    }

    void allowForStreamed(long rows) {
        limitNanos += Math.min(rows, Integer.MAX_VALUE) * NANOS_PER_STREAMED_ROW;
    }

    void expect(long nanos) {
        readsMuch |= nanos >= Seat.SMALL_NANOS;
    }

    /** Never on another thread. */
    boolean isUp() {
        if (!thread.equals(Thread.currentThread())) {
            return false;
        }
        long usedNanos = THREADS.getCurrentThreadCpuTime() - processorAtStart;
        isLarge |= usedNanos >= SMALL_NANOS;
        return usedNanos > limitNanos;
    }

    boolean hasProvedLarge() {
        return isLarge || readsMuch;
    }

    boolean readsMuch() {
        return readsMuch;
    }
}
