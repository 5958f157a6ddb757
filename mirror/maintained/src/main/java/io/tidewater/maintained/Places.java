package io.tidewater.maintained;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Lets only a few threads of all shapes do one kind of work at once. */
final class Places {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private final Semaphore free;

    Places(double cores) {
        free = new Semaphore(Math.max(1, (int) cores), true);
    }

    <T> T inTurn(Cancellation cancellation, Supplier<T> work) {
        while (!Uninterruptibles.tryAcquireUninterruptibly(free, CHECK_INTERVAL)) {
            cancellation.check();
        }
        try {
            return work.get();
        } finally {
            free.release();
        }
    }
}
