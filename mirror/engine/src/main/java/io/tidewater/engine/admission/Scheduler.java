package io.tidewater.engine.admission;

import io.tidewater.scan.Cancellation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Stops and wakes threads as a {@link Schedule} says. No thread waits for a lock, whose holder may have lost its core: each leaves its
 * change in a queue, and whoever finds nobody at work there makes them all.
 */
final class Scheduler {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int SMALL_PER_CORE = 4;
    private static final long BLOCKED_NANOS = 3_000_000;

    /** A thread that gets less of a core than one part in so many is taken to wait for a disk or a socket. */
    private static final int SLOWEST_SHARE = 16;

    private final List<Seat> placed = new ArrayList<>();
    private final Queue<Runnable> changes = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isChanging = new AtomicBoolean();
    private final Schedule schedule;
    private volatile int waiting;

    Scheduler(int cores) {
        schedule = new Schedule(cores, SMALL_PER_CORE * cores, seat -> {
            if (!seat.thread.equals(Thread.currentThread())) {
                placed.add(seat);
            }
        });
    }

    void add(Seat seat, long remainingNanos) {
        seat.isArriving = remainingNanos < Seat.SMALL_NANOS;
        change(() -> {
            schedule.add(seat, remainingNanos, System.nanoTime());
            seat.isArriving = false;
        });
    }

    void update(Seat seat, long remainingNanos) {
        change(() -> schedule.update(seat, remainingNanos, System.nanoTime()));
    }

    void remove(Seat seat) {
        change(() -> schedule.remove(seat, System.nanoTime()));
    }

    void tick() {
        change(() -> schedule.tick(System.nanoTime(), Scheduler::unheardNanos, Scheduler::isBlocked));
    }

    static boolean isBlocked(Seat seat) {
        return System.nanoTime() - seat.heardNanos > BLOCKED_NANOS
                && seat.thread.getState() != Thread.State.RUNNABLE
                && !seat.isAsking;
    }

    /** A thread that is only short of a core must keep its place, or ever more would be let in to share the cores with it. */
    private static long unheardNanos(Seat seat) {
        long silence = System.nanoTime() - seat.heardNanos;
        if (silence < Seat.SMALL_NANOS || seat.thread.isVirtual()) {
            return silence;
        }
        return Math.max(
                THREADS.getThreadCpuTime(seat.thread.threadId()) - seat.processorNanos, silence / SLOWEST_SHARE);
    }

    void await(Seat seat, Cancellation cancellation) {
        long start = System.nanoTime();
        seat.isAsking = true;
        try {
            // It may have been taken for blocked.
            change(() -> schedule.update(seat, seat.remainingNanos, System.nanoTime()));
            while (!seat.hasPlace) {
                cancellation.check();
                Gate.park(start);
            }
        } finally {
            seat.isAsking = false;
        }
    }

    int waiting() {
        return waiting;
    }

    private void change(Runnable step) {
        changes.add(step);
        while (!changes.isEmpty() && isChanging.compareAndSet(false, true)) {
            List<Seat> woken;
            try {
                for (Runnable next; (next = changes.poll()) != null; ) {
                    next.run();
                }
                waiting = schedule.waiting();
                woken = List.copyOf(placed);
                placed.clear();
            } finally {
                isChanging.set(false);
            }
            // A thread that is woken may take this one's core, and all changes would then wait.
            woken.forEach(seat -> LockSupport.unpark(seat.thread));
        }
    }
}
