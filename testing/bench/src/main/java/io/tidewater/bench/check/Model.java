package io.tidewater.bench.check;

import io.tidewater.bench.dashboard.Question;
import io.tidewater.bench.dashboard.Question.CustomerHistory;
import io.tidewater.bench.dashboard.Question.CustomerSummary;
import io.tidewater.bench.dashboard.Question.DelayedAtDepot;
import io.tidewater.bench.dashboard.Question.LinesByWeight;
import io.tidewater.bench.dashboard.Question.OneShipment;
import io.tidewater.bench.dashboard.Question.RegionHistory;
import io.tidewater.bench.dashboard.Question.RegionRevenue;
import io.tidewater.bench.dashboard.Question.TopSkus;
import io.tidewater.bench.dashboard.Question.Tracked;
import io.tidewater.bench.kestrel.Commit;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Shipment;
import io.tidewater.bench.kestrel.Status;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Kestrel's shipments, answering by brute force. It shares no code with the mirror. It holds only
 * {@link Sums} of everything, and the shipments of a {@link Shortlist}.
 */
final class Model {
    private final Facts facts;
    private final Sums sums;
    private final int[] numbers;
    /** Null for one that does not exist. */
    private final @Nullable Shipment[] shipments;

    /** @param sums those of the start, which it takes over */
    Model(Facts facts, Sums sums, Shortlist shortlist) {
        this.facts = facts;
        this.sums = sums;
        int history = facts.startShipments();
        Sums.forEachBlock(facts, starting -> shortlist.add(shortlist.among(starting)));
        numbers = shortlist.numbers();
        shipments = new Shipment[numbers.length];
        IntStream.range(0, numbers.length)
                .parallel()
                .filter(index -> numbers[index] < history)
                .forEach(index -> shipments[index] = facts.atStart(numbers[index]));
    }

    void apply(Commit commit) {
        int index = Arrays.binarySearch(numbers, commit.shipment());
        Shipment before = shipments[index];
        Shipment after = commit.kind() == Commit.Kind.BOOK
                ? Shipment.booked(commit.shipment(), commit.status(), commit.time())
                : Objects.requireNonNull(before).after(commit);
        shipments[index] = after;
        if (before != null) {
            sums.add(before, -1);
        }
        if (after != null) {
            sums.add(after, 1);
        }
    }

    List<List<Object>> answer(Question question) {
        return switch (question) {
            case OneShipment(int number) -> lineRows(shipments[Arrays.binarySearch(numbers, number)]);
            case CustomerSummary(int customer, long since) ->
                countAndSum(
                        s -> s.bookedAt() > since && facts.customer(s.number()) == customer,
                        s -> s.status().text(),
                        this::weight);
            case RegionRevenue(String region, long since) ->
                countAndSum(
                        s -> s.bookedAt() > since && facts.region(s.number()).equals(region),
                        s -> facts.serviceLevel(s.number()),
                        this::total);
            case DelayedAtDepot(int depot) ->
                existing(s -> s.status() == Status.DELAYED && facts.depot(s.number()) == depot)
                        .sorted(Comparator.comparingLong(Shipment::updatedAt).reversed())
                        .limit(DelayedAtDepot.LIMIT)
                        .map(s -> List.of(
                                facts.key(s.number()), customer(s), facts.destination(s.number()), s.updatedAt()))
                        .toList();
            case TopSkus(String category, long since) -> topSkus(category, since);
            case Tracked(int number) ->
                existing(s -> facts.trackingNumber(s.number()) == facts.trackingNumber(number))
                        .map(s -> List.of(
                                facts.key(s.number()), customer(s), s.status().text(), s.bookedAt(), s.updatedAt()))
                        .toList();
            case CustomerHistory(int customer) ->
                countAndSum(s -> facts.customer(s.number()) == customer, s -> Sums.dayOf(s.bookedAt()), this::weight);
            case RegionHistory(String region) -> sums.revenueByDay(region);
            case LinesByWeight(int least, int most) -> List.of(sums.linesWeighing(least, most));
        };
    }

    Sums sums() {
        return sums;
    }

    private List<List<Object>> lineRows(@Nullable Shipment shipment) {
        return shipment == null
                ? List.of()
                : IntStream.rangeClosed(1, facts.lines(shipment.number()))
                        .mapToObj(line -> lineRow(shipment, line))
                        .toList();
    }

    private List<Object> lineRow(Shipment shipment, int line) {
        int number = shipment.number();
        int sku = facts.sku(number, line);
        return List.of(
                shipment.status().text(),
                customer(shipment),
                facts.trackingCode(number),
                shipment.updatedAt(),
                (long) line,
                Facts.skuCode(sku),
                Facts.description(sku),
                (long) facts.quantity(number, line),
                Facts.hundredths(facts.amount(number, line) + shipment.surcharge()),
                Facts.hundredths(total(shipment)));
    }

    private <K extends Comparable<K>> List<List<Object>> countAndSum(
            Predicate<Shipment> wanted, Function<Shipment, K> group, ToLongFunction<Shipment> hundredths) {
        Map<K, LongSummaryStatistics> groups = existing(wanted)
                .collect(Collectors.groupingBy(group, TreeMap::new, Collectors.summarizingLong(hundredths)));
        return groups.entrySet().stream()
                .map(entry -> List.<Object>of(
                        entry.getKey(),
                        entry.getValue().getCount(),
                        Facts.hundredths(entry.getValue().getSum())))
                .toList();
    }

    private List<List<Object>> topSkus(String category, long since) {
        Map<String, Long> amounts = new ConcurrentHashMap<>();
        existing(s -> s.updatedAt() > since).forEach(shipment -> {
            int number = shipment.number();
            for (int line = 1; line <= facts.lines(number); line++) {
                int sku = facts.sku(number, line);
                if (Facts.category(sku).equals(category)) {
                    amounts.merge(Facts.skuCode(sku), facts.amount(number, line) + shipment.surcharge(), Long::sum);
                }
            }
        });
        return amounts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(10)
                .map(entry -> List.<Object>of(entry.getKey(), Facts.hundredths(entry.getValue())))
                .toList();
    }

    private long customer(Shipment shipment) {
        return facts.customer(shipment.number());
    }

    private long weight(Shipment shipment) {
        return facts.weight(shipment.number());
    }

    private long total(Shipment shipment) {
        long subtotal = facts.subtotal(shipment.number());
        return subtotal + Facts.tax(subtotal) + (long) shipment.surcharge() * facts.lines(shipment.number());
    }

    private Stream<Shipment> existing(Predicate<Shipment> wanted) {
        return Arrays.stream(shipments).parallel().filter(Objects::nonNull).filter(wanted);
    }
}
