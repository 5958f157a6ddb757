package io.tidewater.base;

import com.google.common.math.DoubleMath;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** One node's figures, by {@code snake_case} name. Each appears in its report and at {@code /metrics}. */
public final class Metrics {
    private static final Duration WINDOW = Duration.ofSeconds(10);

    private final CompositeMeterRegistry registry = new CompositeMeterRegistry();

    /** Timers are published only as the two figures that {@link #timer} names. */
    private final MeterRegistry timers;

    private final Map<String, RepeatedJob> jobs = new ConcurrentSkipListMap<>();

    public Metrics(Environment environment) {
        registry.add(new SimpleMeterRegistry());
        timers = new SimpleMeterRegistry(SimpleConfig.DEFAULT, new Clock() {
            // It only ages the timers' windows, which must not jump with the wall clock.
            @Override
            public long wallTime() {
                return TimeUnit.NANOSECONDS.toMillis(environment.nanoTime());
            }

            @Override
            public long monotonicTime() {
                return environment.nanoTime();
            }
        });
    }

    /** Reported as {@code NAME_total}. */
    public Counter counter(String name) {
        return registry.counter(name + "_total");
    }

    /** Reported as {@code NAME_seconds_total}, and as {@code NAME_p99_seconds} over the last five to ten seconds. */
    public Timer timer(String name) {
        Timer timer = Timer.builder(name)
                .publishPercentiles(0.99)
                .percentilePrecision(2)
                .distributionStatisticExpiry(WINDOW)
                .distributionStatisticBufferLength(2)
                .register(timers);
        watch(name + "_seconds_total", () -> timer.totalTime(TimeUnit.SECONDS));
        watch(
                name + "_p99_seconds",
                () -> timer.takeSnapshot().percentileValues()[0].value(TimeUnit.SECONDS));
        return timer;
    }

    /** Reads a figure whenever it is asked for, in place of any of that name. A name that ends in {@code _total} is a counter's. */
    public void watch(String name, DoubleSupplier figure) {
        registry.find(name).meters().forEach(registry::remove);
        if (name.endsWith("_total")) {
            FunctionCounter.builder(name, this, _ -> figure.getAsDouble()).register(registry);
        } else {
            Gauge.builder(name, figure::getAsDouble).register(registry);
        }
    }

    /** The same for a figure that is left out while its owner is absent, as a leader's are on a standby. */
    public <T> void watch(String name, Supplier<Optional<T>> owner, ToDoubleFunction<T> figure) {
        watch(name, () -> owner.get().map(figure::applyAsDouble).orElse(Double.NaN));
    }

    /** Reported as {@code NAME_age_seconds}, the time since its last success. */
    public void watch(String name, RepeatedJob job) {
        jobs.put(name, job);
        watch(name + "_age_seconds", job::secondsSinceSuccess);
    }

    /** A sentence for each watched job that keeps failing. */
    public List<String> failingJobs() {
        return jobs.values().stream().flatMap(job -> job.problem().stream()).toList();
    }

    /** A figure that is left out reads as NaN there. */
    public void publishTo(MeterRegistry other) {
        registry.add(other);
    }

    /** One figure, without the cost of reading the others. */
    public OptionalDouble gauge(String name) {
        return registry.find(name).gauges().stream()
                .mapToDouble(Gauge::value)
                .filter(value -> !Double.isNaN(value))
                .findFirst();
    }

    /** In the form of {@link NodeReport#gauges}. */
    public Map<String, Number> gauges() {
        Map<String, Number> gauges = new TreeMap<>();
        for (Meter meter : registry.getMeters()) {
            double value = meter.measure().iterator().next().getValue();
            if (DoubleMath.isMathematicalInteger(value)) {
                gauges.put(meter.getId().getName(), (long) value);
            } else if (!Double.isNaN(value)) {
                gauges.put(meter.getId().getName(), value);
            }
        }
        return gauges;
    }
}
