package io.tidewater.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.engine.Tenant;
import io.tidewater.scan.Cancellation;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real threads. What is asserted holds in whatever order they run. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SchedulerTest {
    private static final int CORES = 3;
    private static final int THREADS = 16;
    private static final long LARGE_NANOS = 50 * Seat.SMALL_NANOS;
    private static final Tenant TENANT = Tenant.of("ana");

    private final Scheduler scheduler = new Scheduler(CORES);

    @AfterEach
    void allPlacesHaveComeBack() {
        assertThat(scheduler.waiting()).isZero();
        assertThat(seats(CORES + 1, LARGE_NANOS)).filteredOn(Seat::mayCompute).hasSize(CORES);
    }

    /** Without ticks, no equal query takes another's place, so none computes on to the end of a block without one. */
    @Test
    void equalQueriesNeverOutnumberThePlaces() {
        var computing = new AtomicInteger();
        onThreads(_ -> {
            for (int query = 0; query < 100; query++) {
                var seat = new Seat(TENANT, System.nanoTime());
                scheduler.add(seat, LARGE_NANOS);
                try {
                    scheduler.await(seat, Cancellation.NONE);
                    assertThat(computing.incrementAndGet()).isLessThanOrEqualTo(CORES);
                    LockSupport.parkNanos(10_000);
                    computing.decrementAndGet();
                } finally {
                    scheduler.remove(seat);
                }
            }
        });
    }

    @Test
    void queriesThatGrowBlockStandAsideHaveHelpersAndAreCancelledAllEnd() {
        var isOver = new AtomicBoolean();
        CompletableFuture<Void> ticks = start(() -> {
            while (!isOver.get()) {
                scheduler.tick();
                LockSupport.parkNanos(500_000);
            }
        });
        try {
            onThreads(seed -> {
                var random = new Random(seed);
                for (int query = 0; query < 40; query++) {
                    var tenant = new Tenant("user" + random.nextInt(3), Map.of("app.tenant", "t" + random.nextInt(3)));
                    work(tenant, new Effort(), random, true);
                }
            });
        } finally {
            isOver.set(true);
        }
        ticks.join();
    }

    @Test
    void smallQueriesThatAllProveLargeAreCutToThePlacesAtTheNextTick() {
        List<Seat> seats = seats(3 * CORES, Seat.SMALL_NANOS / 2);
        assertThat(seats).allMatch(Seat::mayCompute);
        seats.forEach(seat -> scheduler.update(seat, LARGE_NANOS));

        scheduler.tick();

        assertThat(seats).filteredOn(Seat::mayCompute).hasSize(CORES);
        seats.forEach(scheduler::remove);
    }

    private void work(Tenant tenant, Effort effort, Random random, boolean mayHaveHelpers) {
        boolean isUnwanted = random.nextInt(8) == 0;
        try (var stint = new Stint(scheduler, new Seat(tenant, System.nanoTime()), effort)) {
            for (int block = random.nextInt(6); block >= 0; block--) {
                if (!stint.seat.mayCompute()) {
                    scheduler.await(stint.seat, () -> {
                        if (isUnwanted) {
                            throw new CancellationException();
                        }
                    });
                }
                switch (random.nextInt(12)) {
                    case 0 -> LockSupport.parkNanos(5_000_000);
                    case 1, 2 -> stint.standAside(() -> null);
                    case 3 -> {
                        if (mayHaveHelpers) {
                            var own = new Random(random.nextLong());
                            start(() -> work(tenant, effort, own, false)).join();
                        }
                    }
                    default -> {
                        effort.expect(1L << random.nextInt(16, 28), false);
                        stint.report();
                    }
                }
            }
        } catch (CancellationException _) {
            assertThat(isUnwanted).isTrue();
        }
    }

    private List<Seat> seats(int count, long nanos) {
        List<Seat> seats = Stream.generate(() -> new Seat(TENANT, System.nanoTime()))
                .limit(count)
                .toList();
        seats.forEach(seat -> scheduler.add(seat, nanos));
        return seats;
    }

    private static void onThreads(IntConsumer task) {
        IntStream.range(0, THREADS)
                .mapToObj(number -> start(() -> task.accept(number)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static CompletableFuture<Void> start(Runnable task) {
        return CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start);
    }
}
