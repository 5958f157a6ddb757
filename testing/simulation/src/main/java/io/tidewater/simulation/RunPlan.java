package io.tidewater.simulation;

import io.tidewater.apply.ApplyOptions;
import io.tidewater.apply.work.Limits;
import io.tidewater.capture.CaptureOptions;
import io.tidewater.follow.FollowerOptions;
import java.time.Duration;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * What a seed draws before its run. The limits are tiny, so that a few hundred rows meet every bound.
 *
 * @param threaded whether tasks that the nodes hand to executors run as actors of their own
 * @param meanGap between the faults that strike whole processes
 *
 * @param seatShare of the query processes that want to be members. With none, all reads go by the store's head.
 */
record RunPlan(
        Duration interval,
        Duration tablesRetention,
        Duration changesRetention,
        Limits limits,
        CaptureOptions capture,
        long queryCacheBytes,
        boolean threaded,
        double faultShare,
        double stallShare,
        Duration meanGap,
        Duration traffic,

        int queryNodes,
        double seatShare,
        boolean keepsHistory) {
    static final UUID MIRROR = new UUID(1, 1);
    static final int TINY_CACHE_BYTES = 50_000;
    /** Long enough for a takeover and the cleanup after it. */
    static final Duration LONGEST_STALL = Duration.ofSeconds(14);

    static RunPlan draw(RandomGenerator random) {
        return draw(random, false);
    }

    static RunPlan draw(RandomGenerator random, boolean keepsHistory) {
        Limits limits = new Limits(
                random.nextInt(1, 4),
                pick(random, 4000, 30_000, 1 << 20),
                pick(random, 20, 100, 100_000),
                pick(random, 200, 4000, 200_000),
                pick(random, 100, 2000, 100_000),
                random.nextInt(2, 5),
                pick(random, 0, 1 << 24, 1 << 24),
                pick(random, 1, 1, 100),
                random.nextInt(2, 12),
                pick(random, 2, 6, 512));
        long batchBytes = pick(random, 500, 3000, 1 << 20);
        CaptureOptions capture = new CaptureOptions(
                Duration.ofMillis(250),
                Duration.ofSeconds(1),
                Duration.ofMillis(pick(random, 0, 300, 1000)),
                batchBytes,
                4 * batchBytes);
        return new RunPlan(
                Duration.ofMillis(pick(random, 300, 1000, 2500)),
                Duration.ofMillis(pick(random, 500, 2000, 4000)),
                Duration.ofSeconds(pick(random, 4, 15, 100_000)),
                limits,
                capture,
                pick(random, TINY_CACHE_BYTES, 1 << 24, 1 << 24),
                random.nextBoolean(),
                pick(random, 0, 2, 10, 25) / 100.0,
                pick(random, 0, 2, 10) / 1000.0,
                Duration.ofSeconds(pick(random, 2, 4, 12)),
                Duration.ofSeconds(pick(random, 5, 5, 10, 25)),
                pick(random, 1, 2, 2, 3, 4, 6),
                pick(random, 0, 50, 100, 100, 100, 100) / 100.0,
                keepsHistory);
    }

    ApplyOptions apply(String name) {
        return new ApplyOptions(name, MIRROR, interval, changesRetention, tablesRetention, limits)
                .withPurgeWithin(changesRetention.multipliedBy(2))
                .withHistory(keepsHistory ? "*" : "", Duration.ofDays(400));
    }

    FollowerOptions query() {
        return FollowerOptions.inMemory(queryCacheBytes, tablesRetention);
    }

    private static int pick(RandomGenerator random, int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
