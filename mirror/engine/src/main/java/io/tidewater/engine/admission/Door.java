package io.tidewater.engine.admission;

import io.tidewater.engine.Tenant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps one user's queue shorter than its pools, by turning queries away as they arrive. The pools then have connections to
 * spare, and nothing queues in them.
 *
 * <pre>
 * narrow -a round in which few were turned away->              needless
 * narrow -ten rounds on end in which it turned away its most-> futile
 * </pre>
 *
 * It is futile if clients try again at once, or send several times what the node can answer. Refusals would only take the
 * cores then, so it lets all in.
 */
final class Door {
    enum State {
        NARROW,
        NEEDLESS,
        FUTILE
    }

    /** For each query that is let in. Queries that queue for a place are slow, so a refusal costs far less than an answer. */
    static final int MOST_REFUSALS = 4;

    static final int TICKS_PER_ROUND = 20;
    static final int FUTILE_ROUNDS = 10;

    /** So many of a tenant's waiting queries count against other tenants. One that floods the node is turned away alone. */
    static final int TENANTS_SHARE = PoolOverload.MAX_WAITING / 2;

    /** Bursts fill so short a queue this often even on a node that just keeps up. */
    private static final int ADMITTED_FOR_A_NEEDLESS_REFUSAL = 5;

    private final Map<Tenant, Integer> waiting = new ConcurrentHashMap<>();
    private final AtomicInteger counted = new AtomicInteger();
    private final AtomicInteger admitted = new AtomicInteger();
    private final AtomicInteger refused = new AtomicInteger();
    private volatile State state = State.NARROW;
    private int ticks;
    private int fullRounds;

    boolean admits(Tenant tenant) {
        int ahead = counted.get() + Math.max(0, waiting.getOrDefault(tenant, 0) - TENANTS_SHARE);
        boolean admits = state != State.NARROW
                || ahead < PoolOverload.MAX_WAITING
                || refused.get() >= MOST_REFUSALS * admitted.get();
        (admits ? admitted : refused).incrementAndGet();
        return admits;
    }

    void noteWaiting(Tenant tenant) {
        if (waiting.merge(tenant, 1, Integer::sum) <= TENANTS_SHARE) {
            counted.incrementAndGet();
        }
    }

    void noteGone(Tenant tenant) {
        Integer left = waiting.computeIfPresent(tenant, (_, count) -> count == 1 ? null : count - 1);
        if (left == null || left < TENANTS_SHARE) {
            counted.decrementAndGet();
        }
    }

    /** Only one thread may call it, at even intervals of the wall clock: an idle node must not keep a door. */
    State tick() {
        if (++ticks % TICKS_PER_ROUND != 0) {
            return state;
        }
        int in = admitted.getAndSet(0);
        int out = refused.getAndSet(0);
        if (state == State.NARROW) {
            fullRounds = out > (MOST_REFUSALS - 0.5) * in ? fullRounds + 1 : 0;
            if (out * ADMITTED_FOR_A_NEEDLESS_REFUSAL <= in) {
                state = State.NEEDLESS;
            } else if (fullRounds >= FUTILE_ROUNDS) {
                state = State.FUTILE;
            }
        }
        return state;
    }
}
