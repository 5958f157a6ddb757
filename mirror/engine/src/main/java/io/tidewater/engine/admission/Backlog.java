package io.tidewater.engine.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.tidewater.engine.Tenant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The node's large queries. They end one after another, on the cores that all else leaves, or on an eighth of all. See journal/large-work.md.
 *
 * <ul>
 *   <li>The least work left goes first, times the queries that its tenant has here, less a sixteenth of its age. All nodes that have shares of
 *       a query find about the same order.
 *   <li>The first query gets a place for each of its threads, and then the next. Only a few of those that fetch much are under way at once.
 *   <li>While any must wait for a place, one that cannot end before its time-out is refused.
 * </ul>
 */
final class Backlog {
    private static final int AGE_PER_WORK = 16;

    /** Of one tenant's queries. With more, its wait would be too long. */
    private static final int MOST_COUNTED = 8;

    /** So many keep the link busy. More would only share it, and the heap. */
    static final int MOST_FETCHERS = 4;

    static final long FETCHER_BYTES = 8 << 20;

    /** A longer wait is not for bytes that are on their way. */
    static final long LONGEST_FETCH_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long MEAN_NANOS = Duration.ofSeconds(2).toNanos();

    /** It gets one place more while its work is behind its share, and one less once that is so far ahead. */
    private static final long MOST_CREDIT_NANOS = Duration.ofMillis(100).toNanos();

    /** One turn of a large query. */
    final class Entry {
        private final Tenant tenant;
        private final Effort effort;
        private final LongSupplier fetchedBytes;
        private final long arrivalNanos;
        private final long deadlineNanos;
        private final List<Seat> seats = new ArrayList<>();
        private long seenUsedNanos;
        private long rank;
        private int fetching;
        private long fetchNanos;
        private volatile boolean isRefused;

        private Entry(Tenant tenant, Effort effort, LongSupplier fetchedBytes, long arrivalNanos, long deadlineNanos) {
            this.tenant = tenant;
            this.effort = effort;
            this.fetchedBytes = fetchedBytes;
            this.arrivalNanos = arrivalNanos;
            this.deadlineNanos = deadlineNanos;
            seenUsedNanos = effort.usedNanos();
        }

        boolean isRefused() {
            return isRefused;
        }

        void add(Seat seat) {
            change(() -> seats.add(seat));
        }

        void remove(Seat seat) {
            change(() -> {
                seats.remove(seat);
                seat.isHeldBack = false;
            });
        }

        /** Says that one more of its threads waits for the store, or one less. */
        void noteFetching(int more) {
            synchronized (Backlog.this) {
                fetching += more;
                fetchNanos = clock.getAsLong();
            }
        }

        void leave() {
            change(() -> {
                entries.remove(this);
                seats.forEach(seat -> holdBack(seat, false));
                count(this);
            });
        }
    }

    private final int cores;
    private final LongSupplier clock;
    private final Predicate<Seat> isBlocked;
    private final List<Entry> entries = new ArrayList<>();

    /** The cores' worth of work that it may do. */
    private volatile double share;

    private long creditNanos;
    private volatile int heldBack;
    private boolean lacksPlaces;
    private long refused;
    private long usedNanos;
    private long usedAtTick;
    private long tickNanos;
    private long usedAtSizing;
    private long sizedNanos;

    /** The cores' worth of work that it gets done while some must wait. */
    private double pace;

    /** @param isBlocked whether a seat's thread waits for something other than a place */
    Backlog(int cores, LongSupplier clock, Predicate<Seat> isBlocked) {
        this.cores = cores;
        this.clock = clock;
        this.isBlocked = isBlocked;
        share = cores;
        pace = cores;
        tickNanos = clock.getAsLong();
        sizedNanos = tickNanos;
    }

    synchronized Entry add(
            Tenant tenant, Effort effort, LongSupplier fetchedBytes, long arrivalNanos, long deadlineNanos) {
        var entry = new Entry(tenant, effort, fetchedBytes, arrivalNanos, deadlineNanos);
        entries.add(entry);
        sort();
        return entry;
    }

