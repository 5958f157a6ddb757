package io.tidewater.scan.column;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Pieces;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each form of a column with its plain values, for every width of the packed form. */
class DecodedColumnTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 5, 7, 8, 9, 11, 14, 15, 16, 17, 18, 19, 24, 33, 56, 63, 64})
    void integersOfSoManyBitsAreFilteredAndTakenLikeTheirValues(int bits) {
        var random = new Random(bits);
        for (int round = 0; round < 24; round++) {
            LongVector vector = integers(random, bits, round % 3 == 0);
            long low = vector.get(random.nextInt(vector.size())) - random.nextInt(2);
            long high = vector.get(random.nextInt(vector.size())) + random.nextInt(2);
            ValueSet range = ValueSet.range(ValueOrder.INTEGERS, bound(low), bound(high));
            var listed = new TreeSet<Long>();
            random.ints(1 + random.nextInt(round % 2 == 0 ? 8 : 800), 0, vector.size())
                    .forEach(row -> listed.add(vector.get(row)));
            for (DecodedColumn column : formsOf(vector, ValueOrder.INTEGERS)) {
                check(
                        column,
                        vector,
                        range,
                        value -> low <= ValueOrder.number(value) && ValueOrder.number(value) <= high,
                        random);
                for (ValueSet set : setsOf(listed)) {
                    check(column, vector, set, value -> listed.contains(ValueOrder.number(value)), random);
                    check(
                            column,
                            vector,
                            set.complement(),
                            value -> !listed.contains(ValueOrder.number(value)),
                            random);
                    assertThat(set.covers(new Value.OfLong(Math.min(low, high)), new Value.OfLong(Math.max(low, high)))
                                    == Verdict.NONE)
                            .isEqualTo(listed.subSet(Math.min(low, high), true, Math.max(low, high), true)
                                    .isEmpty());
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64, 300})
    void stringsOfSoManyValuesAreFilteredAndTakenLikeTheirValues(int entries) {
        var random = new Random(entries);
        BytesVector words = BytesVector.of(
                IntStream.range(0, entries).mapToObj(i -> "word " + i).toArray(String[]::new));
        for (int round = 0; round < 12; round++) {
            int[] codes = random.ints(1 + random.nextInt(3000), 0, entries).toArray();
            var vector = new BytesVector(words.data(), words.offsets(), codes, nulls(random, codes.length));
            List<Value> listed = random.ints(1 + round, 0, entries + 1)
                    .<Value>mapToObj(i -> new Value.OfBytes(("word " + i).getBytes(UTF_8)))
                    .toList();
            for (BytesVector form : List.of(vector, vector.flatten())) {
                for (DecodedColumn column : formsOf(form, ValueOrder.BYTES)) {
                    check(column, vector, ValueSet.of(ValueOrder.BYTES, listed), listed::contains, random);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 40, 700})
    void stretchesOfSoManyRowsAreFilteredLikeTheirValues(int length) {
        var random = new Random(length);
        for (int round = 0; round < 24; round++) {
            long[] values = new long[1 + random.nextInt(5000)];
            int step = round % 2;
            for (int row = 1; row < values.length; row++) {
                values[row] = values[row - 1]
                        + (random.nextInt(length) == 0
                                ? random.nextInt(-round % 3, round % 4 < 2 ? 50 : 50_000)
                                : step);
            }
            var listed = new TreeSet<Long>();
            random.ints(1 + random.nextInt(1 + 10 * round * round), 0, values.length)
                    .forEach(row -> listed.add(values[row]));
            for (DecodedColumn column : formsOf(LongVector.of(values), ValueOrder.INTEGERS)) {
                for (ValueSet set : setsOf(listed)) {
                    check(
                            column,
                            LongVector.of(values),
                            set,
                            value -> listed.contains(ValueOrder.number(value)),
                            random);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 2000})
    void sortedStringsAreFilteredByRanges(int rowsEach) {
        var random = new Random(rowsEach);
        for (int round = 0; round < 12; round++) {
            String form = round % 2 == 0 ? "%05d" : "%05d" + "+".repeat(round);
            int rows = 1 + random.nextInt(5000);
            BytesVector words = BytesVector.of(IntStream.rangeClosed(0, rows / rowsEach)
                    .mapToObj(i -> (i % 3 == 0 ? "%05d" : form).formatted(i))
                    .toArray(String[]::new));
            var vector = new BytesVector(
                    words.data(),
                    words.offsets(),
                    IntStream.range(0, rows).map(row -> row / rowsEach).toArray(),
                    null);
            Value low = vector.value(random.nextInt(rows));
            Value high = vector.value(random.nextInt(rows));
            ValueSet range =
                    ValueSet.range(ValueOrder.BYTES, new Filter.Bound(low, true), new Filter.Bound(high, false));
            for (BytesVector plain : List.of(vector, vector.flatten())) {
                for (DecodedColumn column : formsOf(plain, ValueOrder.BYTES)) {
                    check(
                            column,
                            vector,
                            range,
                            value -> ValueOrder.BYTES.compare(low, value) <= 0
                                    && ValueOrder.BYTES.compare(value, high) < 0,
                            random);
                }
            }
        }
    }

    private static void check(
            DecodedColumn column, ColumnVector plain, ValueSet set, Predicate<Value> holds, Random random) {
        double share = List.of(1.0, 0.8, 0.2, 0.02).get(random.nextInt(4));
        int[] candidates = IntStream.range(0, plain.size())
                .filter(_ -> random.nextDouble() < share)
                .toArray();
        Selection selection = Selection.of(candidates, plain.size());
        checkBatches(column, plain, selection, candidates);
        column.retain(set, selection);
        assertThat(selection.rows())
                .isEqualTo(Arrays.stream(candidates)
                        .filter(row -> Optional.ofNullable(plain.value(row))
                                .filter(holds)
                                .isPresent())
                        .toArray());
    }

    private static void checkBatches(DecodedColumn column, ColumnVector plain, Selection selection, int[] selected) {
        var buffer = new VectorBuffer();
        int[] rows = new int[selected.length % 2 == 0 ? 100 : 2048];
        List<@Nullable Value> taken = new ArrayList<>();
        for (int next = 0, count; (count = selection.rowsFrom(next, rows)) > 0; next = rows[count - 1] + 1) {
            ColumnVector batch = column.take(rows, count, buffer);
            IntStream.range(0, count).forEach(row -> taken.add(batch.value(row)));
        }
        assertThat(taken)
                .isEqualTo(Arrays.stream(selected)
                        .<@Nullable Value>mapToObj(plain::value)
                        .toList());
    }

    private static List<DecodedColumn> formsOf(ColumnVector vector, ValueOrder order) {
        var pieces = new Pieces(8 << 20, Environment.SYSTEM);
        StringTable shared = Dictionaries.newTable();
        var _ = shared.intern(new byte[] {1}, 0, 1);
        var packedAgain = new AtomicInteger();
        DecodedColumn evicted = DecodedColumn.packed(vector, order, shared, pieces, () -> {
            packedAgain.incrementAndGet();
            return vector;
        });
        assertThat(pieces.offHeapBytes()).isPositive();
        evicted.evicted();
        assertThat(pieces.offHeapBytes()).isZero();
        // These take its frames.
        List<DecodedColumn> forms = new ArrayList<>();
        for (StringTable table : Arrays.asList(null, new StringTable(2, 100), shared)) {
            forms.add(DecodedColumn.packed(vector, order, table, pieces, () -> {
                throw new AssertionError("It is not evicted");
            }));
        }
        forms.add(evicted);
        forms.add(DecodedColumn.unpacked(vector, order));
        int[] shuffled = new Random(vector.size()).ints(300, 0, vector.size()).toArray();
        for (DecodedColumn form : forms) {
            assertThat(valuesOf(form.vector())).isEqualTo(valuesOf(vector));
            assertThat(valuesOf(form.take(shuffled))).isEqualTo(valuesOf(vector.take(shuffled)));
            assertThat(form.nulls()).isEqualTo(vector.nulls());
        }
        // Codes and their dictionary are packed apart, and constant codes need no bytes.
        assertThat(packedAgain.get()).isBetween(vector instanceof LongVector ? 1 : 0, 2);
        return forms;
    }

    private static List<@Nullable Value> valuesOf(ColumnVector vector) {
        return IntStream.range(0, vector.size())
                .<@Nullable Value>mapToObj(vector::value)
                .toList();
    }

    private static List<ValueSet> setsOf(NavigableSet<Long> values) {
        ValueSet intervals = LongSet.of(
                ValueOrder.INTEGERS, values.stream().mapToLong(Long::longValue).toArray());
        if (!RankBitmap.suits(values.first(), values.last(), 1000)) {
            return List.of(intervals);
        }
        var bitmap = new RankBitmap(values.first(), values.last());
        values.forEach(bitmap::add);
        return List.of(intervals, bitmap);
    }

    private static LongVector integers(Random random, int bits, boolean sorted) {
        long mask = bits == 0 ? 0 : -1L >>> (Long.SIZE - bits);
        long least =
                List.of(0L, -mask / 2, Long.MIN_VALUE, Long.MAX_VALUE - mask).get(random.nextInt(4));
        long[] values = random.longs(1 + random.nextInt(3000))
                .map(value -> least + (value & mask))
                .toArray();
        if (sorted) {
            Arrays.sort(values);
        }
        long[] nulls = nulls(random, values.length);
        Arrays.setAll(values, row -> nulls != null && Bits.get(nulls, row) ? 0 : values[row]);
        return new LongVector(values, nulls);
    }

    private static long @Nullable [] nulls(Random random, int size) {
        return random.nextBoolean()
                ? null
                : Selection.of(random.ints(1 + size / 5, 0, size).toArray(), size).words;
    }

    private static Filter.Bound bound(long value) {
        return new Filter.Bound(new Value.OfLong(value), true);
    }
}
