package io.tidewater.base;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Time, randomness and threads, passed in so that a simulation can control them. */
public interface Environment {
    /** The real clock, secure identifiers and virtual threads. */
    @SuppressWarnings("ClassInitializationDeadlock") // Nothing else initialises the subclass.
    Environment SYSTEM = new SystemEnvironment();

    /** Like {@link #SYSTEM}, on threads that the caller can account for and stop. */
    static Environment onThreads(Executor io, Executor cpu) {
        return new SystemEnvironment(io, cpu);
    }

    /** The wall clock. It may jump, so it never decides anything that affects an answer. */
    Instant now();

    /** A clock for intervals that never runs backward. */
    long nanoTime();

    /** Waits, or throws {@link java.util.concurrent.CancellationException} if the thread is interrupted. */
    void sleep(Duration duration);

    /** Waits until the future is done, well or badly, and returns false if the timeout comes first. */
    boolean await(CompletableFuture<?> future, Duration timeout);

    RandomGenerator random();

    /** An identifier that no other process, past or future, draws. */
    UUID newId();

    /** Runs tasks that mostly wait. A simulation runs each at once, on the calling thread. */
    Executor io();

    /** Runs tasks that mostly compute, and that never wait for one another. */
    Executor cpu();

    /**
     * Calls {@code request}, calls it again alongside if no answer has come after {@code patience}, and returns the
     * first success. It must be safe to repeat. No call that hangs holds this for good: while all are silent more follow,
     * ever more seldom, and once one has failed the others get only a while.
     */
    <T> T hedged(Duration patience, Supplier<T> request);

    /** Runs a task that mostly waits for each item, all at once. Returns the results in order, or throws the first failure. */
    default <T, R> List<R> inParallel(List<T> items, Function<T, R> task) {
        if (items.size() == 1) {
            return List.of(task.apply(items.getFirst()));
        }
        List<CompletableFuture<R>> tasks = items.stream()
                .map(item -> CompletableFuture.supplyAsync(() -> task.apply(item), io()))
                .toList();
        try {
            return tasks.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
            throw e;
        }
    }
}
