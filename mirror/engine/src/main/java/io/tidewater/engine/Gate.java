package io.tidewater.engine;

import io.tidewater.scan.Cancellation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.locks.LockSupport;

/**
 * Shares some places between users. A free place goes to the waiting user who holds the fewest, and within a user by order
 * of arrival. One user may hold them all, but cannot be made to give any back. So there are as many guest places again,
 * one for each user who has no other.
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

    private static final class Share {
        final SequencedSet<Waiter> waiting = new LinkedHashSet<>();
        int held;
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

    void enter(String user, Cancellation cancellation) {
        Waiter waiter;
        synchronized (this) {
            if (enterIfFree(user)) {
                return;
            }
            waiter = new Waiter();
            share(user).waiting.add(waiter);
            turns.add(share(user));
        }
        try {
            for (long pause = FIRST_CHECK_NANOS; !waiter.admitted; pause = Math.min(2 * pause, LAST_CHECK_NANOS)) {
                cancellation.check();
                LockSupport.parkNanos(pause);
            }
        } catch (RuntimeException e) {
            giveUp(user, waiter);
            throw e;
        }
    }

    /** It passes nobody, since whoever may enter is let in at once. */
    synchronized boolean enterIfFree(String user) {
        Share share = shares.get(user);
        boolean entering = hasRoom(share == null ? 0 : share.held);
        if (entering) {
            overdraw(user);
        }
        return entering;
    }

    /** Takes a place at once. If none is free, others wait until one more has left. */
    synchronized void overdraw(String user) {
        share(user).held++;
        held++;
    }

    void leave(String user) {
        // A thread that is woken may take this one's core, and all others would then wait for the lock.
        release(user).forEach(waiter -> LockSupport.unpark(waiter.thread));
    }

    private synchronized List<Waiter> release(String user) {
        share(user).held--;
        held--;
        List<Waiter> admitted = admit();
        forgetIfGone(user);
        return admitted;
    }

    synchronized int queueLength() {
        return turns.stream().mapToInt(share -> share.waiting.size()).sum();
    }

    private boolean hasRoom(int heldByUser) {
        return held < (heldByUser == 0 ? 2 * places : places);
    }

    private List<Waiter> admit() {
        List<Waiter> admitted = new ArrayList<>();
        while (!turns.isEmpty()) {
            Share next = turns.getFirst();
            for (Share share : turns) {
                next = share.held < next.held ? share : next;
            }
            if (!hasRoom(next.held)) {
                break;
            }
            Waiter waiter = next.waiting.removeFirst();
            next.held++;
            held++;
            turns.remove(next);
            if (!next.waiting.isEmpty()) {
                turns.add(next);
            }
            waiter.admitted = true;
            admitted.add(waiter);
        }
        return admitted;
    }

    private synchronized void giveUp(String user, Waiter waiter) {
        if (waiter.admitted) {
            leave(user);
            return;
        }
        Share share = share(user);
        share.waiting.remove(waiter);
        if (share.waiting.isEmpty()) {
            turns.remove(share);
        }
        forgetIfGone(user);
    }

    private Share share(String user) {
        return shares.computeIfAbsent(user, _ -> new Share());
    }

    private void forgetIfGone(String user) {
        Share share = Objects.requireNonNull(shares.get(user));
        if (share.held == 0 && share.waiting.isEmpty()) {
            shares.remove(user);
        }
    }
}
