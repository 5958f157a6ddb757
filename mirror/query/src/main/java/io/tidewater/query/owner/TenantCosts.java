package io.tidewater.query.owner;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What the costlier tenants' runs have lately taken at their owners. It only guides, so updates may be lost. */
final class TenantCosts {
    private static final int PLACES = 1 << 14;

    /** A tenant is busy once its runs from this node take more than one part in so many of a core. */
    private static final int BUSY_SHARE = 50;

    private static final long LONGEST_BUSY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

    /** @param paidOff when its work so far would be done at that share */
    private record Cost(TenantHash tenant, long largest, long paidOff) {}

    private final @Nullable Cost[] places = new Cost[PLACES];

    /** Of two tenants with one place, the costlier keeps it while it recurs. */
    void note(TenantHash tenant, long workNanos, long now) {
        Cost holder = places[placeOf(tenant)];
        long faded = holder == null ? 0 : holder.largest - holder.largest / 32;
        places[placeOf(tenant)] = holder == null || holder.tenant.equals(tenant) || workNanos > faded
                ? new Cost(
                        tenant,
                        Math.max(workNanos, faded),
                        now + Math.min(debt(tenant, now) + BUSY_SHARE * workNanos, LONGEST_BUSY_NANOS))
                : new Cost(holder.tenant, faded, holder.paidOff);
    }

    /** About the most that one of its last few dozen runs took. */
    long largestNanos(TenantHash tenant) {
        Cost cost = costOf(tenant);
        return cost == null ? 0 : cost.largest;
    }

    boolean isBusy(TenantHash tenant, long now) {
        return debt(tenant, now) > BURST_NANOS;
    }

    private long debt(TenantHash tenant, long now) {
        Cost cost = costOf(tenant);
        return cost == null ? 0 : Math.max(0, cost.paidOff - now);
    }

    private @Nullable Cost costOf(TenantHash tenant) {
        Cost holder = places[placeOf(tenant)];
        return holder != null && holder.tenant.equals(tenant) ? holder : null;
    }

    private static int placeOf(TenantHash tenant) {
        return (int) tenant.bits() & (PLACES - 1);
    }
}
