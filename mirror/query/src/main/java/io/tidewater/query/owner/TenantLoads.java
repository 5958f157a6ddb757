package io.tidewater.query.owner;

import io.micrometer.core.instrument.Counter;
import io.tidewater.base.Metrics;
import io.tidewater.query.owner.TenantColumns.ColumnId;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.slice.Tenants;
import io.tidewater.table.schema.Value;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Loads tenants ahead of their queries, a few at a time for the whole node. */
final class TenantLoads implements Cancellation, AutoCloseable {
    /** They mostly wait for the store. Tenants of a megabyte then take about 100 MB/s. */
    private static final int THREADS = 16;

    record Tenant(ColumnId column, Value value) {
        TenantHash hash() {
            return TenantHash.of(value);
        }
    }

    private final Function<ColumnId, Tenants> tenants;
    private final Counter loaded;
    private final ExecutorService threads = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("load-tenant-", 0).daemon().factory());

    /** @param tenants as of the node's newest snapshot */
    TenantLoads(Function<ColumnId, Tenants> tenants, Metrics metrics) {
        this.tenants = tenants;
        loaded = metrics.counter("tenants_loaded");
    }

    Tenants of(ColumnId column) {
        return tenants.apply(column);
    }

    /** Returns whether it could load any, which it cannot without runs or without room. */
    boolean load(List<Tenant> wanted) {
        List<CompletableFuture<Boolean>> loads = wanted.stream()
                .map(tenant -> CompletableFuture.supplyAsync(() -> load(tenant), threads))
                .toList();
        return loads.stream().map(CompletableFuture::join).reduce(false, Boolean::logicalOr);
    }

    private boolean load(Tenant tenant) {
        check();
        Tenants now = of(tenant.column);
        boolean isNew = !now.holds(tenant.value);
        boolean could = now.load(tenant.value, this);
        if (isNew && could) {
            loaded.increment();
        }
        return could;
    }

    @Override
    public void check() {
        if (threads.isShutdown()) {
            throw new CancellationException("The node is stopping");
        }
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
