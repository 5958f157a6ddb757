package io.tidewater.bench.check;

import io.tidewater.bench.dashboard.Question;
import io.tidewater.bench.dashboard.Question.CustomerSummary;
import io.tidewater.bench.dashboard.Question.DelayedAtDepot;
import io.tidewater.bench.dashboard.Question.OneShipment;
import io.tidewater.bench.dashboard.Question.RegionRevenue;
import io.tidewater.bench.dashboard.Question.TopSkus;
import io.tidewater.bench.kestrel.Commit;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Status;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Kestrel's shipments in plain arrays, answering each panel by brute force. It shares no code with the mirror. */
final class Model {
    private final Facts facts;
    /** Null for a shipment that does not exist. */
    private final @Nullable Status[] status;

    private final long[] bookedAt;
    private final long[] updatedAt;
    private final long[] surcharge;

    Model(Facts facts, int shipments) {
        this.facts = facts;
        status = new Status[shipments];
        bookedAt = new long[shipments];
        updatedAt = new long[shipments];
        surcharge = new long[shipments];
        for (int shipment = 0; shipment < facts.startShipments(); shipment++) {
            apply(new Commit(
                    Commit.Kind.BOOK, shipment, facts.historicTime(shipment), facts.historicStatus(shipment), 0));
        }
    }

    void apply(Commit commit) {
        int shipment = commit.shipment();
        status[shipment] = commit.kind() == Commit.Kind.CANCEL ? null : commit.status();
        updatedAt[shipment] = commit.time();
        surcharge[shipment] += commit.surcharge();
        if (commit.kind() == Commit.Kind.BOOK) {
            bookedAt[shipment] = commit.time();
        }
    }

    List<List<Object>> answer(Question question) {
        return switch (question) {
            case OneShipment(int shipment) ->
                status[shipment] == null
                        ? List.of()
                        : IntStream.rangeClosed(1, facts.lines(shipment))
                                .mapToObj(line -> lineRow(shipment, line))
                                .toList();
            case CustomerSummary(int customer, long since) ->
                countAndSum(s -> bookedAt[s] > since && facts.customer(s) == customer, this::statusText, facts::weight);
            case RegionRevenue(String region, long since) ->
                countAndSum(
                        s -> bookedAt[s] > since && facts.region(s).equals(region), facts::serviceLevel, this::total);
            case DelayedAtDepot(int depot) ->
                existing(s -> status[s] == Status.DELAYED && facts.depot(s) == depot)
                        .boxed()
                        .sorted(Comparator.comparingLong(s -> -updatedAt[s]))
                        .limit(50)
                        .map(s -> List.of(facts.key(s), (long) facts.customer(s), facts.destination(s), updatedAt[s]))
                        .toList();
            case TopSkus(String category, long since) -> topSkus(category, since);
        };
    }

    /** The shipments, the line items, and the sum of either's amounts. */
    List<Object> totals() {
        return List.of(
                existing(_ -> true).count(),
                existing(_ -> true).mapToLong(facts::lines).sum(),
                Facts.hundredths(existing(_ -> true)
                        .mapToLong(s -> facts.subtotal(s) + surcharge[s] * facts.lines(s))
                        .sum()));
    }

    private List<Object> lineRow(int shipment, int line) {
        int sku = facts.sku(shipment, line);
        return List.of(
                statusText(shipment),
                (long) facts.customer(shipment),
                facts.trackingCode(shipment),
                updatedAt[shipment],
                (long) line,
                Facts.skuCode(sku),
                Facts.description(sku),
                (long) facts.quantity(shipment, line),
                Facts.hundredths(facts.amount(shipment, line) + surcharge[shipment]),
                Facts.hundredths(total(shipment)));
    }

    private List<List<Object>> countAndSum(
            IntPredicate wanted, IntFunction<String> group, IntToLongFunction hundredths) {
        Map<String, LongSummaryStatistics> groups = existing(wanted)
                .boxed()
                .collect(Collectors.groupingBy(
                        group::apply, TreeMap::new, Collectors.summarizingLong(hundredths::applyAsLong)));
        return groups.entrySet().stream()
                .map(entry -> List.<Object>of(
                        entry.getKey(),
                        entry.getValue().getCount(),
                        Facts.hundredths(entry.getValue().getSum())))
                .toList();
    }

    private List<List<Object>> topSkus(String category, long since) {
        Map<String, Long> amounts = new ConcurrentHashMap<>();
        existing(s -> updatedAt[s] > since).forEach(shipment -> {
            for (int line = 1; line <= facts.lines(shipment); line++) {
                int sku = facts.sku(shipment, line);
                if (Facts.category(sku).equals(category)) {
                    amounts.merge(Facts.skuCode(sku), facts.amount(shipment, line) + surcharge[shipment], Long::sum);
                }
            }
        });
        return amounts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(10)
                .map(entry -> List.<Object>of(entry.getKey(), Facts.hundredths(entry.getValue())))
                .toList();
    }

    private long total(int shipment) {
        long subtotal = facts.subtotal(shipment);
        return subtotal + Facts.tax(subtotal) + surcharge[shipment] * facts.lines(shipment);
    }

    private String statusText(int shipment) {
        return Objects.requireNonNull(status[shipment]).text();
    }

    private IntStream existing(IntPredicate wanted) {
        return IntStream.range(0, status.length).parallel().filter(s -> status[s] != null && wanted.test(s));
    }
}
