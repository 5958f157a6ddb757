package io.tidewater.engine.admission;

import io.tidewater.base.Background;
import io.tidewater.scan.Cancellation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread's work for a query, from when it asks for a core until it needs none. Only that thread uses it. */
final class Stint implements AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<@Nullable Stint> CURRENT = new ThreadLocal<>();
    private static final long REPORT_NANOS = 1_000_000;

    /** Yielding each millisecond halves a thread's share of a busy core, which a panel that is nearly done cannot afford. */
    private static final long YIELDING_NANOS = 32 * Seat.SMALL_NANOS;

    final Seat seat;
    private final Scheduler scheduler;
    private final Effort effort;

    /**
     * Whether only the {@link Backlog} stops it. A thread in the background could lose its core while it makes the others' changes to the
     * schedule, and any other would starve there behind small queries.
     */
    private boolean isUnscheduled = Background.isCurrent();

    private long reportedNanos;
    private Backlog.@Nullable Entry entry;

    /** It queues at once, but waits for nothing. */
    Stint(Scheduler scheduler, Seat seat, Effort effort) {
        this.scheduler = scheduler;
        this.seat = seat;
        this.effort = effort;
        begin();
    }

    static @Nullable Stint current() {
        return CURRENT.get();
    }

    /** By the wall clock, which is cheaper to read than the thread's. */
    boolean isDue() {
        return System.nanoTime() - reportedNanos >= REPORT_NANOS;
    }

    boolean mayCompute() {
        return isUnscheduled || seat.mayCompute();
    }

    void report() {
        measure();
        long remainingNanos = effort.remainingNanos();
        if (isUnscheduled || Seat.rankOf(remainingNanos) == seat.rank()) {
            seat.heardNanos = reportedNanos;
        } else {
            scheduler.update(seat, remainingNanos);
        }
    }

    /** A small query wakes several threads on its way, and the kernel would keep each behind this one for milliseconds. */
    @SuppressWarnings("ThreadPriorityCheck")
    void letWakingThreadsPass() {
        if (!isUnscheduled && seat.hasPlace && effort.remainingNanos() >= YIELDING_NANOS) {
            Thread.yield();
        }
    }

    /**
     * From now on it needs a place among the large queries.
     *
     * @param isEnough whether those leave room for all others
     */
    void join(Backlog.Entry large, boolean isEnough) {
        if (isEnough && !isUnscheduled) {
            scheduler.remove(seat);
            isUnscheduled = true;
        }
        if (!large.equals(entry)) {
            leaveBacklog();
            entry = large;
            large.add(seat);
        }
    }

    /** Leaves its core to others until the backlog has a place for it. */
    void awaitBacklog(Cancellation cancellation) {
        long start = System.nanoTime();
        seat.isAsking = true;
        end();
        try {
            while (seat.isHeldBack) {
                cancellation.check();
                Gate.park(start);
            }
        } finally {
            begin();
            seat.isAsking = false;
        }
    }

    private void leaveBacklog() {
        if (entry != null) {
            entry.remove(seat);
            entry = null;
        }
    }

    /** Does without a core for a while, and then queues again. */
    <T extends @Nullable Object> T standAside(Supplier<T> wait) {
        close();
        try {
            return wait.get();
        } finally {
            begin();
        }
    }

    @Override
    public void close() {
        CURRENT.set(null);
        leaveBacklog();
        end();
    }

    private void end() {
        if (!isUnscheduled) {
            scheduler.remove(seat);
        }
        measure();
    }

    private void begin() {
        reportedNanos = System.nanoTime();
        seat.processorNanos = processorTime();
        seat.heardNanos = reportedNanos;
        if (!isUnscheduled) {
            scheduler.add(seat, effort.remainingNanos());
        }
        CURRENT.set(this);
    }

    private void measure() {
        long now = processorTime();
        effort.add(now - seat.processorNanos);
        seat.processorNanos = now;
        reportedNanos = System.nanoTime();
    }

    /** A virtual thread has no clock of its own. */
    private long processorTime() {
        return seat.thread.isVirtual() ? System.nanoTime() : THREADS.getCurrentThreadCpuTime();
    }
}
