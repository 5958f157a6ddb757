package io.tidewater.engine;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Threads;
import io.tidewater.engine.duckdb.Shift;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lends heavy queries the cores that nothing else wants. They stay away while the node serves dashboards, whose bursts
 * need free cores. A thread that has had to wait for a core is in the way of some other work, so it rests for a while.
 */
final class SpareThreads implements AutoCloseable {
    private static final Path THIS_THREAD = Path.of("/proc/thread-self");
    private static final String STATISTICS = "schedstat";
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(40);
    private static final Duration TOLERATED_WAIT = WATCH_INTERVAL.dividedBy(5);
    private static final Duration LONGEST_REST = Duration.ofSeconds(1);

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

    /** Whether the system says how long a thread has waited for a core. */
    static boolean arePossible() {
        return Files.isReadable(THIS_THREAD.resolve(STATISTICS));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // It runs until this closes.
    SpareThreads(int count, Supplier<Shift> shifts, BooleanSupplier isLaneIdle, LongSupplier quickAnswers) {
        workers = Stream.generate(() -> new Worker(shifts)).limit(count).toList();
        workers.forEach(worker -> worker.thread.start());
        watchdog.scheduleWithFixedDelay(
                () -> {
                    noteQuickAnswers(quickAnswers.getAsLong());
                    if (servesDashboards()) {
                        workers.forEach(Worker::endShift);
                    } else if (!isLaneIdle.getAsBoolean()) {
                        workers.forEach(Worker::restIfInTheWay);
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
        private volatile @Nullable Path statistics;
        private long waitedNanos;

        Worker(Supplier<Shift> shifts) {
            thread = THREADS.newThread(() -> work(shifts));
        }

        private void work(Supplier<Shift> shifts) {
            try {
                statistics = THIS_THREAD.toRealPath().resolve(STATISTICS);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            while (!closed) {
                if (!servesDashboards()) {
                    Shift current = shifts.get();
                    shift = current;
                    current.work();
                    shift = null;
                }
                // At random, so that the threads come back one at a time.
                long longest = LONGEST_REST.toNanos();
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(longest / 4, longest));
            }
        }

        void restIfInTheWay() {
            Path path = statistics;
            if (path == null) {
                return;
            }
            try {
                long before = waitedNanos;
                waitedNanos = Long.parseLong(
                        Splitter.on(' ').splitToList(Files.readString(path)).get(1));
                if (waitedNanos - before > TOLERATED_WAIT.toNanos()) {
                    endShift();
                }
            } catch (IOException _) {
                endShift();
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
