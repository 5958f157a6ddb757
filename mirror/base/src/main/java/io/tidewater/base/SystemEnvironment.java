package io.tidewater.base;

import com.google.common.base.Throwables;
import com.google.common.math.LongMath;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

final class SystemEnvironment implements Environment {
    private static final int MAX_STRETCH = 8;
    /** Each wait for hedged requests is so many times as long as the one before, so that a slow service gets few of them. */
    private static final int GROWTH = 16;

    private static final int HEDGE_BURST = 200;
    private static final long SHORTEST_WAIT_NANOS = Duration.ofMillis(1).toNanos();

    /** How long the quickest call of each of the last two hedged requests took, as a multiple of its caller's patience. A
     * hedge that is answered promptly shows that only one server is slow. */
    private record Lateness(double last, double beforeLast) {
        /** One late request is bad luck. After two the service may be overloaded, and sending each twice would keep it so. */
        double stretch() {
            double least = Math.min(last, beforeLast);
            return least <= 1 ? 1 : Math.min(MAX_STRETCH, 2 * least);
        }
    }

    private volatile Lateness lateness = new Lateness(0, 0);
    private final HedgeBudget hedges = new HedgeBudget(HEDGE_BURST);
    private final Executor io;
    private final Executor cpu;

    SystemEnvironment() {
        this(
                Executors.newVirtualThreadPerTaskExecutor(),
                Executors.newFixedThreadPool(
                        Runtime.getRuntime().availableProcessors(),
                        Thread.ofPlatform().name("compute-", 0).daemon().factory()));
    }

    SystemEnvironment(Executor io, Executor cpu) {
        this.io = forTasks(io);
        this.cpu = forTasks(cpu);
    }

    private static Executor forTasks(Executor threads) {
        return task -> threads.execute(Bill.passOn(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                Threads.taskFailed(Thread.currentThread(), e);
            }
        }));
    }

    @Override
    public Instant now() {
        return Instant.now();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw cancelled();
        }
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
        if (future.isDone()) {
            return true;
        }
        // A timed get would fill in a stack trace at each time-out. Ending the race leaves nothing attached to the
        // future.
        var gaveUp = new CompletableFuture<Void>();
        var ended = new CountDownLatch(1);
        var _ = CompletableFuture.anyOf(future, gaveUp).handle((_, _) -> {
            ended.countDown();
            return null;
        });
        try {
            var _ = ended.await(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            throw cancelled();
        } finally {
            gaveUp.complete(null);
        }
        return future.isDone();
    }

    @Override
    public RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    @Override
    public UUID newId() {
        return UUID.randomUUID();
    }

    @Override
    public Executor io() {
        return io;
    }

    @Override
    public Executor cpu() {
        return cpu;
    }

    @Override
    public <T> T hedged(Duration patience, Supplier<T> request) {
        var attempts = new ExecutorCompletionService<T>(io);
        var quickest = new AtomicLong(Long.MAX_VALUE);
        Callable<T> timed = () -> {
            long start = nanoTime();
            try {
                return request.get();
            } finally {
                quickest.accumulateAndGet(nanoTime() - start, Math::min);
            }
        };
        hedges.noteRequest();
        attempts.submit(timed);
        try {
            long wait = Math.max(SHORTEST_WAIT_NANOS, (long) (lateness.stretch() * (double) patience.toNanos()));
            int others = 0;
            boolean isOverdue = false;
            Future<T> first;
            while ((first = attempts.poll(wait, TimeUnit.NANOSECONDS)) == null) {
                // Only the first hedge needs the budget, so that no call hangs for good.
                if (isOverdue || hedges.tryHedge()) {
                    attempts.submit(timed);
                    others++;
                }
                isOverdue = true;
                wait = LongMath.saturatedMultiply(wait, GROWTH);
            }
            for (; others > 0 && first.state() != Future.State.SUCCESS; others--) {
                first = Objects.requireNonNullElse(attempts.poll(wait, TimeUnit.NANOSECONDS), first);
            }
            lateness = new Lateness((double) quickest.get() / (double) patience.toNanos(), lateness.last());
            return first.get();
        } catch (InterruptedException e) {
            throw cancelled();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new CompletionException(e);
        }
    }

    private static CancellationException cancelled() {
        Thread.currentThread().interrupt();
        return new CancellationException("Interrupted");
    }
}
