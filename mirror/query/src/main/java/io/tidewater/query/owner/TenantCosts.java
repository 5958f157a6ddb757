package io.tidewater.query.owner;

import java.time.Duration;

/** What tenants' runs have lately cost their owners. It only guides, so tenants may share a place and updates may be lost. */
final class TenantCosts {
    private static final int PLACES = 1 << 17;

    /** A tenant is busy once its runs from this node take more than one part in so many of a core. */
    private static final int BUSY_SHARE = 50;

    private static final long LONGEST_BUSY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

    private final long[] largest = new long[PLACES];
    /** When its work so far would be done at that share, counted from {@link #origin}. */
    private final long[] paidOff = new long[PLACES];

    private final long origin;

    TenantCosts(long now) {
        origin = now;
    }

    void note(TenantHash tenant, long workNanos, long now) {
        int place = placeOf(tenant);
        largest[place] = Math.max(workNanos, largest[place] - largest[place] / 32);
        paidOff[place] = now - origin + Math.min(debt(place, now) + BUSY_SHARE * workNanos, LONGEST_BUSY_NANOS);
    }

    /** About the most that one of its last few dozen runs took. */
    long largestNanos(TenantHash tenant) {
        return largest[placeOf(tenant)];
    }

    boolean isBusy(TenantHash tenant, long now) {
        return debt(placeOf(tenant), now) > BURST_NANOS;
    }

    private long debt(int place, long now) {
        return Math.max(0, paidOff[place] - (now - origin));
    }

    private static int placeOf(TenantHash tenant) {
        return (int) tenant.bits() & (PLACES - 1);
    }
}
