package io.tidewater.scan.tail;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Waits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Lets one thread at a time do work that may wait for the store. Unlike at a lock, those that queue can be cancelled. */
final class Turn {
    private final AtomicReference<@Nullable CompletableFuture<@Nullable Void>> running = new AtomicReference<>();

    /** @param isDone is asked whenever the thread whose turn it is reports progress, and spares the work */
    void take(Environment environment, BooleanSupplier isDone, Runnable work) {
        var mine = new CompletableFuture<@Nullable Void>();
        for (CompletableFuture<@Nullable Void> other; (other = running.compareAndExchange(null, mine)) != null; ) {
            if (isDone.getAsBoolean()) {
                return;
            }
            Waits.until(environment, other);
        }
        try {
            work.run();
        } finally {
            requireNonNull(running.getAndSet(null)).complete(null);
        }
    }

    /** For the thread whose turn it is. */
    void reportProgress() {
        requireNonNull(running.getAndSet(new CompletableFuture<>())).complete(null);
    }
}
