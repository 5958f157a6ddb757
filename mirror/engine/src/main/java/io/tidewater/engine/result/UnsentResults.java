package io.tidewater.engine.result;

import io.tidewater.base.MemoryAccount;
import io.tidewater.engine.Failures;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.Tenant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** The part of the {@link MemoryAccount#STATEMENTS} for results that wait for their clients. Its last quarter is kept for users who hold little of it, and tenants who do may take half of that. */
public final class UnsentResults {
    private final MemoryAccount memory;
    private final Map<String, Long> byUser = new HashMap<>();
    private final Map<Tenant, Long> byTenant = new HashMap<>();

    public UnsentResults(long limit) {
        memory = MemoryAccount.STATEMENTS.part(limit);
    }

    /** Counts a result until the returned action is run. */
    public Runnable reserve(Tenant tenant, long bytes) {
        return tryReserve(tenant, bytes).orElseThrow(Failures::tooManyOpenResults);
    }

    public Optional<Runnable> tryReserve(Tenant tenant, long bytes) {
        if (bytes <= QueryEngine.SMALL_RESULT_BYTES) {
            return Optional.of(() -> {});
        }
        synchronized (this) {
            long limit = memory.limitBytes();
            long little = limit / 16;
            long kept = byUser.getOrDefault(tenant.user(), 0L) < little
                    ? 0
                    : byTenant.getOrDefault(tenant, 0L) < little ? limit / 8 : limit / 4;
            if (!memory.tryTakeLeaving(bytes, kept)) {
                return Optional.empty();
            }
            add(tenant, bytes);
        }
        var open = new AtomicBoolean(true);
        return Optional.of(() -> {
            if (open.getAndSet(false)) {
                add(tenant, -bytes);
                memory.giveBack(bytes);
            }
        });
    }

    private synchronized void add(Tenant tenant, long bytes) {
        byUser.merge(tenant.user(), bytes, Long::sum);
        byUser.remove(tenant.user(), 0L);
        byTenant.merge(tenant, bytes, Long::sum);
        byTenant.remove(tenant, 0L);
    }
}
