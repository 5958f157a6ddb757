package io.tidewater.query.owner;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.follow.FollowerOptions;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Decides whether the nodes divide the tenants at all, and by which columns. While all fit one node's memory, a hop could only cost. */
public final class Division {
    private static final long REFRESH_NANOS = Duration.ofSeconds(1).toNanos();

    /** Decoded rows take about twice their stored size, and tenants can count on half of the cache. */
    private static final int CACHE_PER_STORED_BYTE = 4;

    private final Supplier<Optional<Snapshot>> latest;
    private final Environment environment;
    private final long mostUndividedBytes;
    private final AtomicLong refreshedNanos;
    private volatile Optional<TenantColumns> columns = Optional.empty();

    public Division(NodeContext context, Supplier<Optional<Snapshot>> latest) {
        this.latest = latest;
        environment = context.environment();
        refreshedNanos = new AtomicLong(environment.nanoTime() - REFRESH_NANOS);
        mostUndividedBytes = switch (context.get(Settings.QUERY_DIVIDE_TENANTS)) {
            case "always" -> -1;
            case "never" -> Long.MAX_VALUE;
            default -> FollowerOptions.memoryBytesOf(context) / CACHE_PER_STORED_BYTE;
        };
    }

    public boolean isInForce() {
        return columns().isPresent();
    }

    /** Empty if the run is for no one tenant, or tenants are not divided. */
    public Optional<TenantHash> tenantOf(
            List<ScanRequest> requests, Supplier<Snapshot> snapshot, Cancellation cancellation) {
        return columns()
                .flatMap(known -> known.lookupFor(requests)
                        .flatMap(lookup -> lookup.run(snapshot.get(), cancellation))
                        .or(() -> known.tenantOf(requests).map(TenantColumns.Named::tenant)));
    }

    /** Whether the run's tenant depends on rows, and not only on its own values. */
    public boolean looksUpTenant(List<ScanRequest> requests) {
        return columns().flatMap(known -> known.lookupFor(requests)).isPresent();
    }

    /** Empty unless tenants are divided. */
    Optional<TenantColumns> columns() {
        long now = environment.nanoTime();
        long last = refreshedNanos.get();
        if (now - last >= REFRESH_NANOS) {
            latest.get().filter(_ -> refreshedNanos.compareAndSet(last, now)).ifPresent(this::refresh);
        }
        return columns;
    }

    private void refresh(Snapshot snapshot) {
        // Compaction makes the size waver.
        long most = columns.isPresent() ? mostUndividedBytes >> 1 : mostUndividedBytes;
        columns = Optional.of(new TenantColumns(snapshot)).filter(found -> found.storedBytes() > most);
    }
}
