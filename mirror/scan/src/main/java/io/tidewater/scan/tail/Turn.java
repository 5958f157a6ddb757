package io.tidewater.scan.tail;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Waits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets one thread at a time do work that may wait for the store. Unlike at a lock, those that queue can be cancelled. */
final class Turn {
    private final AtomicReference<@Nullable CompletableFuture<@Nullable Void>> running = new AtomicReference<>();

    <T extends @Nullable Object> T take(Environment environment, Supplier<T> work) {
        var mine = new CompletableFuture<@Nullable Void>();
        for (CompletableFuture<@Nullable Void> other; (other = running.compareAndExchange(null, mine)) != null; ) {
            Waits.until(environment, other);
        }
        try {
            return work.get();
        } finally {
            running.set(null);
            mine.complete(null);
        }
    }
}
