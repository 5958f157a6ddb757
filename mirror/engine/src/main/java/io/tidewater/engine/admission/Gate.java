package io.tidewater.engine.admission;

import io.tidewater.engine.Failures;
import io.tidewater.engine.Tenant;
import io.tidewater.scan.Cancellation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares some places between users, and each user's between its tenants. A free place goes to the waiting user who holds the
 * fewest, there to the tenant who does, then to the lowest rank, and then by order of arrival. One tenant may hold them all, but cannot be made to give
 * any back. So there are as many guest places again, one for each user who has no other. Tenants who have none may take half.
 *
 * <p>Unlike with a semaphore's timed waits, a thread keeps its place in the queue while it checks for cancellation.
 */
final class Gate {
    /** Thousands may wait, and each check is a wake-up. */
    private static final long CHECK_NANOS_PER_WAITER = 1_000_000;

    private static final long SHORTEST_CHECK_NANOS = 100_000_000;
    private static final long LONGEST_CHECK_NANOS = 2_000_000_000;

    private static final Comparator<Waiter> ORDER =
            Comparator.<Waiter>comparingInt(waiter -> waiter.rank).thenComparingLong(waiter -> waiter.ticket);

    private enum State {
        ARRIVING,
        WAITING,
        ADMITTED,
        REFUSED;

        boolean isFinal() {
            return this == ADMITTED || this == REFUSED;
        }
    }

    private static final class Waiter {
        final Thread thread = Thread.currentThread();
        final Tenant tenant;
        final int rank;
        final long ticket;
        /** The time on the gate's clock from which its wait counts. */
        final long sinceNanos;

        volatile State state = State.ARRIVING;
        volatile long checkNanos = SHORTEST_CHECK_NANOS;

        Waiter(Tenant tenant, int rank, long ticket, long sinceNanos) {
            this.tenant = tenant;
            this.rank = rank;
            this.ticket = ticket;
            this.sinceNanos = sinceNanos;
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
    private final Queue<Waiter> arrivals = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean receiving = new AtomicBoolean();
    private final AtomicLong tickets = new AtomicLong();

    /** Of the users who hold a place or wait for one. */
    private final Map<String, Share> shares = new HashMap<>();

    /** Those with waiters, the longest unserved first. */
    private final SequencedSet<Share> turns = new LinkedHashSet<>();

    private int held;
    private int waiting;
    private volatile long clockNanos;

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
        enter(tenant, 0, 0, cancellation);
    }

    /**
     * @param graceNanos how much longer than others it may wait before it is {@linkplain #refuseAfter refused}
     * @throws io.tidewater.pgsql.PgException 53000 if it is
     */
    void enter(Tenant tenant, int rank, long graceNanos, Cancellation cancellation) {
        var waiter = new Waiter(tenant, rank, tickets.incrementAndGet(), clockNanos + graceNanos);
        arrivals.add(waiter);
        // One thread takes the lock for all who arrive. A crowd at the lock would hold up those who leave, in no fair
        // order.
        while (!arrivals.isEmpty() && receiving.compareAndSet(false, true)) {
            List<Waiter> admitted;
            try {
                admitted = receive();
            } finally {
                receiving.set(false);
            }
            wake(admitted);
        }
        await(waiter, cancellation);
    }

    private synchronized List<Waiter> receive() {
        List<Waiter> admitted = new ArrayList<>();
        for (Waiter waiter; (waiter = arrivals.poll()) != null; ) {
            if (enterIfFree(waiter.tenant)) {
                waiter.state = State.ADMITTED;
                admitted.add(waiter);
            } else {
                queue(waiter);
            }
        }
        return admitted;
    }

    /** Offers the caller's place to those who wait, and queues ahead of its own rank. If it throws, the caller has no place. */
    void giveWay(Tenant tenant, int rank, long graceNanos, Cancellation cancellation) {
        Waiter waiter;
        List<Waiter> admitted;
        synchronized (this) {
            if (waiting == 0 && held <= places) {
                return;
            }
            waiter = new Waiter(tenant, rank, Long.MIN_VALUE + tickets.incrementAndGet(), clockNanos + graceNanos);
            queue(waiter);
            admitted = release(tenant);
        }
        wake(admitted);
        await(waiter, cancellation);
    }

    private void queue(Waiter waiter) {
        Tenant tenant = waiter.tenant;
        waiter.state = State.WAITING;
        part(tenant).waiting.add(waiter);
        share(tenant).turns.add(part(tenant));
        turns.add(share(tenant));
        waiting++;
        waiter.checkNanos = Math.clamp(waiting * CHECK_NANOS_PER_WAITER, SHORTEST_CHECK_NANOS, LONGEST_CHECK_NANOS);
    }

    private void await(Waiter waiter, Cancellation cancellation) {
        try {
            while (!waiter.state.isFinal()) {
                cancellation.check();
                LockSupport.parkNanos(waiter.checkNanos);
            }
        } catch (RuntimeException e) {
            giveUp(waiter);
            throw e;
        }
        if (waiter.state == State.REFUSED) {
            throw Failures.overloaded();
        }
    }

    /** Moves the clock by which waits are measured, and returns the longest. */
    synchronized long advance(long nanos) {
        clockNanos += nanos;
        return waiters()
                .mapToLong(waiter -> clockNanos - waiter.sinceNanos)
                .max()
                .orElse(0);
    }

    /** Fails up to so many of those who have waited for longer, the longest first. Returns how many they are. */
    int refuseAfter(long nanos, long most) {
        List<Waiter> refused;
        synchronized (this) {
            refused = waiters()
                    .filter(waiter -> clockNanos - waiter.sinceNanos > nanos)
                    .sorted(Comparator.comparingLong(waiter -> waiter.sinceNanos))
                    .limit(most)
                    .toList();
            for (Waiter waiter : refused) {
                remove(waiter);
                waiter.state = State.REFUSED;
            }
        }
        wake(refused);
        return refused.size();
    }

    private Stream<Waiter> waiters() {
        return turns.stream().flatMap(share -> share.turns.stream()).flatMap(part -> part.waiting.stream());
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
            waiter.state = State.ADMITTED;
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
        switch (waiter.state) {
            case ARRIVING -> arrivals.remove(waiter);
            case ADMITTED -> leave(waiter.tenant);
            case WAITING -> remove(waiter);
            case REFUSED -> {}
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
