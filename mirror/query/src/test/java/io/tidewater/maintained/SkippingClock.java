package io.tidewater.maintained;

import io.tidewater.base.Environment;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The real environment, in which a test can let time pass at once. */
class SkippingClock implements Environment {
    final AtomicLong skippedNanos;

    SkippingClock(AtomicLong skippedNanos) {
        this.skippedNanos = skippedNanos;
    }

    @Override
    public long nanoTime() {
        return SYSTEM.nanoTime() + skippedNanos.get();
    }

    @Override
    public Instant now() {
        return SYSTEM.now().plusNanos(skippedNanos.get());
    }

    @Override
    public void sleep(Duration duration) {
        SYSTEM.sleep(duration);
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
        return SYSTEM.await(future, timeout);
    }

    @Override
    public RandomGenerator random() {
        return SYSTEM.random();
    }

    @Override
    public UUID newId() {
        return SYSTEM.newId();
    }

    @Override
    public Executor io() {
        return SYSTEM.io();
    }

    @Override
    public Executor cpu() {
        return SYSTEM.cpu();
    }

    @Override
    public <T> T hedged(Duration patience, Supplier<T> request) {
        return SYSTEM.hedged(patience, request);
    }
}
