package io.tidewater.engine.admission;

import com.google.common.math.LongMath;
import io.tidewater.engine.Failures;
import io.tidewater.engine.Tenant;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * The costliest are refused then. A user whose queue stands even without those gets a {@link Door}.
 *
 * <p>Only queries on connections that {@linkplain Traffic mostly carry small ones} count, since refusing others would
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
        final Traffic traffic;
        final int rank;
        volatile boolean unwanted;

        Waiter(String user, Traffic traffic, int rank) {
            this.traffic = traffic;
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
    private StandingQueue longest = new StandingQueue();
    private boolean overloaded;
    private long calmNanos;

    /** By user, the queries of pools that would be left if the costly ones were refused. */
    private final Map<String, StandingQueue> spared = new HashMap<>();

    private final Map<String, Door> doors = new ConcurrentHashMap<>();

    /** Whether a pool's query may queue at all. If not, it counts as refused. */
    boolean admits(Tenant tenant) {
        Door door = doors.get(tenant.user());
        boolean admits = door == null || door.admits(tenant);
        if (!admits) {
            refused.increment();
        }
        return admits;
    }

    /**
     * @param rank the highest is refused first
     * @param wait must park this thread, and check what it is given whenever it wakes
     */
    void await(Tenant tenant, Traffic traffic, int rank, Consumer<Cancellation> wait) {
        var waiter = new Waiter(tenant.user(), traffic, rank);
        Door door = traffic == Traffic.POOLED ? doors.get(tenant.user()) : null;
        waiters.add(waiter);
        if (door != null) {
            door.noteWaiting(tenant);
        }
        try {
            wait.accept(waiter);
        } finally {
            waiters.remove(waiter);
            if (door != null) {
                door.noteGone(tenant);
            }
        }
    }

    /** Lets time pass. */
    synchronized void advance(long nanos, Duration longestWait) {
        long patienceNanos = LongMath.saturatedAdd(Overload.PATIENCE_NANOS, longestWait.toNanos());
        Map<String, List<Waiter>> queues = queues();
        int length = queues.values().stream().mapToInt(List::size).max().orElse(0);
        if (overloaded) {
            calmNanos += nanos;
            overloaded = calmNanos < Overload.PATIENCE_NANOS;
        } else if (longest.stands(nanos, length, patienceNanos)) {
            longest = new StandingQueue();
            overloaded = true;
            calmNanos = 0;
        }
        spared.keySet().retainAll(queues.keySet());
        queues.forEach((user, queue) -> {
            List<Waiter> pooled = queue.stream()
                    .filter(waiter -> waiter.traffic == Traffic.POOLED)
                    .toList();
            int left = pooled.size() - costlyBeyondTheirShare(pooled).size();
            if (spared.computeIfAbsent(user, _ -> new StandingQueue()).standsOnAverage(nanos, left, patienceNanos)) {
                doors.computeIfAbsent(user, _ -> new Door());
            }
        });
        doors.forEach(this::review);
    }

    /** A futile door stays while its queue does, so that no other takes its place. */
    private void review(String user, Door door) {
        Door.State state = door.tick();
        StandingQueue queue = spared.get(user);
        if (state == Door.State.NEEDLESS || (state == Door.State.FUTILE && (queue == null || !queue.isLong()))) {
            doors.remove(user);
            spared.remove(user);
        }
    }

    /** It must be called often, since a pool fills again within some tens of milliseconds. */
    synchronized void refuseExcess() {
        if (!overloaded) {
            return;
        }
        for (List<Waiter> queue : queues().values()) {
            costlyBeyondTheirShare(queue).reversed().stream()
                    .limit(Math.max(0, queue.size() - MAX_WAITING))
                    .forEach(this::refuse);
        }
    }

    private static List<Waiter> costlyBeyondTheirShare(List<Waiter> queue) {
        return queue.stream()
                .filter(waiter -> waiter.rank != SPARED)
                .sorted(FIRST_TO_STAY)
                .skip(MAX_COSTLY)
                .toList();
    }

    long refused() {
        return refused.sum();
    }

    private void refuse(Waiter waiter) {
        calmNanos = 0;
        waiters.remove(waiter);
        waiter.unwanted = true;
        LockSupport.unpark(waiter.thread);
    }

    private Map<String, List<Waiter>> queues() {
        return waiters.stream().collect(Collectors.groupingBy(waiter -> waiter.user));
    }
}
