package io.tidewater.scan.tail;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Background;
import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Waits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Lets one thread at a time do work that may wait for the store. Unlike at a lock, those that queue can be cancelled. */
final class Turn {
    private final AtomicReference<@Nullable CompletableFuture<@Nullable Void>> running = new AtomicReference<>();

    /** Does the work on this thread, which must be no query's. */
    void take(Environment environment, Runnable work) {
        if (await(environment, () -> false)) {
            run(work);
        }
    }

    /**
     * Has another thread do the work. A query must queue for a core after each wait, behind all cheaper ones, and with the turn it
     * would keep those waiting.
     *
     * @param isDone is asked whenever the thread whose turn it is reports progress, and spares the work
     */
    void takeForQuery(Environment environment, BooleanSupplier isDone, Runnable work) {
        if (await(environment, isDone)) {
            CompletableFuture<Void> done;
            try {
                done = Background.forAll(() -> CompletableFuture.runAsync(() -> run(work), environment.io()));
            } catch (RuntimeException | Error e) {
                end();
                throw e;
            }
            Waits.until(environment, done);
            Waits.outcome(done);
        }
    }

    /** Returns whether it has got the turn. */
    private boolean await(Environment environment, BooleanSupplier isDone) {
        var mine = new CompletableFuture<@Nullable Void>();
        for (CompletableFuture<@Nullable Void> other; (other = running.compareAndExchange(null, mine)) != null; ) {
            if (isDone.getAsBoolean()) {
                return false;
            }
            Waits.until(environment, other);
            if (isDone.getAsBoolean()) {
                return false;
            }
        }
        return true;
    }

    private void run(Runnable work) {
        try {
            work.run();
        } finally {
            end();
        }
    }

    private void end() {
        requireNonNull(running.getAndSet(null)).complete(null);
    }

    /** For the thread whose turn it is. */
    void reportProgress() {
        requireNonNull(running.getAndSet(new CompletableFuture<>())).complete(null);
    }
}
