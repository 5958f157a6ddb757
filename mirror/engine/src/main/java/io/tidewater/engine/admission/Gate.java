package io.tidewater.engine.admission;

import io.tidewater.engine.Tenant;
import io.tidewater.scan.Cancellation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how many queries hold a lane's memory, and shares those places between users, and each user's between its tenants. A free place
 * goes to the waiting user who holds the fewest, there to the tenant who does, then to the lowest rank, and then by order of arrival. One
 * tenant may hold them all, but cannot be made to give any back. So there are as many guest places again, one for each user who has no
 * other. Tenants who have none may take half.
 *
 * <p>Unlike with a semaphore's timed waits, a thread keeps its place in the queue while it checks for cancellation.
 */
final class Gate {
    private static final long SHORTEST_CHECK_NANOS = 100_000_000;
    private static final long LONGEST_CHECK_NANOS = 1_000_000_000;

    private static final Comparator<Waiter> ORDER =
            Comparator.<Waiter>comparingInt(waiter -> waiter.rank).thenComparingLong(waiter -> waiter.ticket);

    private static final class Waiter {
        final Thread thread = Thread.currentThread();
        final Tenant tenant;
        final int rank;
        final long ticket;
        volatile boolean isAdmitted;

        Waiter(Tenant tenant, int rank, long ticket) {
            this.tenant = tenant;
            this.rank = rank;
            this.ticket = ticket;
        }
    }

    private static final class Part {
        final SequencedSet<Waiter> waiting = new TreeSet<>(ORDER);
        int held;

        /** The lowest goes first. */
        long claim() {
            return (long) held << Integer.SIZE | waiting.getFirst().rank;
        }
    }

    private static final class Share {
        /** Of the tenants who hold a place or wait for one. */
        final Map<Tenant, Part> parts = new HashMap<>();

        /** Those with waiters, the longest unserved first. */
        final SequencedSet<Part> turns = new LinkedHashSet<>();

        int held;

        Part next() {
            Part next = turns.getFirst();
            for (Iterator<Part> others = turns.iterator(); next.claim() > 0 && others.hasNext(); ) {
                Part other = others.next();
                next = other.claim() < next.claim() ? other : next;
            }
            return next;
        }
    }

    private final int places;
    private final int withTenants;
    private final int withUsers;

    /** Of the users who hold a place or wait for one. */
    private final Map<String, Share> shares = new HashMap<>();

    /** Those with waiters, the longest unserved first. */
    private final SequencedSet<Share> turns = new LinkedHashSet<>();

    private int held;
    private int waiting;
    private long tickets;

    Gate(int places) {
        this(places, places + places / 2, 2 * places);
    }

    /** With other numbers of guest places: the totals with those of tenants, and with those of users too. */
    Gate(int places, int withTenants, int withUsers) {
        this.places = places;
        this.withTenants = withTenants;
        this.withUsers = withUsers;
    }

    void enter(Tenant tenant, Cancellation cancellation) {
        enter(tenant, 0, cancellation);
    }

    void enter(Tenant tenant, int rank, Cancellation cancellation) {
        Waiter waiter;
        synchronized (this) {
            if (enterIfFree(tenant)) {
                return;
            }
            waiter = new Waiter(tenant, rank, tickets++);
            part(tenant).waiting.add(waiter);
            share(tenant).turns.add(part(tenant));
            turns.add(share(tenant));
            waiting++;
        }
        long start = System.nanoTime();
        try {
            while (!waiter.isAdmitted) {
                cancellation.check();
                park(start);
            }
        } catch (RuntimeException e) {
            giveUp(waiter);
            throw e;
        }
    }

    /** Until it is woken, or should check again. Thousands may wait, and each check is a wake-up, so they get rarer. */
    static void park(long sinceNanos) {
        LockSupport.parkNanos(
                Math.clamp((System.nanoTime() - sinceNanos) / 4, SHORTEST_CHECK_NANOS, LONGEST_CHECK_NANOS));
    }

    private static void wake(List<Waiter> waiters) {
        waiters.forEach(waiter -> LockSupport.unpark(waiter.thread));
    }

    /** It passes nobody, since whoever may enter is let in at once. */
    synchronized boolean enterIfFree(Tenant tenant) {
        Share share = share(tenant);
        Part part = part(tenant);
        boolean entering = hasRoom(share, part);
        if (entering) {
            count(share, part, 1);
        } else {
            forgetIfGone(tenant);
        }
        return entering;
    }

    /** Takes a place at once. If none is free, others wait until one more has left. */
    synchronized void overdraw(Tenant tenant) {
        count(share(tenant), part(tenant), 1);
    }

    void leave(Tenant tenant) {
        // A thread that is woken may take this one's core, and all others would then wait for the lock.
        wake(release(tenant));
    }

    private synchronized List<Waiter> release(Tenant tenant) {
        count(share(tenant), part(tenant), -1);
        List<Waiter> admitted = admit();
        forgetIfGone(tenant);
        return admitted;
    }

    synchronized int queueLength() {
        return waiting;
    }

    private void count(Share share, Part part, int taken) {
        part.held += taken;
        share.held += taken;
        held += taken;
    }

    private boolean hasRoom(Share share, Part part) {
        return held < (share.held == 0 ? withUsers : part.held == 0 ? withTenants : places);
    }

    private List<Waiter> admit() {
        List<Waiter> admitted = new ArrayList<>();
        for (Share share = nextShare(); share != null; share = nextShare()) {
            Part part = share.next();
            Waiter waiter = part.waiting.removeFirst();
            count(share, part, 1);
            share.turns.remove(part);
            if (!part.waiting.isEmpty()) {
                share.turns.add(part);
            }
            turns.remove(share);
            if (!share.turns.isEmpty()) {
                turns.add(share);
            }
            waiting--;
            waiter.isAdmitted = true;
            admitted.add(waiter);
        }
        return admitted;
    }

    private @Nullable Share nextShare() {
        Share next = null;
        for (Share share : turns) {
            if ((next == null || share.held < next.held) && hasRoom(share, share.next())) {
                next = share;
            }
        }
        return next;
    }

    private synchronized void giveUp(Waiter waiter) {
        if (waiter.isAdmitted) {
            leave(waiter.tenant);
        } else {
            remove(waiter);
        }
    }

    private void remove(Waiter waiter) {
        waiting--;
        Tenant tenant = waiter.tenant;
        Share share = share(tenant);
        Part part = part(tenant);
        part.waiting.remove(waiter);
        if (part.waiting.isEmpty()) {
            share.turns.remove(part);
        }
        if (share.turns.isEmpty()) {
            turns.remove(share);
        }
        forgetIfGone(tenant);
    }

    private Share share(Tenant tenant) {
        return shares.computeIfAbsent(tenant.user(), _ -> new Share());
    }

    private Part part(Tenant tenant) {
        return share(tenant).parts.computeIfAbsent(tenant, _ -> new Part());
    }

    private void forgetIfGone(Tenant tenant) {
        Share share = share(tenant);
        Part part = part(tenant);
        if (part.held == 0 && part.waiting.isEmpty()) {
            share.parts.remove(tenant);
        }
        if (share.parts.isEmpty()) {
            shares.remove(tenant.user());
        }
    }
}
