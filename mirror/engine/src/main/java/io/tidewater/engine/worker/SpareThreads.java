package io.tidewater.engine.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Threads;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.duckdb.Shift;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lends heavy queries the node's other cores. They stay away while the node serves dashboards, whose bursts need free cores.
 */
final class SpareThreads implements AutoCloseable {
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(40);
    private static final Duration REST = Duration.ofMillis(250);

    /** From this many quick answers a second on, the node counts as serving dashboards. */
    private static final int DASHBOARD_RATE = 20;

    private static final ThreadFactory THREADS = Thread.ofPlatform()
            .name("spare-", 0)
            .daemon()
            .stackSize(QueryEngine.STACK_BYTES)
            .factory();

    private final List<Worker> workers;
    private final ScheduledExecutorService watchdog = Threads.scheduler("spare-watchdog", 1);
    private volatile boolean closed;
    private volatile double quickRate;
    private long lastQuickAnswers;

    @SuppressWarnings("FutureReturnValueIgnored") // It runs until this closes.
    SpareThreads(int count, Supplier<Shift> shifts, LongSupplier quickAnswers) {
        workers = Stream.generate(() -> new Worker(shifts)).limit(count).toList();
        workers.forEach(worker -> worker.thread.start());
        watchdog.scheduleWithFixedDelay(
                () -> {
                    noteQuickAnswers(quickAnswers.getAsLong());
                    if (servesDashboards()) {
                        workers.forEach(Worker::endShift);
                    }
                },
                0,
                WATCH_INTERVAL.toNanos(),
                TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        closed = true;
        watchdog.shutdownNow();
        for (Worker worker : workers) {
            while (worker.thread.isAlive()) {
                workers.forEach(Worker::stop);
                Uninterruptibles.joinUninterruptibly(worker.thread, Duration.ofMillis(1));
            }
        }
    }

    /** Keeps a mean over about the last second. */
    private void noteQuickAnswers(long total) {
        double kept = 1 - WATCH_INTERVAL.toMillis() / 1000.0;
        double rate = quickRate * kept + (double) (total - lastQuickAnswers);
        quickRate = rate;
        lastQuickAnswers = total;
    }

    private boolean servesDashboards() {
        return quickRate >= DASHBOARD_RATE;
    }

    private final class Worker {
        private final Thread thread;
        private volatile @Nullable Shift shift;

        Worker(Supplier<Shift> shifts) {
            thread = THREADS.newThread(() -> work(shifts));
        }

        private void work(Supplier<Shift> shifts) {
            while (!closed) {
                if (!servesDashboards()) {
                    Shift current = shifts.get();
                    shift = current;
                    current.work();
                    shift = null;
                }
                LockSupport.parkNanos(REST.toNanos());
            }
        }

        void stop() {
            endShift();
            LockSupport.unpark(thread);
        }

        void endShift() {
            Shift current = shift;
            if (current != null) {
                current.end();
            }
        }
    }
}
