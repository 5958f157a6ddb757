package io.tidewater.engine;

import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The overload that a client's pool hides. Costly queries that wait for their turn come to hold all its connections, and the
 * small ones then queue in the client. No wait on the node grows long, so an {@link Overload} sees nothing.
 *
 * <pre>
 * coping     -a user has had too many waiting for the whole patience, and their number still rises-> overloaded
 * overloaded -nobody has had to be refused for 2 s->                                                 coping
 * </pre>
 *
 * Only queries on connections that {@linkplain RecentQueries mostly carry small ones} count, since refusing others would
 * free nothing that small ones wait for. Time is as for {@link Overload}.
 */
final class PoolOverload {
    /** So a few clients are never refused, however slow the machine is. */
    static final int MAX_WAITING = 32;

    /** Enough to keep their places busy. */
    static final int MAX_COSTLY = 8;

    /** The rank of a query that counts as waiting, but is not refused. */
    static final int SPARED = 0;

    private static final Comparator<Waiter> FIRST_TO_STAY =
            Comparator.<Waiter>comparingInt(waiter -> waiter.rank).thenComparingLong(waiter -> waiter.ticket);

    private final class Waiter implements Cancellation {
        final Thread thread = Thread.currentThread();
        final long ticket = tickets.incrementAndGet();
        final String user;
        final int rank;
        volatile boolean unwanted;

        Waiter(String user, int rank) {
            this.user = user;
            this.rank = rank;
        }

        @Override
        public void check() {
            if (unwanted) {
                refused.increment();
                throw Failures.overloaded();
            }
        }
    }

    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
    private final AtomicLong tickets = new AtomicLong();
    private final LongAdder refused = new LongAdder();
    private boolean overloaded;
    /** For how long the signs have been those of the other state. */
    private long doubtNanos;

    private int lastLength;
    private int peakLength;

    /**
     * @param rank the highest is refused first
     * @param wait must park this thread, and check what it is given whenever it wakes
     */
    void await(String user, int rank, Consumer<Cancellation> wait) {
        var waiter = new Waiter(user, rank);
        waiters.add(waiter);
        try {
            wait.accept(waiter);
        } finally {
            waiters.remove(waiter);
        }
    }

    /** Lets time pass. */
    synchronized void advance(long nanos, Duration longestWait) {
        doubtNanos += nanos;
        if (overloaded) {
            overloaded = doubtNanos < Overload.PATIENCE_NANOS;
            lastLength = 0;
            return;
        }
        int length = queues().stream().mapToInt(List::size).max().orElse(0);
        if (lastLength <= MAX_WAITING) {
            doubtNanos = 0;
            peakLength = 0;
        }
        peakLength = Math.max(peakLength, length);
        if (doubtNanos - Overload.PATIENCE_NANOS >= longestWait.toNanos()
                && length > lastLength
                && !Overload.hasShrunk(peakLength, length)) {
            overloaded = true;
            doubtNanos = 0;
        }
        lastLength = length;
    }

    /** It must be called often, since a pool fills again within some tens of milliseconds. */
    synchronized void refuseExcess() {
        if (!overloaded) {
            return;
        }
        for (List<Waiter> queue : queues()) {
            queue.stream()
                    .filter(waiter -> waiter.rank != SPARED)
                    .sorted(FIRST_TO_STAY)
                    .skip(MAX_COSTLY)
                    .sorted(FIRST_TO_STAY.reversed())
                    .limit(Math.max(0, queue.size() - MAX_WAITING))
                    .forEach(this::refuse);
        }
    }

    long refused() {
        return refused.sum();
    }

    private void refuse(Waiter waiter) {
        doubtNanos = 0;
        waiters.remove(waiter);
        waiter.unwanted = true;
        LockSupport.unpark(waiter.thread);
    }

    private Collection<List<Waiter>> queues() {
        return waiters.stream()
                .collect(Collectors.groupingBy(waiter -> waiter.user))
                .values();
    }
}
