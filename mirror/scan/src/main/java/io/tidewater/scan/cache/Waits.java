package io.tidewater.scan.cache;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import io.tidewater.base.Background;
import io.tidewater.base.Environment;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a query stop while it waits for the store. Loads are shared between queries, so the one that gives up must not
 * take a load down with it: requests run in the background, and end in the cache whether or not anyone still waits.
 */
public final class Waits {
    private static final Duration FIRST_CHECK = Duration.ofMillis(20);

    /** Thousands may wait, and each check is a wake-up. */
    private static final Duration LAST_CHECK = Duration.ofMillis(500);

    private static final Duration FOR_EVER = ChronoUnit.FOREVER.getDuration();
    private static final ScopedValue<Waiter> WAITER = ScopedValue.newInstance();

    private record Waiter(Environment environment, Cancellation cancellation) {}

    /** Carries one waiter's reason to stop past the loads that it had begun, which others then take over. */
    static final class Abandoned extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final RuntimeException reason;

        Abandoned(RuntimeException reason) {
            super(null, null, false, false);
            this.reason = reason;
        }
    }

    private Waits() {}

    /** Runs work whose waits are announced to the cancellation, check it now and then, and end with what it throws. */
    public static <T extends @Nullable Object> T checking(
            Environment environment, Cancellation cancellation, Supplier<T> work) {
        try {
            return ScopedValue.where(WAITER, new Waiter(environment, cancellation))
                    .call(work::get);
        } catch (Abandoned e) {
            throw e.reason;
        }
    }

    /** Runs a load that takes so much heap, if its query has room for that. */
    public static <T> T holding(long bytes, Supplier<T> load) {
        Cancellation query = WAITER.isBound() ? WAITER.get().cancellation : Cancellation.NONE;
        try {
            query.holdColumns(bytes);
        } catch (RuntimeException e) {
            throw new Abandoned(e);
        }
        try {
            return load.get();
        } finally {
            query.holdColumns(-bytes);
        }
    }

    /** Makes a request to the store, on another thread if this one may have to stop waiting for it. */
    public static <T> T forStore(Supplier<T> request) {
        if (!WAITER.isBound()) {
            return request.get();
        }
        Environment environment = WAITER.get().environment;
        CompletableFuture<T> answer = CompletableFuture.supplyAsync(request, environment.io());
        until(environment, answer);
        return outcome(answer);
    }

    /** The same for what most queries need. It has the usual priority, also if a large one is the first to ask. */
    public static <T> T forStoreForAll(Supplier<T> request) {
        return Background.forAll(() -> forStore(request));
    }

    public static void until(Environment environment, CompletableFuture<?> done) {
        if (!done.isDone()) {
            Cancellation cancellation = WAITER.isBound() ? WAITER.get().cancellation : Cancellation.NONE;
            cancellation.waitFor(() -> await(environment, done, cancellation));
        }
    }

    private static void await(Environment environment, CompletableFuture<?> done, Cancellation cancellation) {
        inCrowd(environment, done, () -> {
            try {
                cancellation.check();
            } catch (RuntimeException e) {
                throw new Abandoned(e);
            }
        });
    }

    /** Waits for what any number of others may wait for too, and checks the cancellation more and more seldom. */
    public static void inCrowd(Environment environment, CompletableFuture<?> shared, Cancellation cancellation) {
        var _ = inCrowd(environment, shared, cancellation, FOR_EVER);
    }

    /** Returns false at the limit, which is counted in waits, so that a pause of this process does not use it up. */
    public static boolean inCrowd(
            Environment environment, CompletableFuture<?> shared, Cancellation cancellation, Duration limit) {
        if (shared.isDone() || environment.await(shared, FIRST_CHECK)) {
            return true;
        }
        // Each timed wait that ends searches the future's list of waiters.
        CompletableFuture<?> own = shared.copy();
        for (Duration waited = FIRST_CHECK; waited.compareTo(limit) < 0; ) {
            cancellation.check();
            Duration pause = Comparators.min(waited, LAST_CHECK);
            if (environment.await(own, Comparators.min(pause, limit.minus(waited)))) {
                return true;
            }
            waited = waited.plus(pause);
        }
        return false;
    }

    /** The result of what is done, or its failure as it was thrown. */
    public static <T extends @Nullable Object> T outcome(CompletableFuture<T> done) {
        if (done.state() == Future.State.FAILED) {
            Throwables.throwIfUnchecked(done.exceptionNow());
        }
        return done.join();
    }
}
