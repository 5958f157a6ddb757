package io.tidewater.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.SourceStatus;
import io.tidewater.testkit.Programs;
import io.tidewater.testkit.SeededEnvironment;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MetricsTest {
    /** Prometheus's client gives suffixes such as {@code _created} a meaning, and could rewrite them. */
    @Test
    void everyNameIsServedAsItIsReported() throws IllegalAccessException {
        var metrics = new Metrics(new SeededEnvironment(1));
        for (Field field : Gauges.class.getFields()) {
            metrics.watch((String) field.get(null), "Help.", () -> 6);
            metrics.watch((String) field.get(null), "Help.", () -> 7);
        }
        metrics.watch("absent", "Help.", Optional::<Integer>empty, value -> value);
        metrics.watch("absent_total", "Help.", Optional::<Integer>empty, value -> value);
        metrics.watch("zone_absent", "The last of all.", Optional::<Integer>empty, value -> value);

        List<String> lines = metrics.scrape().lines().toList();

        assertThat(lines).noneMatch(line -> line.contains("absent"));
        assertThat(metrics.gauges()).hasSize(Gauges.class.getFields().length);
        assertThat(lines)
                .contains("# HELP tidewater_queries_total Help.", "# TYPE tidewater_queries_total counter")
                .containsAll(metrics.gauges().keySet().stream()
                        .map(name -> "tidewater_" + name + " 7.0")
                        .toList());
    }

    @Test
    void aLabelsValueIsPartOfTheReportedName() {
        var metrics = new Metrics(new SeededEnvironment(1));
        metrics.watch(SourceStatus.LAG_SECONDS, "billing", () -> 2);
        metrics.watch(SourceStatus.LAG_SECONDS, "archive", Optional::<Integer>empty, value -> value);
        metrics.watch(SourceStatus.LAG_SECONDS, "billing", () -> 3);

        assertThat(metrics.gauges()).isEqualTo(Map.of("mirrored_billing_lag_seconds", 3L));
        assertThat(metrics.scrape()).isEqualTo("""
                # HELP tidewater_mirrored_lag_seconds How far the bucket is behind this source.
                # TYPE tidewater_mirrored_lag_seconds gauge
                tidewater_mirrored_lag_seconds{source="billing"} 3.0
                """);
    }

    @Test
    void theShippedAlertsFireWhenTheirPromisesAreAtRiskAndNotBefore() {
        Path root = Path.of(System.getProperty("tidewater.root")).toAbsolutePath();

        assertThat(Programs.run(List.of(
                        "promtool",
                        "check",
                        "rules",
                        root.resolve("docs/guides/alerts.yml").toString())))
                .contains("SUCCESS");
        assertThat(Programs.run(List.of(
                        "promtool",
                        "test",
                        "rules",
                        root.resolve("cli/src/test/prometheus/alerts.yml").toString())))
                .contains("SUCCESS");
    }

    @Test
    void aTimerForgetsItsPercentileAfterTenSecondsAndKeepsItsTotal() {
        var environment = new SeededEnvironment(1);
        var metrics = new Metrics(environment);
        metrics.counter("queries", "Help.").increment();
        metrics.timer("query", "Help.").record(Duration.ofSeconds(2));

        environment.sleep(Duration.ofSeconds(9));
        assertThat(metrics.gauges().get(Gauges.QUERY_P99_SECONDS).doubleValue()).isBetween(1.98, 2.02);
        environment.sleep(Duration.ofSeconds(2));
        assertThat(metrics.gauges())
                .isEqualTo(Map.of(Gauges.QUERIES, 1L, "query_seconds_total", 2L, Gauges.QUERY_P99_SECONDS, 0L));
        assertThat(metrics.scrape().lines())
                .contains(
                        "# TYPE tidewater_query_duration_seconds histogram",
                        "tidewater_query_duration_seconds_bucket{le=\"1.0\"} 0",
                        "tidewater_query_duration_seconds_bucket{le=\"2.0\"} 1",
                        "tidewater_query_duration_seconds_sum 2.0");
    }
}
