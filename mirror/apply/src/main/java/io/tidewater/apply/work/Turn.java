package io.tidewater.apply.work;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** A fair lock that waits through the environment, so that a simulation can pause whoever holds it. */
public final class Turn {
    private final Workbench bench;
    private final AtomicReference<CompletableFuture<String>> last =
            new AtomicReference<>(CompletableFuture.completedFuture(""));

    public Turn(Workbench bench) {
        this.bench = bench;
    }

    public <T> T take(Supplier<T> work) {
        return takeUntil(_ -> work.get());
    }

    /** @param work gets a way to let the next one in before it ends */
    public <T> T takeUntil(Function<Runnable, T> work) {
        CompletableFuture<String> done = new CompletableFuture<>();
        CompletableFuture<String> previous = requireNonNull(last.getAndSet(done));
        try {
            bench.join(previous);
            return work.apply(() -> done.complete(""));
        } finally {
            // A waiter that is interrupted must not let the next one pass the holder.
            var _ = previous.thenAccept(done::complete);
        }
    }
}
