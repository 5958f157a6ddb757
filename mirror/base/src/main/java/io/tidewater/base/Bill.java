package io.tidewater.base;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one statement has cost this node, on all the threads that work or fetch for it. Outside {@link #charge} nothing is counted. */
public final class Bill {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<Meter> METER = ThreadLocal.withInitial(Meter::new);

    /** @param rows those that scans have looked at, before any filter */
    public record Totals(long workNanos, long rows, long fetchedBytes) {
        public static final Totals NONE = new Totals(0, 0, 0);

        public Totals plus(Totals other) {
            return new Totals(workNanos + other.workNanos, rows + other.rows, fetchedBytes + other.fetchedBytes);
        }
    }

    /** One thread's. */
    private static final class Meter {
        @Nullable
        Bill payer;

        long processorNanos;

        void switchTo(@Nullable Bill next) {
            long now = THREADS.getCurrentThreadCpuTime();
            if (payer != null) {
                payer.addWork(now - processorNanos);
            }
            processorNanos = now;
            payer = next;
        }
    }

    private final AtomicLong workNanos = new AtomicLong();
    private final AtomicLong rows = new AtomicLong();
    private final AtomicLong fetchedBytes = new AtomicLong();
    private volatile boolean isLarge;

    /** Counts what this thread does meanwhile. */
    public <T extends @Nullable Object> T charge(Supplier<T> task) {
        Meter meter = METER.get();
        Bill before = meter.payer;
        if (equals(before)) {
            return task.get();
        }
        meter.switchTo(this);
        try {
            return task.get();
        } finally {
            meter.switchTo(before);
        }
    }

    public Runnable charging(Runnable task) {
        return () -> {
            var _ = charge(() -> {
                task.run();
                return true;
            });
        };
    }

    /** A task for another thread, which is charged as this one is now. */
    public static Runnable passOn(Runnable task) {
        Bill payer = METER.get().payer;
        return payer == null ? task : payer.charging(task);
    }

    public static void noteRows(long scanned) {
        Bill payer = METER.get().payer;
        if (payer != null) {
            payer.rows.addAndGet(scanned);
        }
    }

    public static void noteFetched(long bytes) {
        Bill payer = METER.get().payer;
        if (payer != null) {
            payer.fetchedBytes.addAndGet(bytes);
        }
    }

    /** Whether this thread works for a statement that has not proved large. */
    public static boolean isUrgent() {
        Bill payer = METER.get().payer;
        return payer != null && !payer.isLarge;
    }

    public void noteLarge() {
        isLarge = true;
    }

    public long fetchedBytes() {
        return fetchedBytes.get();
    }

    /** For work in another process. */
    public void addWork(long nanos) {
        workNanos.addAndGet(nanos);
    }

    /** Without the time of threads that are still at work. */
    public Totals totals() {
        return new Totals(workNanos.get(), rows.get(), fetchedBytes.get());
    }
}
