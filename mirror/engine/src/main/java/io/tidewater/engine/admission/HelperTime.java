package io.tidewater.engine.admission;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The processor time that other threads spend on one query. It includes those that are still at it. */
final class HelperTime {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** By a thread's id, its clock when its task began. */
    private final Map<Long, Long> begun = new HashMap<>();

    private long ended;

    void run(Runnable task) {
        long thread = Thread.currentThread().threadId();
        synchronized (this) {
            begun.put(thread, THREADS.getThreadCpuTime(thread));
        }
        try {
            task.run();
        } finally {
            synchronized (this) {
                ended += THREADS.getThreadCpuTime(thread) - Objects.requireNonNull(begun.remove(thread));
            }
        }
    }

    synchronized long nanos() {
        long total = ended;
        for (Map.Entry<Long, Long> helper : begun.entrySet()) {
            total += THREADS.getThreadCpuTime(helper.getKey()) - helper.getValue();
        }
        return total;
    }
}
