package io.tidewater.follow;

import io.tidewater.base.Environment;
import io.tidewater.follow.HeadCheck.Patience;
import io.tidewater.log.Chain;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.Epoch;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.Cancellation;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The wait that the head check adds to a read, and the requests that it costs, over a store with S3's GET latency and a
 * log that moves four times a second. The arguments are reads a second, and the intervals to try in milliseconds.
 */
final class HeadCheckBenchmark {
    private static final Environment ENVIRONMENT = Environment.SYSTEM;
    private static final int SECONDS = 60;

    private HeadCheckBenchmark() {}

    static void main(String[] arguments) {
        int rate = Integer.parseInt(arguments[0]);
        ENVIRONMENT
                .inParallel(
                        List.of(arguments).subList(1, arguments.length),
                        interval -> run(rate, Duration.ofMillis(Long.parseLong(interval))))
                .forEach(System.out::println);
    }

    private static String run(int rate, Duration interval) {
        var store = new MemoryStore();
        var mirror = new UUID(1, 1);
        ChainWriter writer = new Chain(store, ENVIRONMENT, "log", mirror)
                .takeOver(Optional.empty(), new Epoch(1), new byte[0])
                .orElseThrow();
        var requests = new AtomicLong();
        var check = new HeadCheck(
                new Chain(slowed(store, requests), ENVIRONMENT, "log", mirror),
                Optional.of(writer.last()),
                ENVIRONMENT,
                _ -> {});
        var done = new AtomicBoolean();
        ENVIRONMENT.io().execute(() -> {
            while (!done.get()) {
                sleepMillis(190 + lognormal(60, 0.45));
                writer.append(new byte[0]);
            }
        });
        var patience = new Patience(interval, Duration.ofSeconds(5), Cancellation.NONE);

        List<CompletableFuture<Double>> reads = new ArrayList<>();
        for (int i = 0; i < rate * SECONDS; i++) {
            double due = ENVIRONMENT.random().nextDouble(SECONDS * 1e3);
            reads.add(CompletableFuture.supplyAsync(
                    () -> {
                        sleepMillis(due);
                        long start = ENVIRONMENT.nanoTime();
                        check.confirm(check.startConfirming(check.locate(patience), patience), patience);
                        return (ENVIRONMENT.nanoTime() - start) / 1e6;
                    },
                    ENVIRONMENT.io()));
        }
        List<Double> waits =
                reads.stream().map(CompletableFuture::join).sorted().toList();
        done.set(true);
        return "interval %4d ms: median %.0f ms, p99 %.0f ms, %d requests/s"
                .formatted(
                        interval.toMillis(),
                        waits.get(waits.size() / 2),
                        waits.get(waits.size() * 99 / 100),
                        requests.get() / SECONDS);
    }

    static ObjectStore slowed(ObjectStore store, AtomicLong requests) {
        return new FaultyStore(store, (_, _) -> {
            requests.incrementAndGet();
            sleepMillis(lognormal(27, 0.62));
            return FaultyStore.Fault.NONE;
        });
    }

    private static double lognormal(double median, double sigma) {
        return median * Math.exp(sigma * ENVIRONMENT.random().nextGaussian());
    }

    private static void sleepMillis(double millis) {
        ENVIRONMENT.sleep(Duration.ofNanos((long) (millis * 1e6)));
    }
}
