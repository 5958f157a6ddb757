package io.tidewater.engine.spread;

import com.google.common.primitives.Ints;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.Statistics;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Ranges of the first column of a table's key, which together hold every value once. Statistics only make them alike in size.
 *
 * @param cuts rising; each is the first value of a range
 */
public record KeyRanges(List<Value> cuts) {
    private static final int SAMPLES_PER_RANGE = 128;

    /** As long as a UUID. */
    private static final int LEAST_BYTES = 16;

    private record Sample(Value value, double rows) {}

    /** At most so many, with about equal shares of the rows that the split yields. It takes the keys to lie evenly within each of its candidates. */
    public static KeyRanges of(Split split, List<Statistics> candidates, int count) {
        Column key = split.table().schema().keyColumns().getFirst();
        double total = candidates.stream()
                .mapToDouble(candidate -> rows(split, candidate))
                .sum();
        List<Sample> samples = new ArrayList<>();
        for (Statistics candidate : candidates) {
            ColumnStats stats = candidate.stats(key);
            Value min = stats.min();
            double rows = rows(split, candidate);
            int taken = (int) Math.ceil(rows / total * count * SAMPLES_PER_RANGE);
            for (int i = 0; min != null && i < taken; i++) {
                Value max = Objects.requireNonNullElse(stats.max(), min);
                samples.add(new Sample(between(min, max, 2L * i + 1, 2L * taken), rows / taken));
            }
        }
        samples.sort(Comparator.comparing(Sample::value, ValueOrder.of(key.type())));
        List<Value> cuts = new ArrayList<>();
        double before = 0;
        for (Sample sample : samples) {
            if (cuts.size() + 1 < count && before >= total * (cuts.size() + 1) / count) {
                cuts.add(sample.value);
            }
            before += sample.rows;
        }
        return new KeyRanges(cuts.stream().distinct().toList());
    }

    public int count() {
        return cuts.size() + 1;
    }

    /** Keeps the rows whose value lies in one range. The column is the key's, or one that is joined to it. */
    public Filter filter(int range, int columnId) {
        return new Filter.Range(
                columnId,
                range == 0 ? null : new Filter.Bound(cuts.get(range - 1), true),
                range == cuts.size() ? null : new Filter.Bound(cuts.get(range), false));
    }

    /** A row that is only tested costs something too. */
    private static double rows(Split split, Statistics candidate) {
        return candidate.rows() * (0.01 + split.filter().selectivity(candidate));
    }

    private static Value between(Value min, Value max, long steps, long outOf) {
        if (min instanceof Value.OfLong(long low)) {
            BigInteger high = BigInteger.valueOf(ValueOrder.number(max)).add(BigInteger.ONE);
            return new Value.OfLong(
                    between(BigInteger.valueOf(low), high, steps, outOf).longValueExact());
        }
        byte[] low = ValueOrder.bytes(min);
        byte[] high = ValueOrder.bytes(max);
        int length = Ints.max(LEAST_BYTES, low.length, high.length);
        // The bit before the first byte keeps leading zeros.
        byte[] marked = between(
                        new BigInteger(1, Arrays.copyOf(low, length)),
                        new BigInteger(1, Arrays.copyOf(high, length)),
                        steps,
                        outOf)
                .setBit(Byte.SIZE * length)
                .toByteArray();
        return new Value.OfBytes(Arrays.copyOfRange(marked, 1, marked.length));
    }

    private static BigInteger between(BigInteger low, BigInteger high, long steps, long outOf) {
        return low.add(high.subtract(low).multiply(BigInteger.valueOf(steps)).divide(BigInteger.valueOf(outOf)));
    }
}
