package io.tidewater.cli.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidewater.base.Metrics;
import io.tidewater.base.NodeReport;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** A node's figures as Prometheus scrapes them. */
final class PrometheusPage {
    /** A figure that a node does not have now, as a deposed leader, must go. */
    private static final Pattern ABSENT = Pattern.compile("# HELP .*\n# TYPE .*\n\\w+ NaN\n");

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    PrometheusPage(Metrics metrics, Supplier<NodeReport> report) {
        // The default would drop the "_created" from names such as client_objects_created_total.
        registry.config().namingConvention((name, _, _) -> "tidewater_" + name);
        Gauge.builder("serving", () -> report.get().serving() ? 1 : 0).register(registry);
        Gauge.builder("leader", () -> report.get().leader() ? 1 : 0).register(registry);
        Gauge.builder("problems", () -> report.get().problems().size()).register(registry);
        metrics.publishTo(registry);
    }

    String scrape() {
        return ABSENT.matcher(registry.scrape()).replaceAll("");
    }
}
