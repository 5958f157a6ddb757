package io.tidewater.bench.portal;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.measure.Spread;
import io.tidewater.bench.portal.PortalQuery.Sender;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The portal's queries that were due in one stretch of a run.
 *
 * @param tenants those outside the 100 largest
 * @param tenSeconds the same tenants' waits in each ten seconds
 */
public record PortalFigures(
        Group tenants, Group hundredLargest, Group tenLargest, Group analysts, List<TenSeconds> tenSeconds) {
    /**
     * @param failures by code
     * @param costliest the templates that spent the most time on connections
     */
    public record Group(
            long queries, long answeredPerSecond, Spread waitMs, Map<String, Long> failures, List<String> costliest) {
        static Group of(List<PortalQuery> queries, double seconds) {
            return new Group(
                    queries.size(),
                    Math.round((double) queries.stream()
                                    .filter(query -> query.failure().isEmpty())
                                    .count()
                            / seconds),
                    waits(queries.stream()),
                    queries.stream()
                            .flatMap(query -> query.failure().stream())
                            .collect(groupingBy(Function.identity(), TreeMap::new, counting())),
                    Template.costliest(queries, PortalQuery::template, PortalQuery::microsOnConnection, 4));
        }

        /** The median, the p90, and the percentage that failed. */
        public String inBrief() {
            long failed = failures.values().stream().mapToLong(Long::longValue).sum();
            return "%.0f, %.0f, %.0f".formatted(waitMs.p50(), waitMs.p90(), 100.0 * failed / Math.max(1, queries));
        }

        @Override
        public String toString() {
            return "%,d queries, %,d answered a second; p50 %,.1f, p90 %,.1f, p99 %,.1f ms; failed %s; costliest %s"
                    .formatted(
                            queries, answeredPerSecond, waitMs.p50(), waitMs.p90(), waitMs.p99(), failures, costliest);
        }
    }

    /**
     * @param worstNode from 1, the query node whose clients had the highest p99
     * @param othersP99Ms that of all other nodes' clients
     */
    public record TenSeconds(double p99Ms, int worstNode, double worstNodesP99Ms, double othersP99Ms) {
        static TenSeconds of(List<PortalQuery> queries) {
            Map.Entry<Integer, Double> worst =
                    queries.stream().collect(groupingBy(PortalQuery::node)).entrySet().stream()
                            .map(node -> Map.entry(
                                    node.getKey(),
                                    waits(node.getValue().stream()).p99()))
                            .max(Map.Entry.comparingByValue())
                            .orElseThrow();
            return new TenSeconds(
                    waits(queries.stream()).p99(),
                    worst.getKey() + 1,
                    worst.getValue(),
                    waits(queries.stream().filter(query -> query.node() != worst.getKey()))
                            .p99());
        }
    }

    public static PortalFigures of(List<PortalQuery> queries, long from, long to) {
        double seconds = (to - from) / (double) Micros.SECOND;
        Map<Sender, List<PortalQuery>> all = queries.stream().collect(groupingBy(PortalQuery::sender));
        List<PortalQuery> tenants = all.getOrDefault(Sender.TENANT, List.of());
        List<PortalQuery> ten = all.getOrDefault(Sender.TEN_LARGEST, List.of());
        return new PortalFigures(
                Group.of(tenants, seconds),
                Group.of(
                        Stream.concat(ten.stream(), all.getOrDefault(Sender.NEXT_NINETY, List.of()).stream())
                                .toList(),
                        seconds),
                Group.of(ten, seconds),
                Group.of(all.getOrDefault(Sender.ANALYST, List.of()), seconds),
                tenants.stream()
                        .collect(groupingBy(query -> (query.due() - from) / (10 * Micros.SECOND)))
                        .entrySet()
                        .stream()
                        .sorted(Map.Entry.comparingByKey())
                        .map(each -> TenSeconds.of(each.getValue()))
                        .toList());
    }

    private static Spread waits(Stream<PortalQuery> queries) {
        return Spread.ofMicros(queries.mapToLong(PortalQuery::waited));
    }

    String summary() {
        if (tenants.queries + hundredLargest.queries + analysts.queries == 0) {
            return "portal: no query has ended";
        }
        return "portal %,.1f pages/s, %,d queries/s; waits p50 %,.1f ms, p99 %,.0f ms"
                        .formatted(
                                (double) tenants.answeredPerSecond / Visitors.PANELS,
                                tenants.answeredPerSecond,
                                tenants.waitMs.p50(),
                                tenants.waitMs.p99())
                + (tenants.failures.isEmpty() ? "" : "; failed " + tenants.failures)
                + (hundredLargest.queries == 0
                        ? ""
                        : "; largest tenants' p90 %,.0f ms".formatted(hundredLargest.waitMs.p90()))
                + (analysts.queries == 0 ? "" : "; analysts' p90 %,.0f ms".formatted(analysts.waitMs.p90()));
    }

    @Override
    public String toString() {
        return String.join(
                "\n  ",
                "",
                "tenants     " + tenants,
                "100 largest " + hundredLargest,
                "10 largest  " + tenLargest,
                "analysts    " + analysts,
                "each 10 s   p99 "
                        + tenSeconds.stream()
                                .map(each -> Math.round(each.p99Ms))
                                .toList(),
                "worst 10 s  p99 %,.0f ms on one node, and %,.0f ms on all but the worst"
                        .formatted(worst(TenSeconds::worstNodesP99Ms), worst(TenSeconds::othersP99Ms)));
    }

    private double worst(Function<TenSeconds, Double> figure) {
        return tenSeconds.stream().map(figure).max(Comparator.naturalOrder()).orElse(0.0);
    }
}
