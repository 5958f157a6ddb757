package io.tidewater.engine.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.engine.Tenant;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Places for work that cannot pause, shared as a lane's are. One is left for other users, and one for other tenants. Work of a kind that
 * was brief the last time finds two more, so that it never waits for long work to end.
 */
public final class SharedPlaces {
    private static final long BRIEF_NANOS = Duration.ofMillis(500).toNanos();
    private static final int MOST_KINDS = 4096;

    private final Gate unproven;
    private final Gate all;
    private final LongSupplier clock;
    private final Cache<Long, Boolean> briefKinds = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MOST_KINDS)
            .build();

    /** @param clock in nanoseconds */
    public SharedPlaces(int places, LongSupplier clock) {
        this.clock = clock;
        unproven = new Gate(Math.max(1, places - 2), Math.max(1, places - 1), places);
        all = new Gate(places, places + 1, places + 2);
    }

    /** @param kind is equal for work that is likely to take as long */
    public <T> T inTurn(Tenant tenant, long kind, Cancellation cancellation, Supplier<T> work) {
        Supplier<T> timed = () -> behind(all, tenant, cancellation, () -> timed(kind, work));
        return briefKinds.getIfPresent(kind) != null ? timed.get() : behind(unproven, tenant, cancellation, timed);
    }

    private <T> T timed(long kind, Supplier<T> work) {
        long start = clock.getAsLong();
        try {
            return work.get();
        } finally {
            if (clock.getAsLong() - start < BRIEF_NANOS) {
                briefKinds.put(kind, true);
            } else {
                briefKinds.invalidate(kind);
            }
        }
    }

    private static <T> T behind(Gate gate, Tenant tenant, Cancellation cancellation, Supplier<T> work) {
        gate.enter(tenant, cancellation);
        try {
            return work.get();
        } finally {
            gate.leave(tenant);
        }
    }
}
