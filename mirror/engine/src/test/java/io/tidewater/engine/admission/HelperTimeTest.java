package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.Cancellation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HelperTimeTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long NANOS = 300_000_000;

    @Test
    void whatAHelperHasComputedCountsAsTheQuerysWorkEvenBeforeItsTaskEnds() {
        var query = new RunningQuery("ana", Cancellation.NONE);
        var computed = new CompletableFuture<Void>();
        var mayEnd = new CompletableFuture<Void>();
        long before = query.workNanos();

        query.helpedBy(task -> Thread.ofPlatform().start(task)).execute(() -> {
            for (long start = THREADS.getCurrentThreadCpuTime(); THREADS.getCurrentThreadCpuTime() - start < NANOS; ) {
                Thread.onSpinWait();
            }
            computed.complete(null);
            mayEnd.join();
        });
        computed.join();

        assertThat(query.workNanos() - before).isGreaterThanOrEqualTo(NANOS);
        mayEnd.complete(null);
    }
}
