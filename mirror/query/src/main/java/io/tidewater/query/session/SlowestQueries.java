package io.tidewater.query.session;

import io.micrometer.core.instrument.Timer;
import io.tidewater.base.Delay;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.base.Processes;
import io.tidewater.engine.admission.RunningQuery;
import java.lang.management.GarbageCollectorMXBean;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds up what the slowest 1% of the last seconds' dashboard queries waited for, whether they were answered or not. */
public final class SlowestQueries {
    private static final long REFRESH_NANOS = Duration.ofSeconds(1).toNanos();
    private static final List<GarbageCollectorMXBean> COLLECTORS = Processes.pausingCollectors();

    /** A timer rounds its percentiles up, and queries that time out all take the same time. */
    private static final double ROUNDING = 0.95;

    /** Asking the kernel takes about 10 µs, so a busy node watches a sample. */
    private static final double MOST_WATCHED_PER_SECOND = 300;

    private final Environment environment;
    private final Timer times;
    private final Map<Delay, LongAdder> nanos = new EnumMap<>(Delay.class);
    private final AtomicLong refreshedNanos;
    private volatile long countAtRefresh;
    private volatile double watchedShare = 1;
    private volatile double leastNanos = Double.POSITIVE_INFINITY;

    SlowestQueries(Environment environment, Metrics metrics) {
        this.environment = environment;
        times = metrics.timer("dashboard_query");
        refreshedNanos = new AtomicLong(environment.nanoTime());
        for (Delay delay : Delay.values()) {
            var sum = new LongAdder();
            nanos.put(delay, sum);
            metrics.watch(delay.gauge(), () -> sum.doubleValue() / TimeUnit.SECONDS.toNanos(1));
        }
    }

    /** One query's times. Only its own thread uses it. */
    final class Watch {
        private final long startNanos = environment.nanoTime();
        private final boolean isSampled = environment.random().nextDouble() < watchedShare;
        private final long pausedBefore = isSampled ? pausedNanos() : 0;
        private final long withoutCoreBefore = isSampled ? Processes.nanosWithoutCore() : 0;
        private long positionedNanos;

        /** Does work for which the query has its position. */
        <T extends @Nullable Object> T positioned(Supplier<T> work) {
            long from = environment.nanoTime();
            try {
                return work.get();
            } finally {
                positionedNanos += environment.nanoTime() - from;
            }
        }

        /** A pause or an owner's work falls within other waits, so each cause gets no more than the earlier ones leave. */
        void end(RunningQuery query, long workedNanos) {
            long now = environment.nanoTime();
            long total = now - startNanos;
            if (isAmongSlowest(total, now) && isSampled) {
                long left = total;
                for (Delay delay : Delay.values()) {
                    long measured = switch (delay) {
                        case POSITION -> total - positionedNanos;
                        case ADMISSION, OWNER, STORE -> query.nanosWaited(delay);
                        case COMPUTING -> workedNanos;
                        case PAUSE -> pausedNanos() - pausedBefore;
                        case CORE -> Processes.nanosWithoutCore() - withoutCoreBefore;
                        case DISK_OR_LOCK -> left;
                    };
                    long share = Math.clamp(measured, 0, left);
                    Objects.requireNonNull(nanos.get(delay)).add(share);
                    left -= share;
                }
            }
        }
    }

    Watch begin() {
        return new Watch();
    }

    private boolean isAmongSlowest(long total, long now) {
        times.record(total, TimeUnit.NANOSECONDS);
        long last = refreshedNanos.get();
        if (now - last >= REFRESH_NANOS && refreshedNanos.compareAndSet(last, now)) {
            long count = times.count();
            watchedShare =
                    MOST_WATCHED_PER_SECOND * (now - last) / TimeUnit.SECONDS.toNanos(1) / (count - countAtRefresh);
            countAtRefresh = count;
            leastNanos = ROUNDING * times.takeSnapshot().percentileValues()[0].value(TimeUnit.NANOSECONDS);
        }
        return total >= leastNanos;
    }

    private static long pausedNanos() {
        long millis = 0;
        for (GarbageCollectorMXBean collector : COLLECTORS) {
            millis += collector.getCollectionTime();
        }
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
