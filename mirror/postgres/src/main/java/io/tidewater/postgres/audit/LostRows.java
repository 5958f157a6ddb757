package io.tidewater.postgres.audit;

import com.google.common.base.Suppliers;
import io.tidewater.base.Environment;
import io.tidewater.postgres.schema.MirrorCatalog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Copies again the tables of which apply has found that the store lacks a file. It never waits for the store. */
final class LostRows {
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private final Environment environment;
    private final Supplier<Supplier<List<Integer>>> lostTables;
    private final MirrorCatalog catalog;
    private CompletableFuture<List<Integer>> answer = CompletableFuture.completedFuture(List.of());
    private long dueNanos;

    LostRows(Environment environment, SourceAuditor.Mirror mirror, MirrorCatalog catalog) {
        this.environment = environment;
        this.lostTables = Suppliers.memoize(() -> mirror.open().lostTables());
        this.catalog = catalog;
        dueNanos = environment.nanoTime();
    }

    /** What it changes commits with the transaction. A copy has a new id, so an old answer does no harm. */
    void beforeCommit() {
        if (!answer.isDone() || environment.nanoTime() - dueNanos < 0) {
            return;
        }
        List<Integer> lost = answer.join();
        if (!lost.isEmpty()) {
            catalog.tables().stream()
                    .filter(table -> lost.contains(table.id()))
                    .forEach(table -> catalog.copyAgain(table, "the store has lost one of its files"));
        }
        dueNanos = environment.nanoTime() + INTERVAL.toNanos();
        answer = CompletableFuture.supplyAsync(this::ask, environment.io());
    }

    private List<Integer> ask() {
        try {
            return lostTables.get().get();
        } catch (RuntimeException _) {
            return List.of(); // It must not stop capture. Other parts report a store that fails, and this asks again.
        }
    }
}
