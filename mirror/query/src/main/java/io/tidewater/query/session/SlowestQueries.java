package io.tidewater.query.session;

import io.micrometer.core.instrument.Timer;
import io.tidewater.base.Delay;
import io.tidewater.base.Environment;
import io.tidewater.base.Metrics;
import io.tidewater.engine.admission.Delays;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.admission.Traffic;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds up what the slowest 1% of the last seconds' dashboard queries waited for, whether they were answered or not. */
public final class SlowestQueries {
    private static final long REFRESH_NANOS = Duration.ofSeconds(1).toNanos();

    /** A timer rounds its percentiles up, and queries that time out all take the same time. */
    private static final double ROUNDING = 0.95;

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
        times = metrics.timer("dashboard_query", "Time of queries that are not known as costly, answered or not.");
        refreshedNanos = new AtomicLong(environment.nanoTime());
        for (Delay delay : Delay.values()) {
            var sum = new LongAdder();
            nanos.put(delay, sum);
            metrics.watch(Delay.COUNTERS, delay, () -> sum.doubleValue() / TimeUnit.SECONDS.toNanos(1));
        }
    }

    /** One query's times. Only its own thread uses it. */
    final class Watch {
        private final long startNanos = environment.nanoTime();
        private final RunningQuery query;
        private final Delays.@Nullable Watch sample;
        private final long workedBefore;
        private long positionedNanos;

        private Watch(RunningQuery query) {
            this.query = query;
            sample = query.traffic() != Traffic.COSTLY && environment.random().nextDouble() < watchedShare
                    ? query.watch()
                    : null;
            workedBefore = sample == null ? 0 : query.workNanosHere();
        }

        /** Does work for which the query has its position. */
        <T extends @Nullable Object> T positioned(Supplier<T> work) {
            long from = environment.nanoTime();
            try {
                return work.get();
            } finally {
                positionedNanos += environment.nanoTime() - from;
            }
        }

        void end() {
            long now = environment.nanoTime();
            long total = now - startNanos;
            if (query.traffic() != Traffic.COSTLY && isAmongSlowest(total, now) && sample != null) {
                query.noteDelay(Delay.POSITION, total - positionedNanos);
                Delays delays = sample.end(query, total, query.workNanosHere() - workedBefore);
                nanos.forEach((cause, sum) -> sum.add(delays.nanos(cause)));
            }
        }
    }

    Watch begin(RunningQuery query) {
        return new Watch(query);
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
}
