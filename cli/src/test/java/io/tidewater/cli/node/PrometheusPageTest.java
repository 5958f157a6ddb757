package io.tidewater.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeReport;
import io.tidewater.testkit.SeededEnvironment;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PrometheusPageTest {
    /** Prometheus's client gives suffixes such as {@code _created} a meaning, and could rewrite them. */
    @Test
    void everyNameIsServedAsItIsReported() throws IllegalAccessException {
        var metrics = new Metrics(new SeededEnvironment(1));
        var page = new PrometheusPage(metrics, () -> new NodeReport(true, false, List.of()));
        for (Field field : Gauges.class.getFields()) {
            metrics.watch((String) field.get(null), () -> 6);
            metrics.watch((String) field.get(null), () -> 7);
        }
        metrics.watch("absent", Optional::<Integer>empty, value -> value);
        metrics.watch("absent_total", Optional::<Integer>empty, value -> value);

        List<String> lines = page.scrape().lines().toList();

        assertThat(lines).noneMatch(line -> line.contains("absent"));
        assertThat(metrics.gauges()).hasSize(Gauges.class.getFields().length);
        assertThat(lines).contains("tidewater_serving 1.0", "# TYPE tidewater_queries_total counter");
        assertThat(lines)
                .containsAll(metrics.gauges().keySet().stream()
                        .map(name -> "tidewater_" + name + " 7.0")
                        .toList());
    }

    @Test
    void aTimerForgetsItsPercentileAfterTenSecondsAndKeepsItsTotal() {
        var environment = new SeededEnvironment(1);
        var metrics = new Metrics(environment);
        metrics.counter("queries").increment();
        metrics.timer("query").record(Duration.ofSeconds(2));

        environment.sleep(Duration.ofSeconds(9));
        assertThat(metrics.gauges().get(Gauges.QUERY_P99_SECONDS).doubleValue()).isBetween(1.98, 2.02);
        environment.sleep(Duration.ofSeconds(2));
        assertThat(metrics.gauges())
                .isEqualTo(Map.of(Gauges.QUERIES, 1L, "query_seconds_total", 2L, Gauges.QUERY_P99_SECONDS, 0L));
    }
}
