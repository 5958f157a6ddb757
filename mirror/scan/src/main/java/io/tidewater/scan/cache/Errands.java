package io.tidewater.scan.cache;

import io.tidewater.base.Bill;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tasks that nobody waits for, run in order on a bounded number of threads. Those of small statements go first. */
public final class Errands {
    private static final Logger LOG = LoggerFactory.getLogger(Errands.class);

    private final Executor executor;
    private final int maxThreads;
    private final int maxQueued;
    private final Queue<Runnable> queued = new ArrayDeque<>();
    private final Queue<Runnable> urgent = new ArrayDeque<>();
    private int threads;

    public Errands(Executor executor, int maxThreads, int maxQueued) {
        this.executor = executor;
        this.maxThreads = maxThreads;
        this.maxQueued = maxQueued;
    }

    /** Returns false if there is no room for the task. */
    public boolean offer(Runnable task) {
        synchronized (this) {
            if (threads == maxThreads) {
                Queue<Runnable> queue = Bill.isUrgent() ? urgent : queued;
                return queue.size() < maxQueued && queue.add(Bill.passOn(task));
            }
            threads++;
        }
        executor.execute(() -> work(task));
        return true;
    }

    synchronized boolean isKeepingUp() {
        return urgent.size() + (Bill.isUrgent() ? 0 : queued.size()) <= maxQueued / 2;
    }

    private void work(Runnable first) {
        for (Runnable task = first; task != null; task = next()) {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.debug("Work that nobody waits for failed", e);
            }
        }
    }

    private synchronized @Nullable Runnable next() {
        Runnable task = (urgent.isEmpty() ? queued : urgent).poll();
        threads -= task == null ? 1 : 0;
        return task;
    }
}
