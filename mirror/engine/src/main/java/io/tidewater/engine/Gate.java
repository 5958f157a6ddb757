package io.tidewater.engine;

import io.tidewater.scan.Cancellation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Shares some places between users, and each user's between its tenants. A free place goes to the waiting user who holds the
 * fewest, there to the tenant who does, and then by order of arrival. One tenant may hold them all, but cannot be made to give
 * any back. So there are as many guest places again, one for each user who has no other. Tenants who have none may take half.
 *
 * <p>Unlike with a semaphore's timed waits, a thread keeps its place in the queue while it checks for cancellation.
 */
final class Gate {
    private static final long FIRST_CHECK_NANOS = 100_000_000;

    /** Thousands may wait, and each check is a wake-up. */
    private static final long LAST_CHECK_NANOS = 500_000_000;

    private static final class Waiter {
        final Thread thread = Thread.currentThread();
        volatile boolean admitted;
    }

    private static final class Part {
        final SequencedSet<Waiter> waiting = new LinkedHashSet<>();
        int held;
    }

    private static final class Share {
        /** Of the tenants who hold a place or wait for one. */
        final Map<Tenant, Part> parts = new HashMap<>();

        /** Those with waiters, the longest unserved first. */
        final SequencedSet<Part> turns = new LinkedHashSet<>();

        int held;

        Part next() {
            Part next = turns.getFirst();
            for (Iterator<Part> others = turns.iterator(); next.held > 0 && others.hasNext(); ) {
                Part other = others.next();
                next = other.held < next.held ? other : next;
            }
            return next;
        }
    }

    private final int places;

    /** Of the users who hold a place or wait for one. */
    private final Map<String, Share> shares = new HashMap<>();

    /** Those with waiters, the longest unserved first. */
    private final SequencedSet<Share> turns = new LinkedHashSet<>();

    private int held;

    Gate(int places) {
        this.places = places;
    }

    void enter(Tenant tenant, Cancellation cancellation) {
        Waiter waiter;
        synchronized (this) {
            if (enterIfFree(tenant)) {
                return;
            }
            waiter = new Waiter();
            part(tenant).waiting.add(waiter);
            share(tenant).turns.add(part(tenant));
            turns.add(share(tenant));
        }
        try {
            for (long pause = FIRST_CHECK_NANOS; !waiter.admitted; pause = Math.min(2 * pause, LAST_CHECK_NANOS)) {
                cancellation.check();
                LockSupport.parkNanos(pause);
            }
        } catch (RuntimeException e) {
            giveUp(tenant, waiter);
            throw e;
        }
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
        release(tenant).forEach(waiter -> LockSupport.unpark(waiter.thread));
    }

    private synchronized List<Waiter> release(Tenant tenant) {
        count(share(tenant), part(tenant), -1);
        List<Waiter> admitted = admit();
        forgetIfGone(tenant);
        return admitted;
    }

    synchronized int queueLength() {
        return turns.stream()
                .flatMap(share -> share.turns.stream())
                .mapToInt(part -> part.waiting.size())
                .sum();
    }

    private void count(Share share, Part part, int taken) {
        part.held += taken;
        share.held += taken;
        held += taken;
    }

    private boolean hasRoom(Share share, Part part) {
        return held < places + (share.held == 0 ? places : part.held == 0 ? places / 2 : 0);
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
            waiter.admitted = true;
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

    private synchronized void giveUp(Tenant tenant, Waiter waiter) {
        if (waiter.admitted) {
            leave(tenant);
            return;
        }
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
