package io.tidewater.engine.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import io.tidewater.engine.Failures;
import io.tidewater.engine.Tenant;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Knows every query that waits for a core or a lane, and refuses those that would only make it worse. See journal/one-scheduler.md.
 *
 * <p>A client's pool hides an overload: waiting queries come to hold all its connections, and the rest queue in the client. So a user's
 * queue, on connections that {@linkplain Traffic carry small queries}, is cut to {@link #MOST_WAITING}, the costliest first: at once if the
 * large ones in it could not end in time, and otherwise once it has stood for a while. Other queries are refused once they are late.
 *
 * <p>Time here is the processor time that the node has used, for each core. So a pause or a busy machine causes no refusals.
 */
final class Overload {
    /** So a few clients are never refused, however slow the machine is. */
    static final int MOST_WAITING = 32;

    /** With less work left, a query is refused only if such cheap ones alone overload the node. */
    private static final long COSTLY_NANOS = Duration.ofMillis(20).toNanos();

    /** Enough to keep the cores and lanes busy. */
    static final int LARGE_KEPT = 8;

    static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** The patience with a queue that has had to be cut a moment ago. */
    static final long RELAPSE_NANOS = Duration.ofMillis(100).toNanos();

    /** For each query that is let in. Clients that try again at once would otherwise take all cores for refusals. */
    static final int MOST_REFUSALS = 4;

    /** If refusals have not drained a pool in this time, they only cost. */
    static final long FUTILE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int MOST_SAVED_REFUSALS = 256;

    /** The clients of late queries may each wait for their answer, so that refusals drain nothing. */
    private static final long NANOS_PER_LATE_REFUSAL = Duration.ofMillis(3).toNanos();

    /** Refusing a query wastes its work, so it may wait this many times as long as it has worked. */
    private static final int GRACE = 20;

    /** A queue that is down to this part of its peak, and stays there, is a burst that is being worked off. */
    private static final double SHRUNK = 0.9;

    private static final long SHRUNK_NANOS = Duration.ofMillis(400).toNanos();

    /** One wait. Whoever waits must park, and check it on waking. */
    final class Waiter implements Cancellation, AutoCloseable {
        private final Thread thread = Thread.currentThread();
        private final long number = numbers.incrementAndGet();
        private final Tenant tenant;
        private final Traffic traffic;
        private final long remainingNanos;
        private final long usedNanos;
        private final boolean isPatient;
        private long sinceNanos;
        private volatile boolean isRefused;

        private Waiter(Tenant tenant, Traffic traffic, Effort effort, boolean isPatient) {
            this.tenant = tenant;
            this.traffic = traffic;
            this.isPatient = isPatient;
            remainingNanos = effort.remainingNanos();
            usedNanos = effort.usedNanos();
        }

        private boolean isCheap() {
            return !isPatient && remainingNanos < COSTLY_NANOS;
        }

        private boolean isCheapAndPooled() {
            return isCheap() && traffic == Traffic.POOLED;
        }

        private boolean isLarge() {
            return isPatient || remainingNanos >= Seat.SMALL_NANOS;
        }

        @Override
        public void check() {
            if (isRefused) {
                throw Failures.overloaded();
            }
        }

        @Override
        public void close() {
            synchronized (Overload.this) {
                remove(this);
            }
        }
    }

    /** Tells a queue that stays from a burst. */
    private final class Standing {
        private long nanos;
        private double mean;
        private double peak;
        private long shrunkNanos;
        private long relapseUntil = Long.MIN_VALUE;

        void pass(long passedNanos, int length, boolean isLong) {
            mean += (length - mean) / 8;
            peak = Math.max(peak, mean);
            nanos += passedNanos;
            shrunkNanos = mean < SHRUNK * peak ? shrunkNanos + passedNanos : 0;
            if (!isLong || (!isRelapse() && shrunkNanos >= SHRUNK_NANOS)) {
                nanos = 0;
                peak = mean;
            }
        }

        void passAsPool(long passedNanos, int length) {
            pass(passedNanos, length, isRelapse() ? length > 0 : Math.max(length, mean) > MOST_WAITING);
        }

        boolean stands(long patienceNanos) {
            return nanos >= (isRelapse() ? RELAPSE_NANOS : patienceNanos);
        }

        void noteRefusal() {
            relapseUntil = clockNanos + PATIENCE_NANOS;
        }

        boolean isRelapse() {
            return clockNanos < relapseUntil;
        }
    }

    /** One user's waiters on connections that carry small queries. */
    private final class Pool {
        final NavigableSet<Waiter> large =
                new TreeSet<>(Comparator.<Waiter>comparingInt(waiter -> Seat.rankOf(waiter.remainingNanos))
                        .thenComparingLong(waiter -> -waiter.usedNanos)
                        .thenComparingLong(waiter -> waiter.number));
        final Multiset<Tenant> tenants = HashMultiset.create();
        final Standing queue = new Standing();
        final Standing cheapQueue = new Standing();
        final Standing pooledQueue = new Standing();
        int cheap;
        int pooled;
        long largeNanos;
        long spentNanos;
    }

    private final int cores;
    private final AtomicLong numbers = new AtomicLong();
    private final LongAdder admitted = new LongAdder();
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private final Map<String, Pool> pools = new HashMap<>();
    private final Standing late = new Standing();
    private long limitNanos = Long.MAX_VALUE;
    private long clockNanos;
    private long credit = MOST_SAVED_REFUSALS;
    private int cheap;
    private long spentUntil;
    private long refused;

    Overload(int cores) {
        this.cores = cores;
    }

    /** @param isPatient whether it is heavy, and so may find a queue even on a node that copes */
    Waiter begin(Tenant tenant, Traffic traffic, Effort effort, boolean isPatient) {
        var waiter = new Waiter(tenant, traffic, effort, isPatient);
        synchronized (this) {
            waiter.sinceNanos = clockNanos + GRACE * waiter.usedNanos;
            waiters.add(waiter);
            cheap += waiter.isCheap() ? 1 : 0;
            if (traffic != Traffic.COSTLY) {
                Pool pool = pools.computeIfAbsent(tenant.user(), _ -> new Pool());
                pool.tenants.add(tenant);
                pool.cheap += waiter.isCheap() ? 1 : 0;
                pool.pooled += waiter.isCheapAndPooled() ? 1 : 0;
                if (waiter.isLarge()) {
                    pool.large.add(waiter);
                    pool.largeNanos += waiter.remainingNanos;
                }
                cut(pool, waiter);
            }
        }
        return waiter;
    }

    void noteAdmitted() {
        admitted.increment();
    }

    synchronized int cheapWaiting() {
        return cheap;
    }

    synchronized long refused() {
        return refused;
    }

    /** Lets time pass. Nobody is refused before the first call. */
    synchronized void advance(long nanos, Duration longestWait) {
        limitNanos = longestWait.toNanos();
        clockNanos += nanos;
        spentUntil = credit == 0 ? clockNanos + 2 * RELAPSE_NANOS : spentUntil;
        credit = Math.min(MOST_SAVED_REFUSALS, credit + MOST_REFUSALS * admitted.sumThenReset());
        for (Pool pool : pools.values()) {
            pool.queue.passAsPool(nanos, pool.tenants.size());
            pool.cheapQueue.passAsPool(nanos, pool.cheap);
            pool.pooledQueue.passAsPool(nanos, pool.pooled);
            if (pool.cheapQueue.nanos == 0) {
                pool.spentNanos = 0;
            } else if (pool.spentNanos < FUTILE_NANOS) {
                pool.spentNanos = Math.max(0, pool.spentNanos + (clockNanos < spentUntil ? nanos : -nanos));
            }
        }
        pools.values()
                .removeIf(pool -> pool.tenants.isEmpty()
                        && pool.queue.mean < 1
                        && !pool.queue.isRelapse()
                        && !pool.cheapQueue.isRelapse());
        List<Waiter> overdue = waiters.stream()
                .filter(waiter -> !waiter.isPatient && clockNanos - waiter.sinceNanos > limitNanos)
                .toList();
        late.pass(nanos, waiters.size(), !overdue.isEmpty());
        if (late.stands(PATIENCE_NANOS)) {
            overdue.stream()
                    .limit(Math.ceilDiv(nanos * cores, NANOS_PER_LATE_REFUSAL))
                    .forEach(waiter -> refuse(waiter, late));
        }
    }

    private void cut(Pool pool, Waiter newest) {
        if (pool.tenants.size() <= MOST_WAITING) {
            return;
        }
        // Without tenants, these may be analysts who each have a connection, and are content to wait.
        boolean isHopeless = pool.large.size() > MOST_WAITING
                && pool.largeNanos / cores > limitNanos
                && !newest.tenant.settings().isEmpty();
        long patienceNanos = LongMath.saturatedAdd(PATIENCE_NANOS, limitNanos);
        boolean hasManyCostly = pool.tenants.size() - pool.cheap > LARGE_KEPT;
        boolean cheapStand = pool.cheap > MOST_WAITING - LARGE_KEPT && pool.cheapQueue.stands(patienceNanos);
        // A queue of clients who each wait for their answer is no reason to refuse a pool's queries.
        boolean pooledStand = pool.cheapQueue.isRelapse() || pool.pooledQueue.stands(patienceNanos);
        if (hasManyCostly && (isHopeless || pool.queue.stands(patienceNanos))) {
            refuse(pool.large.last(), pool.queue);
        } else if (cheapStand && pool.large.size() > LARGE_KEPT) {
            refuse(pool.large.last(), pool.cheapQueue);
        } else if (cheapStand
                && pool.spentNanos < FUTILE_NANOS
                && ((newest.traffic == Traffic.POOLED && pooledStand) || late.isRelapse())
                && newest.usedNanos == 0
                && isCrowding(pool, newest.tenant)) {
            refuse(newest, pool.cheapQueue);
        }
    }

    /** A tenant who floods the node is turned away before the others are. */
    private static boolean isCrowding(Pool pool, Tenant tenant) {
        int all = pool.tenants.size();
        return all > 2 * MOST_WAITING
                || pool.tenants.count(tenant) * pool.tenants.elementSet().size() >= all;
    }

    private void refuse(Waiter waiter, Standing queue) {
        if (credit > 0) {
            credit--;
            refused++;
            queue.noteRefusal();
            remove(waiter);
            waiter.isRefused = true;
            LockSupport.unpark(waiter.thread);
        }
    }

    private void remove(Waiter waiter) {
        Pool pool = pools.get(waiter.tenant.user());
        if (!waiters.remove(waiter)) {
            return;
        }
        cheap -= waiter.isCheap() ? 1 : 0;
        if (waiter.traffic != Traffic.COSTLY && pool != null) {
            pool.tenants.remove(waiter.tenant);
            pool.cheap -= waiter.isCheap() ? 1 : 0;
            pool.pooled -= waiter.isCheapAndPooled() ? 1 : 0;
            pool.largeNanos -= pool.large.remove(waiter) ? waiter.remainingNanos : 0;
        }
    }
}
