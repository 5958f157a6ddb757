package io.tidewater.objects;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Supplier;

/** Repeats requests that got no answer, a few times, and then leaves the failure to the caller's own loop. */
public final class Retries {
    private static final RetryPolicy POLICY = RetryPolicy.doubling(Duration.ofMillis(25), Duration.ofMillis(400))
            .atMost(6)
            .withJitter();

    /** Amazon S3 takes seconds to scale, and Cloudflare R2 allows a key one write a second. */
    private static final Duration REST_WHEN_THROTTLED = Duration.ofMillis(1100);

    private Retries() {}

    public static <T> T call(Environment environment, Supplier<T> request) {
        return POLICY.call(environment, request, StoreException.class, e -> {
            if (e instanceof StoreException.Throttled) {
                environment.sleep(REST_WHEN_THROTTLED);
            }
            return !e.permanent();
        });
    }

    /** Stores an object that a log entry is to name. See {@link #requireOwn}. */
    public static void createOwn(Environment environment, ObjectStore store, String key, byte[] bytes) {
        call(
                environment,
                () -> requireOwn(store, key, bytes, store.create(key, bytes).definite()));
    }

    /**
     * An object that exists is mostly that of an earlier attempt. But a bucket that is emptied or restored under running
     * nodes keeps what they wrote last, under names that the log hands out again.
     *
     * @throws IllegalStateException if the key holds other bytes, so that the writer must begin again under new names
     */
    @CanIgnoreReturnValue
    public static CreateResult requireOwn(ObjectStore store, String key, byte[] bytes, CreateResult result) {
        if (result instanceof CreateResult.Exists) {
            byte[] found = store.get(key)
                    .orElseThrow(() -> new StoreException(key + " was deleted while it was written.", null, false));
            checkState(Arrays.equals(found, bytes), "The store already holds another object named %s.", key);
        }
        return result;
    }

    /** Stores an object unless the key is taken. Either way, one is there afterwards. */
    public static void createUnique(Environment environment, ObjectStore store, String key, byte[] bytes) {
        call(environment, () -> store.create(key, bytes).definite());
    }
}
