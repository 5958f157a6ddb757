package io.tidewater.query.owner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** How long one owner takes for this node's runs of small tenants. Its probes can be prompt while its disk or its work is not. */
final class OwnerTimes {
    private static final double QUANTILE = 0.95;
    private static final double STEP = 0.2;
    private static final long LEAST_NANOS = Duration.ofMillis(5).toNanos();
    private static final long AVOIDED_NANOS = Duration.ofSeconds(1).toNanos();

    /** Of the last eight tenants. */
    private static final int MOST_LATE = 4;

    /** An owner is stalled once so many calls are overdue. One tenant's count for little, since it may just be large. */
    private static final int MOST_OVERDUE = 32;

    private static final int MOST_OF_A_TENANT = 4;

    private final Multiset<TenantHash> overdue = HashMultiset.create();
    private volatile int countedOverdue;
    private volatile long quantileNanos = Duration.ofMillis(40).toNanos();
    private volatile @Nullable Long avoidedSince;
    private volatile @Nullable Long silentSince;
    private byte late;
    private long lastTenant;

    /** @param wasLate whether the run was due for a hedge */
    synchronized void note(TenantHash tenant, long nanos, boolean wasLate, long now) {
        double factor = 1 + STEP * (nanos > quantileNanos ? QUANTILE : QUANTILE - 1);
        quantileNanos = Math.max(LEAST_NANOS, (long) (quantileNanos * factor));
        // All panels of a cold tenant's page are late together.
        if (tenant.bits() != lastTenant) {
            lastTenant = tenant.bits();
            late = (byte) ((late << 1) | (wasLate ? 1 : 0));
            if (wasLate && Integer.bitCount(Byte.toUnsignedInt(late)) > MOST_LATE) {
                avoidedSince = now;
            }
        }
    }

    /** About the time that 95% of the runs stay within. */
    long quantileNanos() {
        return quantileNanos;
    }

    /** For how long each look has found it silent. */
    long noteSilence(boolean isSilent, long now) {
        Long since = silentSince;
        if (isSilent == (since == null)) {
            silentSince = isSilent ? now : null;
        }
        return isSilent && since != null ? now - since : 0;
    }

    synchronized void noteOverdue(TenantHash tenant) {
        countedOverdue = countedOverdue + (overdue.add(tenant, 1) < MOST_OF_A_TENANT ? 1 : 0);
    }

    synchronized void noteOverdueEnded(TenantHash tenant) {
        countedOverdue = countedOverdue - (overdue.remove(tenant, 1) <= MOST_OF_A_TENANT ? 1 : 0);
    }

    boolean isStalled() {
        return countedOverdue >= MOST_OVERDUE;
    }

    boolean isAvoided(long now) {
        Long since = avoidedSince;
        return since != null && now - since < AVOIDED_NANOS;
    }
}
