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
    private final long limitNanos;
    private long streamedRows;
    private boolean isLarge;
    private boolean readsMuch;

    JavaLimit(Duration limit) {
        limitNanos = limit.toNanos();
    }

    void allowForStreamed(long rows) {
        streamedRows += Math.min(rows, Integer.MAX_VALUE);
    }

    void expect(long nanos) {
        readsMuch |= nanos >= Seat.SMALL_NANOS;
    }

    /**
     * Never on another thread.
     *
     * @param rowsRead so far. Opening a join's scans reads all sides but one, and another route would have to do the same.
     */
    boolean isUp(long rowsRead) {
        if (!thread.equals(Thread.currentThread())) {
            return false;
        }
        long usedNanos = THREADS.getCurrentThreadCpuTime() - processorAtStart;
        isLarge |= usedNanos >= SMALL_NANOS;
        return usedNanos > limitNanos + Math.max(streamedRows, rowsRead) * NANOS_PER_STREAMED_ROW;
    }

    boolean hasProvedLarge() {
        return isLarge || readsMuch;
    }

    boolean readsMuch() {
        return readsMuch;
    }
}