    synchronized void tick() {
        long now = clock.getAsLong();
        long passed = Math.max(1, now - tickNanos);
        entries.forEach(this::count);
        double done = lacksPlaces && places() > 0 ? (double) (usedNanos - usedAtTick) / passed : share;
        creditNanos = Math.clamp(
                creditNanos + (long) (share * passed) - (usedNanos - usedAtTick),
                -MOST_CREDIT_NANOS,
                lacksPlaces ? MOST_CREDIT_NANOS : Math.max(0, creditNanos));
        pace += (done - pace) * passed / (passed + MEAN_NANOS);
        tickNanos = now;
        usedAtTick = usedNanos;
        sort();
        deal();
        if (lacksPlaces && entries.size() > 1) {
            refuseHopeless(now);
        }
    }

    /**
     * Leaves an eighth of the machine idle, since waking threads and the network need a free core at once. It keeps an eighth for itself.
     *
     * @param load the share of the machine's cores that was busy or stolen since the last call
     */
    synchronized void leaveRoom(double load, boolean isNeeded) {
        long now = clock.getAsLong();
        double own = (double) (usedNanos - usedAtSizing) / Math.max(1, now - sizedNanos);
        double free = cores * (7 / 8.0 - load) + own;
        share = isNeeded ? Math.clamp(free, cores / 8.0, cores * 7 / 8.0) : cores;
        sizedNanos = now;
        usedAtSizing = usedNanos;
    }

    /** Threads that wait for a place. */
    int heldBack() {
        return heldBack;
    }

    double share() {
        return share;
    }

    /** A share may be less than a core, and a thread on a busy machine gets less than one. */
    synchronized int places() {
        return Math.min(cores, (int) Math.ceil(share + (double) creditNanos / MOST_CREDIT_NANOS));
    }

    synchronized long refused() {
        return refused;
    }

    private synchronized void change(Runnable step) {
        step.run();
        deal();
    }

    private void count(Entry entry) {
        long used = entry.effort.usedNanos();
        usedNanos += used - entry.seenUsedNanos;
        entry.seenUsedNanos = used;
    }

    private void sort() {
        long now = clock.getAsLong();
        Multiset<Tenant> tenants = HashMultiset.create(Lists.transform(entries, entry -> entry.tenant));
        for (Entry entry : entries) {
            entry.rank = entry.effort.remainingNanos() * Math.min(MOST_COUNTED, tenants.count(entry.tenant))
                    - (now - entry.arrivalNanos) / AGE_PER_WORK;
        }
        entries.sort(Comparator.comparingLong(entry -> entry.rank));
    }

    private void deal() {
        long now = clock.getAsLong();
        int free = places();
        int fetchers = Math.max(MOST_FETCHERS, free);
        int waiting = 0;
        for (Entry entry : entries) {
            boolean fetches = entry.fetchedBytes.getAsLong() >= FETCHER_BYTES;
            boolean isUnderWay = entry.fetching > 0 && now - entry.fetchNanos < LONGEST_FETCH_NANOS;
            for (Seat seat : entry.seats) {
                if (!isBlocked.test(seat)) {
                    boolean waits = !entry.isRefused && ((fetches && fetchers <= 0) || free-- <= 0);
                    holdBack(seat, waits);
                    waiting += waits ? 1 : 0;
                    isUnderWay = true;
                }
            }
            fetchers -= fetches && isUnderWay ? 1 : 0;
        }
        heldBack = waiting;
        lacksPlaces = free < 0;
    }

    private void refuseHopeless(long now) {
        long ahead = 0;
        for (Entry entry : entries) {
            long own = entry.isRefused ? 0 : entry.effort.leastRemainingNanos();
            long left = entry.deadlineNanos - now;
            if (!entry.isRefused && left > 0 && ahead + own > Math.min(pace, share) * left) {
                entry.isRefused = true;
                refused++;
                entry.seats.forEach(seat -> holdBack(seat, false));
            } else {
                ahead += own;
            }
        }
    }

    private static void holdBack(Seat seat, boolean waits) {
        if (seat.isHeldBack != waits) {
            seat.isHeldBack = waits;
            if (!waits) {
                LockSupport.unpark(seat.thread);
            }
        }
    }
}
