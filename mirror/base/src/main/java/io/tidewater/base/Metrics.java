package io.tidewater.base;

import com.google.common.math.DoubleMath;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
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
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * One node's figures. Each has a {@code snake_case} name that ends in its unit, and a sentence of help. Counters and gauges appear in
 * the node's report and at {@code /metrics}, and histograms only there.
 */
public final class Metrics {
    /** Figures that differ in one label. The report has its value in place of the name's {@code %s}. */
    public record Family(String name, String label, String help) {
        public String reportedAs(Object value) {
            return name.formatted(value);
        }
    }

    private static final Duration WINDOW = Duration.ofSeconds(10);

    /** The 30 s of the promise of freshness is among them. */
    private static final Duration[] BUCKETS = LongStream.of(
                    1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2000, 5000, 10_000, 30_000, 120_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private static final Pattern ABSENT_SAMPLE = Pattern.compile("(?m)^[^#].* NaN\n");
    private static final Pattern EMPTY_FAMILY = Pattern.compile("# HELP .*\n# TYPE .*\n(?=#|\\z)");

    private final PrometheusMeterRegistry registry;
    private final Map<String, Meter> reported = new ConcurrentSkipListMap<>();
    private final Map<String, RepeatedJob> jobs = new ConcurrentSkipListMap<>();

    public Metrics(Environment environment) {
        registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT, new PrometheusRegistry(), new Clock() {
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
        // The default would drop the "_created" from names such as client_objects_created_total.
        registry.config().namingConvention((name, _, _) -> "tidewater_" + name);
    }

    /** Reported as {@code NAME_total}. */
    public Counter counter(String name, String help) {
        Counter counter = Counter.builder(name + "_total").description(help).register(registry);
        reported.put(name + "_total", counter);
        return counter;
    }

    /** A histogram, {@code NAME_seconds}. */
    public Timer histogram(String name, String help, Tags labels) {
        return buckets(name, help).tags(labels).register(registry);
    }

    /**
     * A histogram, {@code NAME_duration_seconds}. It is reported as {@code NAME_seconds_total}, and as {@code NAME_p99_seconds} over the
     * last five to ten seconds.
     */
    public Timer timer(String name, String help) {
        Timer timer = buckets(name + "_duration", help)
                .publishPercentiles(0.99)
                .percentilePrecision(2)
                .distributionStatisticExpiry(WINDOW)
                .distributionStatisticBufferLength(2)
                .register(registry);
        watch(name + "_seconds_total", help, () -> timer.totalTime(TimeUnit.SECONDS));
        watch(
                name + "_p99_seconds",
                help + " The 99th percentile of the last seconds.",
                () -> timer.takeSnapshot().percentileValues()[0].value(TimeUnit.SECONDS));
        return timer;
    }

    private static Timer.Builder buckets(String name, String help) {
        return Timer.builder(name + "_seconds").description(help).serviceLevelObjectives(BUCKETS);
    }

    /** Reads a figure whenever it is asked for, in place of any of that name. A name that ends in {@code _total} is a counter's. */
    public void watch(String name, String help, DoubleSupplier figure) {
        watch(name, name, Tags.empty(), help, figure);
    }

    /** The same for a figure that is left out while its owner is absent, as a leader's are on a standby. */
    public <T> void watch(String name, String help, Supplier<Optional<T>> owner, ToDoubleFunction<T> figure) {
        watch(name, help, whilePresent(owner, figure));
    }

    public void watch(Family family, Object value, DoubleSupplier figure) {
        watch(
                family.reportedAs(value),
                family.name.replace("_%s", ""),
                Tags.of(family.label, value.toString()),
                family.help,
                figure);
    }

    public <T> void watch(Family family, Object value, Supplier<Optional<T>> owner, ToDoubleFunction<T> figure) {
        watch(family, value, whilePresent(owner, figure));
    }

    /** Reported as {@code NAME_age_seconds}, the time since its last success. */
    public void watch(String name, String help, RepeatedJob job) {
        jobs.put(name, job);
        watch(name + "_age_seconds", help, job::secondsSinceSuccess);
    }

    private static <T> DoubleSupplier whilePresent(Supplier<Optional<T>> owner, ToDoubleFunction<T> figure) {
        return () -> owner.get().map(figure::applyAsDouble).orElse(Double.NaN);
    }

    private synchronized void watch(String key, String name, Tags labels, String help, DoubleSupplier figure) {
        Optional.ofNullable(reported.get(key)).ifPresent(registry::remove);
        reported.put(
                key,
                name.endsWith("_total")
                        ? FunctionCounter.builder(name, this, _ -> figure.getAsDouble())
                                .tags(labels)
                                .description(help)
                                .register(registry)
                        : Gauge.builder(name, figure::getAsDouble)
                                .tags(labels)
                                .description(help)
                                .register(registry));
    }

    /** A sentence for each watched job that keeps failing. */
    public List<String> failingJobs() {
        return jobs.values().stream().flatMap(job -> job.problem().stream()).toList();
    }

    /** One figure, without the cost of reading the others. */
    public OptionalDouble gauge(String name) {
        Meter meter = reported.get(name);
        double value =
                meter == null ? Double.NaN : meter.measure().iterator().next().getValue();
        return Double.isNaN(value) ? OptionalDouble.empty() : OptionalDouble.of(value);
    }

    /** In the form of {@link NodeReport#gauges}. */
    public Map<String, Number> gauges() {
        Map<String, Number> gauges = new TreeMap<>();
        for (String name : reported.keySet()) {
            gauge(name)
                    .ifPresent(value ->
                            gauges.put(name, DoubleMath.isMathematicalInteger(value) ? (Number) (long) value : value));
        }
        return gauges;
    }

    /** In Prometheus's text format, without the figures that the node does not have now. */
    public String scrape() {
        String present = ABSENT_SAMPLE.matcher(registry.scrape()).replaceAll("");
        return EMPTY_FAMILY.matcher(present).replaceAll("");
    }
}
