package io.tidewater.bench.check;

import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.kestrel.Shipment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Counts and sums over all shipments, which are too many to go through for each answer. */
public final class Sums {
    /** The totals are kept for each block of so many shipments. */
    static final int BLOCK = 1 << 20;

    private static final int BLOCKS = Math.ceilDiv(Integer.MAX_VALUE, BLOCK);

    private static final long DAY = Micros.of(Duration.ofDays(1));
    /** The history's, and as many again for the run. */
    private static final int DAYS = 64;

    /** A count and a sum of cents for each index. */
    private record Tally(long[] counts, long[] cents) {
        Tally(int size) {
            this(new long[size], new long[size]);
        }

        void add(int index, long count, long amount) {
            counts[index] += count;
            cents[index] += amount;
        }

        void addAll(Tally other) {
            for (int index = 0; index < counts.length; index++) {
                add(index, other.counts[index], other.cents[index]);
            }
        }

        long count(int from, int to) {
            return IntStream.range(from, to).mapToLong(index -> counts[index]).sum();
        }

        Object sum(int from, int to) {
            return count(from, to) == 0
                    ? "NULL"
                    : Facts.hundredths(IntStream.range(from, to)
                            .mapToLong(index -> cents[index])
                            .sum());
        }
    }

    private final Facts facts;
    private final long firstDay;
    private final Map<String, Tally> revenueByDay = new HashMap<>();
    private final Tally linesByWeight = new Tally(Facts.LINE_WEIGHT_BOUND);
    private final Tally invoicesByBlock;
    private final Tally linesByBlock;

    private Sums(Facts facts) {
        this.facts = facts;
        firstDay = dayOf(facts.historicTime(0));
        Facts.REGIONS.forEach(region -> revenueByDay.put(region, new Tally(DAYS)));
        invoicesByBlock = new Tally(BLOCKS);
        linesByBlock = new Tally(BLOCKS);
    }

    /** Of the starting shipments. At full size it takes minutes on all cores. */
    public static Sums atStart(Facts facts) {
        var sums = new Sums(facts);
        forEachBlock(facts, starting -> {
            var part = new Sums(facts);
            starting.forEach(shipment -> part.add(shipment, 1));
            sums.addAll(part);
        });
        return sums;
    }

    /** Hands over the starting shipments, on many threads. */
    static void forEachBlock(Facts facts, Consumer<List<Shipment>> reader) {
        int history = facts.startShipments();
        IntStream.range(0, Math.ceilDiv(history, BLOCK))
                .parallel()
                .forEach(block ->
                        reader.accept(IntStream.range(block * BLOCK, (int) Math.min(history, (block + 1L) * BLOCK))
                                .mapToObj(facts::atStart)
                                .filter(Objects::nonNull)
                                .toList()));
    }

    /** The midnight before a time, in UTC. */
    static long dayOf(long time) {
        return time / DAY * DAY;
    }

    /** @param times 1 to add a shipment, and -1 to take it away */
    void add(Shipment shipment, long times) {
        int number = shipment.number();
        int lines = facts.lines(number);
        long booked = 0;
        for (int line = 1; line <= lines; line++) {
            long amount = facts.amount(number, line);
            booked += amount;
            linesByWeight.add(facts.lineWeight(number, line), times, times * (amount + shipment.surcharge()));
        }
        long subtotal = booked + (long) shipment.surcharge() * lines;
        revenue(facts.region(number))
                .add((int) ((shipment.bookedAt() - firstDay) / DAY), times, times * (subtotal + Facts.tax(booked)));
        invoicesByBlock.add(number / BLOCK, times, times * subtotal);
        linesByBlock.add(number / BLOCK, times * lines, times * subtotal);
    }

    private synchronized void addAll(Sums other) {
        revenueByDay.forEach((region, days) -> days.addAll(other.revenue(region)));
        linesByWeight.addAll(other.linesByWeight);
        invoicesByBlock.addAll(other.invoicesByBlock);
        linesByBlock.addAll(other.linesByBlock);
    }

    List<List<Object>> revenueByDay(String region) {
        Tally days = revenue(region);
        return IntStream.range(0, DAYS)
                .filter(day -> days.counts[day] > 0)
                .mapToObj(day -> List.of(firstDay + day * DAY, days.counts[day], days.sum(day, day + 1)))
                .toList();
    }

    List<Object> linesWeighing(int least, int most) {
        return List.of(linesByWeight.count(least, most + 1), linesByWeight.sum(least, most + 1));
    }

    /** In some blocks: the shipments, the line items and their amounts, and the invoices and their subtotals. */
    List<Object> totals(int from, int to) {
        return List.of(
                invoicesByBlock.count(from, to),
                linesByBlock.count(from, to),
                linesByBlock.sum(from, to),
                invoicesByBlock.count(from, to),
                invoicesByBlock.sum(from, to));
    }

    private Tally revenue(String region) {
        return Objects.requireNonNull(revenueByDay.get(region));
    }
}
