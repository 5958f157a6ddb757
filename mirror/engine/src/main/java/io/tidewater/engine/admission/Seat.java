package io.tidewater.engine.admission;

import io.tidewater.engine.Tenant;

/** One thread's claim to a core. Its {@link Schedule} changes it, on one thread at a time. */
final class Seat {
    /** With less work left, a query is small. */
    static final long SMALL_NANOS = 1_000_000;

    final Thread thread = Thread.currentThread();
    final Tenant tenant;

    /** When its query first asked for a core. */
    final long arrivalNanos;

    /** Without a place, its thread stops at the end of its block. */
    volatile boolean hasPlace;

    /** Whether the {@link Backlog} has no place for it. Its thread then stops too. */
    volatile boolean isHeldBack;

    /** Its thread's clock when it was last heard of. That thread sets it. */
    volatile long processorNanos;

    /** Whether its thread is on its way into or out of a wait for a place. That thread sets it. */
    volatile boolean isAsking;

    /** A small query begins before its arrival has been dealt with. */
    volatile boolean isArriving;

    volatile long remainingNanos;
    volatile long heardNanos;
    long number;
    boolean isGuest;

    Seat(Tenant tenant, long arrivalNanos) {
        this.tenant = tenant;
        this.arrivalNanos = arrivalNanos;
    }

    /** Zero for small work, and one more for each doubling. Within a rank the oldest goes first, so few are half done at once. */
    static int rankOf(long nanos) {
        return Long.SIZE - Long.numberOfLeadingZeros(nanos / SMALL_NANOS);
    }

    boolean mayCompute() {
        return isArriving || hasPlace;
    }

    int rank() {
        return rankOf(remainingNanos);
    }
}
