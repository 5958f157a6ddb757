package io.tidewater.base;

import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Time, randomness and threads, passed in so that a simulation can control them. */
public interface Environment {
    /** The real clock, secure identifiers and virtual threads. */
    Environment SYSTEM = new SystemEnvironment();

    /** The wall clock. It may jump, so it never decides anything that affects an answer. */
    Instant now();

    /** A clock for intervals that never runs backward. */
    long nanoTime();

    /** Waits, or throws {@link java.util.concurrent.CancellationException} if the thread is interrupted. */
    void sleep(Duration duration);

    RandomGenerator random();

    /** An identifier that no other process, past or future, draws. */
    UUID newId();

    /** Runs tasks that mostly wait. A simulation runs each at once, on the calling thread. */
    Executor io();

    /** Runs tasks that mostly compute, and that never wait for one another. */
    Executor cpu();

    /**
     * Calls {@code request}, calls it again alongside if no answer has come after {@code patience}, and returns the
     * first success. It must be safe to repeat.
     */
    <T> T hedged(Duration patience, Supplier<T> request);
}
