package io.tidewater.scan.cache;

import io.tidewater.base.Environment;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Times one of many calls at a time. A quick one soon makes way for another, so if some hang it is nearly always one of those. */
final class WaitSampler {
    private final Environment environment;
    private final AtomicReference<@Nullable Long> begunNanos = new AtomicReference<>();

    WaitSampler(Environment environment) {
        this.environment = environment;
    }

    <T> T call(Supplier<T> call) {
        if (begunNanos.get() != null || !begunNanos.compareAndSet(null, environment.nanoTime())) {
            return call.get();
        }
        try {
            return call.get();
        } finally {
            begunNanos.set(null);
        }
    }

    Duration waited() {
        Long begun = begunNanos.get();
        return begun == null ? Duration.ZERO : Duration.ofNanos(environment.nanoTime() - begun);
    }
}
